// The order list: a file with every signed order that a node holds, and the ids that it has
// heard. It brings a restored authority up to date.
#pragma once

#include "authority/authority_store.h"

namespace fieldmesh {

nlohmann::ordered_json encode_order_list(const std::vector<ByteVector>& orders,
                                         const NodeIdSet& heard_ids);

/// What the node that wrote an order list knows.
struct NodeRecords {
  NodeIdSet revoked_ids;
  NodeIdSet heard_ids;
  /// The ids that the node's duty keys have revoked there.
  NodeIdSet duty_ids;
  /// Those of void duty keys. The node no longer has the delegations that verify them.
  NodeIdSet unverified_duty_ids;
};

/// Adds the orders of the list at `path` to `state`. Fails unless its root key has signed each, or
/// a duty key within its delegation.
[[nodiscard]] Result<NodeRecords> adopt_order_list(const std::filesystem::path& path,
                                                   AuthorityState& state);
/// As adopt_order_list(), but adds only the delegations and the duty orders.
[[nodiscard]] Result<NodeRecords> adopt_duty_orders(const std::filesystem::path& path,
                                                    AuthorityState& state);

}  // namespace fieldmesh
