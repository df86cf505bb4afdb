// Runs `fieldmesh lockout --wait` at every pump from each order or heal, with the client's code and
// the daemon's methods. The requests take no virtual time.
#pragma once

#include "harness/lockout_timing.h"
#include "harness/sim/measurement_recorder.h"

namespace fieldmesh::harness {

class LockoutPoller {
 public:
  LockoutPoller(const ScenarioRun& run, const SimulatedNodes& nodes, RegionVisitor visit_regions)
      : run_(run), nodes_(nodes), visit_regions_(std::move(visit_regions)) {}

  void handle_step(const Step& step);
  ScenarioTime get_next_time() const { return next_time_; }
  /// Call at get_next_time().
  void poll_pumps(ScenarioTime now);
  const std::vector<LockoutAnswer>& get_answers() const { return answers_; }

 private:
  struct Query {
    const Step* step = nullptr;
    NodeIndex pump = 0;
    client::LockoutWatcher watcher;
    bool is_answered = false;
    /// The pump has a challenge to send.
    bool needs_handler = false;
  };

  static void poll_query(Query& query, PumpNode& pump);

  const ScenarioRun& run_;
  const SimulatedNodes& nodes_;
  RegionVisitor visit_regions_;
  std::vector<Site> sites_;
  std::list<Query> queries_;
  std::vector<LockoutAnswer> answers_;
  ScenarioTime next_time_ = kMaxTime;
};

}  // namespace fieldmesh::harness
