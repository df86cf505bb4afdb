#include "core/routing/router.h"

#include "core/epoch/standbys.h"

#include <cstdlib>

namespace fieldmesh {
namespace {
/// A new sequence number resets ranks, which makes more neighbours feasible again.
constexpr Duration kSequenceRefreshInterval = 10min;
constexpr std::size_t kMaxUnicastNeighborCount = 10;
/// Half the cost of a marginal link. A route that falls by this much has left one.
constexpr Cost kMarginalCost = 64 * kUnitCost;
/// With the kReachabilityTimeout of the queries, a cycle of next hops ends within 30 s.
constexpr Duration kNextHopSilenceTimeout = 17s;
/// Without a restart nearby there is no cycle, and only a missed beacon causes a query.
constexpr Duration kMissedBeaconTimeout = kSteadyStateBeaconInterval * 5 / 4 + 1s;
/// Finds the next hops that were already silent when they were selected.
constexpr Duration kMaxVerificationInterval = 8s;

bool is_sequence_odd(Distance distance) { return to_underlying(distance.get_sequence()) % 2 == 1; }

}  // namespace

Router::Router(Environment& environment, Links& links, NeighborMonitor& monitor,
               const RevocationLog& revocations, RouteTable& table, Advertiser& advertiser,
               SuspicionTable& suspicions)
    : environment_(environment),
      links_(links),
      monitor_(monitor),
      revocations_(revocations),
      table_(table),
      advertiser_(advertiser),
      suspicions_(suspicions) {
  request_deadlines_.fill(kNever);
  const Identity& identity = environment.identity;
  Route& home = *table_.add_route(identity.is_pump() ? identity.get_id() : identity.pump_id);
  home.active_until = kNever;
  if (identity.is_pump()) {
    home.cost = 0;
    home.boot_tag = static_cast<BootTag>(1 + links.boot_id % kMaxAdvertDetail);
    schedule_sequence(get_first_sequence(revocations.get_state().epoch));
  }
  follow_assignment();
}

void Router::handle_frame(const AuthenticatedFrame& frame) {
  if (frame.type == FrameType::kRouteUpdate) {
    if (const auto adverts = parse_route_adverts(frame.payload)) {
      handle_adverts(frame.sender, *adverts);
      // Only the sender may have lost the link, and with it this node's adverts. An unfeasible
      // answer would leave the retraction in force, and the two nodes would never stop.
      const auto is_needed = [&](const RouteAdvert& advert) {
        const Route* route = table_.find_route(advert.pump_id);
        return advert.cost == kInfiniteCost && !advert.is_out_of_scope && route != nullptr &&
               route->get_offered_cost(environment_.get_time()) != kInfiniteCost &&
               route->distance.is_better_than(advert.distance);
      };
      if (std::ranges::any_of(*adverts, is_needed)) advertiser_.send_update(frame.sender.index);
      return;
    }
  } else if (const auto request = parse_route_request(frame.payload)) {
    return handle_request(frame.sender, *request);
  }
  environment_.count_drop(DropReason::kMalformed);
}

void Router::handle_beacon_adverts(const Neighbor& sender, const RouteAdverts& adverts) {
  const auto defer_retraction = [&](const RouteAdvert& advert) {
    if (advert.cost != kInfiniteCost) return false;
    Route* route = table_.find_route(advert.pump_id);
    if (route == nullptr || is_own(*route) || !route->is_reachable() ||
        route->next_hop != sender.index || !is_active(*route)) {
      return false;
    }
    query_next_hop(*route);
    return true;
  };
  RouteAdverts accepted;
  for (const RouteAdvert& advert : adverts) {
    if (!defer_retraction(advert) && suspicions_.accept_beacon_advert(sender, advert))
      accepted.push_back(advert);
  }
  handle_adverts(sender, accepted);
}

void Router::query_next_hop(Route& route) {
  route.is_advert_unverified = true;
  schedule_request(route, environment_.get_time());
}

void Router::detect_false_rank(const Neighbor& sender, const RouteAdverts& adverts) {
  const auto has_rank_risen = [&](const RouteAdvert& advert) {
    const Route* route = table_.find_route(advert.pump_id);
    if (route == nullptr) return false;
    const RouteAdvert stored = table_.get_advert(*route, sender.index);
    return stored.cost != kInfiniteCost && stored.distance.is_better_than(advert.distance) &&
           stored.distance.get_sequence() == advert.distance.get_sequence();
  };
  // In a dense layout, the queries of all the nodes that hear one beacon would delay traffic.
  if (suspicions_.has_seen_false_rank || links_.scheduler.is_dense() ||
      std::ranges::none_of(adverts, has_rank_risen))
    return;
  suspicions_.has_seen_false_rank = true;
  for (Route& route : table_.get_routes()) {
    if (route.is_reachable() && !is_own(route)) query_next_hop(route);
  }
}

void Router::handle_adverts(const Neighbor& sender, const RouteAdverts& adverts) {
  detect_false_rank(sender, adverts);
  update_link_cost(sender);
  for (RouteAdvert advert : suspicions_.filter_adverts(sender, adverts)) {
    if (advert.search_seconds > 0) handle_search(advert);
    Route* route = table_.find_route(advert.pump_id);
    if (!is_acceptable(advert, route) || is_excessive_jump(sender, advert, route)) {
      advert = {.pump_id = advert.pump_id};  // It still replaces the sender's earlier advert.
    } else if (route == nullptr) {
      route = add_advertised_route(advert);
    }
    if (route == nullptr) continue;
    // The neighbours of a path in use provide its alternate next hops.
    if (advert.is_in_use) record_demand(*route);
    if (!is_own(*route)) {
      const bool has_changed = table_.record_advert(*route, sender.index, advert);
      if (advert.is_withdrawal()) handle_withdrawal(*route, sender, advert.distance.get_sequence());
      if (has_changed) {
        if (advert.cost == kInfiniteCost && route->next_hop == sender.index)
          discard_weak_fallbacks(*route);
        update_route(*route);
      }
      if (route->is_reachable() && route->next_hop == sender.index)
        adopt_boot_tag(*route, advert.boot_tag);
    } else if (advert.distance.get_sequence() > route->distance.get_sequence()) {
      // From before a restart. Later it is an insider's, and the nodes that it misleads will ask.
      if (environment_.get_time() < Instant{kSequenceRecoveryTime})
        schedule_sequence(get_next(advert.distance.get_sequence()));
    }
  }
}

void Router::adopt_boot_tag(Route& route, BootTag tag) {
  if (tag == BootTag{} || tag == route.boot_tag) return;
  if (route.boot_tag != BootTag{} && route.is_in_scope(environment_.get_time())) {
    // A far route in use is a single path, on which no other node's beacon comes earlier.
    const bool is_single_path = is_active(route) && route.scope.proximity == Proximity::kFar;
    advertiser_.trigger_beacon(is_single_path ? environment_.get_reply_timeout() : kInactiveDelay);
  }
  route.boot_tag = tag;
}

void Router::discard_weak_fallbacks(Route& route) {
  const NeighborSet fallbacks = table_.find_feasible(route, route.distance);
  for (const NeighborIndex index : fallbacks) {
    if (table_.get_link_cost(index) < kWeakLinkCost) return;
  }
  for (const NeighborIndex index : fallbacks) {
    std::ignore = table_.record_advert(route, index, {.pump_id = route.pump_id});
    advertiser_.send_update(index);  // It answers the retraction if it still has the route.
  }
}

bool Router::is_acceptable(const RouteAdvert& advert, const Route* route) const {
  const RouteSequence sequence = advert.distance.get_sequence();
  if (get_epoch(sequence) > revocations_.get_state().epoch) return false;
  if (advert.cost < advert.distance.get_rank()) return false;
  return route != nullptr ||
         (advert.cost != kInfiniteCost && advert.pump_id != environment_.own_id &&
          !revocations_.is_revoked(advert.pump_id));
}

bool Router::is_excessive_jump(const Neighbor& sender, const RouteAdvert& advert,
                               const Route* route) const {
  if (route == nullptr || is_own(*route) || !route->is_reachable()) return false;
  // A pump moves past an insider's largest permitted jump. To reject that would leave only the
  // insider's route.
  if (sender.id == route->pump_id || sender.index == route->next_hop) return false;
  const RouteSequence sequence = advert.distance.get_sequence();
  const RouteSequence base =
      std::max(route->distance.get_sequence(), get_first_sequence(get_epoch(sequence)));
  return to_underlying(sequence) > to_underlying(base) + kMaxSequenceJump;
}

bool Router::is_improved_by(const RouteAdverts& adverts, std::int8_t snr_db) const {
  LinkQuality quality;
  quality.set_signal(snr_db);
  return std::ranges::any_of(adverts, [&](const RouteAdvert& advert) {
    const Route* route = table_.find_route(advert.pump_id);
    if (advert.cost == kInfiniteCost || !is_acceptable(advert, route)) return false;
    if (route != nullptr && route->is_advert_obsolete(advert, environment_.get_time()))
      return false;
    if (route == nullptr || !route->is_reachable()) {
      return (route != nullptr && route->is_in_scope(environment_.get_time())) ||
             is_near(table_, advert.pump_id, advert.cost + quality.get_cost());
    }
    return route->active_until == kNever &&
           advert.cost + quality.get_cost() + kSwitchThreshold < route->cost;
  });
}

bool Router::is_shortened_by(const RouteAdverts& adverts, std::int8_t snr_db) const {
  const Route& home = table_.get_routes()[0];
  const auto* advert = std::ranges::find(adverts, home.pump_id, &RouteAdvert::pump_id);
  LinkQuality quality;
  quality.set_signal(snr_db);
  return advert != adverts.end() &&
         advert->cost + quality.get_cost() + kUnitCost * 3 / 4 <= home.cost;
}

void Router::stamp_rank(Packet& packet) const {
  const Route* route = table_.find_route(packet.get_pump_id());
  const Distance distance = route != nullptr ? route->distance : Distance{};
  packet.rank = distance.get_rank();
  packet.is_sequence_odd = is_sequence_odd(distance);
}

void Router::validate_hop(const Neighbor& sender, const Packet& packet) {
  Route* route = table_.find_route(packet.destination);
  if (route == nullptr) return advertiser_.send_retraction(sender.index, packet.destination);
  mark_in_use(*route);
  count_relayed_packet(*route);

  const bool is_rank_inverted = packet.is_sequence_odd == is_sequence_odd(route->distance) &&
                                packet.rank <= route->distance.get_rank();
  const bool is_retracted = !route->is_reachable() && route->advertised_cost == kInfiniteCost;
  if (is_rank_inverted || is_retracted) advertiser_.send_update(sender.index);
}

void Router::update_link_cost(const Neighbor& neighbor) {
  if (!neighbor.is_alive()) return;
  const Cost cost = neighbor.quality.get_cost();
  if (std::abs(cost - table_.get_link_cost(neighbor.index)) < cost / 4) return;
  table_.set_link_cost(neighbor.index, cost);
  for (Route& route : table_.get_routes()) {
    if (route.next_hop == neighbor.index ||
        table_.get_cost_via(route, neighbor.index) < route.cost) {
      update_route(route);
    }
  }
}

void Router::report_failure(Neighbor& neighbor, Evidence evidence) {
  monitor_.report_evidence(neighbor, evidence);
  update_link_cost(neighbor);
}

void Router::report_next_hop_failures(NodeId pump_id, Evidence evidence) {
  const Route* route = table_.find_route(pump_id);
  if (route == nullptr) return;
  for (const NeighborIndex index : table_.find_feasible(*route, route->distance))
    report_failure(links_.neighbors[index], evidence);
}

void Router::handle_link_change(const LinkEvent& event) {
  for (Route& route : table_.get_routes()) route.polled_neighbors.erase(event.index);
  if (!event.is_alive()) {
    detect_at_ = {};
    return discard_adverts(event.index);
  }
  update_link_cost(links_.neighbors[event.index]);
  if (event.previous_state < LinkState::kMismatched) awaiting_first_update_.insert(event.index);
  if (event.state == LinkState::kReady && awaiting_first_update_.contains(event.index)) {
    awaiting_first_update_.erase(event.index);
    advertiser_.send_update(event.index);
  }
}

void Router::handle_state_change() {
  transit_request_budget_ = {};
  sequence_jump_budget_ = kSequenceJumpBudget;
  suspicions_.has_seen_false_rank = false;
  for (Route& route : table_.get_routes()) {
    route.polled_neighbors.clear();  // An answer of the new epoch has counted as a retraction.
    // The packets that have used it may have been a thief's.
    if (&route != &get_home_route()) route.active_until = {};
    if (is_own(route)) {
      schedule_sequence(get_first_sequence(revocations_.get_state().epoch));
    } else if (revocations_.is_revoked(route.pump_id)) {
      if (&route == &get_home_route() && route.is_reachable()) {
        environment_.observer.on_route_changed(false);
      }
      table_.remove_route(route);
    }
  }
  follow_assignment();
  restart_searches();
}

void Router::follow_assignment() {
  const Identity& identity = environment_.identity;
  if (identity.is_pump()) return;
  set_standbys(resolve_standbys(revocations_, identity));
  const NodeId pump_id = revocations_.resolve_pump(identity.get_id(), identity.pump_id);
  Route& home = get_home_route();
  if (revocations_.is_revoked(pump_id) || (home.pump_id == pump_id && home.active_until == kNever))
    return;
  const bool was_reachable = home.is_reachable();
  Route* route = table_.find_route(pump_id);
  if (route == nullptr) route = add_route(pump_id, RoutePriority::kRequired);
  if (route == nullptr) {
    table_.replace_route(home, pump_id, environment_.get_time());
  } else {
    home.active_until = {};
    record_demand(home);
    std::swap(request_deadlines_[0], request_deadlines_[table_.get_index(*route)]);
    table_.swap_routes(home, *route);
  }
  home.active_until = kNever;
  if (needs_polls(home)) schedule_poll(environment_.get_time() + kBeaconInterval);
  if (home.is_reachable() != was_reachable) environment_.observer.on_route_changed(!was_reachable);
}

void Router::update_route(Route& route) {
  if (is_own(route)) return;
  const bool was_reachable = route.is_reachable();
  const Cost previous_cost = route.cost;
  const RouteSequence previous_sequence = route.distance.get_sequence();
  const NeighborIndex previous_next_hop = route.next_hop;
  table_.select_next_hop(route);
  if (route.is_reachable()) route.scope.last_rank = route.distance.get_rank();
  if (&route == &get_home_route())
    monitor_.set_uplink(route.is_reachable() ? std::optional(route.next_hop) : std::nullopt);
  if (route.is_reachable() && (!was_reachable || route.next_hop != previous_next_hop)) {
    if (environment_.is_low_power() &&
        links_.restart_watch.repeat_announcement(environment_.get_time()))
      monitor_.announce_restart(route.next_hop);
    if (suspicions_.has_seen_false_rank) query_next_hop(route);
  }

  if (route.is_reachable() != was_reachable) {
    route.request_count = 0;
    route.polled_neighbors.clear();
    if (was_reachable) {
      route.lost_at = to_coarse_instant(environment_.get_time());
      detect_at_ = {};
    }
    update_scope(route);
    announce_reachability(route);
    if (&route == &get_home_route()) environment_.observer.on_route_changed(route.is_reachable());
  } else if (route.cost + kMarginalCost < previous_cost) {
    announce_shortcut(route);
  }
  if (route.is_reachable() &&
      (!was_reachable || route.distance.get_sequence() > previous_sequence)) {
    notify_requesters(route);
  }
  schedule_starvation_request(route, was_reachable);
  announce_route_refresh(route);
  announce_change(route);
}

void Router::announce_reachability(const Route& route) {
  // Few neighbours means few other beacons to make up for a lost one.
  if (links_.neighbors.count_current_sessions() > kMaxUnicastNeighborCount) return;
  // A gained route cannot be in use yet by the distant controllers that wait for it.
  if (!is_active(route) && route.get_offered_cost(environment_.get_time()) == kInfiniteCost) return;
  const NeighborSet advertisers = table_.find_advertisers(route);
  for (const NeighborIndex index :
       route.is_reachable() ? links_.neighbors.get_sessions() - advertisers : advertisers) {
    advertiser_.send_update(index);
  }
}

void Router::announce_shortcut(const Route& route) {
  if (!is_active(route) || links_.neighbors.count_current_sessions() > kMaxUnicastNeighborCount)
    return;
  for (const NeighborIndex index : table_.find_advertisers(route)) {
    if (table_.get_cost_via(route, index) > route.cost + kMarginalCost)
      advertiser_.send_update(index);
  }
}

void Router::announce_route_refresh(const Route& route) {
  if (!is_active(route) || !route.is_reachable()) return;
  const int rise = route.cost - route.advertised_cost;
  const bool is_correction = advertiser_.is_refreshing_routes() && rise <= -kUnitCost / 2;
  if (route.distance.get_epoch() == route.advertised_epoch && !is_correction) return;
  // A small rise usually means that the best neighbour's advert has yet to arrive. A large one
  // means that the old route was false. A pump lets the key go ahead.
  const bool should_wait = is_own(route) || (rise >= kUnitCost / 2 && rise <= kSwitchThreshold);
  advertiser_.announce_route_refresh(should_wait ? environment_.get_reply_timeout() / 2
                                                 : Duration{});
}

void Router::announce_change(const Route& route) {
  if (route.advertised_cost == kInfiniteCost && !route.is_in_scope(environment_.get_time())) return;
  const int change = std::abs(route.cost - route.advertised_cost);
  if ((route.advertised_cost == kInfiniteCost) == route.is_reachable()) {
    advertiser_.trigger_beacon(is_active(route) ? environment_.get_reply_timeout()
                                                : kInactiveDelay);
  } else if (is_active(route) && change > kSwitchThreshold + route.cost / 8) {
    advertiser_.trigger_beacon(2 * environment_.get_reply_timeout());
  }
}

void Router::schedule_sequence(RouteSequence sequence) {
  Route& own = get_home_route();
  own.requested_sequence = std::max(own.requested_sequence, sequence);
  advance_at_ = advanced_at_ + kMinSequenceInterval;
}

Instant Router::run_timers(Instant now) {
  if (now >= advance_at_) advance_sequence(now);
  if (now >= expire_at_) expire_unused_routes(now);
  const bool is_restart_new = links_.restart_watch.take_announcement();
  if (now >= verify_at_ || is_restart_new) verify_next_hops(now, is_restart_new);
  if (now >= maintain_at_) maintain_required_routes(now);
  if (now >= detect_at_) detect_failed_pumps(now);
  return std::min({detect_at_, advance_at_, expire_at_, verify_at_, maintain_at_});
}

void Router::verify_next_hops(Instant now, bool queries_all) {
  verify_at_ = now + kMaxVerificationInterval;
  // The queries would add to the contention that delays the beacons.
  const Duration contention_delay = 4 * links_.scheduler.get_beacon_delay();
  for (const Route& route : table_.get_routes()) {
    if (!route.is_reachable() || is_own(route)) continue;
    const NeighborIndex index = route.next_hop;
    if (queries_all && environment_.is_low_power()) monitor_.announce_restart(index);
    const Neighbor& neighbor = links_.neighbors[index];
    const bool is_steady_state = environment_.is_low_power() &&
                                 !links_.restart_watch.may_have_restarted(neighbor.heard_at, now);
    Instant deadline =
        neighbor.heard_at + contention_delay +
        (is_steady_state && !neighbor.is_pump ? kMissedBeaconTimeout : kNextHopSilenceTimeout);
    if (now >= deadline)
      deadline = std::max(deadline, monitor_.verify_link(index)) + kReachabilityTimeout;
    if (now < deadline) {
      verify_at_ = std::min(verify_at_, deadline);
      continue;
    }
    // A weak link outlasts these queries. If it recovers, it answers the update with its routes.
    discard_adverts(index);
    advertiser_.send_update(index);
  }
}

void Router::discard_adverts(NeighborIndex index) {
  table_.clear_adverts(index);
  for (Route& route : table_.get_routes()) {
    route.requesters.erase(index);
    if (route.next_hop == index) update_route(route);
  }
}

void Router::expire_unused_routes(Instant now) {
  expire_at_ = now + kRouteExpiryInterval;
  for (Route& route : table_.get_routes()) {
    if (now < route.active_until) continue;
    table_.expire_adverts(route, now);
    if (route.is_reachable()) update_route(route);
  }
  table_.get_source_table().expire_sources(now);
}

void Router::advance_sequence(Instant now) {
  Route& own = get_home_route();
  const RouteSequence sequence =
      std::max(own.requested_sequence, get_next(own.distance.get_sequence()));
  if (get_epoch(sequence) <= revocations_.get_state().epoch) own.distance = {sequence, 0};
  own.requested_sequence = {};
  notify_requesters(own);
  announce_route_refresh(own);
  advanced_at_ = now;
  advance_at_ = now + kSequenceRefreshInterval;
}

}  // namespace fieldmesh
