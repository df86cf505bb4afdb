#include "firmware/mps2/semihosting.h"

#include <charconv>
#include <cstring>

namespace fieldmesh::mps2 {
namespace {

enum class Operation : std::uint32_t {
  kOpen = 0x01,
  kWriteString = 0x04,
  kWrite = 0x05,
  kRead = 0x06,
  kExitExtended = 0x20,
};
constexpr std::uintptr_t kApplicationExitReason = 0x20026;

}  // namespace

extern "C" std::intptr_t call_host(Operation operation, const void* argument);

namespace {

template <typename... Arguments>
std::intptr_t call_with_arguments(Operation operation, Arguments... arguments) {
  const std::array<std::uintptr_t, sizeof...(Arguments)> words{(std::uintptr_t)arguments...};
  return call_host(operation, words.data());
}

}  // namespace

HostFile::HostFile(const char* path, Mode mode)
    : handle_(call_with_arguments(Operation::kOpen, path, mode, std::strlen(path))) {
  if (handle_ >= 0) return;
  print_line("error: cannot open the host's file", path);
  exit_emulator(1);
}

// A read and a write return the number of bytes that they have not transferred.

std::size_t HostFile::read_bytes(MutableByteView output) const {
  return output.size() -
         call_with_arguments(Operation::kRead, handle_, output.data(), output.size());
}

void HostFile::write_bytes(ByteView bytes) const {
  while (!bytes.empty()) {
    const std::size_t remaining_count =
        call_with_arguments(Operation::kWrite, handle_, bytes.data(), bytes.size());
    if (remaining_count >= bytes.size()) {
      print_line("error: cannot write to the host's file");
      exit_emulator(1);
    }
    bytes = bytes.last(remaining_count);
  }
}

void print_field(const char* text) { call_host(Operation::kWriteString, text); }

void print_field(std::int64_t value) {
  std::array<char, 24> text{};
  std::to_chars(text.data(), text.data() + text.size() - 1, value);
  print_field(text.data());
}

void exit_emulator(int status) {
  while (true) call_with_arguments(Operation::kExitExtended, kApplicationExitReason, status);
}

}  // namespace fieldmesh::mps2
