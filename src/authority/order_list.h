// The order list: a file with every signed order that a node holds. It brings a restored authority
// up to date.
#pragma once

#include "authority/authority_store.h"

namespace fieldmesh {

nlohmann::ordered_json encode_order_list(const std::vector<ByteVector>& orders);

/// Adds the orders of the list at `path` to `state`. Fails unless its root key has signed each.
/// Returns the ids that they revoke.
[[nodiscard]] Result<NodeIdSet> adopt_order_list(const std::filesystem::path& path,
                                                 AuthorityState& state);

}  // namespace fieldmesh
