// The text of a request's `if_version`: a version, or a token of the form
// [version]@boot.count.time.
#pragma once

#include "client/request.h"
#include "pump/command_dispatcher.h"

namespace fieldmesh::daemon {

std::string format_valve_token(const ValveToken& token);

/// Moves `if_version` from `request` into `command` or `origin`. Throws RequestFailure if it is
/// malformed.
void take_valve_condition(client::Request& request, ValveCommand& command, OpenOrigin& origin);

}  // namespace fieldmesh::daemon
