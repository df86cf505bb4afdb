// The part of Router that removes the routes to a failed pump in one pass. With retractions alone,
// each node falls back on one stale advert after another, which takes minutes.
#include "core/routing/router.h"

namespace fieldmesh {
namespace {

/// A pump's neighbour that has only lost its own link has a new route within this time.
constexpr Duration kWithdrawalDelay = 4s;
/// A neighbour that advertises less has a link to the pump.
constexpr Cost kTwoHopCost = 2 * kUnitCost;
/// Bounds the outages that an insider can cause for the nodes that route through it.
constexpr Duration kWithdrawalInterval = 5min;
constexpr int kWithdrawalBurst = 3;

}  // namespace

void Router::handle_withdrawal(Route& route, const Neighbor& sender, RouteSequence sequence) {
  if (sequence < route.distance.get_sequence() ||
      (route.is_reachable() && route.next_hop != sender.index))
    return;
  withdraw_route(route, sequence);
}

void Router::withdraw_route(Route& route, RouteSequence sequence) {
  if (!route.is_withdrawn()) {
    const Instant now = environment_.get_time();
    const Instant refilled_at = std::max<Instant>(route.withdrawals_refilled_at, now);
    if (refilled_at > now + (kWithdrawalBurst - 1) * kWithdrawalInterval) return;
    route.withdrawals_refilled_at = to_coarse_instant(refilled_at + kWithdrawalInterval);
    if (route.is_in_scope(now)) advertiser_.announce_withdrawal();
    route.lost_at = to_coarse_instant(now);
    route.requesters.clear();
  }
  route.distance = {sequence, 0};
  update_route(route);
}

void Router::detect_failed_pumps(Instant now) {
  detect_at_ = kNever;
  for (Route& route : table_.get_routes()) {
    const Neighbor* pump = links_.neighbors.find_neighbor(route.pump_id);
    if (route.is_reachable() || route.is_withdrawn() || pump == nullptr || pump->is_alive() ||
        route.distance == Distance{})
      continue;
    detect_at_ = now + kWithdrawalDelay / 2;
    if (now < route.lost_at + kWithdrawalDelay +
                  kRoundTripChannelDelays * links_.scheduler.get_queueing_delay())
      continue;
    const auto cheapest = table_.find_cheapest(route, table_.find_advertisers(route));
    if (!cheapest || table_.get_advert(route, *cheapest).cost >= kTwoHopCost)
      withdraw_route(route, route.distance.get_sequence());
  }
}

}  // namespace fieldmesh
