#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace fieldmesh {

/// Two clocks drift apart by at most 80 ppm.
constexpr Duration get_max_drift(Duration elapsed) { return elapsed / 12'500; }

/// Returns the offset of `elapsed` from the nearest multiple of `interval`.
constexpr Duration wrap_offset(Duration elapsed, Duration interval) {
  return (elapsed % interval + interval * 3 / 2) % interval - interval / 2;
}

/// The rate of a neighbour's clock relative to this node's, from two exact observations of its
/// sample phase. After 30 s, it narrows the uncertainty of that phase from 2.4 ms to 0.07 ms.
class DriftEstimator {
 public:
  struct Prediction {
    /// An instant of the neighbour's schedule, corrected for the drift.
    Instant anchor;
    Duration max_error;
  };

  /// `sampled_at` is the middle of one of the neighbour's samples, which are `interval` apart.
  void record_phase(Instant sampled_at, Duration interval);
  /// True if `sampled_at` is the latest recorded phase, and therefore exact.
  bool is_exact(Instant sampled_at) const { return sampled_at == latest_; }
  /// Returns the schedule as it will be at `time`, if the drift is known.
  std::optional<Prediction> predict_phase(Instant time) const;

 private:
  Duration get_drift(Duration elapsed) const;

  Instant latest_ = kNever;
  /// The start of the current measurement.
  Instant reference_ = kNever;
  std::optional<std::int32_t> drift_ppb_;
};

}  // namespace fieldmesh
