// Turns the traces of one rotation into the member `timing` of its report.
#pragma once

#include <span>

#include "harness/measurements.h"
#include "harness/report/distribution.h"
#include "harness/scenario_run.h"
#include "harness/sim/node_trace.h"

namespace fieldmesh::harness {

struct TracedRotation {
  const Step& step;
  ScenarioTime end_time;
  /// Indexed by NodeIndex.
  std::span<const NodeTrace> traces;
  /// The nodes that should complete each phase.
  std::vector<NodeIndex> nodes;
  /// May include those to other steps.
  std::span<const LockoutAnswer> answers;
};

Json describe_timing(const ScenarioRun& run, const TracedRotation& rotation);

}  // namespace fieldmesh::harness
