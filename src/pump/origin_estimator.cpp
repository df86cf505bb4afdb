#include "pump/origin_estimator.h"

#include "pump/pump_limits.h"

namespace fieldmesh {

void OriginEstimator::add_sample(Instant controller_time, Instant now) {
  const Instant origin = now - controller_time.time_since_epoch();
  const Duration max_drift = (now - sampled_at_) * kMaxClockDriftPpm / 1'000'000;
  if (sample_count_ == 0 || origin < origin_ + max_drift) {
    origin_ = origin;
    sampled_at_ = now;
  }
  if (has_converged() || (sample_count_ > 0 && now - counted_at_ < kMinClockSampleInterval)) return;
  ++sample_count_;
  counted_at_ = now;
}

bool OriginEstimator::has_converged() const { return sample_count_ == kConvergedClockSampleCount; }

PumpTime OriginEstimator::estimate_origin(PumpTime stored_origin, Instant now,
                                          WallTime wall_time) const {
  if (sample_count_ == 0) return stored_origin;
  const Duration origin = wall_time.time_since_epoch() - (now - origin_);
  const Duration delay = origin - to_unix_time(stored_origin);
  const bool may_be_transit = delay > Duration{} && delay < kMaxTransitTime;
  return stored_origin != PumpTime{} && may_be_transit && !has_converged() ? stored_origin
                                                                           : to_pump_time(origin);
}

}  // namespace fieldmesh
