#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"

namespace fieldmesh {

/// The moving average of a node's transmissions of packets, retries included. Neighbours steer
/// traffic away from a high level, which spreads both congestion and battery drain.
class LoadMeter {
 public:
  void count_transmissions(std::size_t count) {
    pending_count_ += static_cast<std::uint32_t>(count);
  }

  /// Returns transmissions per 4 s, at most 255.
  std::uint8_t get_level(Instant now) {
    const float elapsed_s = std::chrono::duration<float>(now - updated_at_).count();
    rate_ = (rate_ * kTimeConstantS + static_cast<float>(pending_count_)) /
            (kTimeConstantS + elapsed_s);
    pending_count_ = 0;
    updated_at_ = now;
    return static_cast<std::uint8_t>(std::min(4 * rate_, 255.0F));
  }

 private:
  /// Several beacon intervals, so that traffic does not oscillate between neighbours.
  static constexpr float kTimeConstantS = 24;

  Instant updated_at_{};
  float rate_ = 0;
  std::uint32_t pending_count_ = 0;
};

}  // namespace fieldmesh
