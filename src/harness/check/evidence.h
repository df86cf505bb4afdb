// The history and the ground truth of a run, indexed for the checks and the report.
#pragma once

#include "harness/check/ground_truth.h"
#include "harness/check/key_timeline.h"
#include "harness/check/message_table.h"

namespace fieldmesh::harness {

struct Evidence {
  /// The history of `scenario_run` is sorted. `read_lag` is Measurements::max_read_lag.
  Evidence(const ScenarioRun& scenario_run, ScenarioTime end, Duration read_lag);

  /// Returns the first time in `phase` at which `node` holds `order`, or kMaxTime.
  ScenarioTime find_hold_time(const Phase& phase, const SignedOrder& order, NodeIndex node) const;
  /// Returns the earliest hold time in each component, indexed by Component.
  std::vector<ScenarioTime> find_hold_times(const Phase& phase, const SignedOrder& order) const;
  /// True if the table that the sender of `command` held at the send, or a later one that was
  /// signed by `time`, gives the controller to another pump.
  bool may_see_move(const MessageRecord& command, ScenarioTime time) const;
  /// Never negative. An `until` of kMaxTime counts as the end of the run.
  double get_elapsed_s(ScenarioTime from, ScenarioTime until) const {
    return to_seconds(std::max(until == kMaxTime ? end_time : until, from) - from);
  }

  const ScenarioRun& run;
  const Field& field;
  const std::vector<HistoryEvent>& events;
  ScenarioTime end_time;
  Duration max_read_lag;
  GroundTruth truth;
  KeyTimeline keys;
  std::vector<MessageRecord> messages;
};

}  // namespace fieldmesh::harness
