#pragma once

#include <cstdint>

namespace fieldmesh {

/// The SplitMix64 finalizer: a fast hash for table positions and load spreading, not for security.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30U) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27U) * 0x94D049BB133111EB;
  return value ^ value >> 31U;
}

/// The inverse of mix_bits(). The factors are the inverses of its factors modulo 2^64.
constexpr std::uint64_t unmix_bits(std::uint64_t value) {
  value = (value ^ value >> 31U ^ value >> 62U) * 0x319642B2D24D8EC3;
  value = (value ^ value >> 27U ^ value >> 54U) * 0x96DE1B173F119089;
  return value ^ value >> 30U ^ value >> 60U;
}
static_assert(unmix_bits(mix_bits(0xFEDCBA9876543210)) == 0xFEDCBA9876543210);

}  // namespace fieldmesh
