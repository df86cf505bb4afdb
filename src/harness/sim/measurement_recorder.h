// The periodic measurements of a simulation: radio counters, routes, energy and flash wear.
#pragma once

#include "harness/audit/loop_audit.h"
#include "harness/charge_sampler.h"
#include "harness/sim/simulated_node.h"

namespace fieldmesh::harness {

using RegionFunction = std::function<void(Region&)>;
/// Calls its argument for every region, possibly on several threads.
using RegionVisitor = std::function<void(const RegionFunction&)>;

class MeasurementRecorder {
 public:
  MeasurementRecorder(World& world, const Regions& regions, const SimulatedNodes& nodes,
                      RegionVisitor visit_regions);

  ScenarioTime get_next_time() const;
  /// Call at get_next_time().
  void take_samples(ScenarioTime now);
  const std::vector<RadioSample>& get_radio_samples() const { return radio_samples_; }
  /// Returns everything except the violations and the adversary's results.
  Measurements collect_measurements(ScenarioTime now);

 private:
  /// Returns the results of `read_node` by NodeIndex. A region's nodes are read in memory order.
  template <typename Reader>
  auto read_nodes(Reader read_node) const;
  Consumption get_consumption(NodeIndex node) const;
  RadioSample sample_radios(ScenarioTime now);
  void sample_routes(ScenarioTime now);
  std::vector<FlashWear> sample_wear() const;
  std::vector<NodeUsage> compute_usage(ScenarioTime now) const;

  World& world_;
  const Regions& regions_;
  const SimulatedNodes& nodes_;
  RegionVisitor visit_regions_;
  const ConsumptionProbe probe_ = std::bind_front(&MeasurementRecorder::get_consumption, this);
  LoopAudit loop_audit_;
  RadioSampler radio_sampler_;
  ChargeSampler charge_sampler_;
  ScenarioTime next_route_time_;
  std::vector<RadioSample> radio_samples_;
  std::vector<std::vector<FlashWear>> wear_samples_;  // At time 0, then at Scenario::duration.
};

}  // namespace fieldmesh::harness
