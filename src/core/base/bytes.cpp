#include "core/base/bytes.h"

#include <algorithm>

namespace fieldmesh {

void wipe_bytes(MutableByteView bytes) {
  std::fill(bytes.begin(), bytes.end(), std::uint8_t{0});
  // The barrier makes the stores observable, which prevents dead-store elimination.
  __asm__ __volatile__("" : : "r"(bytes.data()) : "memory");
}

bool is_equal_constant_time(ByteView left, ByteView right) {
  if (left.size() != right.size()) return false;
  unsigned difference = 0;
  for (std::size_t index = 0; index < left.size(); ++index) {
    difference |= static_cast<unsigned>(left[index] ^ right[index]);
    __asm__("" : "+r"(difference));  // Hides the value, so the loop cannot exit early.
  }
  return difference == 0;
}

}  // namespace fieldmesh
