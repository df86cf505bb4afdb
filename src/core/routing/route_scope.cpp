#include "core/routing/route_scope.h"

#include <utility>

#include "core/routing/route_table.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kScopeSize = kLandmarkCount + kNearPumpCount;

bool has_slot(const Route& route) { return route.is_reachable() || route.scope.holds_slot; }

Proximity compute_proximity(const RouteTable& table, NodeId last_landmark, NodeId pump_id,
                            int cost) {
  if (pump_id <= last_landmark) return Proximity::kClose;
  std::size_t cheaper_count = 0;
  for (const Route& other : table.get_routes()) {
    const int other_cost = other.is_reachable() ? other.cost : other.scope.last_rank;
    if (has_slot(other) && other.pump_id > last_landmark &&
        std::pair(other_cost, other.pump_id) < std::pair(cost, pump_id))
      ++cheaper_count;
  }
  if (cheaper_count <= kNearPumpCount / 2) return Proximity::kClose;
  return cheaper_count < kNearPumpCount ? Proximity::kNear : Proximity::kFar;
}

/// A lost route counts at the cost of its cheapest unfeasible advert, which a request would gain.
int estimate_cost(const RouteTable& table, const Route& route) {
  if (route.is_reachable()) return route.cost;
  const auto cheapest = table.find_cheapest(route, table.find_advertisers(route));
  return cheapest ? table.get_cost_via(route, *cheapest) : kInfiniteCost;
}

}  // namespace

NodeId find_last_landmark(const RouteTable& table) {
  NodeId last_id = kNoNode;
  for (std::size_t count = 0; count < kLandmarkCount; ++count) {
    std::optional<NodeId> next_id;
    for (const Route& route : table.get_routes()) {
      if (has_slot(route) && route.pump_id > last_id && (!next_id || route.pump_id < *next_id))
        next_id = route.pump_id;
    }
    last_id = next_id.value_or(last_id);
  }
  return last_id;
}

void update_proximities(RouteTable& table) {
  const bool has_few_routes = table.count_routes() <= kScopeSize;
  const NodeId last_landmark = has_few_routes ? kNoNode : find_last_landmark(table);
  for (Route& route : table.get_routes()) {
    Proximity& proximity = route.scope.proximity;
    if (has_few_routes || route.pump_id == kNoNode) {
      proximity = Proximity::kClose;
      continue;
    }
    int cost = estimate_cost(table, route);
    // The hysteresis, for a route that the neighbours may rely on.
    if (route.scope.retraction_count > 0 && proximity != Proximity::kFar && cost > 0)
      cost = std::max(1, cost - cost / 16 - kUnitCost);
    proximity = compute_proximity(table, last_landmark, route.pump_id, cost);
  }
}

bool is_near(const RouteTable& table, NodeId pump_id, int cost) {
  return std::cmp_less(std::ranges::count_if(table.get_routes(), has_slot), kScopeSize) ||
         compute_proximity(table, find_last_landmark(table), pump_id, cost) != Proximity::kFar;
}

bool is_scope_limited(const RouteTable& table) {
  return std::cmp_greater_equal(std::ranges::count_if(table.get_routes(), &Route::is_reachable),
                                kScopeSize);
}

}  // namespace fieldmesh
