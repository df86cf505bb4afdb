#pragma once

#include <algorithm>

#include "core/base/rate_limiter.h"
#include "core/environment.h"

namespace fieldmesh {

/// Selects frames of a flood at random for a costly check. A token bucket alone would let forgeries
/// that are timed to take each token exclude the genuine frame.
class FloodSampler {
 public:
  /// Counts a frame, and returns true if it is to be checked.
  [[nodiscard]] bool draw_check(Environment& environment) {
    const Instant now = environment.get_time();
    if (now - window_started_at_ >= kWindow) {
      previous_count_ = now - window_started_at_ < 2 * kWindow ? frame_count_ : 0;
      frame_count_ = 0;
      window_started_at_ = now;
    }
    const unsigned check_count = now >= budget_.get_available_time() ? kChecksPerWindow : 1;
    if (environment.draw_index(std::max(++frame_count_, previous_count_)) >= check_count)
      return false;
    if (check_count > 1) budget_.consume_token(now);
    return true;
  }
  void reset_budget() { budget_ = {}; }

 private:
  static constexpr Duration kWindow = 1s;
  /// Signature checks then take under half of a controller's CPU.
  static constexpr unsigned kChecksPerWindow = 16;
  /// That rate lasts for one minute, which takes 90 mC. One check per window remains.
  static constexpr RateLimit kCheckRate{60 * kChecksPerWindow, 4s};

  Instant window_started_at_{};
  RateLimiter<kCheckRate> budget_;
  std::uint16_t frame_count_ = 0;
  std::uint16_t previous_count_ = 0;
};

}  // namespace fieldmesh
