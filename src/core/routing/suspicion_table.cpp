#include "core/routing/suspicion_table.h"

namespace fieldmesh {
namespace {

/// Less than one hop. A smaller gain needs no proof.
constexpr Cost kMinCostGain = kUnitCost * 3 / 4;
/// A sinkhole beside the pump needs no false cost, so sequence numbers are checked there. If all
/// nodes checked them, each jump of the pump would cause thousands of checks.
constexpr Cost kNearPumpCost = 5 * kUnitCost / 2;
/// A true shortcut reaches each further node only after its check. Beyond this cost, that would
/// take too long for a node that has no other route, and the checks of all nodes' routes to other
/// pumps than their own would congest the mesh.
constexpr Cost kMaxBlockingCheckCost = 8 * kUnitCost;
/// Leaves room for other neighbours, however many pumps one of them invents.
constexpr std::ptrdiff_t kMaxEntriesPerNeighbor = 3;

}  // namespace

RouteAdverts SuspicionTable::filter_adverts(const Neighbor& sender, const RouteAdverts& adverts) {
  const Instant now = environment_.get_time();
  const bool is_ignored = has_entry(sender.id, &Suspicion::covers_all_pumps);
  // One check at a time is enough for a neighbour that lies about every pump. But that pump may
  // be dead, and must not keep a route in use from its check.
  const bool is_checked =
      has_entry(sender.id, [](const Suspicion& entry) { return !entry.is_idle(); });
  const auto may_check = [&](NodeId pump_id) {
    const Route* route = routes_.find_route(pump_id);
    return !is_checked ||
           (!is_ignored && route != nullptr && !route->is_withdrawn() && now < route->active_until);
  };
  RouteAdverts accepted;
  const RouteAdvert* unchecked = nullptr;
  for (const RouteAdvert& advert : adverts) {
    const bool is_retraction = advert.cost == kInfiniteCost;
    const bool is_withheld = is_implausible(sender, advert);
    Suspicion* entry = find_entry(sender.id, advert.pump_id);
    if (entry != nullptr) {
      entry->advert = advert;
      // A plausible advert does not undo an implausible one that has failed its check.
      entry->is_advert_withheld =
          is_withheld || (entry->is_advert_withheld && entry->is_distrusted());
      entry->has_retracted |= is_retraction;
    }
    const bool is_distrusted = is_ignored || (entry != nullptr && entry->is_distrusted());
    if (!is_retraction && (is_distrusted || (is_withheld && has_other_next_hop(sender, advert)))) {
      accepted.push_back({.pump_id = advert.pump_id});
    } else if (!is_withheld) {
      accepted.push_back(advert);
    }
    if (is_withheld && (entry == nullptr || entry->is_idle()) && may_check(advert.pump_id) &&
        (unchecked == nullptr || advert.pump_id == routes_.get_routes()[0].pump_id))
      unchecked = &advert;
  }
  if (unchecked == nullptr || now < check_budget_.get_available_time()) return accepted;
  if (Suspicion* entry = start_first_check(/*has_sample=*/false, sender.id, *unchecked)) {
    entry->is_advert_withheld = true;
    check_budget_.consume_token(now);
  }
  return accepted;
}

bool SuspicionTable::carries_own_traffic(const Route& route) const {
  const Instant now = environment_.get_time();
  return route.active_until == kNever ||
         (now < route.active_until && now < route.scope.required_until);
}

bool SuspicionTable::is_implausible(const Neighbor& sender, const RouteAdvert& advert) const {
  if (advert.cost == kInfiniteCost || sender.id == advert.pump_id) return false;
  const Route* route = routes_.find_route(advert.pump_id);
  const bool is_needed =
      route == nullptr || !route->is_reachable() || route->next_hop == sender.index;
  if (is_needed && advert.cost > kMaxBlockingCheckCost) return false;
  const auto verifies_advert = [&](const Suspicion& entry) {
    return entry.get_pump_id() == advert.pump_id &&
           entry.verified_cost < advert.cost + kMinCostGain;
  };
  if (needs_verification(sender, advert) && !has_entry(sender.id, verifies_advert)) return true;
  if (route == nullptr) return false;
  if (advert.cost > kMaxBlockingCheckCost && !carries_own_traffic(*route)) return false;
  // A weak link must not hide a neighbour's sudden claim, because the link may improve.
  const int link_cost = routes_.get_link_cost(sender.index);
  const bool has_fallen =
      advert.cost < (routes_.get_cost_via(*route, sender.index) - link_cost) * 3 / 4;
  const int cost = advert.cost + (has_fallen ? kUnitCost : link_cost);
  return cost + kMinCostGain < baselines.get_baseline(*route) * 3 / 4 ||
         (advert.cost <= kNearPumpCost &&
          baselines.is_implausible(*route, advert.distance.get_sequence()));
}

bool SuspicionTable::needs_verification(const Neighbor& sender, const RouteAdvert& advert) const {
  if (has_entry(sender.id, &Suspicion::has_false_advert)) return true;
  const Route* route = routes_.find_route(advert.pump_id);
  // In a dense layout every node is near the pump, and their checks would saturate the channel.
  if (route == nullptr || advert.cost > kNearPumpCost || scheduler_.is_dense()) return false;
  if (route->is_withdrawn()) return advert.distance.is_better_than(route->distance);
  if (environment_.get_time() >= route->active_until) return false;
  if (baselines.get_baseline(*route) != 0) return is_new_candidate(sender, advert);
  // A node that has restarted beside a sinkhole can only compare it with the other neighbours.
  NeighborSet others = routes_.find_advertisers(*route);
  others.erase(sender.index);
  const auto cheapest = routes_.find_cheapest(*route, others);
  if (!cheapest) return false;
  const RouteSequence sequence = advert.distance.get_sequence();
  return advert.cost + 2 * kUnitCost < routes_.get_advert(*route, *cheapest).cost ||
         (sequence > get_next(get_first_sequence(get_epoch(sequence))) &&
          routes_.find_advertisers(*route, sequence).empty());
}

bool SuspicionTable::has_other_next_hop(const Neighbor& sender, const RouteAdvert& advert) const {
  const Route* route = routes_.find_route(advert.pump_id);
  if (route == nullptr) return false;
  NeighborSet others = routes_.find_feasible(*route, route->distance);
  others.erase(sender.index);
  return !others.empty();
}

bool SuspicionTable::is_new_candidate(const Neighbor& sender, const RouteAdvert& advert) const {
  const Route* route = routes_.find_route(advert.pump_id);
  if (route == nullptr) return false;
  const int link_cost = routes_.get_link_cost(sender.index);
  const Cost baseline = baselines.get_baseline(*route);
  // Further from the pump, ranks change too often to ask, and only a large lie is implausible.
  return baseline != 0 && advert.cost <= kNearPumpCost &&
         advert.distance.get_rank() + link_cost < baseline + kUnitCost &&
         lowers_rank(sender, advert);
}

bool SuspicionTable::lowers_rank(const Neighbor& sender, const RouteAdvert& advert) const {
  const Route* route = routes_.find_route(advert.pump_id);
  if (route == nullptr || advert.cost == kInfiniteCost || sender.id == advert.pump_id) return false;
  // A rank is a lower bound of the cost, and only a false one can close a loop.
  const int known_rank = routes_.get_advertised_distance(*route, sender.index).get_rank();
  return advert.distance.get_rank() + kMinCostGain < known_rank;
}

bool SuspicionTable::accept_beacon_advert(const Neighbor& sender, const RouteAdvert& advert) {
  const bool needs_update =
      has_seen_false_rank ? lowers_rank(sender, advert) : is_new_candidate(sender, advert);
  if (!needs_update && !is_implausible(sender, advert)) return true;
  query_advert(sender, advert.pump_id);
  return false;
}

void SuspicionTable::query_advert(const Neighbor& sender, NodeId pump_id) {
  const Instant now = environment_.get_time();
  const bool is_checked = has_entry(sender.id, [&](const Suspicion& entry) {
    return entry.covers_all_pumps() ||
           (entry.get_pump_id() == pump_id && (!entry.is_idle() || now < entry.send_at));
  });
  if (!is_checked && !pending_query && query_budget_.try_consume_token(now))
    pending_query = {sender.id, pump_id};
}

Suspicion* SuspicionTable::start_first_check(bool has_sample, NodeId neighbor_id,
                                             const RouteAdvert& advert) {
  const Instant now = environment_.get_time();
  Suspicion* entry = find_entry(neighbor_id, advert.pump_id);
  if (entry == nullptr) {
    const bool has_too_many = std::ranges::count(entries_, neighbor_id, &Suspicion::neighbor_id) >=
                              kMaxEntriesPerNeighbor;
    const auto get_value = [&](const Suspicion& other) {
      const bool is_kept = !other.is_idle() || (has_too_many && other.neighbor_id != neighbor_id);
      return is_kept ? kNever : other.expires_at;
    };
    if (!entries_.full() && !has_too_many) entries_.push_back({});
    entry = std::ranges::min_element(entries_, {}, get_value);
    if (get_value(*entry) == kNever) return nullptr;
    *entry = {.neighbor_id = neighbor_id, .advert = advert};
  } else if (!entry->is_idle() ||
             (now < entry->send_at && (!has_sample || entry->sample != PacketDigest{}))) {
    return nullptr;
  } else if (now >= entry->expires_at) {
    *entry = {.neighbor_id = neighbor_id, .advert = advert};
  }
  if (!entry->is_advert_withheld) entry->advert = advert;
  entry->check = Suspicion::Check::kFirst;
  entry->send_at = now;
  entry->expires_at = now + kSuspicionMemory;
  entry->sample = {};
  return entry;
}

Suspicion* SuspicionTable::find_entry(NodeId neighbor_id, NodeId pump_id) {
  Suspicion* entry = std::ranges::find_if(entries_, [&](const Suspicion& other) {
    return other.neighbor_id == neighbor_id && other.get_pump_id() == pump_id;
  });
  return entry != entries_.end() ? entry : nullptr;
}

}  // namespace fieldmesh
