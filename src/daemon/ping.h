#pragma once

#include "daemon/streams.h"

namespace fieldmesh::daemon {

/// The method `ping`. It has no items, and ends when the controller answers or the timeout passes.
std::unique_ptr<Stream> start_ping(NodeHost& host, Request& request);

}  // namespace fieldmesh::daemon
