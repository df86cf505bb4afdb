// The division of a field into regions that run concurrently. It depends only on the scenario.
#pragma once

#include "harness/scenario_run.h"

namespace fieldmesh::harness {

struct RegionLayout {
  /// The region's own nodes, and then its halo: the other nodes whose signals reach those.
  std::vector<NodeIndex> nodes;
  std::size_t own_count = 0;
  /// In `nodes`, the index of the first node of the region's network. See NeighborNetwork.
  NodeIndex first_index = 0;
};

/// Returns one region with every node, in the field's order.
RegionLayout select_whole_field(const Field& field);

/// Returns the nodes around each pump, in an order that keeps neighbours close in memory. Traffic
/// flows towards the pumps, so few frames cross the borders. The halos stay complete after any of
/// `moves`.
std::vector<RegionLayout> divide_field(const Field& field, std::span<const Move> moves);

}  // namespace fieldmesh::harness
