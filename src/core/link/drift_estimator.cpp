#include "core/link/drift_estimator.h"

#include "core/platform/radio.h"

namespace fieldmesh {
namespace {

constexpr std::int64_t kBillion = 1'000'000'000;
/// Each of two timestamps has a reception error, and is rounded on two clocks.
constexpr Duration kMeasurementError = 2 * (kMaxReceptionError + 4us);
/// What a prediction allows for that rounding and for a change of temperature: 2 ppm.
constexpr int kResidualDriftDivisor = 500'000;
constexpr Duration kMinMeasurementTime = kMeasurementError * kResidualDriftDivisor;

}  // namespace

void DriftEstimator::record_phase(Instant sampled_at, Duration interval) {
  latest_ = sampled_at;
  if (reference_ == kNever) reference_ = sampled_at;
  const Duration elapsed = sampled_at - reference_;
  if (elapsed < kMinMeasurementTime) return;
  reference_ = sampled_at;

  const Duration expected = get_drift(elapsed);
  const Duration drift = expected + wrap_offset(elapsed - expected, interval);
  // A larger step is a restart or a forgery.
  const bool is_possible = std::chrono::abs(drift) <= get_max_drift(elapsed) + kMeasurementError;
  const bool is_ambiguous = !drift_ppb_ && 2 * get_max_drift(elapsed) >= interval;
  drift_ppb_.reset();
  if (is_possible && !is_ambiguous)
    drift_ppb_ = static_cast<std::int32_t>(drift * kBillion / elapsed);
}

std::optional<DriftEstimator::Prediction> DriftEstimator::predict_phase(Instant time) const {
  if (!drift_ppb_) return std::nullopt;
  const Duration elapsed = time - latest_;
  return Prediction{latest_ + get_drift(elapsed),
                    kMeasurementError + elapsed / kResidualDriftDivisor};
}

Duration DriftEstimator::get_drift(Duration elapsed) const {
  // In milliseconds, so that the product cannot overflow.
  return Duration{elapsed / 1ms * drift_ppb_.value_or(0) / (kBillion / 1000)};
}

}  // namespace fieldmesh
