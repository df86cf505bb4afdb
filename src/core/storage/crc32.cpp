#include "core/storage/crc32.h"

namespace fieldmesh {
namespace {

constexpr std::uint32_t kReflectedPolynomial = 0xEDB88320;

constexpr auto kRemainders = [] {
  std::array<std::uint32_t, 256> remainders{};
  for (std::uint32_t byte = 0; byte < remainders.size(); ++byte) {
    std::uint32_t remainder = byte;
    for (int bit = 0; bit < 8; ++bit) {
      remainder = (remainder >> 1U) ^ ((remainder & 1U) * kReflectedPolynomial);
    }
    remainders[byte] = remainder;
  }
  return remainders;
}();

}  // namespace

std::uint32_t compute_crc32(ByteView bytes, std::uint32_t previous) {
  std::uint32_t remainder = ~previous;
  for (const std::uint8_t byte : bytes) {
    remainder = kRemainders[(remainder ^ byte) & 0xFFU] ^ (remainder >> 8U);
  }
  return ~remainder;
}

}  // namespace fieldmesh
