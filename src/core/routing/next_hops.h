// Chooses the neighbour that a packet is handed to.
#pragma once

#include "core/link/links.h"
#include "core/routing/packet.h"
#include "core/routing/reverse_paths.h"
#include "core/routing/route_table.h"

namespace fieldmesh {

struct NextHop {
  /// Null if no neighbour takes the packet now.
  Neighbor* neighbor = nullptr;
  /// When to choose again if `neighbor` is null; kNever if there is no route at all.
  Instant retry_at = kNever;
  /// The true next hop, if `neighbor` is only a detour to it.
  std::optional<ShortId> detour_target;
  /// The link to the true next hop, if it is alive and no detour is taken.
  const LinkQuality* link = nullptr;

  /// True if packets may wait for the link indefinitely. They must not cause backpressure, which
  /// would also stop the packets for other links.
  bool is_last_resort(bool is_downward) const {
    if (link == nullptr) return false;
    // Most suspect links recover, and meanwhile a busy flow would evict every waiting packet.
    constexpr unsigned kLostLinkFailureCount = 32;
    const bool may_recover =
        link->is_suspect() && link->get_failure_count() < kLostLinkFailureCount;
    return link->is_marginal() || (is_downward && link->is_avoided() && !may_recover);
  }

  bool exists() const { return neighbor != nullptr || retry_at != kNever; }
};

class NextHops {
 public:
  NextHops(Environment& environment, Links& links, const RouteTable& routes,
           const ReversePaths& reverse_paths)
      : environment_(environment),
        links_(links),
        neighbors_(links.neighbors),
        routes_(routes),
        reverse_paths_(reverse_paths) {}

  NextHop choose_next_hop(const Packet& packet, Instant now, bool allows_longer_path) const;
  /// Never a detour.
  NextHop choose_receipt_hop(NodeId controller_id, Instant now) const;
  Neighbor* find_downward_neighbor(NodeId controller_id) const;

  /// Returns the hop count after a downward hop, or nullopt at the limit. Ranks rise along a sound
  /// reverse path and every loop has a hop on which they do not, so such a hop counts many times.
  std::optional<std::uint16_t> count_downward_hop(NodeId pump_id, Cost sender_rank,
                                                  std::uint16_t hop_count) const;
  LoadReport get_load_report(std::size_t queued_count) const;
  Cost get_own_rank(NodeId pump_id) const;
  /// True if a wait of `packet` for `neighbor` can be part of a cycle of relays that refuse each
  /// other. Every such cycle has a hop for which this holds.
  bool can_wait_form_cycle(const Packet& packet, const Neighbor& neighbor) const;

 private:
  /// The cost of `route` through a neighbour, plus that of the load on that path. `own_cost` is the
  /// node's compute_overload_cost().
  int compute_weight(const Route& route, NeighborIndex index, int own_cost) const;
  /// The feasible neighbours that are better than a wait for the best one.
  NeighborSet find_candidates(const Route& route, Flow flow, int own_cost,
                              bool allows_longer_path) const;
  NextHop choose_upward(const Packet& packet, Instant now, bool allows_longer_path) const;
  /// Returns a neighbour whose advert is cheaper than a route through this node (RFC 5286). It need
  /// not be feasible, so it may only take a detour.
  std::optional<NeighborIndex> find_loop_free_alternate(const Route& route, Instant now) const;
  NextHop choose_direct(Neighbor* neighbor, Flow flow, Instant now) const;
  NextHop choose_direct_or_detour(Neighbor* neighbor, Flow flow, Instant now,
                                  bool allows_detour) const;

  Environment& environment_;
  Links& links_;
  NeighborTable& neighbors_;
  const RouteTable& routes_;
  const ReversePaths& reverse_paths_;
};

}  // namespace fieldmesh
