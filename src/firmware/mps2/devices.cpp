#include "firmware/mps2/devices.h"

#include <algorithm>
#include <utility>

namespace fieldmesh::mps2 {
namespace {

constexpr Duration kWordWriteTime = 41us;
constexpr Duration kEraseStepTime = 2ms;
constexpr std::size_t kEraseStepCount = 43;

}  // namespace

void HostEntropy::fill_random(MutableByteView output) {
  if (source_.read_bytes(output) != output.size()) __builtin_trap();
}

bool HostSerialPort::has_input() {
  std::uint8_t byte = 0;
  if (!next_byte_ && terminal_.read_bytes({&byte, 1}) == 1) next_byte_ = byte;
  return next_byte_.has_value();
}

std::size_t HostSerialPort::read_bytes(MutableByteView output) {
  if (!next_byte_) return terminal_.read_bytes(output);
  output[0] = *std::exchange(next_byte_, std::nullopt);
  return 1;
}

void MappedFlash::read_bytes(std::size_t address, MutableByteView output) {
  std::copy_n(&memory_[address], output.size(), output.data());
}

bool MappedFlash::write_bytes(std::size_t address, ByteView bytes) {
  for (const std::uint8_t byte : bytes) {
    memory_[address++] &= byte;
    if (address % kFlashWordBytes == 0) wait_for(kWordWriteTime);
  }
  return true;
}

EraseProgress MappedFlash::step_erase(std::size_t page_index) {
  // Each step erases bytes all over the page.
  std::uint8_t& step_count = erase_step_counts_[page_index];
  for (std::size_t offset = step_count; offset < kFlashPageBytes; offset += kEraseStepCount) {
    memory_[page_index * kFlashPageBytes + offset] = 0xFF;
  }
  sleep_for(kEraseStepTime);
  if (++step_count < kEraseStepCount) return EraseProgress::kInProgress;
  step_count = 0;
  return EraseProgress::kComplete;
}

void MappedFlash::wait_for(Duration duration) {
  for (const Instant end_time = clock_.get_time() + duration; clock_.get_time() < end_time;) {
  }
}

}  // namespace fieldmesh::mps2
