// The check routing_loop: no node stays on a cycle of next hops.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "harness/check/violation_list.h"
#include "harness/field.h"

namespace fieldmesh::harness {

/// Works on periodic samples of the routes of all running honest nodes.
class LoopAudit {
 public:
  static constexpr Duration kSampleInterval = 5s;
  /// A reboot discards the feasibility state, so it may cause a loop until the next advert.
  static constexpr Duration kMaxLoopDuration = 30s;

  LoopAudit(const Field& field, ViolationList& log) : field_(field), log_(log) {}

  void add_routes(NodeIndex node, std::span<const RouteStatus> routes);
  /// Checks the routes that were added since the last call, and discards them.
  void check_sample(ScenarioTime time);

 private:
  using PumpAndNode = std::pair<NodeId, NodeIndex>;

  const Field& field_;
  ViolationList& log_;
  /// For each pump, the next hop of each node.
  std::map<NodeId, std::vector<NodeIndex>> next_hops_;
  std::map<PumpAndNode, ScenarioTime> looping_since_;
};

}  // namespace fieldmesh::harness
