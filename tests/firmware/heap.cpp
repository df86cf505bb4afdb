// A heap for the test images, in the board's 16 MiB of PSRAM. The product's images have none.

#include <cstddef>
#include <cstdint>

// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" void* _sbrk(std::ptrdiff_t increment) {
  constexpr std::uintptr_t kHeapBegin = 0x21000000;
  constexpr std::uintptr_t kHeapEnd = 0x22000000;
  static std::uintptr_t used_end = kHeapBegin;
  used_end += increment;
  if (used_end > kHeapEnd) __builtin_trap();
  return reinterpret_cast<void*>(used_end - increment);  // NOLINT(performance-no-int-to-ptr)
}
