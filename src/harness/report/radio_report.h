// Figures from the medium's counters.
#pragma once

#include "harness/measurements.h"
#include "harness/report/traffic_report.h"

namespace fieldmesh::harness {

Json describe_radio(std::span<const RadioSample> samples);
Json describe_frame_rates(const std::optional<FrameRates>& rates);

/// Returns {"frames_per_s", "collisions_per_s"}.
Json describe_radio_timeline(std::span<const RadioSample> samples, const TimeBuckets& buckets);

struct TimeInterval {
  ScenarioTime from{};
  ScenarioTime until{};
};

/// Totals over the field.
struct RotationCost {
  /// Every type but those of readings and commands.
  std::map<std::string, double> frame_counts_by_type;
  /// Without link acknowledgements and wake-up repetitions.
  double frame_count = 0;
  double airtime_ms = 0;
  double charge_millicoulombs = 0;
};

/// Counts all frames in `rotation` that carry orders or keys, and of everything else what exceeds
/// the rate in `baseline`.
RotationCost measure_rotation_cost(std::span<const RadioSample> samples, TimeInterval baseline,
                                   TimeInterval rotation);

}  // namespace fieldmesh::harness
