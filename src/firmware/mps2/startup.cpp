#include "firmware/mps2/startup.h"

#include <algorithm>
#include <span>

#include "firmware/mps2/semihosting.h"
#include "firmware/mps2/timer.h"

// Defined in image.ld.
extern "C" {
extern std::uint8_t data_begin[], data_end[], data_source[], bss_begin[], bss_end[];
extern void (*constructors_begin[])(), (*constructors_end[])();
}

namespace fieldmesh::mps2 {

extern "C" [[noreturn]] void start_program() {
  start_timer();
  std::copy_n(data_source, std::span(data_begin, data_end).size(), data_begin);
  std::ranges::fill(std::span(bss_begin, bss_end), 0);
  for (const auto construct : std::span(constructors_begin, constructors_end)) construct();
  exit_emulator(run_program());
}

[[gnu::weak]] void report_fault() {
  print_line("error: processor fault or failed assertion");
  exit_emulator(1);
}

}  // namespace fieldmesh::mps2
