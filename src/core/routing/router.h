// The distance-vector protocol: applies adverts and link changes to the table, decides which
// changes are announced at once, and recovers from starvation with sequence requests.
#pragma once

#include "core/link/neighbor_monitor.h"
#include "core/routing/advertiser.h"
#include "core/routing/packet.h"
#include "core/routing/suspicion_table.h"

namespace fieldmesh {

class Router final : public FrameSource {
 public:
  Router(Environment& environment, Links& links, NeighborMonitor& monitor,
         const RevocationLog& revocations, RouteTable& table, Advertiser& advertiser,
         SuspicionTable& suspicions);

  /// Any holder of the epoch key can forge a beacon, so the next hop's retraction of a route in use
  /// only causes a request. The answer is a route update, which nobody else can forge.
  void handle_beacon_adverts(const Neighbor& sender, const RouteAdverts& adverts);
  void handle_adverts(const Neighbor& sender, const RouteAdverts& adverts);
  /// An honest node's rank never rises under one sequence number. If `adverts` show such a rise,
  /// an earlier advert of `sender` was false, and false ranks can close a cycle of next hops.
  void detect_false_rank(const Neighbor& sender, const RouteAdverts& adverts);
  void discard_adverts(NeighborIndex index);
  /// Handles kRouteUpdate and kRouteRequest.
  void handle_frame(const AuthenticatedFrame& frame);
  /// True if a link to the sender of `adverts` would add a route or shorten one considerably.
  bool is_improved_by(const RouteAdverts& adverts, std::int8_t snr_db) const;
  /// True if that link would take about one hop or more off the route to the node's own pump.
  bool is_shortened_by(const RouteAdverts& adverts, std::int8_t snr_db) const;
  /// Writes this node's rank into a packet.
  void stamp_rank(Packet& packet) const;
  /// Marks the route of an upward packet active, and corrects a sender whose adverts are stale.
  void validate_hop(const Neighbor& sender, const Packet& packet);

  /// As Network::require_route().
  void require_route(NodeId pump_id);
  /// Requires the routes to `pump_ids` until the next call.
  void set_standbys(std::span<const NodeId> pump_ids);

