// Sends route adverts: in beacons on a Trickle timer, and by unicast to neighbours that wait.
// See docs/routing.md#beacon-timing.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/link/links.h"
#include "core/link/neighbor_schedule.h"
#include "core/routing/beacon.h"
#include "core/routing/route_table.h"

namespace fieldmesh {

class Advertiser final : public FrameSource {
 public:
  Advertiser(Environment& environment, Links& links, const RevocationLog& revocations,
             RouteTable& table);

  /// Until this call, beacons carry no routes.
  void enable_adverts();
  /// Sends a beacon within `max_delay`, subject to a rate limit, and repeats it with backoff.
  void trigger_beacon(Duration max_delay);
  /// The retractions that precede a withdrawal may have used up the budget of early beacons.
  void announce_withdrawal();
  /// Sends a beacon now, announced so that it also reaches a congested neighbourhood. It is the
  /// only beacon of a node without a key, and then has no routes and no valid tag.
  void send_probe_beacon();
  void handle_state_change();
  /// While the mesh is awake, shows the key in a short beacon, unless a route refresh does so
  /// first. That spares the statuses of the neighbours' last repair.
  void handle_key_adoption();
  /// True while the neighbours are still awake from the rotation.
  bool is_refreshing_routes() const;
  /// During that time, sends beacons with short strobes from `delay` on. Afterwards, triggers one.
  void announce_route_refresh(Duration delay);
  void send_update(NeighborIndex neighbor);
  /// Sends the update that a route request asks for, which a congested channel does not defer.
  void send_answer(NeighborIndex neighbor);
  /// Sends an update that also retracts the route to `pump_id`, which is not in the table.
  void send_retraction(NeighborIndex neighbor, NodeId pump_id);

  Instant get_transmit_deadline() const override;
  void transmit_next(Instant now) override;
  bool has_background_frame() const override {
    return links_.keys.has_key() && updates_.has_deferred();
  }
  void transmit_background_frame(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// Bounds the airtime that flapping routes can use.
  static constexpr RateLimit kTriggerRate{4, 2s};

  /// Adds nothing for a route that is out of scope, once it has been retracted.
  void add_advert(Route& route, RouteAdverts& adverts, Instant now) const;
  Duration draw_route_refresh_jitter();
  Instant get_beacon_time() const;
  void transmit_beacon(Instant now);
  void transmit_update(Neighbor& neighbor);
  /// False if the node may border a partition, or lacks a key or a route.
  bool is_steady_state(Instant now) const;
  void schedule_beacon(Instant now);
  /// Returns the routes in use, the changed ones and, in turn, as many others as fit in one frame.
  RouteAdverts select_adverts(Instant now);

  bool is_enabled_ = false;
  BroadcastMode next_broadcast_mode_ = BroadcastMode::kAllInPhase;
  Instant beacon_at_;
  /// Route refreshes leave the Trickle timer alone, which they would synchronize.
  Instant route_refresh_at_ = kNever;
  NeighborSchedule updates_;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  RouteTable& table_;
  Duration beacon_interval_;
  /// From then on, a neighbour that has not shown the key may be behind a partition.
  Instant key_shown_by_{};
  Instant route_refresh_ends_at_{};
  int route_refresh_count_ = 0;
  /// The neighbours whose pending update answers a route request.
  NeighborSet requesters_;
  std::size_t next_route_index_ = 0;
  std::size_t next_source_index_ = 0;
  RateLimiter<kTriggerRate> trigger_budget_;
  /// Kept until the update is acknowledged; kNoNode if no retraction is due.
  PerNeighbor<NodeId> retracted_pump_ids_{};
};

}  // namespace fieldmesh
