#include "core/routing/advertiser.h"

#include <cstdlib>
#include <utility>

#include "core/routing/drain_cost.h"

namespace fieldmesh {
namespace {

constexpr Duration kMinBeaconInterval = 2s;
/// After a boot, weak links and short routes take several beacons to find.
constexpr Duration kBootDiscoveryTime = kPartitionDetectionTime / 2;
/// Each neighbour sends a beacon within this time of a state change.
constexpr Duration kKeyShowTime = kBeaconInterval * 5 / 4;
constexpr int kFirstBeaconReplyTimeouts = 8;
/// A wake wave lasts one reply timeout longer.
constexpr int kRouteRefreshReplyTimeouts = 4;
constexpr int kRouteRefreshBeaconCount = 2;
/// Leaves room for the beacons of all the neighbours that one beacon has refreshed.
constexpr int kRouteRefreshContentionTimes = 6;
/// A relay that suspects ids also drops the packets of honest ones, so it is the last resort.
constexpr int kSuspectedIdsPenalty = 32 * kUnitCost;
/// A neighbour that misses them all keeps the advert until it expires, or until it uses the route.
constexpr std::uint8_t kScopeRetractionCount = 3;
/// Up to 96 standing searches would otherwise let the neighbours' routes expire.
constexpr std::size_t kMaxRepeatedSourceCount = 3;

bool has_news(const Route& route, Instant now) {
  return (route.scope.has_new_search && route.scope.get_search_seconds(now) > 0) ||
         (route.advertised_cost == kInfiniteCost) != (route.get_offered_cost(now) == kInfiniteCost);
}

bool has_news(const RouteSource& source, Instant now) {
  return source.has_new_search && source.get_search_seconds(now) > 0;
}

void add_source_advert(RouteSource& source, RouteAdverts& adverts, Instant now) {
  const std::uint16_t search_seconds = source.get_search_seconds(now);
  if (adverts.full() || (search_seconds == 0 && source.retraction_count == 0) ||
      std::ranges::count(adverts, source.get_pump_id(), &RouteAdvert::pump_id) != 0)
    return;
  adverts.push_back({.pump_id = source.get_pump_id(),
                     .distance = source.distance,
                     .is_out_of_scope = search_seconds == 0,
                     .search_seconds = search_seconds});
  source.has_new_search = false;
  if (source.retraction_count > 0) --source.retraction_count;
}

}  // namespace

Advertiser::Advertiser(Environment& environment, Links& links, const RevocationLog& revocations,
                       RouteTable& table)
    : beacon_at_(
          environment.get_time() +
          environment.draw_delay({}, kFirstBeaconReplyTimeouts * environment.get_reply_timeout())),
      updates_(environment),
      environment_(environment),
      links_(links),
      revocations_(revocations),
      table_(table),
      beacon_interval_(kMinBeaconInterval) {}

void Advertiser::add_advert(Route& route, RouteAdverts& adverts, Instant now) const {
  const bool is_in_scope = route.is_in_scope(now);
  const std::uint16_t search_seconds = route.scope.get_search_seconds(now);
  if (adverts.full() || (route.distance == Distance{} && search_seconds == 0) ||
      (!is_in_scope && route.scope.retraction_count == 0) ||
      std::ranges::count(adverts, route.pump_id, &RouteAdvert::pump_id) != 0)
    return;
  if (is_in_scope) route.scope.retraction_count = kScopeRetractionCount;
  Cost cost = route.get_offered_cost(now);
  if (cost != kInfiniteCost && route.pump_id != environment_.own_id &&
      revocations_.has_suspected_ids())
    cost = static_cast<Cost>(std::min(cost + kSuspectedIdsPenalty, kInfiniteCost - 1));
  adverts.push_back(
      {.pump_id = route.pump_id,
       .distance = route.distance,
       .cost = cost,
       .boot_tag = route.boot_tag,
       .is_in_use = now < route.active_until && route.scope.proximity == Proximity::kFar,
       .is_out_of_scope = !is_in_scope,
       .search_seconds = search_seconds});
}

void Advertiser::enable_adverts() {
  if (is_enabled_) return;
  is_enabled_ = true;
  if (std::ranges::any_of(table_.get_routes(), &Route::is_reachable)) {
    trigger_beacon(environment_.get_reply_timeout());
  }
}

void Advertiser::trigger_beacon(Duration max_delay) {
  if (!is_enabled_) return;
  beacon_interval_ = kMinBeaconInterval;
  const Instant earliest = std::max(environment_.get_time(), trigger_budget_.get_available_time());
  max_delay += links_.scheduler.get_beacon_delay() / 2;
  if (beacon_at_ > earliest + max_delay) {
    beacon_at_ =
        earliest + environment_.draw_delay(std::min<Duration>(max_delay / 4, 1s), max_delay);
  }
}

void Advertiser::announce_withdrawal() {
  trigger_budget_.refund_tokens(1);
  trigger_beacon(environment_.get_reply_timeout());
}

bool Advertiser::is_refreshing_routes() const {
  const Instant now = environment_.get_time();
  return now < route_refresh_ends_at_ || links_.duty_cycle.is_mesh_awake(now);
}

void Advertiser::announce_route_refresh(Duration delay) {
  if (!is_refreshing_routes() || links_.scheduler.is_dense())
    return trigger_beacon(environment_.get_reply_timeout());
  // No other node can make up for a lost beacon of the pump.
  route_refresh_count_ = (environment_.identity.is_pump() ? 2 : 1) * kRouteRefreshBeaconCount;
  route_refresh_at_ =
      std::min(route_refresh_at_, environment_.get_time() + delay + draw_route_refresh_jitter());
}

Duration Advertiser::draw_route_refresh_jitter() {
  return environment_.draw_delay({},
                                 kRouteRefreshContentionTimes * environment_.get_contention_time());
}

void Advertiser::send_probe_beacon() {
  beacon_at_ = {};
  next_broadcast_mode_ = BroadcastMode::kCongested;
}

void Advertiser::handle_state_change() {
  const Instant now = environment_.get_time();
  route_refresh_ends_at_ = now + kRouteRefreshReplyTimeouts * environment_.get_reply_timeout();
  key_shown_by_ = now + kKeyShowTime;
  if (beacon_interval_ <= kBeaconInterval) return;
  // One early beacon shows the key, and reaches a neighbour that the order has missed.
  beacon_interval_ = 2 * kBeaconInterval;
  beacon_at_ = std::min(
      beacon_at_,
      now + environment_.draw_delay({}, kBeaconInterval + links_.scheduler.get_beacon_delay()));
}

void Advertiser::handle_key_adoption() {
  const Instant now = environment_.get_time();
  if (!links_.duty_cycle.is_mesh_awake(now)) return;
  // After most confirmations, and before the repair at 2 reply timeouts.
  const Duration timeout = environment_.get_reply_timeout();
  route_refresh_count_ = std::max(route_refresh_count_, 1);
  route_refresh_at_ =
      std::min(route_refresh_at_, now + environment_.draw_delay(timeout * 5 / 4, timeout * 7 / 4));
}

void Advertiser::send_update(NeighborIndex neighbor) {
  if (is_enabled_) updates_.schedule_first(neighbor, environment_.get_time());
}

void Advertiser::send_answer(NeighborIndex neighbor) {
  if (is_enabled_) requesters_.insert(neighbor);
  send_update(neighbor);
}

void Advertiser::send_retraction(NeighborIndex neighbor, NodeId pump_id) {
  retracted_pump_ids_[neighbor] = pump_id;
  send_update(neighbor);
}

Instant Advertiser::get_beacon_time() const {
  return std::max(std::min(beacon_at_, route_refresh_at_),
                  links_.duty_cycle.get_earliest_beacon_time());
}

Instant Advertiser::get_transmit_deadline() const {
  if (links_.keys.has_key()) return std::min(get_beacon_time(), updates_.get_deadline());
  return next_broadcast_mode_ == BroadcastMode::kCongested ? beacon_at_ : kNever;
}

void Advertiser::transmit_next(Instant now) {
  if (!links_.keys.has_key() || get_beacon_time() <= updates_.get_deadline())
    return transmit_beacon(now);
  const NeighborIndex index = updates_.pop_earliest();
  if (links_.scheduler.is_congested() && !environment_.identity.is_pump() &&
      !requesters_.contains(index))
    return updates_.defer_attempt(index);
  transmit_update(links_.neighbors[index]);
}

void Advertiser::transmit_background_frame(Instant /*now*/) {
  transmit_update(links_.neighbors[updates_.pop_deferred(links_.neighbors)]);
}

void Advertiser::transmit_beacon(Instant now) {
  const bool has_key = links_.keys.has_key();
  // The full strobes of the beacons that new routes trigger would congest the confirmations.
  const bool is_full_strobe_needless = links_.duty_cycle.is_mesh_awake(now) &&
                                       !links_.scheduler.is_dense() &&
                                       next_broadcast_mode_ == BroadcastMode::kAllInPhase;
  const bool is_short = now < beacon_at_ ? is_refreshing_routes() : is_full_strobe_needless;
  const Beacon beacon{
      .boot_id = links_.boot_id,
      .counter = ++links_.beacon_counter,
      .epoch = revocations_.get_state().epoch,
      .session_count = static_cast<std::uint8_t>(links_.neighbors.count_current_sessions()),
      .load = build_load_report(links_, table_, now),
      .density = links_.scheduler.get_reported_density(),
      .live_neighbors = links_.neighbors.build_filter(),
      .adverts = has_key && is_enabled_ ? select_adverts(now) : RouteAdverts{},
      .is_route_refresh = is_short};
  links_.duty_cycle.set_advertised_load(beacon.load);
  for (const RouteAdvert& advert : beacon.adverts) {
    Route* route = table_.find_route(advert.pump_id);
    if (route == nullptr) continue;
    route->advertised_epoch = advert.distance.get_epoch();
    route->advertised_cost = route->get_offered_cost(now);
    if (advert.is_out_of_scope) --route->scope.retraction_count;
    if (advert.search_seconds > 0) route->scope.has_new_search = false;
  }
  for (const Route& route : table_.get_routes()) {
    // A selected next hop may be the only link to a part of the mesh, so it is kept from eviction.
    if (route.is_reachable() && route.cost > 0) links_.neighbors[route.next_hop].used_at = now;
  }
  if (beacon.is_route_refresh) {
    next_broadcast_mode_ = BroadcastMode::kAwake;
  } else {
    trigger_budget_.consume_token(now);
  }
  schedule_beacon(now);
  // The retraction of a route that has only left the scope can wait.
  const auto is_urgent = [now](const Route& route) {
    return route.is_in_scope(now) && has_news(route, now);
  };
  const auto has_new_search = [now](const RouteSource& source) { return has_news(source, now); };
  if (beacon.adverts.full() &&
      (std::ranges::any_of(table_.get_routes(), is_urgent) ||
       std::ranges::any_of(table_.get_source_table().get_sources(), has_new_search)))
    trigger_beacon(kMinBeaconInterval);
  const EpochKey key = has_key ? links_.keys.get_adopted_key() : EpochKey{};
  links_.transmitter.send_broadcast(
      encode_beacon(environment_.crypto, environment_.own_id, key, beacon),
      std::exchange(next_broadcast_mode_, BroadcastMode::kAllInPhase));
}

bool Advertiser::is_steady_state(Instant now) const {
  // A route that is lost without a withdrawal may lead into another partition.
  const Route& home = table_.get_routes()[0];
  if (now < Instant{kBootDiscoveryTime} || !links_.keys.has_key() ||
      !(home.is_reachable() || home.is_withdrawn()))
    return false;
  const NeighborSet sessions = links_.neighbors.get_sessions();
  const KeyId key_id = links_.keys.get_adopted_key().get_id();
  for (const NeighborIndex index : sessions) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.shown_key_id != key_id && now >= key_shown_by_) return false;
    // A weak link is often silent by chance.
    if (neighbor.quality.get_signal() >= kGoodSnrDb &&
        now - neighbor.heard_at > kPartitionDetectionTime)
      return false;
  }
  return !sessions.empty();
}

