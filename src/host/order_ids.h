#pragma once

#include <vector>

#include "core/epoch/id_reader.h"

namespace fieldmesh {

/// Returns the words of a delegation or a duty order from `first_index` on.
inline std::vector<NodeId> list_duty_words(const StoredOrder& order, std::size_t first_index) {
  std::vector<NodeId> ids;
  for (std::size_t index = first_index; index < order.get_header().duty_word_count; ++index)
    ids.push_back(decode_id(order.read_id(index)));
  return ids;
}

/// Returns the pumps that `delegation` lists.
inline std::vector<NodeId> list_protected_ids(const StoredOrder& delegation) {
  return list_duty_words(delegation, Delegation::kWordCount);
}

/// Returns the revoked ids of `order` in ascending order. Evidence has none.
inline std::vector<NodeId> list_order_ids(const StoredOrder& order) {
  if (order.get_header().kind == OrderKind::kDuty && !order.get_header().is_evidence)
    return list_duty_words(order, 0);
  std::vector<NodeId> ids;
  visit_order_ids(order, [&ids](NodeId id) { ids.push_back(id); });
  return ids;
}

}  // namespace fieldmesh
