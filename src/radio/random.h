// Seeded randomness for the channel model. It does not use the distributions of <random>, whose
// results differ between standard libraries.
#pragma once

#include <cstdint>

#include "core/base/mix_bits.h"

namespace fieldmesh::radio {

/// SplitMix64. Construction is cheap, so a generator can also serve as a hash of its key.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  /// Returns an independent generator that depends only on this one's state and on `key`.
  Random derive_stream(std::uint64_t key) const {
    return Random(Random(state_ ^ Random(key).draw_bits()).draw_bits());
  }

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15U); }
  /// Uniform in [0, bound), or 0 if `bound` is 0.
  std::uint32_t draw_below(std::uint32_t bound) {
    return static_cast<std::uint32_t>((draw_bits() >> 32U) * bound >> 32U);
  }
  /// Uniform in the open interval (0, 1).
  float draw_fraction() { return (static_cast<float>(draw_bits() >> 41U) + 0.5F) * 0x1p-23F; }

 private:
  std::uint64_t state_;
};

}  // namespace fieldmesh::radio
