#include "core/routing/next_hops.h"

namespace fieldmesh {
namespace {

/// An alternate that adds more than this is worse than waiting for the selected next hop.
constexpr Cost kMaxAlternateCost = 3 * kUnitCost;
/// Ranks under different sequence numbers also differ, so a few inverted hops must pass.
constexpr int kInvertedHopWeight = 96;

}  // namespace

NextHop NextHops::choose_upward(NodeId pump_id, Instant now) const {
  const Route* route = routes_.find_route(pump_id);
  if (route == nullptr || !route->is_reachable()) return {};
  if (neighbors_[route->next_hop].accepts_traffic(now)) return {&neighbors_[route->next_hop]};

  NextHop result;
  NeighborSet available;
  for (const NeighborIndex index : routes_.find_feasible(*route, route->distance)) {
    if (routes_.get_cost_via(*route, index) > route->cost + kMaxAlternateCost) continue;
    if (neighbors_[index].accepts_traffic(now)) available.insert(index);
    result.retry_at = std::min(result.retry_at, get_retry_time(neighbors_[index], now));
  }
  if (const auto index = routes_.find_cheapest(*route, available))
    result.neighbor = &neighbors_[*index];
  return result;
}

NextHop NextHops::choose_downward(NodeId controller_id, Instant now) const {
  const auto index = reverse_paths_.find_path(controller_id);
  Neighbor* neighbor = index && neighbors_[*index].is_alive()
                           ? &neighbors_[*index]
                           : neighbors_.find_neighbor(controller_id);
  if (neighbor == nullptr || !neighbor->is_alive()) return {};
  return {neighbor->accepts_traffic(now) ? neighbor : nullptr, get_retry_time(*neighbor, now)};
}

std::optional<std::uint16_t> NextHops::count_downward_hop(NodeId pump_id, Cost sender_rank,
                                                          std::uint16_t hop_count) const {
  const int next_count = hop_count + (get_own_rank(pump_id) > sender_rank ? 1 : kInvertedHopWeight);
  if (next_count > kMaxHopCount) return std::nullopt;
  return static_cast<std::uint16_t>(next_count);
}

Cost NextHops::get_own_rank(NodeId pump_id) const {
  const Route* route = routes_.find_route(pump_id);
  return route != nullptr ? route->distance.get_rank() : kInfiniteCost;
}

Instant NextHops::get_retry_time(const Neighbor& neighbor, Instant now) const {
  return neighbor.state == LinkState::kReady ? neighbor.quality.get_retry_time()
                                             : now + environment_.get_reply_timeout();
}

}  // namespace fieldmesh
