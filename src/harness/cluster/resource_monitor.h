// Measures the resident memory and the CPU time of the node processes.
#pragma once

#include <nlohmann/json.hpp>

#include "harness/cluster/node_group.h"

namespace fieldmesh::cluster {

class ResourceMonitor {
 public:
  ResourceMonitor(const harness::ScenarioRun& run, const NodeGroup& nodes);

  /// Takes the samples that are due at `now`.
  void update_samples(ScenarioTime now);
  /// Precedes the execution of `step`, which may end processes.
  void handle_step(const harness::Step& step);
  /// Returns the "processes" member of report.json.
  nlohmann::ordered_json create_report();

 private:
  std::optional<ProcessUsage> sample_node(NodeIndex node);

  const harness::Field& field_;
  const NodeGroup& nodes_;
  /// These delimit the idle period, which is the second half of the warm-up, and the traffic.
  std::array<ScenarioTime, 3> sample_times_;
  /// For each sample taken: the controllers' use of one core since the previous sample.
  std::vector<std::vector<double>> cpu_percentages_;
  ScenarioTime last_sample_time_{};
  std::map<NodeIndex, Duration> last_cpu_times_;
  std::map<Role, double> peak_rss_mib_;
};

}  // namespace fieldmesh::cluster
