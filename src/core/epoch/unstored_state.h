// What a node remembers of verified orders that its flash has refused. It is lost in a restart.
#pragma once

#include "core/epoch/order.h"
#include "core/epoch/state_floor.h"

namespace fieldmesh {

struct UnstoredState {
  /// A lower bound on the state that the orders would have produced.
  StateFloor floor;
  /// The first ids that they add. Further ones are excluded by the node's lack of a key.
  StaticVector<NodeId, OrderLayout::kMaxSingleChunkIdCount> ids;

  bool contains_id(NodeId id) const { return std::ranges::count(ids, id) != 0; }
  /// Returns false if `ids` is unchanged.
  bool insert_id(NodeId id) {
    if (ids.full() || contains_id(id)) return false;
    ids.push_back(id);
    return true;
  }
};

}  // namespace fieldmesh
