// Figures from the medium's counters.
#pragma once

#include "harness/measurements.h"
#include "harness/report/traffic_report.h"

namespace fieldmesh::harness {

Json describe_radio(std::span<const RadioSample> samples);

/// Returns {"frames_per_s", "collisions_per_s"}.
Json describe_radio_timeline(std::span<const RadioSample> samples, const TimeBuckets& buckets);

/// Counts, by type name, the frames in [from, until] that a rotation at `from` caused: all that
/// carry orders or keys, and other control frames above their rate before `from`.
std::map<std::string, double> count_rotation_frames(std::span<const RadioSample> samples,
                                                    ScenarioTime from, ScenarioTime until);

}  // namespace fieldmesh::harness
