// The part of Router that finds and keeps the routes to far pumps.
#include "core/routing/router.h"

namespace fieldmesh {
namespace {

using std::chrono::seconds;

/// Each hop takes this from the lifetime of a search, which thus bounds its radius. Only its origin
/// extends a search, so that it ends even though beacons repeat it in every direction.
constexpr seconds kSearchLifetimePerHop = 8s;

struct SearchStage {
  seconds start;
  int radius;
};
/// The first stage repairs a broken path, and the last one reaches every node.
constexpr std::array<SearchStage, 3> kSearchStages{{{0s, 4}, {4s, 32}, {16s, kMaxHopCount}}};
static_assert((kMaxHopCount + 1) * kSearchLifetimePerHop <= seconds(kMaxAdvertDetail));

/// A close pump that is lost has usually failed, and otherwise returns without a search.
constexpr seconds kClosePumpSearchDelay = 30s;
/// A search of the whole mesh cannot be recalled, and gives every node the route when the pump
/// returns. So one for a lost route first reaches only this many hops beyond that route.
constexpr int kLostRouteExtraRadius = 2;
/// That lasts until a withdrawal would have arrived, and far longer after one.
constexpr seconds kWideSearchDelay = 30s;
constexpr seconds kWithdrawnWideSearchDelay = 10min;
/// The withdrawals after a failure of many pumps end within this time.
constexpr seconds kSlotHoldTime = 2min;
/// Two keep requests fit in kActivityTimeout. A relay passes on one in half this time.
constexpr seconds kKeepRequestInterval = 40s;

constexpr seconds get_search_lifetime(int radius) { return (radius + 1) * kSearchLifetimePerHop; }

/// A smaller extension waits for an ordinary beacon.
constexpr bool is_search_new(seconds lifetime, seconds remaining) {
  return lifetime > 2 * remaining;
}

/// Returns when the search for `route` may reach beyond its last path.
Instant get_wide_search_time(const RouteTable& table, const Route& route) {
  if (route.scope.last_rank == kInfiniteCost) return {};
  // Stale routes can hide its own withdrawal for a minute.
  const auto is_newly_withdrawn = [](const Route& other) {
    return other.is_withdrawn() && other.scope.holds_slot;
  };
  const bool has_failed =
      route.is_withdrawn() || std::ranges::any_of(table.get_routes(), is_newly_withdrawn);
  return route.lost_at + (has_failed ? kWithdrawnWideSearchDelay : kWideSearchDelay);
}

}  // namespace

Route* Router::add_route(NodeId pump_id, RoutePriority priority) {
  Route* route = table_.add_route(pump_id, priority, environment_.get_time());
  if (route == nullptr) environment_.count_drop(DropReason::kRouteTableFull);
  return route;
}

Route* Router::add_advertised_route(const RouteAdvert& advert) {
  const Instant now = environment_.get_time();
  RouteSource* source = table_.get_source_table().find_source(advert.pump_id);
  const bool is_demanded = source != nullptr && source->has_demand(now);
  const bool is_landmark = advert.pump_id < find_last_landmark(table_);
  Route* route = add_route(advert.pump_id, is_demanded   ? RoutePriority::kDemanded
                                           : is_landmark ? RoutePriority::kLandmark
                                                         : RoutePriority::kAdvertised);
  if (route != nullptr) {
    // An unfeasible advert is worth a request only if the pump is near.
    if (!is_near(table_, advert.pump_id, advert.cost)) route->scope.proximity = Proximity::kFar;
  } else if (source != nullptr) {
    source->age = 0;
    // The search would otherwise keep the route in its neighbours' tables for hours.
    if (is_demanded && !source->is_answered) {
      source->is_answered = true;
      source->demanded_until = to_coarse_instant(now + kRouteDemandTimeout);
    }
  }
  return route;
}

void Router::require_route(NodeId pump_id) {
  require_route_until(pump_id, to_coarse_instant(environment_.get_time() + kRouteDemandTimeout));
}

void Router::set_standbys(std::span<const NodeId> pump_ids) {
  for (Route& route : table_.get_routes()) {
    if (route.scope.required_until == CoarseInstant::max()) route.scope.required_until = {};
  }
  for (const NodeId pump_id : pump_ids) require_route_until(pump_id, CoarseInstant::max());
}

void Router::require_route_until(NodeId pump_id, CoarseInstant end_time) {
  Route* route = table_.find_route(pump_id);
  if (route == nullptr && pump_id != kNoNode && pump_id != environment_.own_id &&
      !revocations_.is_revoked(pump_id))
    route = add_route(pump_id, RoutePriority::kRequired);
  if (route == nullptr) return;
  if (environment_.get_time() >= route->scope.required_until) maintain_at_ = {};
  route->scope.required_until = std::max(route->scope.required_until, end_time);
}

void Router::mark_in_use(Route& route) {
  const Instant now = environment_.get_time();
  if (!is_active(route) && !route.is_reachable()) schedule_request(route, now);
  route.active_until = std::max(route.active_until, now + kActivityTimeout);
  record_demand(route);
}

void Router::record_demand(Route& route) {
  route.scope.demanded_until = to_coarse_instant(environment_.get_time() + kRouteDemandTimeout);
}

void Router::handle_search(const RouteAdvert& advert) {
  const seconds lifetime =
      std::min(seconds(advert.search_seconds), get_search_lifetime(kMaxHopCount)) -
      kSearchLifetimePerHop;
  Route* route = table_.find_route(advert.pump_id);
  if (route != nullptr && route->is_reachable()) {
    record_demand(*route);
    if (route->advertised_cost == kInfiniteCost)
      advertiser_.trigger_beacon(environment_.get_reply_timeout());
    return;
  }
  if (lifetime <= 0s || advert.pump_id == environment_.own_id ||
      revocations_.is_revoked(advert.pump_id))
    return;
  if (route == nullptr)
    route = table_.add_route(advert.pump_id, RoutePriority::kUnused, environment_.get_time());
  if (route == nullptr) return extend_source_search(advert.pump_id, lifetime);
  extend_search(*route, lifetime);
}

void Router::extend_source_search(NodeId pump_id, seconds lifetime) {
  const Instant now = environment_.get_time();
  SourceTable& sources = table_.get_source_table();
  RouteSource* source = sources.find_source(pump_id);
  if (source == nullptr) {
    if (sources.is_full()) environment_.count_drop(DropReason::kRouteTableFull);
    source = sources.add_source(pump_id);
    if (source == nullptr) return;
  }
  const seconds remaining(source->get_search_seconds(now));
  if ((source->is_answered && source->has_demand(now)) || lifetime <= remaining) return;
  source->is_answered = false;
  source->demanded_until = to_coarse_instant(now + lifetime);
  if (!is_search_new(lifetime, remaining)) return;
  source->has_new_search = true;
  advertiser_.trigger_beacon(environment_.get_reply_timeout());
}

void Router::extend_search(Route& route, seconds lifetime) {
  const Instant now = environment_.get_time();
  const seconds remaining(route.scope.get_search_seconds(now));
  if (lifetime <= remaining) return;
  route.scope.searched_until = to_coarse_instant(now + lifetime);
  if (!is_search_new(lifetime, remaining)) return;
  route.scope.has_new_search = true;
  advertiser_.trigger_beacon(environment_.get_reply_timeout());
  // Its adverts may be unfeasible, which no other node can see.
  if (remaining == 0s && !table_.find_advertisers(route).empty()) schedule_request(route, now);
}

void Router::handle_keep_request(Route& route) {
  const Instant now = environment_.get_time();
  if (route.scope.proximity == Proximity::kClose) return;
  mark_in_use(route);
  if (!route.is_reachable() || now - route.scope.keep_requested_at < kKeepRequestInterval / 2)
    return;
  route.scope.keep_requested_at = to_coarse_instant(now);
  route.scope.is_keep_request_due = true;
  schedule_request(route, now);
}

void Router::update_scope(Route& route) {
  const Instant now = environment_.get_time();
  RouteScope& scope = route.scope;
  const bool was_close = scope.proximity == Proximity::kClose;
  scope.holds_slot = !route.is_reachable() && scope.proximity != Proximity::kFar;
  update_proximities(table_);
  maintain_at_ = {};
  scope.was_close = was_close;
  if (route.is_reachable()) {
    if (now < scope.searched_until) {
      record_demand(route);
      advertiser_.trigger_beacon(environment_.get_reply_timeout());
    }
    scope.searched_until = scope.search_starts_at = {};
  } else if (was_close) {
    scope.search_starts_at = to_coarse_instant(now + kClosePumpSearchDelay);
  } else if (is_active(route) && is_scope_limited(table_)) {
    extend_search(route, get_search_lifetime(kSearchStages[0].radius));
  }
}

void Router::maintain_required_routes(Instant now) {
  maintain_at_ = kNever;
  const bool is_limited = is_scope_limited(table_);
  for (Route& route : table_.get_routes()) {
    RouteScope& scope = route.scope;
    if (scope.holds_slot) {
      const Instant release_at = route.lost_at + kSlotHoldTime;
      scope.holds_slot = now < release_at;
      if (scope.holds_slot) maintain_at_ = std::min(maintain_at_, release_at);
    }
    const bool is_home = route.active_until == kNever;
    if (!is_home && now >= scope.required_until) {
      scope.search_starts_at = {};
    } else if (route.is_reachable()) {
      // The controller's own segments keep the home route.
      if (is_home || !is_limited) continue;
      if (now - scope.keep_requested_at >= kKeepRequestInterval) handle_keep_request(route);
      maintain_at_ = std::min(maintain_at_, now + kKeepRequestInterval / 4);
    } else if (is_limited && !(scope.was_close && route.is_withdrawn())) {
      if (scope.search_starts_at == CoarseInstant{})
        scope.search_starts_at = to_coarse_instant(now);
      maintain_at_ = std::min(maintain_at_, now + kKeepRequestInterval);
      int max_radius = kMaxHopCount;
      if (const Instant wide_at = get_wide_search_time(table_, route); now < wide_at) {
        max_radius = scope.last_rank / kUnitCost + kLostRouteExtraRadius;
        maintain_at_ = std::min(maintain_at_, wide_at);
      }
      for (const auto& [start, radius] : kSearchStages) {
        const Instant starts_at = scope.search_starts_at + start;
        if (now >= starts_at) {
          extend_search(route, get_search_lifetime(std::min(radius, max_radius)));
        } else {
          maintain_at_ = std::min(maintain_at_, starts_at);
        }
      }
    }
  }
}

void Router::restart_searches() {
  // A revoked node may have started any of them. The others are repeated by their origins.
  for (Route& route : table_.get_routes())
    route.scope.searched_until = route.scope.search_starts_at = {};
  SourceTable& sources = table_.get_source_table();
  for (std::size_t index = sources.get_sources().size(); index-- > 0;) {
    RouteSource& source = sources.get_sources()[index];
    source.demanded_until = {};
    if (revocations_.is_revoked(source.get_pump_id())) sources.remove_source(source);
  }
  maintain_at_ = {};
}

}  // namespace fieldmesh
