#include "core/routing/route_table.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr Cost kHysteresis = kUnitCost / 2;

}  // namespace

const Route* RouteTable::find_route(NodeId pump_id) const {
  const Route* route = std::ranges::find(routes_, pump_id, &Route::pump_id);
  return pump_id == kNoNode || route == routes_.end() ? nullptr : route;
}

Route* RouteTable::find_route(NodeId pump_id) {
  return const_cast<Route*>(std::as_const(*this).find_route(pump_id));
}

std::size_t RouteTable::count_routes() const {
  return routes_.size() - std::ranges::count(routes_, kNoNode, &Route::pump_id);
}

RoutePriority RouteTable::get_priority(const Route& route, NodeId last_landmark,
                                       Instant now) const {
  if (now < route.scope.required_until || (route.is_reachable() && now < route.active_until))
    return RoutePriority::kRequired;
  if (route.scope.has_demand(now) && (route.is_reachable() || !find_advertisers(route).empty()))
    return RoutePriority::kDemanded;
  if (route.is_reachable() && route.pump_id <= last_landmark) return RoutePriority::kLandmark;
  const bool is_advertised =
      route.get_offered_cost(now) != kInfiniteCost || route.advertised_cost != kInfiniteCost;
  return is_advertised ? RoutePriority::kAdvertised : RoutePriority::kUnused;
}

Route* RouteTable::allocate_route(RoutePriority priority, Instant now) {
  if (routes_.empty()) return &routes_.push_back({});
  Route* route = std::ranges::find(routes_.begin() + 1, routes_.end(), kNoNode, &Route::pump_id);
  if (route != routes_.end()) return route;
  if (!routes_.full()) return &routes_.push_back({});
  const NodeId last_landmark = find_last_landmark(*this);
  route = nullptr;
  std::pair lowest(priority, -int{kInfiniteCost});
  for (Route& entry : get_routes().subspan(1)) {
    const std::pair key(get_priority(entry, last_landmark, now), -entry.cost);
    if (key >= lowest) continue;
    lowest = key;
    route = &entry;
  }
  return route;
}

Route* RouteTable::add_route(NodeId pump_id, RoutePriority priority, Instant now) {
  Route* route = allocate_route(priority, now);
  if (route != nullptr) replace_route(*route, pump_id, now);
  return route;
}

void RouteTable::replace_route(Route& route, NodeId pump_id, Instant now) {
  Route added{.pump_id = pump_id};
  if (RouteSource* source = sources_.find_source(pump_id)) {
    added.distance = source->distance;
    (source->is_answered ? added.scope.demanded_until : added.scope.searched_until) =
        source->demanded_until;
    added.scope.has_new_search = source->has_new_search;
    added.scope.retraction_count = source->retraction_count;
    sources_.remove_source(*source);
  }
  const bool has_source = route.distance != Distance{} || now < route.scope.searched_until;
  if (RouteSource* source =
          has_source ? sources_.add_source(route.pump_id, route.distance) : nullptr) {
    source->demanded_until = route.scope.searched_until;
    source->has_new_search = route.scope.has_new_search;
    if (route.is_reachable() || route.advertised_cost != kInfiniteCost)
      source->retraction_count = route.scope.retraction_count & 3U;
  }
  remove_route(route);
  route = added;
}

void RouteTable::remove_route(Route& route) {
  adverts_[get_index(route)] = {};
  route = {};
}

void RouteTable::swap_routes(Route& left, Route& right) {
  std::swap(adverts_[get_index(left)], adverts_[get_index(right)]);
  std::swap(left, right);
}

bool RouteTable::record_advert(Route& route, NeighborIndex neighbor, const RouteAdvert& advert) {
  route.recent_advertisers.insert(neighbor);
  if (!adverts_[get_index(route)].store_advert(neighbor, advert, route.next_hop)) return false;
  advertisers_.insert(neighbor);
  return neighbor == route.next_hop || !route.requesters.empty() ||
         get_advertised_distance(route, route.next_hop).get_sequence() >
             route.distance.get_sequence() ||
         advert.distance.get_epoch() > route.distance.get_epoch() ||
         get_cost_via(route, neighbor) + kHysteresis < route.cost;
}

void RouteTable::clear_adverts(NeighborIndex neighbor) {
  for (AdvertSet& adverts : adverts_) adverts.remove_advert(neighbor);
  advertisers_.erase(neighbor);
}

