// What each route has cost lately. An advert far below that is checked before it is believed.
#pragma once

#include "core/routing/route_table.h"

namespace fieldmesh {

class CostBaselines {
 public:
  explicit CostBaselines(const RouteTable& routes) : routes_(routes) {}

  /// Returns 0 unless `route` has been stable.
  Cost get_baseline(const Route& route) const;
  /// True if the route has been stable, and its pump cannot have reached `sequence` by itself.
  bool is_implausible(const Route& route, RouteSequence sequence) const;
  /// A route check has confirmed these.
  void confirm_cost(NodeId pump_id, Cost cost);
  void confirm_sequence(NodeId pump_id, RouteSequence sequence);
  /// Needs no deadline, because the router's timers run every few seconds.
  void sample_costs(Instant now);
  /// For the routes whose cost was a false advert of `next_hop`.
  void discard_baselines(NeighborIndex next_hop);

 private:
  struct Entry {
    NodeId pump_id{};
    Cost last_cost = kInfiniteCost;
    /// 0 until two successive samples agree.
    Cost baseline = 0;
    RouteSequence sequence{};
  };

  const RouteTable& routes_;
  Instant sample_at_{};
  /// In the order of the route table.
  std::array<Entry, kRouteCapacity> entries_{};
};

}  // namespace fieldmesh
