// What a node remembers of verified orders that its flash has refused. It is lost in a restart.
#pragma once

#include "core/epoch/order.h"
#include "core/epoch/state_floor.h"
#include "core/storage/bloom_filter.h"

namespace fieldmesh {

struct UnstoredState {
  /// A lower bound on the state that the orders would have produced.
  StateFloor floor;
  /// The first ids that they add, which count as revoked.
  StaticVector<NodeId, OrderLayout::kMaxSingleChunkIdCount> ids;
  /// All ids that they add. It has false positives, so it only prevents links.
  BloomFilter filter;

  bool contains_id(NodeId id) const { return std::ranges::count(ids, id) != 0; }
};

}  // namespace fieldmesh
