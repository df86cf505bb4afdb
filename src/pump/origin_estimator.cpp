#include "pump/origin_estimator.h"

#include "pump/pump_limits.h"

namespace fieldmesh {

void OriginEstimator::add_sample(Instant controller_time, Instant now) {
  const Instant origin = now - controller_time.time_since_epoch();
  const Duration max_drift = compute_max_drift(now - sampled_at_);
  if (sample_count_ == 0 || origin < origin_ + max_drift) {
    origin_ = origin;
    sampled_at_ = now;
  }
  if (has_converged() || (sample_count_ > 0 && now - counted_at_ < kMinClockSampleInterval)) return;
  ++sample_count_;
  counted_at_ = now;
}

bool OriginEstimator::has_converged() const { return sample_count_ == kConvergedClockSampleCount; }

std::optional<Instant> OriginEstimator::get_origin() const {
  return sample_count_ == 0 ? std::nullopt : std::optional(origin_);
}

}  // namespace fieldmesh
