#pragma once

#include <optional>

#include "core/transport/stream_clock.h"

namespace fieldmesh {

/// Estimates ClockSample::origin from the readings of a controller's clock that arrive at the pump.
/// Transit only makes a reading older, so the least delayed one is kept. Samples use the pump's
/// monotonic clock, so the estimate follows a correction of the wall clock.
class OriginEstimator {
 public:
  void add_sample(Instant controller_time, Instant now);
  /// True once it is unlikely that every sample has waited in a queue.
  bool has_converged() const;
  /// Returns an upper bound of the origin, or nullopt without a sample.
  std::optional<Instant> get_origin() const;

 private:
  Instant origin_{};
  Instant sampled_at_{};
  /// When `sample_count_` last rose.
  Instant counted_at_{};
  unsigned sample_count_ = 0;
};

}  // namespace fieldmesh
