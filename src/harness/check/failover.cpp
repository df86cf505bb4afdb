#include "harness/check/failover.h"

namespace fieldmesh::harness {
namespace {

/// After a cold start, a heal or a fault, a standby first needs a route.
constexpr Duration kStandbyRouteLimit = 60s;

std::vector<NodeIndex> list_standby_nodes(const Evidence& evidence, NodeIndex controller) {
  std::vector<NodeIndex> nodes;
  for (const NodeId id : evidence.run.get_standbys(controller))
    nodes.push_back(evidence.field.find_index(id).value());
  return nodes;
}

/// True if an order signed by `time` has moved the controllers of `pump` to one that `is_match`.
bool is_pump_reassigned(const Evidence& evidence, NodeIndex pump, ScenarioTime time,
                        auto is_match) {
  return std::ranges::any_of(evidence.run.get_steps(), [&](const Step& step) {
    if (step.time > time || step.pumps.empty()) return false;
    const StoredOrder order(parse_order(step.order.bytes).value(), step.order.bytes);
    const NodeId id = evidence.field.get_id(pump);
    const NodeId new_id = resolve_pump(read_assignments(order), id, id);
    return new_id != id && is_match(evidence.field.find_index(new_id).value());
  });
}

}  // namespace

bool has_had_standby(const Evidence& evidence, NodeIndex controller, NodeIndex pump,
                     ScenarioTime time) {
  return std::ranges::any_of(list_standby_nodes(evidence, controller), [&](NodeIndex standby) {
    return standby == pump || is_pump_reassigned(evidence, standby, time,
                                                 [pump](NodeIndex other) { return other == pump; });
  });
}

bool has_connected_standby(const Evidence& evidence, NodeIndex controller) {
  return std::ranges::any_of(list_standby_nodes(evidence, controller), [&](NodeIndex standby) {
    return evidence.truth.get_phases().back().can_exchange_messages(controller, standby);
  });
}

ScenarioTime find_failover_deadline(const Evidence& evidence, const MessageRecord& reading,
                                    const std::function<bool(NodeIndex)>& can_take_load) {
  const NodeIndex controller = reading.source;
  std::vector<NodeIndex> standbys = list_standby_nodes(evidence, controller);
  // A stolen standby may take readings and withhold them, and a move changes the standbys.
  const auto is_uncertain = [&, all_standbys = standbys](ScenarioTime time) {
    return !evidence.truth.list_former_pumps(controller, ScenarioTime::min(), time).empty() ||
           std::ranges::any_of(all_standbys, [&](NodeIndex standby) {
             return !evidence.truth.is_honest(standby, time) ||
                    is_pump_reassigned(evidence, standby, time, [](NodeIndex) { return true; });
           });
  };
  std::erase_if(standbys, std::not_fn(can_take_load));

  ScenarioTime deadline = kMaxTime;
  std::vector<NodeIndex> previous_standbys;
  for (const Phase& phase : evidence.truth.get_phases()) {
    if (phase.start > deadline) break;
    std::vector<NodeIndex> connected = standbys;
    std::erase_if(connected, [&](NodeIndex standby) {
      return !phase.can_exchange_messages(controller, standby);
    });
    const bool is_new_route =
        std::exchange(previous_standbys, connected) != connected ||
        phase.restarts_node(controller) ||
        std::ranges::any_of(connected, std::bind_front(&Phase::restarts_node, &phase));
    if (connected.empty() || phase.are_connected(controller, reading.destination)) {
      deadline = kMaxTime;
    } else if (is_new_route || deadline == kMaxTime) {
      deadline =
          std::max(reading.send_time, phase.start + (is_new_route ? kStandbyRouteLimit : 0s)) +
          kFailoverLimit;
    } else if (!phase.step->has_order()) {
      deadline = std::max(deadline, phase.start + kStandbyRouteLimit);
    }
  }
  return deadline == kMaxTime || is_uncertain(deadline) ? kMaxTime : deadline;
}

}  // namespace fieldmesh::harness
