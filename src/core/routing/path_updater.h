// Maintains reverse paths. A node that loses its next hop lists the controllers behind it over the
// new one, so that commands do not wait for each controller's next reading.
#pragma once

#include "core/environment.h"
#include "core/routing/packet.h"
#include "core/routing/reverse_paths.h"
#include "core/routing/route_table.h"

namespace fieldmesh {

class PathUpdater {
 public:
  PathUpdater(Environment& environment, const NeighborTable& neighbors, const RouteTable& routes,
              ReversePaths& reverse_paths)
      : environment_(environment),
        neighbors_(neighbors),
        routes_(routes),
        reverse_paths_(reverse_paths) {}

  void learn_paths(const Packet& upward_packet, const Neighbor& sender);
  /// Must run before the Router removes the routes through `neighbor`.
  void handle_link_change(const Neighbor& neighbor);

  bool has_pending_update() const { return pump_id_ != kNoNode; }
  /// Returns nullopt while there is no route to send it over.
  std::optional<Packet> build_next_update();

 private:
  Environment& environment_;
  const NeighborTable& neighbors_;
  const RouteTable& routes_;
  ReversePaths& reverse_paths_;
  NodeId pump_id_{};
  Cost lost_rank_ = 0;
  std::size_t next_entry_index_ = 0;
  /// The node that each index in the reverse paths means. Paths outlast a neighbour's restart, but
  /// not the reuse of its index.
  PerNeighbor<NodeId> neighbor_ids_{};
};

}  // namespace fieldmesh
