// Counts instructions under `qemu-system-arm -icount shift=7`, and estimates their time on a 64 MHz
// Cortex-M4. journal/firmware-costs.md has the source of the cycles per instruction.
#pragma once

#include "firmware/mps2/timer.h"

namespace fieldmesh::test {

/// Each instruction advances the emulator's clock by this time.
inline constexpr std::chrono::nanoseconds kEmulatedInstructionTime{128};

inline constexpr int kCryptoCyclesPer100Instructions = 140;
inline constexpr int kOtherCyclesPer100Instructions = 180;
inline constexpr int kInterruptCyclesPer100Instructions = 200;

constexpr std::chrono::nanoseconds to_processor_time(std::int64_t instruction_count,
                                                     int cycles_per_100_instructions) {
  constexpr int kCyclesPerMicrosecond = 64;
  return std::chrono::nanoseconds{instruction_count * cycles_per_100_instructions * 10 /
                                  kCyclesPerMicrosecond};
}

constexpr std::int64_t to_instruction_count(mps2::Ticks ticks) {
  return ticks / kEmulatedInstructionTime;
}

/// Adds its own lifetime, of at most 1.3 billion instructions, to `total`.
class ScopedTickCounter {
 public:
  explicit ScopedTickCounter(mps2::Ticks& total) : total_(total) {}
  ScopedTickCounter(const ScopedTickCounter&) = delete;
  ScopedTickCounter& operator=(const ScopedTickCounter&) = delete;
  ~ScopedTickCounter() { total_ += mps2::Ticks{mps2::read_tick_count() - start_count_}; }

 private:
  mps2::Ticks& total_;
  std::uint32_t start_count_ = mps2::read_tick_count();
};

}  // namespace fieldmesh::test