void Advertiser::schedule_beacon(Instant now) {
  if (now >= route_refresh_at_)
    route_refresh_at_ =
        --route_refresh_count_ > 0 && is_refreshing_routes()
            ? now + environment_.get_reply_timeout() / 4 + draw_route_refresh_jitter()
            : kNever;
  if (now < beacon_at_) return;
  // Beacons are free for a receiver that is always on.
  const bool saves_charge = environment_.is_low_power() && !environment_.identity.is_pump();
  const Duration max_interval =
      saves_charge && is_steady_state(now) ? kSteadyStateBeaconInterval : kBeaconInterval;
  const Duration interval =
      std::min(beacon_interval_, max_interval) + links_.scheduler.get_beacon_delay();
  beacon_at_ = now + environment_.draw_delay(interval * 3 / 4, interval * 5 / 4);
  beacon_interval_ = std::min(2 * beacon_interval_, max_interval);
}

RouteAdverts Advertiser::select_adverts(Instant now) {
  update_proximities(table_);
  const std::span<Route> routes = table_.get_routes();
  RouteAdverts adverts;
  for (Route& route : routes) {
    const bool has_changed = std::abs(route.cost - route.advertised_cost) > route.cost / 8 ||
                             route.distance.get_epoch() != route.advertised_epoch;
    if (now < route.active_until && (has_changed || adverts.size() < kMaxAdvertsPerFrame / 2))
      add_advert(route, adverts, now);
  }
  for (Route& route : routes) {
    if (has_news(route, now)) add_advert(route, adverts, now);
  }
  const std::span<RouteSource> sources = table_.get_source_table().get_sources();
  for (RouteSource& source : sources) {
    if (has_news(source, now)) add_source_advert(source, adverts, now);
  }
  const std::size_t max_size =
      std::min(adverts.size() + kMaxRepeatedSourceCount, RouteAdverts::capacity());
  for (std::size_t count = 0; count < sources.size() && adverts.size() < max_size; ++count) {
    next_source_index_ = (next_source_index_ + 1) % sources.size();
    add_source_advert(sources[next_source_index_], adverts, now);
  }
  for (std::size_t count = 0; count < routes.size() && !adverts.full(); ++count) {
    next_route_index_ = (next_route_index_ + 1) % routes.size();
    add_advert(routes[next_route_index_], adverts, now);
  }
  return adverts;
}

