// Measures each node's charge from time 0 to Scenario::duration, in a few equal segments.
#pragma once

#include "harness/radio_sampler.h"

namespace fieldmesh::harness {

/// Rounds `duration` up to a whole number of reading intervals, in which every controller sends
/// equally often.
Duration round_up_to_readings(const TrafficSettings& traffic, Duration duration);

/// A whole number of reading intervals, at least 30 s, and at least a sixteenth of the duration.
Duration get_segment_duration(const Scenario& scenario);

class ChargeSampler {
 public:
  explicit ChargeSampler(const ScenarioRun& run)
      : scenario_(run.get_scenario()),
        usage_(run.get_field().get_node_count()),
        totals_(usage_.size()) {}

  /// Returns kMaxTime after the sample at Scenario::duration.
  ScenarioTime get_next_time() const { return next_time_; }
  /// Call at get_next_time(), or earlier to end the measurement.
  void take_sample(ScenarioTime now, const ConsumptionProbe& get_consumption);
  /// Up to the last sample, without the flash wear.
  const std::vector<NodeUsage>& get_usage() const { return usage_; }

 private:
  const Scenario& scenario_;
  ScenarioTime next_time_{};
  std::vector<NodeUsage> usage_;
  std::vector<double> totals_;  // From the cold start to the last sample.
};

}  // namespace fieldmesh::harness
