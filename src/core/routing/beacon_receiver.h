// Checks received beacons, and decides from them which links to add, query or restore.
#pragma once

#include <compare>

#include "core/routing/router.h"

namespace fieldmesh {

class BeaconReceiver {
 public:
  BeaconReceiver(Environment& environment, Links& links, Handshake& handshake,
                 NeighborMonitor& monitor, Router& router, const RouteTable& routes)
      : environment_(environment),
        links_(links),
        handshake_(handshake),
        monitor_(monitor),
        router_(router),
        routes_(routes) {}

  /// The caller has checked that the source is not revoked.
  void handle_beacon(const Frame& frame, const ReceivedFrame& received);
  /// As in Network.
  std::optional<Instant> get_later_epoch_time() const { return later_epoch_at_; }

 private:
  void record_exclusion(const Beacon& beacon, bool is_authentic, Instant now);
  /// Requires the link if `beacon` shows a key or a route that this node lacks. `sender` is null
  /// without a session.
  void report_candidate(const Candidate& candidate, const Neighbor* sender, const Beacon& beacon,
                        bool is_authentic);
  /// True if the sender has few links and has lost the route to this node's pump, which this node
  /// has. On a weak link, the sender may not hear this node's beacons for half a minute.
  bool needs_own_route(NodeId id, const Beacon& beacon) const;
  /// True if the link to `sender` is silent, and `beacon` shows a route that this node needs.
  bool is_lost_link_useful(const Neighbor& sender, const Beacon& beacon) const;
  void consider_link(NodeId id, const Beacon& beacon, bool is_authentic,
                     const ReceivedFrame& received);
  /// Decides whether this node is one of the few of a dense layout that answer `beacon`.
  bool is_selected_responder(const Beacon& beacon, LinkDemand demand, std::int8_t snr_db);
  /// Compares the epoch of `beacon` with that of the adopted key, if there is one.
  std::partial_ordering compare_epoch(const Beacon& beacon) const;
  void handle_route_refresh(Neighbor& sender, const Beacon& beacon, bool is_authentic);
  void accept_beacon(Neighbor& sender, const Beacon& beacon);

  Environment& environment_;
  Links& links_;
  Handshake& handshake_;
  NeighborMonitor& monitor_;
  Router& router_;
  const RouteTable& routes_;
  std::optional<Instant> later_epoch_at_;
  /// Since when a neighbour with another key has had the route that this node lacks.
  std::optional<Instant> unlinked_since_;
};

}  // namespace fieldmesh
