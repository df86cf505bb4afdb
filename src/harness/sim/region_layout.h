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

/// Returns `region_count` rectangles of about equal node counts, or one per node if there are fewer
/// nodes. Consecutive regions, and consecutive nodes of a region, are close to each other. The
/// halos stay complete after any of `moves`.
std::vector<RegionLayout> divide_field(const Field& field, std::span<const Move> moves,
                                       std::size_t region_count);

}  // namespace fieldmesh::harness
