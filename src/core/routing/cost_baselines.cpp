#include "core/routing/cost_baselines.h"

#include <cstdlib>
#include <utility>

namespace fieldmesh {
namespace {

constexpr Duration kCostSampleInterval = 12s;
/// The numbers of a minute in which requests make a pump advance as fast as it can.
constexpr std::uint32_t kPlausibleSequenceJump = 256;

}  // namespace

Cost CostBaselines::get_baseline(const Route& route) const {
  const Entry& entry = entries_[routes_.get_index(route)];
  return entry.pump_id == route.pump_id ? entry.baseline : 0;
}

bool CostBaselines::is_implausible(const Route& route, RouteSequence sequence) const {
  if (get_baseline(route) == 0) return false;
  const RouteSequence base = std::max(entries_[routes_.get_index(route)].sequence,
                                      get_first_sequence(get_epoch(sequence)));
  return to_underlying(sequence) > to_underlying(base) + kPlausibleSequenceJump;
}

void CostBaselines::confirm_sequence(NodeId pump_id, RouteSequence sequence) {
  auto* entry = std::ranges::find(entries_, pump_id, &Entry::pump_id);
  if (entry != entries_.end()) entry->sequence = sequence;
}

void CostBaselines::confirm_cost(NodeId pump_id, Cost cost) {
  auto* entry = std::ranges::find(entries_, pump_id, &Entry::pump_id);
  if (entry != entries_.end()) entry->baseline = std::min(entry->baseline, cost);
}

void CostBaselines::discard_baselines(NeighborIndex next_hop) {
  for (const Route& route : routes_.get_routes()) {
    Entry& entry = entries_[routes_.get_index(route)];
    // Only a baseline that the next hop's cost has lowered.
    if (route.next_hop == next_hop && entry.baseline <= route.distance.get_rank() + kUnitCost / 2)
      entry.baseline = 0;
  }
}

void CostBaselines::sample_costs(Instant now) {
  if (now < sample_at_) return;
  sample_at_ = now + kCostSampleInterval;
  for (const Route& route : routes_.get_routes()) {
    Entry& entry = entries_[routes_.get_index(route)];
    if (entry.pump_id != route.pump_id) entry = {.pump_id = route.pump_id};
    entry.sequence = std::max(entry.sequence, route.distance.get_sequence());
    const Cost last_cost = std::exchange(entry.last_cost, route.cost);
    // A route that has long been lost may return with any cost.
    if (!route.is_reachable() && !route.is_withdrawn() && last_cost == kInfiniteCost)
      entry.baseline = 0;
    if (!route.is_reachable() || std::abs(route.cost - last_cost) > route.cost / 4) continue;
    // It rises slowly, so that the end of a detour is no surprise.
    const int limit = entry.baseline == 0 ? route.cost : entry.baseline + 1;
    entry.baseline = static_cast<Cost>(std::min<int>(route.cost, limit));
  }
}

}  // namespace fieldmesh
