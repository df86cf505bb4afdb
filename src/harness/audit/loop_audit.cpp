#include "harness/audit/loop_audit.h"

namespace fieldmesh::harness {
namespace {

constexpr NodeIndex kNoIndex = UINT32_MAX;

std::vector<NodeIndex> find_nodes_on_cycles(const std::vector<NodeIndex>& next_hops) {
  std::vector<NodeIndex> cycle_nodes;
  const auto node_count = static_cast<NodeIndex>(next_hops.size());
  std::vector<NodeIndex> visited_from(node_count, kNoIndex);
  for (NodeIndex start = 0; start < node_count; ++start) {
    NodeIndex node = start;
    for (; node != kNoIndex && visited_from[node] == kNoIndex; node = next_hops[node]) {
      visited_from[node] = start;
    }
    if (node == kNoIndex || visited_from[node] != start) continue;
    const NodeIndex entry = node;
    do {
      cycle_nodes.push_back(node);
      node = next_hops[node];
    } while (node != entry);
  }
  return cycle_nodes;
}

}  // namespace

void LoopAudit::add_routes(NodeIndex node, std::span<const RouteStatus> routes) {
  for (const RouteStatus& route : routes) {
    const auto entry =
        next_hops_.try_emplace(route.pump_id, field_.get_node_count(), kNoIndex).first;
    entry->second[node] = field_.find_index(route.next_hop).value_or(kNoIndex);
  }
}

void LoopAudit::check_sample(ScenarioTime time) {
  const auto previous = std::exchange(looping_since_, {});
  for (const auto& [pump_id, next_hops] : std::exchange(next_hops_, {})) {
    for (const NodeIndex node : find_nodes_on_cycles(next_hops)) {
      const auto entry = previous.find({pump_id, node});
      const ScenarioTime since = entry == previous.end() ? time : entry->second;
      looping_since_[{pump_id, node}] = since;
      if (time - since < kMaxLoopDuration) continue;
      log_.add_violation("routing_loop", time, field_.get_id(node),
                         "its route to pump {} through node {} has been on a cycle for {} s",
                         pump_id, field_.get_id(next_hops[node]), to_seconds(time - since));
    }
  }
}

}  // namespace fieldmesh::harness
