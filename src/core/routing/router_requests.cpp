// The part of Router that recovers from starvation with sequence requests.
#include <utility>

#include "core/routing/router.h"

namespace fieldmesh {
namespace {

/// Leaves half of a repair's 60 s for the detection of the fault and for the answer.
constexpr Duration kMaxRequestDelay = 32s;
/// The neighbours that still advertise a withdrawn route withdraw it too within this time.
constexpr Duration kWithdrawalSpreadTime = 6s;
/// The count then alternates between this and the one below.
constexpr int kMaxRequestCount = 16;
/// A relay with fewer feasible next hops requests one more per this many relayed packets.
constexpr std::size_t kSufficientNextHopCount = 4;
constexpr int kPacketsPerAlternateRequest = 16;

}  // namespace

void Router::handle_request(const Neighbor& sender, const RouteRequest& request) {
  Route* route = table_.find_route(request.pump_id);
  if (route == nullptr) return advertiser_.send_retraction(sender.index, request.pump_id);
  if (request.sequence == kKeepSequence) return handle_keep_request(*route);
  if (get_epoch(request.sequence) > revocations_.get_state().epoch) return;
  if (!route->is_in_scope(environment_.get_time())) record_demand(*route);
  if (request.sequence == RouteSequence{} ||
      (route->is_reachable() && route->distance.get_sequence() >= request.sequence)) {
    return advertiser_.send_answer(sender.index);
  }
  route->requesters.insert(sender.index);
  if (is_own(*route)) return schedule_sequence(limit_requested_sequence(request.sequence));
  // The node may have kept an earlier number than its next hop's.
  if (route->is_reachable() &&
      table_.get_advertised_distance(*route, route->next_hop).get_sequence() >= request.sequence) {
    return update_route(*route);
  }
  // The children of a dead relay ask each other, and each would otherwise wait its own timeout.
  report_next_hop_failures(route->pump_id, Evidence::kRouteRequest);

  const Instant now = environment_.get_time();
  const bool is_forwarded = request.sequence <= route->requested_sequence &&
                            now - route->requested_at < 2 * environment_.get_reply_timeout();
  route->requested_sequence = std::max(route->requested_sequence, request.sequence);
  // A starved node repeats its own request with backoff, so requests cannot circulate.
  if (is_starved(*route)) {
    advertiser_.send_update(sender.index);
    if (route->request_count == 0 && route->is_reachable()) schedule_request(*route, now);
  } else if (!is_forwarded) {
    schedule_request(*route, now);
  }
}

RouteSequence Router::limit_requested_sequence(RouteSequence sequence) {
  const Route& own = get_home_route();
  const RouteSequence next =
      std::max(own.requested_sequence, get_next(own.distance.get_sequence()));
  if (sequence <= next) return sequence;
  const auto jump = static_cast<std::uint32_t>(std::min<std::uint64_t>(
      {to_underlying(sequence) - to_underlying(next), kMaxSequenceJump, sequence_jump_budget_}));
  sequence_jump_budget_ -= jump;
  return RouteSequence{to_underlying(next) + jump};
}

void Router::schedule_starvation_request(Route& route, bool was_reachable) {
  const Instant now = environment_.get_time();
  if (!is_starved(route)) {
    route.request_count = 0;
  } else if (route.is_reachable()) {
    // The cheaper adverts may merely be older than the change, unless the node's own link is the
    // cause or a neighbour is starved too.
    const bool is_urgent =
        !route.requesters.empty() || table_.get_link_cost(route.next_hop) > kSwitchThreshold;
    if (route.request_count == 0) {
      // The requesters rely on an advert that no longer holds.
      for (const NeighborIndex requester : route.requesters) advertiser_.send_update(requester);
    }
    const bool is_first = route.request_count == 0 || has_new_request_target(route);
    schedule_request(route, is_urgent && is_first ? now : now + kBeaconInterval * 3 / 2);
  } else if (was_reachable ||
             request_deadlines_[table_.get_index(route)] > now + 2 * kBeaconInterval) {
    schedule_request(route, now + get_request_delay(route));
  }
}

Duration Router::get_request_delay(const Route& route) const {
  // A pump sends its summaries to every other pump.
  if (is_active(route) || !route.requesters.empty() || environment_.identity.is_pump()) return {};
  // An unused route may be the only path of distant controllers, which have no advertiser to ask.
  // The total rate of these requests is bounded, because they can sustain a route storm.
  return std::min(kBeaconInterval / 2 * static_cast<int>(table_.count_routes()), kMaxRequestDelay);
}

NeighborSet Router::find_request_targets(const Route& route) const {
  const bool has_working_route =
      route.is_reachable() && !links_.neighbors[route.next_hop].quality.is_avoided();
  return table_.find_advertisers(
      route, get_first_sequence(has_working_route ? route.distance.get_epoch() : Epoch{}));
}

bool Router::is_starved(const Route& route) const {
  if (!route.is_reachable()) return route.is_in_scope(environment_.get_time());
  if (!is_active(route)) return false;
  const auto cheapest = table_.find_cheapest(route, find_request_targets(route));
  return cheapest && table_.get_cost_via(route, *cheapest) + kSwitchThreshold < route.cost;
}

bool Router::has_new_request_target(const Route& route) const {
  // A neighbour that is starved too answers with its new cost, and the next one is asked at once.
  return route.is_reachable() &&
         table_.find_cheapest(route, find_request_targets(route)) != route.request_target;
}

void Router::notify_requesters(Route& route) {
  for (const NeighborIndex requester : route.requesters) advertiser_.send_answer(requester);
  if (route.distance.get_sequence() >= route.requested_sequence) route.requesters.clear();
}

void Router::schedule_request(const Route& route, Instant deadline) {
  Instant& request_at = request_deadlines_[table_.get_index(route)];
  request_at = std::min(request_at, deadline);
  earliest_request_at_ = std::min(earliest_request_at_, deadline);
}

void Router::transmit_poll(Instant now) {
  poll_at_ = kNever;
  for (Route& route : table_.get_routes()) {
    if (!needs_polls(route)) continue;
    schedule_poll(now + kBeaconInterval);
    for (const NeighborIndex index : links_.neighbors.get_sessions() -
                                         table_.find_advertisers(route) - route.polled_neighbors) {
      Neighbor& neighbor = links_.neighbors[index];
      if (neighbor.state != LinkState::kReady || !neighbor.quality.is_weak()) continue;
      // When the pump returns, a common neighbour passes its route on.
      if (route.is_withdrawn() &&
          links_.neighbors.find_matching(neighbor.live_neighbors).size() >= 2)
        continue;
      schedule_poll(neighbor.quality.get_retry_time());
      if (!neighbor.accepts_traffic(now)) continue;
      requesting_route_index_ = table_.get_index(route);
      // Every route satisfies number 1. Number 0 would be answered only at once.
      return links_.send_frame(neighbor, FrameType::kRouteRequest,
                               encode_route_request({route.pump_id, RouteSequence{1}}));
    }
  }
}

void Router::count_relayed_packet(const Route& route) {
  if (++relayed_count_ < kPacketsPerAlternateRequest) return;
  relayed_count_ = 0;
  alternate_pump_id_ = route.pump_id;
}

void Router::request_alternate(Instant now) {
  const Route* route = table_.find_route(std::exchange(alternate_pump_id_, kNoNode));
  if (route == nullptr || !route->is_reachable()) return;
  const NeighborSet nearer = table_.find_nearer(*route);
  const NeighborSet outdated = nearer - table_.find_feasible(*route, route->distance);
  if (nearer.size() - outdated.size() >= kSufficientNextHopCount) return;
  // At random, because the cheapest may never answer.
  const auto target = outdated.find_minimum([&](NeighborIndex index) {
    return table_.get_cost_via(*route, index) + environment_.draw_index(kMaxAlternateCost);
  });
  if (!target || !links_.neighbors[*target].accepts_traffic(now)) return;
  links_.send_frame(links_.neighbors[*target], FrameType::kRouteRequest,
                    encode_route_request({route->pump_id, route->distance.get_sequence()}));
}

void Router::transmit_next(Instant now) {
  is_sending_keep_request_ = false;
  is_requesting_alternate_ = now < std::min(earliest_request_at_, poll_at_);
  if (is_requesting_alternate_) return request_alternate(now);
  is_sending_poll_ = now < earliest_request_at_;
  if (is_sending_poll_) return transmit_poll(now);
  auto* deadline = std::ranges::min_element(request_deadlines_);
  requesting_route_index_ = deadline - request_deadlines_.begin();
  *deadline = kNever;
  earliest_request_at_ = std::ranges::min(request_deadlines_);

  Route& route = table_.get_routes()[requesting_route_index_];
  if (route.is_withdrawn() && now < route.lost_at + kWithdrawalSpreadTime)
    return schedule_request(route, route.lost_at + kWithdrawalSpreadTime);
  if (needs_polls(route)) schedule_poll(now + kBeaconInterval);
  const bool is_own_request = is_starved(route);
  const bool has_request = is_own_request || !route.requesters.empty();
  Neighbor& next_hop = links_.neighbors[route.next_hop];
  const bool is_unverified = std::exchange(route.is_advert_unverified, false);
  const bool is_keep_due = std::exchange(route.scope.is_keep_request_due, false);
  if ((is_unverified || is_keep_due) && next_hop.state == LinkState::kReady) {
    if (has_request) schedule_request(route, now);
    is_sending_keep_request_ = !is_unverified;
    return links_.send_frame(
        next_hop, FrameType::kRouteRequest,
        encode_route_request({route.pump_id, is_unverified ? RouteSequence{} : kKeepSequence}));
  }
  if (!has_request) return;
  if (&route != &get_home_route() && !transit_request_budget_.try_consume_token(now)) {
    return schedule_request(route, transit_request_budget_.get_available_time() +
                                       environment_.draw_delay({}, environment_.get_hop_time()));
  }
  NeighborSet candidates =
      is_own_request ? find_request_targets(route) : table_.find_feasible(route, route.distance);
  // The cheapest advertiser may be an insider that ignores requests.
  if (!route.is_reachable() && route.request_count >= 2 && route.request_count % 2 == 0 &&
      candidates.size() > 1)
    candidates.erase(table_.find_cheapest(route, candidates).value_or(0));
  const auto target = candidates.find_minimum([&](NeighborIndex index) {
    // The route follows the answer, so a short backoff must not move it to a far worse link.
    const Neighbor& neighbor = links_.neighbors[index];
    return std::pair(
        neighbor.state != LinkState::kReady,
        table_.get_cost_via(route, index) + (neighbor.accepts_traffic(now) ? 0 : kSwitchThreshold));
  });
  if (is_own_request) {
    if (has_new_request_target(route)) route.request_count = 0;
    route.request_target = table_.find_cheapest(route, candidates).value_or(0);
    const Duration reply_timeout = environment_.get_reply_timeout();
    const Duration delay =
        compute_backoff(4 * reply_timeout, route.request_count, kBeaconInterval) +
        kRoundTripChannelDelays * links_.scheduler.get_queueing_delay();
    route.request_count = static_cast<std::uint8_t>(
        !target ? 0 : route.request_count + (route.request_count < kMaxRequestCount ? 1 : -1));
    if (target) schedule_request(route, now + delay + get_request_delay(route));
  }
  if (!target || links_.neighbors[*target].state != LinkState::kReady) return;

  // A target that is only behind need not make the pump advance, which would leave others behind.
  const RouteSequence sequence = route.distance.get_sequence();
  const Distance advertised = table_.get_advertised_distance(route, *target);
  const bool is_behind =
      advertised.get_sequence() < sequence && advertised.get_rank() < route.distance.get_rank();
  route.requested_sequence =
      std::max(route.requested_sequence, is_behind ? sequence : get_next(sequence));
  route.requested_at = now;
  links_.send_frame(links_.neighbors[*target], FrameType::kRouteRequest,
                    encode_route_request({route.pump_id, route.requested_sequence}));
}

void Router::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (is_requesting_alternate_) return;
  Route& route = table_.get_routes()[requesting_route_index_];
  // Requests precede packets, so immediate retries would block the queue on a busy channel.
  const Duration delay = links_.scheduler.get_queueing_delay() / 2;
  if (is_sending_poll_) {
    if (neighbor != nullptr && result.status == TransmitStatus::kSent)
      route.polled_neighbors.insert(neighbor->index);
    poll_at_ = environment_.get_time() + delay;
    return;
  }
  if (result.status == TransmitStatus::kSent) return;
  route.scope.is_keep_request_due = is_sending_keep_request_ && route.is_reachable();
  if (neighbor != nullptr && !route.requesters.empty())
    report_failure(*neighbor, Evidence::kRouteRequest);
  if (route.request_count > 0) --route.request_count;
  // The retries on one dead link would otherwise use up the budget, and delay its own detection.
  if (&route != &get_home_route() && !links_.scheduler.is_congested())
    transit_request_budget_.refund_tokens(1);
  schedule_request(route,
                   neighbor != nullptr ? neighbor->quality.get_retry_time() + delay : Instant{});
}

}  // namespace fieldmesh
