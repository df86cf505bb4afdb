#pragma once

#include <optional>

#include "pump/pump_limits.h"

namespace fieldmesh {

/// A lower bound of a controller's clock, from the times that it reports during one session. A
/// report is older than its arrival, so a relay that delays it can only lower the bound.
class ClockBound {
 public:
  void add_sample(Instant controller_time, Instant now) {
    if (!is_fresh(now) || controller_time > get_lower_bound(now)) sample_ = {controller_time, now};
  }
  bool is_fresh(Instant now) const {
    return sample_ && now - sample_->received_at < kMaxClockSampleAge;
  }
  /// The controller's clock reads at least the result when the pump's reads `pump_time`. Requires
  /// a sample.
  Instant get_lower_bound(Instant pump_time) const {
    const Duration elapsed = pump_time - sample_->received_at;
    return sample_->controller_time + elapsed - compute_max_drift(elapsed);
  }

 private:
  struct Sample {
    Instant controller_time;
    Instant received_at;
  };

  std::optional<Sample> sample_;
};

}  // namespace fieldmesh
