#include "core/mesh.h"

namespace fieldmesh {

static_assert(LinkReport::kUnitCost == kUnitCost);

LinkReport Mesh::get_uplink(NodeId pump) const {
  const Route* route = routes_.find_route(pump);
  if (route == nullptr || !route->is_reachable()) return {};
  const Neighbor& next_hop = links_.neighbors[route->next_hop];
  return {next_hop.id, next_hop.quality.get_signal(), route->cost};
}

LinkReports Mesh::list_links() const {
  LinkReports reports;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (!neighbor.is_alive() || reports.full()) continue;
    reports.push_back({neighbor.id, neighbor.quality.get_signal(), neighbor.quality.get_cost()});
  }
  return reports;
}

}  // namespace fieldmesh
