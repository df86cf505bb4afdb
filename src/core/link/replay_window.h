#pragma once

#include <cstdint>

namespace fieldmesh {

/// After a frame without a link acknowledgement, the sender's next counter is a multiple of this.
inline constexpr std::uint32_t kCounterAlignment = 8;

/// Accepts each frame counter once, up to 63 below the highest that it has accepted.
struct ReplayWindow {
  static constexpr std::uint32_t kSize = 64;

  /// Bit n is set if `highest` - n has been accepted.
  std::uint64_t accepted = 0;
  std::uint32_t highest = 0;

  /// Call only for an authenticated frame.
  [[nodiscard]] bool accept_counter(std::uint32_t counter) {
    if (counter > highest) {
      const std::uint32_t shift = counter - highest;
      accepted = shift < kSize ? accepted << shift : 0;
      highest = counter;
    }
    if (highest - counter >= kSize || contains(counter)) return false;
    accepted |= std::uint64_t{1} << (highest - counter);
    return true;
  }

  bool contains(std::uint32_t counter) const {
    return highest - counter < kSize && (accepted >> (highest - counter) & 1U) != 0;
  }

  /// True if the frame before the highest is missing although its sender got an acknowledgement.
  bool has_acknowledged_gap() const {
    return highest % kCounterAlignment != 0 && accepted > 1 && !contains(highest - 1);
  }

  bool operator==(const ReplayWindow&) const = default;
};

}  // namespace fieldmesh
