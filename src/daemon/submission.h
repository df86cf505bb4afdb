// The `submit` request: hands an order to the node, and waits until other nodes have stored it.
#pragma once

#include "daemon/streams.h"

namespace fieldmesh::daemon {

/// Returns a stream without items. Throws RequestFailure if the node refuses the order.
std::unique_ptr<Stream> submit_order(NodeHost& host, Request& request);

}  // namespace fieldmesh::daemon
