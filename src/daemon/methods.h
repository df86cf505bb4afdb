// The local socket's methods that reply at once. Session implements those that wait or stream.
#pragma once

#include "daemon/node_host.h"

namespace fieldmesh::daemon {

/// Returns the result, or throws RequestFailure.
Json execute_method(NodeHost& host, const std::string& method, Request& request);

}  // namespace fieldmesh::daemon
