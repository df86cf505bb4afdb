// Checks that revoked nodes, with all that they know and a recording, learn no later key.
//
//   secrecy          No key that honest nodes adopted is obtainable from a node that is revoked in
//                    that key's state, and no stolen secret opens a frame between honest nodes.
//   secrecy_control  The same procedure does open the wraps and frames that a stolen node was
//                    entitled to. Otherwise the first check would pass vacuously.
#pragma once

#include <nlohmann/json.hpp>

#include "harness/adversary/knowledge.h"
#include "harness/check/violation_list.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

/// Returns the "secrecy" member of the report.
nlohmann::ordered_json check_secrecy(Knowledge& knowledge, ScenarioRun& run, ScenarioTime end_time,
                                     ViolationList& log);

}  // namespace fieldmesh::harness
