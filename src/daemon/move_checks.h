// Detects an order whose assignment table comes from an outdated copy of the authority.
#pragma once

#include "daemon/node_host.h"

namespace fieldmesh::daemon {

/// Applies `order`. Throws RequestFailure instead of returning success if the node ignores its
/// moves, or if they conflict with those in force. A new revocation takes effect in either case.
[[nodiscard]] RevocationLog::Result submit_checked_order(NodeHost& host, ByteView order);

}  // namespace fieldmesh::daemon
