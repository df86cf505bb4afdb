// The emulator's host, through Arm's semihosting interface.
#pragma once

#include <cstdint>

#include "core/base/bytes.h"

namespace fieldmesh::mps2 {

/// A file of the host. A failure to open or write it ends the emulator.
class HostFile {
 public:
  enum class Mode : std::uint8_t { kRead = 1, kReadWrite = 3 };

  /// `path` is relative to the emulator's working directory.
  HostFile(const char* path, Mode mode);

  /// Returns the number of bytes that one read(2) has stored in `output`.
  std::size_t read_bytes(MutableByteView output) const;
  void write_bytes(ByteView bytes) const;

 private:
  std::intptr_t handle_;
};

void print_field(const char* text);
void print_field(std::int64_t value);

/// Writes `fields`, separated by spaces, to the emulator's standard error.
void print_line(const auto& first_field, const auto&... fields) {
  print_field(first_field);
  ((print_field(" "), print_field(fields)), ...);
  print_field("\n");
}

[[noreturn]] void exit_emulator(int status);

}  // namespace fieldmesh::mps2
