#include "core/routing/next_hops.h"

#include "core/routing/drain_cost.h"

namespace fieldmesh {
namespace {

/// Under load, a node with few neighbours may take a worse link, but must not add a hop.
constexpr Cost kMaxSparseAlternateCost = kUnitCost * 7 / 8;
/// Ranks under different sequence numbers also differ, so a few inverted hops must pass.
constexpr int kInvertedHopWeight = 32;
/// Each origin adds its own offset below this to each neighbour's cost. That spreads origins over
/// next hops of similar cost, and keeps the packets of one origin in order.
constexpr Cost kSpreadCost = kUnitCost / 4;
/// Replaces kSpreadCost for a packet with a salt, whose origin seeks another path.
constexpr Cost kSaltedSpreadCost = kMaxAlternateCost;
/// The wait for a sample takes about as long as this many transmissions.
constexpr Cost kSleepingHopCost = 3 * kUnitCost;
/// Fewer failures usually mean that the neighbour was busy on another channel.
constexpr unsigned kDetourFailureCount = 3;
/// From this many failures, a backlog takes a parallel path instead of waiting out a loss burst.
constexpr unsigned kLossBurstFailureCount = 2;
/// Between awake nodes, the backoff after a failure is far shorter than a loss burst. So for this
/// long after it, the link costs this much more.
constexpr Duration kFailedLinkTime = 100ms;
constexpr Cost kFailedLinkCost = 3 * kUnitCost;

bool has_failed_recently(const Neighbor& neighbor, Instant now) {
  return neighbor.quality.get_failure_count() > 0 &&
         now < neighbor.quality.get_retry_time() + kFailedLinkTime;
}

bool needs_detour(const Neighbor& neighbor, Flow flow, Instant now) {
  return !neighbor.accepts_traffic(now, flow) &&
         neighbor.quality.get_failure_count() >= kDetourFailureCount;
}

bool has_failed_once(const Neighbor& neighbor) {
  return neighbor.is_alive() && neighbor.state == LinkState::kReady &&
         neighbor.quality.get_failure_count() == 1;
}

}  // namespace

NextHop NextHops::choose_next_hop(const Packet& packet, Instant now,
                                  bool allows_longer_path) const {
  const Flow flow = packet.get_flow();
  // The confirmations are a brief backlog at most relays, which one loss burst would stall.
  allows_longer_path |=
      packet.kind == PacketKind::kExpedited && links_.duty_cycle.is_mesh_awake(now);
  Neighbor* target = neighbors_.find_alive(packet.detour_target);
  if (target != nullptr && (packet.is_downward() || !target->quality.is_suspect())) {
    // The source cannot know the quality of this link, and usually has a better detour.
    Neighbor* source = neighbors_.find_alive(packet.detour_source);
    const bool should_return = allows_longer_path && needs_detour(*target, flow, now) &&
                               source != nullptr && source->accepts_traffic(now, flow);
    return choose_direct(should_return ? source : target, flow, now);
  }
  if (!packet.is_downward()) return choose_upward(packet, now, allows_longer_path);
  Neighbor* neighbor = find_downward_neighbor(packet.destination);
  return choose_direct_or_detour(neighbor, flow, now, allows_longer_path);
}

NextHop NextHops::choose_receipt_hop(NodeId controller_id, Instant now) const {
  return choose_direct(find_downward_neighbor(controller_id), kReceiptFlow, now);
}

int NextHops::compute_weight(const Route& route, NeighborIndex index, int own_cost) const {
  // With receivers always on, only beacons report the load, which is too slow for a backlog.
  if (!environment_.is_low_power()) return routes_.get_cost_via(route, index);
  // The retries on a weak link drain this node too.
  return routes_.get_cost_via(route, index) + neighbors_[index].load.drain_cost +
         own_cost * routes_.get_link_cost(index) / kUnitCost;
}

NeighborSet NextHops::find_candidates(const Route& route, Flow flow, int own_cost,
                                      bool allows_longer_path) const {
  const Instant now = environment_.get_time();
  NeighborSet candidates;
  int lowest_weight = kInfiniteCost;
  for (const NeighborIndex index : routes_.find_feasible(route, route.distance)) {
    if (routes_.get_cost_via(route, index) > route.cost + kMaxAlternateCost) continue;
    candidates.insert(index);
    // A relay's one radio limits a path long before the air does, so its excess takes a parallel
    // one. On a saturated channel, that would fail too.
    const LinkQuality& link = neighbors_[index].quality;
    if (links_.scheduler.is_saturated() ||
        (!link.is_refusing(flow, now) && link.get_failure_count() < kLossBurstFailureCount))
      lowest_weight = std::min(lowest_weight, compute_weight(route, index, own_cost));
  }
  if (allows_longer_path) return candidates;
  const bool is_sparse = neighbors_.count_current_sessions() < kSufficientSessionCount * 3 / 4;
  const int max_weight = lowest_weight + (is_sparse ? kMaxSparseAlternateCost : kSpreadCost);
  for (const NeighborIndex index : NeighborSet(candidates)) {
    if (compute_weight(route, index, own_cost) > max_weight) candidates.erase(index);
  }
  return candidates;
}

NextHop NextHops::choose_upward(const Packet& packet, Instant now, bool allows_longer_path) const {
  const Route* route = routes_.find_route(packet.destination);
  if (route == nullptr || !route->is_reachable()) return {};

  const Flow flow = packet.get_flow();
  Instant retry_at = kNever;
  NeighborSet available;
  NeighborSet failed_once;
  const int own_cost = compute_overload_cost(links_.load.get_level(now), links_.power_supply);
  for (const NeighborIndex index : find_candidates(*route, flow, own_cost, allows_longer_path)) {
    const NextHop hop = choose_direct(&neighbors_[index], flow, now);
    if (hop.neighbor != nullptr) available.insert(index);
    if (hop.neighbor == nullptr && has_failed_once(neighbors_[index])) failed_once.insert(index);
    retry_at = std::min(retry_at, hop.retry_at);
  }
  const auto get_noise = [&](NeighborIndex index, std::uint64_t salt) {
    return mix_bits(to_underlying(packet.origin) |
                    std::uint64_t{to_underlying(neighbors_[index].id)} << 24U | salt << 48U);
  };
  const bool is_from_pump = routes_.find_route(packet.origin) != nullptr;
  const bool is_mesh_awake = links_.duty_cycle.is_mesh_awake(now);
  auto best = available.find_minimum([&](NeighborIndex index) {
    const Neighbor& neighbor = neighbors_[index];
    // A packet between pumps keeps to the path that they have woken.
    const bool leaves_path = is_from_pump && !neighbor.is_pump && neighbor.awake_until <= now;
    return compute_weight(*route, index, own_cost) + (leaves_path ? kSleepingHopCost : 0) +
           (is_mesh_awake && has_failed_recently(neighbor, now) ? kFailedLinkCost : 0) +
           (environment_.is_low_power() ? 0 : neighbor.load.level) +
           get_noise(index, 0) % kSpreadCost;
  });
  if (best && packet.path_salt && neighbors_[*best].id != packet.destination) {
    if (*packet.path_salt % 2 == 1 && available.size() > 1) available.erase(*best);
    best = available.find_minimum([&](NeighborIndex index) {
      return routes_.get_cost_via(*route, index) +
             get_noise(index, *packet.path_salt) % kSaltedSpreadCost;
    });
    return {&neighbors_[best.value_or(0)]};
  }
  if (best) {
    // Two hidden senders with the same period meet at one sample every time, so leaving a relay at
    // its first failure would drain the alternate for good.
    for (const NeighborIndex index :
         environment_.is_low_power() && !is_mesh_awake ? failed_once : NeighborSet{}) {
      if (neighbors_[index].load.drain_cost + kUnitCost < neighbors_[*best].load.drain_cost)
        return choose_direct(&neighbors_[index], flow, now);
    }
    return {&neighbors_[*best]};
  }
  // Two nodes that have both lost the target would pass the packet back and forth.
  if (packet.detour_source) return {nullptr, retry_at};
  Neighbor* selected = &neighbors_[route->next_hop];
  NextHop hop = choose_direct_or_detour(selected, flow, now, allows_longer_path);
  if (hop.neighbor == nullptr && hop.exists() && needs_detour(*selected, flow, now) &&
      is_mesh_awake && packet.kind == PacketKind::kExpedited) {
    if (const auto index = find_loop_free_alternate(*route, now))
      return {&neighbors_[*index], retry_at, get_short_id(selected->id)};
  }
  hop.retry_at = retry_at;
  return hop;
}

std::optional<NeighborIndex> NextHops::find_loop_free_alternate(const Route& route,
                                                                Instant now) const {
  NeighborSet alternates;
  for (const NeighborIndex index : routes_.find_advertisers(route)) {
    const int link_cost = routes_.get_link_cost(index);
    const int advertised_cost = routes_.get_cost_via(route, index) - link_cost;
    if (link_cost < kWeakLinkCost && advertised_cost + kSpreadCost < route.cost + link_cost &&
        neighbors_[index].accepts_traffic(now, kDetourFlow))
      alternates.insert(index);
  }
  return alternates.find_minimum([&](NeighborIndex index) {
    return routes_.get_cost_via(route, index) +
           (has_failed_recently(neighbors_[index], now) ? kFailedLinkCost : 0);
  });
}

Neighbor* NextHops::find_downward_neighbor(NodeId controller_id) const {
  Neighbor* neighbor = reverse_paths_.find_path(controller_id);
  return neighbor != nullptr ? neighbor : neighbors_.find_neighbor(controller_id);
}

NextHop NextHops::choose_direct(Neighbor* neighbor, Flow flow, Instant now) const {
  if (neighbor == nullptr || !neighbor->is_alive()) return {};
  if (neighbor->state != LinkState::kReady)
    return {nullptr, now + environment_.get_reply_timeout(), std::nullopt, &neighbor->quality};
  return {neighbor->accepts_traffic(now, flow) ? neighbor : nullptr,
          neighbor->quality.get_retry_time(flow), std::nullopt, &neighbor->quality};
}

NextHop NextHops::choose_direct_or_detour(Neighbor* neighbor, Flow flow, Instant now,
                                          bool allows_detour) const {
  const NextHop direct = choose_direct(neighbor, flow, now);
  if (!allows_detour || !direct.exists() || !needs_detour(*neighbor, flow, now)) return direct;
  NeighborSet common;
  for (const NeighborIndex index : neighbors_.get_sessions()) {
    const Neighbor& other = neighbors_[index];
    if (other.accepts_traffic(now, kDetourFlow) && other.live_neighbors.contains(neighbor->id))
      common.insert(index);
  }
  const auto best = common.find_minimum(
      [this](NeighborIndex index) { return neighbors_[index].quality.get_cost(); });
  return best ? NextHop{&neighbors_[*best], direct.retry_at, get_short_id(neighbor->id)} : direct;
}

std::optional<std::uint16_t> NextHops::count_downward_hop(NodeId pump_id, Cost sender_rank,
                                                          std::uint16_t hop_count) const {
  const int next_count = hop_count + (get_own_rank(pump_id) > sender_rank ? 1 : kInvertedHopWeight);
  if (next_count > kMaxHopCount) return std::nullopt;
  return static_cast<std::uint16_t>(next_count);
}

LoadReport NextHops::get_load_report(std::size_t queued_count) const {
  return build_load_report(links_, routes_, environment_.get_time(), queued_count);
}

Cost NextHops::get_own_rank(NodeId pump_id) const {
  const Route* route = routes_.find_route(pump_id);
  return route != nullptr ? route->distance.get_rank() : kInfiniteCost;
}

bool NextHops::can_wait_form_cycle(const Packet& packet, const Neighbor& neighbor) const {
  const Route* route = routes_.find_route(packet.get_pump_id());
  if (packet.kind == PacketKind::kExpedited) return true;  // All pumps share its flow.
  if (route == nullptr) return packet.is_downward();
  // Reverse paths from before and after a route change can cross one link in opposite directions.
  if (packet.is_downward() &&
      (!routes_.find_advertisers(*route).contains(neighbor.index) ||
       !route->distance.is_better_than(routes_.get_advertised_distance(*route, neighbor.index)))) {
    return route->pump_id != environment_.own_id;
  }
  // Flows whose ids collide can each wait for the other. Waits for the nearest pump alone form no
  // cycle, because the cost to it falls at every hop.
  return std::ranges::any_of(routes_.get_routes(), [&](const Route& other) {
    return other.cost < route->cost &&
           get_pump_flow(other.pump_id, packet.is_downward()) == packet.get_flow();
  });
}

}  // namespace fieldmesh
