#include "core/routing/route_table.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr Cost kHysteresis = kUnitCost / 2;

RoutePriority get_priority(const Route& route, Instant now) {
  if (now < route.scope.required_until || (route.is_reachable() && now < route.active_until))
    return RoutePriority::kRequired;
  if (route.get_offered_cost(now) != kInfiniteCost || route.advertised_cost != kInfiniteCost)
    return RoutePriority::kAdvertised;
  return now < route.scope.searched_until ? RoutePriority::kSearched : RoutePriority::kUnused;
}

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

Route* RouteTable::add_route(NodeId pump_id, RoutePriority priority, Instant now) {
  if (routes_.empty()) return &routes_.push_back({.pump_id = pump_id});
  Route* route = std::ranges::find(routes_.begin() + 1, routes_.end(), kNoNode, &Route::pump_id);
  if (route == routes_.end()) {
    if (!routes_.full()) return &routes_.push_back({.pump_id = pump_id});
    route = std::ranges::min_element(
        routes_.begin() + 1, routes_.end(), {},
        [now](const Route& entry) { return std::pair(get_priority(entry, now), -entry.cost); });
    if (get_priority(*route, now) >= priority) return nullptr;
  }
  remove_route(*route);
  route->pump_id = pump_id;
  return route;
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
    const NeighborSet newer = find_advertisers(route, get_next(route.distance.get_sequence()));
    if (!newer.empty()) candidates = newer;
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
