#pragma once

#include <set>

#include "core/epoch/stored_order.h"

namespace fieldmesh {

/// What all assignment tables so far may have moved. A table's own history has only 8 versions.
struct MoveHistory {
  /// `moved_ids` is complete up to the table with this version.
  std::uint16_t table_version = 0;
  /// The controllers and pumps that have had an entry. After a table that the pump has missed and
  /// no history covers, it has the pump's own id, which stands for all of its controllers.
  std::set<NodeId> moved_ids;

  /// Adds the table of `order` and its history. Returns true if that changes a field.
  [[nodiscard]] bool add_table(const StoredOrder& order, NodeId own_id);
  /// True if no table up to `version` has moved `controller`, whose identity names `own_id`.
  bool excludes_move(std::uint16_t version, NodeId controller, NodeId own_id) const {
    return version <= table_version && !moved_ids.contains(controller) &&
           !moved_ids.contains(own_id);
  }
  bool operator==(const MoveHistory&) const = default;
};

}  // namespace fieldmesh
