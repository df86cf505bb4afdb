// The neighbours' adverts and the selection of loop-free next hops towards each pump.
#pragma once

#include "core/routing/advert_set.h"
#include "core/routing/source_table.h"

namespace fieldmesh {

/// A link of 9 dB or less, or one that needs two transmissions per frame.
inline constexpr Cost kWeakLinkCost = 2 * kUnitCost;

/// An alternate that adds more than this is worse than waiting for the selected next hop.
inline constexpr Cost kMaxAlternateCost = 3 * kUnitCost;

/// A gain that is worth a route request.
inline constexpr Cost kSwitchThreshold = 4 * kUnitCost;

/// After a withdrawal, an advert of the same number is no reason for a new link for this long.
inline constexpr Duration kObsoleteAdvertTime = 16s;

struct Route {
  NodeId pump_id{};  // kNoNode in a free entry.
  Cost cost = kInfiniteCost;
  NeighborIndex next_hop = 0;
  /// The cheapest advertiser at the time of the node's own last request.
  NeighborIndex request_target = 0;
  Distance distance;
  /// In the node's last beacon.
  Epoch advertised_epoch{};
  Cost advertised_cost = kInfiniteCost;
  /// From the last advert of `next_hop`.
  BootTag boot_tag{};
  std::uint8_t request_count = 0;
  /// A beacon in the name of `next_hop` has retracted the route, or may have had a false rank.
  bool is_advert_unverified = false;
  /// Since the last RouteTable::expire_adverts(): whether the route has had a next hop, and the
  /// neighbours that have advertised it.
  bool was_reachable = false;
  RouteScope scope;
  NeighborSet recent_advertisers;
  /// The neighbours that wait for `requested_sequence`.
  NeighborSet requesters;
  /// The neighbours that have received a poll since the route was lost.
  NeighborSet polled_neighbors;
  CoarseInstant lost_at{};
  /// When the node may again accept a whole burst of withdrawals.
  CoarseInstant withdrawals_refilled_at{};
  RouteSequence requested_sequence{};
  Instant requested_at{};
  /// Traffic has used the route recently, so its changes are urgent until this instant.
  Instant active_until{};

  bool is_reachable() const { return cost != kInfiniteCost; }
  /// Its pump has failed, so only a higher sequence number is feasible.
  bool is_withdrawn() const { return !is_reachable() && distance.get_rank() == 0; }
  /// True if the sender of `advert` is about to withdraw the route too.
  bool is_advert_obsolete(const RouteAdvert& advert, Instant now) const {
    return is_withdrawn() && now < lost_at + kObsoleteAdvertTime &&
           !advert.distance.is_better_than(distance);
  }
  /// Only such a route is advertised and repaired.
  bool is_in_scope(Instant now) const {
    return scope.proximity != Proximity::kFar || now < active_until || scope.has_demand(now);
  }
  /// The cost for the node's adverts.
  Cost get_offered_cost(Instant now) const { return is_in_scope(now) ? cost : kInfiniteCost; }
};

/// In a full table, a new route replaces one of a lower priority.
enum class RoutePriority : std::uint8_t {
  kUnused,      // Out of scope, or lost and retracted.
  kAdvertised,  // By this node, or to this node if the route is new.
  kLandmark,
  kDemanded,  // A neighbour advertises it, and a packet, request or search has named it.
  kRequired,  // It carries packets, or this node requires it.
};

class RouteTable {
 public:
  /// May contain free entries.
  std::span<Route> get_routes() { return routes_; }
  std::span<const Route> get_routes() const { return routes_; }
  std::size_t get_index(const Route& route) const { return &route - routes_.begin(); }
  Route* find_route(NodeId pump_id);
  const Route* find_route(NodeId pump_id) const;
  /// Does not count free entries.
  std::size_t count_routes() const;
  /// Takes a free entry or, in a full table, that of the costliest route of the lowest priority
  /// below `priority`, but never the first. Returns null if there is none.
  Route* add_route(NodeId pump_id, RoutePriority priority = RoutePriority::kAdvertised,
                   Instant now = {});
  /// Moves the distance and the search of `route` into the source table, and those of `pump_id`
  /// out of it.
  void replace_route(Route& route, NodeId pump_id, Instant now);
  void remove_route(Route& route);
  SourceTable& get_source_table() { return sources_; }
  /// Exchanges the indexes of two routes.
  void swap_routes(Route& left, Route& right);

  /// Returns true if the advert can change the selection.
  [[nodiscard]] bool record_advert(Route& route, NeighborIndex neighbor, const RouteAdvert& advert);
  void clear_adverts(NeighborIndex neighbor);
  /// Drops the adverts that were not repeated since the last call. If none is left and the route
  /// had no next hop in that time and has no demand, removes it.
  void expire_adverts(Route& route, Instant now);
  Cost get_link_cost(NeighborIndex neighbor) const { return link_costs_[neighbor]; }
  void set_link_cost(NeighborIndex neighbor, Cost cost) { link_costs_[neighbor] = cost; }

  /// Selects the next hop and updates the route's cost and distance.
  void select_next_hop(Route& route);

  /// The neighbours that advertise `route`, whether feasible or not.
  NeighborSet find_advertisers(const Route& route) const;
  /// The advertisers whose distance is better than `limit`.
  NeighborSet find_feasible(const Route& route, Distance limit) const;
  /// The advertisers of at least `sequence`.
  NeighborSet find_advertisers(const Route& route, RouteSequence sequence) const {
    return find_feasible(route, {sequence, kInfiniteCost});
  }
  /// The advertisers in the route's epoch that add at most kMaxAlternateCost, and that would be
  /// feasible if they had the node's sequence number.
  NeighborSet find_nearer(const Route& route) const;
  std::optional<NeighborIndex> find_cheapest(const Route& route, NeighborSet candidates) const;
  Cost get_cost_via(const Route& route, NeighborIndex neighbor) const;
  Distance get_advertised_distance(const Route& route, NeighborIndex neighbor) const {
    return adverts_[get_index(route)].get_distance(neighbor);
  }
  RouteAdvert get_advert(const Route& route, NeighborIndex neighbor) const {
    return {route.pump_id, get_advertised_distance(route, neighbor),
            adverts_[get_index(route)].get_cost(neighbor)};
  }

 private:
  Route* allocate_route(RoutePriority priority, Instant now);
  RoutePriority get_priority(const Route& route, NodeId last_landmark, Instant now) const;
  /// Returns the sequence number for the node's own distance, at most that of its next hop.
  RouteSequence choose_sequence(const Route& route) const;

  NeighborSet advertisers_;
  PerNeighbor<Cost> link_costs_{};
  StaticVector<Route, kRouteCapacity> routes_;
  std::array<AdvertSet, kRouteCapacity> adverts_{};
  SourceTable sources_;
};

}  // namespace fieldmesh
