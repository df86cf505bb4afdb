#pragma once

#include <string>

#include "core/base/types.h"
#include "harness/scenario_time.h"

namespace fieldmesh::harness {

struct Violation {
  /// The name of the check, such as "epoch_monotonic".
  std::string check;
  ScenarioTime time{};
  /// kNoNode if no single node is at fault.
  NodeId node{};
  std::string message;
};

}  // namespace fieldmesh::harness