void Advertiser::transmit_update(Neighbor& neighbor) {
  if (neighbor.state != LinkState::kReady) return requesters_.erase(neighbor.index);
  Burst frames;
  const Instant now = environment_.get_time();
  const std::span<Route> routes = table_.get_routes();
  for (auto route = routes.begin(); route != routes.end();) {
    RouteAdverts adverts;
    while (route != routes.end() && !adverts.full()) add_advert(*route++, adverts, now);
    if (adverts.empty()) continue;
    frames.push_back(
        links_.cipher.seal_frame(neighbor, FrameType::kRouteUpdate, encode_route_adverts(adverts)));
  }
  const NodeId retracted_id = retracted_pump_ids_[neighbor.index];
  if (retracted_id != kNoNode && table_.find_route(retracted_id) == nullptr) {
    const RouteAdverts retraction(std::array{RouteAdvert{.pump_id = retracted_id}});
    frames.push_back(links_.cipher.seal_frame(neighbor, FrameType::kRouteUpdate,
                                              encode_route_adverts(retraction)));
  }
  if (!frames.empty()) links_.transmitter.send_unicast(neighbor, frames);
}

void Advertiser::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr) return;
  if (result.status == TransmitStatus::kSent) {
    retracted_pump_ids_[neighbor->index] = kNoNode;
    requesters_.erase(neighbor->index);
  } else {
    // Answers precede packets, so immediate retries would block the queue on a busy channel.
    const Duration delay = requesters_.contains(neighbor->index)
                               ? links_.scheduler.get_queueing_delay() / 2
                               : Duration{};
    updates_.schedule_first(neighbor->index, neighbor->quality.get_retry_time() + delay);
  }
}

}  // namespace fieldmesh
