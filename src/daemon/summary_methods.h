// The local socket's methods that return the summaries of a pump and of its peers.
#pragma once

#include "daemon/node_role.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

/// Returns nullopt if `method` is none of them. Throws RequestFailure if `request` is invalid.
std::optional<Json> execute_summary_method(PumpNode& node, std::string_view method,
                                           Request& request);

}  // namespace fieldmesh::daemon
