// The chain of frames and handlers that led to an event, followed back through the nodes' traces.
#pragma once

#include <span>

#include "harness/field.h"
#include "harness/sim/node_trace.h"

namespace fieldmesh::harness {

/// `start_time` and the times of the stops add up to the time of the event.
struct CriticalPath {
  /// The time that the path spent at one node.
  struct Stop {
    NodeIndex node = 0;
    ActivityTimes times{};
  };

  /// The event of an earlier phase at which the path begins.
  ScenarioTime start_time{};
  /// From the event backwards.
  std::vector<Stop> stops;
};

/// The traces are indexed by NodeIndex.
class PathFinder {
 public:
  PathFinder(const Field& field, std::span<const NodeTrace> traces)
      : field_(field), traces_(traces) {}

  /// `event` is a kWoken, kOrderStored, kKeyAdopted or kStateConfirmed of `node`.
  CriticalPath find_event_path(NodeIndex node, const TraceEvent& event) const;
  /// Begins at the last confirmation of the pump whose summary was the last to reach `pump`.
  CriticalPath find_answer_path(NodeIndex pump, ScenarioTime answer_time) const;

 private:
  const Field& field_;
  std::span<const NodeTrace> traces_;
};

}  // namespace fieldmesh::harness
