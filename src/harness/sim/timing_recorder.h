// Traces every node from each order until the last lockout answer, the next order or
// NodeTrace::kMaxDuration. It does not change the run. No region may run during a call.
#pragma once

#include "harness/sim/lockout_poller.h"

namespace fieldmesh::harness {

class TimingRecorder {
 public:
  TimingRecorder(const World& world, const SimulatedNodes& nodes, const LockoutPoller& poller)
      : world_(world), nodes_(nodes), poller_(poller) {}

  /// Call before the step's order is handed over.
  void handle_step(const Step& step);
  /// Call after each poll of the pumps.
  void handle_poll(ScenarioTime now);
  /// Ends the present trace, if there is one.
  void end_trace(ScenarioTime now);
  const std::map<const Step*, nlohmann::ordered_json>& get_timings() const { return timings_; }

 private:
  const World& world_;
  const SimulatedNodes& nodes_;
  const LockoutPoller& poller_;
  const Step* step_ = nullptr;
  std::vector<NodeTrace> traces_;
  std::map<const Step*, nlohmann::ordered_json> timings_;
};

}  // namespace fieldmesh::harness
