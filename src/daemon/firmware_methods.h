// The local socket's methods for updates over the air.
#pragma once

#include "daemon/node_host.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

Json get_firmware_status(NodeHost& host, const Request& request);
Json get_firmware_progress(PumpNode& node, const Request& request);
Json stage_firmware(NodeHost& host, Request& request);

}  // namespace fieldmesh::daemon