  void update_link_cost(const Neighbor& neighbor);
  /// Reports `evidence` to the NeighborMonitor, and applies the link's new cost at once.
  void report_failure(Neighbor& neighbor, Evidence evidence);
  /// Calls report_failure() for every neighbour that can be the next hop towards `pump_id`.
  void report_next_hop_failures(NodeId pump_id, Evidence evidence);
  void handle_link_change(const LinkEvent& event);
  void handle_state_change();

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override {
    return alternate_pump_id_ != kNoNode ? Instant{} : std::min(earliest_request_at_, poll_at_);
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// How long a change waits if no traffic uses the route.
  static constexpr Duration kInactiveDelay = 4s;
  /// The numbers that requests can make a pump skip, per state: a sixteenth of the counter's range.
  static constexpr std::uint32_t kSequenceJumpBudget = 16 * kMaxSequenceJump;
  /// For this long after its boot, a pump passes the numbers of its earlier boots.
  static constexpr Duration kSequenceRecoveryTime = 60s;

  /// The first route: a controller's to its pump, or a pump's to itself.
  Route& get_home_route() { return table_.get_routes()[0]; }
  /// Makes the route to the pump that the orders assign to a controller its home route.
  void follow_assignment();
  bool is_own(const Route& route) const { return route.pump_id == environment_.own_id; }
  /// Only a route in use is worth unicast frames. The others are repaired by beacons.
  bool is_active(const Route& route) const { return environment_.get_time() < route.active_until; }
  bool is_acceptable(const RouteAdvert& advert, const Route* route) const;
  bool is_excessive_jump(const Neighbor& sender, const RouteAdvert& advert,
                         const Route* route) const;
  /// Requests a route update from the next hop of `route`.
  void query_next_hop(Route& route);
  void handle_request(const Neighbor& sender, const RouteRequest& request);
  /// After a retraction by the next hop, discards the feasible adverts if all are from weak links.
  /// They are probably stale too, and their retractions can take seconds.
  void discard_weak_fallbacks(Route& route);
  void adopt_boot_tag(Route& route, BootTag tag);
  void update_route(Route& route);
  /// The advertisers that a starved node may ask.
  NeighborSet find_request_targets(const Route& route) const;
  /// True if `route` has no feasible next hop, or is in use and has a much cheaper unfeasible one.
  bool is_starved(const Route& route) const;
  /// The extra delay before each own request, which is zero unless `route` is unused.
  Duration get_request_delay(const Route& route) const;
  void schedule_starvation_request(Route& route, bool was_reachable);
  /// True if the cheapest advert of a reachable route has changed since the node's last request.
  bool has_new_request_target(const Route& route) const;
  bool needs_polls(const Route& route) const { return !route.is_reachable() && is_active(route); }
  /// Asks one weak neighbour for a lost route in use that it does not advertise. Most of its
  /// beacons may be lost, so it may have the route; otherwise it sends an update once it has one.
  void transmit_poll(Instant now);
  void schedule_poll(Instant deadline) { poll_at_ = std::min(poll_at_, deadline); }
  void count_relayed_packet(const Route& route);
  /// Asks one neighbour for the node's own sequence number, which makes it an alternate next hop.
  /// The answer to a route request leaves that number only on a single path.
  void request_alternate(Instant now);
  void announce_reachability(const Route& route);
  /// Sends updates to the neighbours whose routes still cross a marginal link.
  void announce_shortcut(const Route& route);
  /// Passes on the flood with which a pump replaces the routes of earlier epochs.
  void announce_route_refresh(const Route& route);
  void announce_change(const Route& route);
  void notify_requesters(Route& route);
  void schedule_request(const Route& route, Instant deadline);
  void schedule_sequence(RouteSequence sequence);
  /// Returns the number up to `sequence` that a pump grants. Only after its restart does an honest
  /// node request more than the next one.
  RouteSequence limit_requested_sequence(RouteSequence sequence);
  void advance_sequence(Instant now);
  /// Queries the next hops that have been silent. One that has restarted unnoticed has lost its
  /// rank, and can select a route that leads back to it over this node.
  /// `queries_all` passes the RestartWatch on to the others too.
  void verify_next_hops(Instant now, bool queries_all);
  /// Keeps the pump ids that an insider invented from outliving it.
  void expire_unused_routes(Instant now);

  void handle_withdrawal(Route& route, const Neighbor& sender, RouteSequence sequence);
  /// Makes every advert up to `sequence` unfeasible, unless the route was withdrawn too often.
  void withdraw_route(Route& route, RouteSequence sequence);
  /// Withdraws the route to a neighbouring pump that no neighbour reaches.
  void detect_failed_pumps(Instant now);

  /// Returns null, and counts a drop, if the table has no room.
  Route* add_route(NodeId pump_id, RoutePriority priority);
  /// As add_route(), with the priority of a search that waits for `advert`.
  Route* add_advertised_route(const RouteAdvert& advert);
  void require_route_until(NodeId pump_id, CoarseInstant end_time);
  void mark_in_use(Route& route);
  /// Brings `route` into scope for kRouteDemandTimeout.
  void record_demand(Route& route);
  void handle_search(const RouteAdvert& advert);
  void extend_search(Route& route, std::chrono::seconds lifetime);
  /// Passes on a search for which the route table has no free entry.
  void extend_source_search(NodeId pump_id, std::chrono::seconds lifetime);
  void handle_keep_request(Route& route);
  void update_scope(Route& route);
  /// Searches for the required routes that are missing, and keeps the far ones.
  void maintain_required_routes(Instant now);
  void restart_searches();

  Instant earliest_request_at_ = kNever;
  Instant maintain_at_{};
  Instant poll_at_{kBeaconInterval};
  Instant advance_at_ = kNever;  // Of a pump's own sequence number.
  Instant advanced_at_{};
  Instant verify_at_{};
  Instant detect_at_ = kNever;
  Instant expire_at_{kRouteExpiryInterval};
  Environment& environment_;
  Links& links_;
  NeighborMonitor& monitor_;
  const RevocationLog& revocations_;
  RouteTable& table_;
  Advertiser& advertiser_;
  SuspicionTable& suspicions_;
  NeighborSet awaiting_first_update_;
  /// The route for request_alternate(), or kNoNode.
  NodeId alternate_pump_id_{};
  std::uint16_t relayed_count_ = 0;
  bool is_requesting_alternate_ = false;
  bool is_sending_poll_ = false;
  bool is_sending_keep_request_ = false;
  RateLimiter<kTransitRequestRate> transit_request_budget_;
  std::uint32_t sequence_jump_budget_ = kSequenceJumpBudget;
  std::size_t requesting_route_index_ = 0;
  std::array<Instant, kRouteCapacity> request_deadlines_;
};

}  // namespace fieldmesh
