// Runs a whole scenario on this host, in real time, with one fieldmeshd process per node.
#pragma once

#include "harness/cluster/node_group.h"
#include "harness/measurements.h"

namespace fieldmesh::cluster {

/// Follows a run while it happens.
class RunListener {
 public:
  /// Precedes the execution of `step`.
  virtual void on_step(const harness::Step& /*step*/) {}
  virtual void on_observation(const Observation& /*observation*/) {}
  /// Called many times a second.
  virtual void on_tick(ScenarioTime /*now*/) {}
  /// The statuses of all running nodes, stolen ones included, at the end of the run.
  virtual void on_finish(const StatusMap& /*statuses*/) {}

 protected:
  ~RunListener() = default;
};

struct ClusterPaths {
  /// An empty directory for the nodes' identities, data and logs.
  std::filesystem::path mesh_directory;
  /// If empty, the air is not captured.
  std::filesystem::path pcap_path;
};

/// Every process has ended on return. The caller passes the result to harness::finish_run().
[[nodiscard]] Result<harness::Measurements> run_cluster(harness::ScenarioRun& run,
                                                        const ClusterPaths& paths,
                                                        RunListener& listener);

}  // namespace fieldmesh::cluster