void RouteTable::expire_adverts(Route& route, Instant now) {
  for (const NeighborIndex neighbor : advertisers_ - route.recent_advertisers) {
    adverts_[get_index(route)].remove_advert(neighbor);
  }
  if (!route.was_reachable && !route.scope.has_demand(now) && find_advertisers(route).empty())
    return remove_route(route);
  route.was_reachable = route.is_reachable();
  route.recent_advertisers.clear();
}

void RouteTable::select_next_hop(Route& route) {
  NeighborSet candidates = find_feasible(route, route.distance);
  if (!route.requesters.empty()) {
    // The answer to a request must pass through this node even if it arrives over a longer path.
    // But a far longer one usually leads through the requester. This node would then ask its former
    // next hop, which would turn around too, and so would each relay up to the pump.
    const NeighborSet newer = find_advertisers(route, get_next(route.distance.get_sequence()));
    const auto answer = find_cheapest(route, newer);
    const auto current = find_cheapest(route, candidates);
    if (answer && (!current || get_cost_via(route, *answer) <=
                                   get_cost_via(route, *current) + kSwitchThreshold))
      candidates = newer;
  }
  // A route of an earlier epoch may be a revoked node's invention, however cheap it is.
  const Epoch next_epoch{to_underlying(route.distance.get_epoch()) + 1};
  const NeighborSet refreshed = find_advertisers(route, get_first_sequence(next_epoch));
  if (const auto index = find_cheapest(route, refreshed);
      index && link_costs_[*index] < kWeakLinkCost)
    candidates = refreshed;
  const auto cheapest = find_cheapest(route, candidates);
  if (!cheapest) {
    route.cost = kInfiniteCost;
    return;
  }
  if (!candidates.contains(route.next_hop) ||
      get_cost_via(route, *cheapest) + kHysteresis < get_cost_via(route, route.next_hop)) {
    route.next_hop = *cheapest;
  }
  route.cost = get_cost_via(route, route.next_hop);
  route.was_reachable = true;

  const Distance distance(choose_sequence(route), route.cost);
  if (distance.is_better_than(route.distance)) route.distance = distance;
}

RouteSequence RouteTable::choose_sequence(const Route& route) const {
  RouteSequence sequence = get_advertised_distance(route, route.next_hop).get_sequence();
  if (sequence == route.distance.get_sequence() || !route.requesters.empty() ||
      get_epoch(sequence) != route.distance.get_epoch()) {
    return sequence;
  }
  // A higher number would make the alternates unfeasible until their next beacons.
  for (const NeighborIndex neighbor : find_nearer(route)) {
    const Distance advertised = get_advertised_distance(route, neighbor);
    if (advertised.is_better_than(route.distance))
      sequence = std::min(sequence, advertised.get_sequence());
  }
  return sequence;
}

NeighborSet RouteTable::find_nearer(const Route& route) const {
  NeighborSet result;
  for (const NeighborIndex neighbor :
       find_advertisers(route, get_first_sequence(route.distance.get_epoch()))) {
    if (get_advertised_distance(route, neighbor).get_rank() < route.distance.get_rank() &&
        get_cost_via(route, neighbor) <= route.cost + kMaxAlternateCost) {
      result.insert(neighbor);
    }
  }
  return result;
}

NeighborSet RouteTable::find_advertisers(const Route& route) const {
  NeighborSet result;
  for (const NeighborIndex neighbor : advertisers_) {
    if (get_cost_via(route, neighbor) != kInfiniteCost) result.insert(neighbor);
  }
  return result;
}

NeighborSet RouteTable::find_feasible(const Route& route, Distance limit) const {
  NeighborSet result;
  for (const NeighborIndex neighbor : find_advertisers(route)) {
    if (get_advertised_distance(route, neighbor).is_better_than(limit)) {
      result.insert(neighbor);
    }
  }
  return result;
}

std::optional<NeighborIndex> RouteTable::find_cheapest(const Route& route,
                                                       NeighborSet candidates) const {
  return candidates.find_minimum(
      [&](NeighborIndex neighbor) { return get_cost_via(route, neighbor); });
}

Cost RouteTable::get_cost_via(const Route& route, NeighborIndex neighbor) const {
  const int cost = adverts_[get_index(route)].get_cost(neighbor) + link_costs_[neighbor];
  return static_cast<Cost>(std::min<int>(cost, kInfiniteCost));
}

}  // namespace fieldmesh
