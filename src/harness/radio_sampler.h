// Takes the samples from which the report's timeline and the cost of each rotation are computed.
#pragma once

#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

/// A rotation's cost is what exceeds the rate during this time before it.
inline constexpr Duration kBaselineDuration = 30s;

using ConsumptionProbe = std::function<Consumption(NodeIndex)>;

/// Samples are 250 ms apart in a short run. In a long run they are that close only after each
/// event, so their number depends on the events and not on the duration.
class RadioSampler {
 public:
  explicit RadioSampler(const ScenarioRun& run);

  ScenarioTime get_next_time() const { return next_time_; }
  RadioSample take_sample(ScenarioTime now, const radio::MediumCounters& counters,
                          const ConsumptionProbe& get_consumption);

 private:
  const ScenarioRun& run_;
  ScenarioTime next_time_;
  std::size_t handled_step_count_ = 0;
  /// What each stolen node had consumed at the first sample after its theft.
  std::map<NodeIndex, Consumption> stolen_nodes_;
};

}  // namespace fieldmesh::harness
