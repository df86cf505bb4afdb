#include "pump/move_history.h"

#include <algorithm>

namespace fieldmesh {

bool MoveHistory::add_table(const StoredOrder& order, NodeId own_id) {
  const std::size_t previous_count = moved_ids.size();
  const std::uint16_t version = order.get_table_id().version;
  if (version > table_version + 1 && order.may_have_moved_since(table_version, own_id, own_id))
    moved_ids.insert(own_id);
  bool is_in_history = false;
  for (auto group = order.read_any_group(order.get_id_count()); group;
       group = order.read_any_group(group->end_index)) {
    if (is_in_history && group->pump_id != kNoNode) break;  // The hashes of earlier tables.
    is_in_history = group->pump_id == kNoNode;
    // A group of the history starts with its version.
    const std::size_t begin_index = group->begin_index + (is_in_history ? 1 : 0);
    for (std::size_t index = begin_index; index < group->end_index; ++index)
      moved_ids.insert(decode_id(order.read_id(index)));
  }
  const bool has_changed = version > table_version || moved_ids.size() != previous_count;
  table_version = std::max(table_version, version);
  return has_changed;
}

}  // namespace fieldmesh
