// The local socket's methods that return the summaries of a pump and of its peers.
#pragma once

#include "daemon/node_role.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

/// Each throws RequestFailure if `request` is invalid.
Json list_summaries(PumpNode& node, Request& request);
Json read_heard_devices(PumpNode& node, Request& request);
Json read_summary_page(PumpNode& node, Request& request);

}  // namespace fieldmesh::daemon
