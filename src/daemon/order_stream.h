// The `orders` request: returns every signed order that the node stores.
#pragma once

#include "daemon/streams.h"

namespace fieldmesh::daemon {

/// Throws RequestFailure if the node knows that it may lack an order.
std::unique_ptr<Stream> open_order_stream(NodeHost& host, Request& request);

}  // namespace fieldmesh::daemon
