#pragma once

#include <vector>

#include "core/epoch/id_reader.h"

namespace fieldmesh {

/// Returns the revoked ids of `order` in ascending order.
inline std::vector<NodeId> list_order_ids(const StoredOrder& order) {
  std::vector<NodeId> ids;
  visit_order_ids(order, [&ids](NodeId id) { ids.push_back(id); });
  return ids;
}

}  // namespace fieldmesh
