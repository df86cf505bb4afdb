#pragma once

#include <cstdint>

namespace fieldmesh {

/// Accepts each frame counter once, up to 63 below the highest that it has accepted.
class ReplayWindow {
 public:
  /// Call only for an authenticated frame.
  [[nodiscard]] bool accept_counter(std::uint32_t counter) {
    if (counter > highest_) {
      const std::uint32_t shift = counter - highest_;
      accepted_ = shift < kSize ? accepted_ << shift : 0;
      highest_ = counter;
    }
    const std::uint32_t age = highest_ - counter;
    if (age >= kSize || (accepted_ >> age & 1U) != 0) return false;
    accepted_ |= std::uint64_t{1} << age;
    return true;
  }

 private:
  static constexpr std::uint32_t kSize = 64;

  std::uint64_t accepted_ = 0;
  std::uint32_t highest_ = 0;
};

}  // namespace fieldmesh
