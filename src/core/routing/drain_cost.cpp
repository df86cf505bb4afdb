#include "core/routing/drain_cost.h"

#include <cmath>

namespace fieldmesh {
namespace {

/// Below this load level, each level costs 1, which spreads the traffic. No battery lasts five
/// years above it, and spreading that much traffic would only add to the relays that need a solar
/// panel.
constexpr int kHighLoadThreshold = 32;
/// About 0.8 mA, from which even a full battery sheds load.
constexpr int kOverloadThreshold = 72;
/// The load level that draws as much current as samples and beacons do.
constexpr int kIdleLoad = 10;
/// Each hop subtracts this from its next hop's cost. Otherwise every change at the pump would
/// reorder the next hops of the whole field, whose reports are of different ages.
constexpr int kDecayPerHop = 16;
/// The load is an average of 24 s, but a queue shows an overload at once. A short one is normal.
constexpr int kFreeQueuedCount = 4;
constexpr int kCostPerQueuedPacket = 2;

int compute_next_hop_cost(const NeighborTable& neighbors, const RouteTable& routes) {
  const Route& route = routes.get_routes()[0];
  std::optional<int> lowest;
  for (const NeighborIndex index : routes.find_feasible(route, route.distance)) {
    const int added_cost = routes.get_cost_via(route, index) - route.cost;
    const int cost = added_cost + neighbors[index].load.drain_cost;
    if (added_cost <= kMaxAlternateCost) lowest = std::min(lowest.value_or(cost), cost);
  }
  return std::max(lowest.value_or(0) - kDecayPerHop, 0);
}

}  // namespace

int compute_overload_cost(std::uint8_t level, PowerSupply supply) {
  if (supply.is_solar) return 0;
  const float headroom =
      static_cast<float>(supply.battery_percent) / PowerSupply::kFullPercent *
      std::sqrt((kOverloadThreshold + kIdleLoad) / static_cast<float>(level + kIdleLoad));
  return static_cast<int>(UINT8_MAX * std::max(1 - headroom, 0.0F));
}

LoadReport build_load_report(Links& links, const RouteTable& routes, Instant now,
                             std::size_t queued_count) {
  const std::uint8_t level = links.load.get_level(now);
  const int queue_cost =
      std::max(static_cast<int>(queued_count) - kFreeQueuedCount, 0) * kCostPerQueuedPacket;
  const int cost = queue_cost +
                   (level < kHighLoadThreshold && !links.power_supply.is_solar ? level : 0) +
                   compute_overload_cost(level, links.power_supply) +
                   compute_next_hop_cost(links.neighbors, routes);
  return {level, static_cast<std::uint8_t>(std::min(cost, UINT8_MAX))};
}

}  // namespace fieldmesh
