// The text form of the valve objects that a pump returns.
#pragma once

#include "client/protocol_json.h"

namespace fieldmesh {

/// Returns a suffix for a line about `reply`, which is empty unless the request was a retry.
std::string describe_duplicate(const client::Json& reply);
std::string describe_valve_command(const client::Json& command);
std::string describe_valve_state(const client::Json& state);
/// Returns a sentence for each of `observed_us` and `version` that `state` has.
std::string describe_valve_evidence(const client::Json& state);
/// One line for each valve of a ValveClient's result, and one for the counts.
std::string describe_valve_group(const client::Json& result);

}  // namespace fieldmesh
