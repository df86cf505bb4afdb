// Runs the checks of harness/audit that need only the air and the local sockets.
#pragma once

#include "harness/audit/frame_audit.h"
#include "harness/audit/loop_audit.h"
#include "harness/cluster/node_group.h"

namespace fieldmesh::cluster {

class AirAudit {
 public:
  AirAudit(const harness::ScenarioRun& run, harness::KeyEpochProbe find_key_epoch);

  /// Follows the execution of `step`, and so the last observations of the processes that it killed.
  void handle_step(const harness::Step& step) { frames_.handle_step(step); }
  void record_observation(const Observation& observation);
  /// The medium's time 0 is the cold start.
  void check_transmission(const radio::Transmission& transmission);
  /// `statuses` are those of the honest nodes.
  void check_routes(ScenarioTime time, const StatusMap& statuses);
  const std::vector<harness::Violation>& get_violations() const { return log_.get_violations(); }

 private:
  ScenarioTime start_time_;
  harness::ViolationLog log_;
  harness::FrameAudit frames_;
  harness::LoopAudit loops_;
};

}  // namespace fieldmesh::cluster
