// Runs `fieldmesh lockout --wait` at every pump from each order or heal, on a thread for each pump.
#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "harness/cluster/mesh_directory.h"
#include "harness/cluster/scenario_clock.h"
#include "harness/lockout_timing.h"

namespace fieldmesh::cluster {

class LockoutQueries {
 public:
  LockoutQueries(const harness::ScenarioRun& run, const MeshDirectory& directory,
                 const ScenarioClock& clock)
      : run_(run), directory_(directory), clock_(clock) {}

  void handle_step(const harness::Step& step);
  /// Ends the open queries.
  std::vector<harness::LockoutAnswer> collect_answers();

 private:
  struct Query {
    const harness::Step* step = nullptr;
    client::LockoutWatcher watcher;
  };

  void poll_pump(const std::stop_token& stop_token, NodeIndex pump);

  const harness::ScenarioRun& run_;
  const MeshDirectory& directory_;
  const ScenarioClock& clock_;
  std::vector<Site> sites_ = harness::list_field_sites(run_.get_field());
  std::mutex mutex_;
  /// Those that the thread of each pump has yet to take.
  std::map<NodeIndex, std::list<Query>> new_queries_;
  std::vector<harness::LockoutAnswer> answers_;
  std::vector<std::jthread> threads_;
};

}  // namespace fieldmesh::cluster
