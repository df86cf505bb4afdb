#include "harness/check/ground_truth.h"

#include <algorithm>
#include <map>

#include "harness/check/topology.h"

namespace fieldmesh::harness {
namespace {

/// This many controllers confirm a restarted pump, whoever their own pump is (docs/lockout.md).
constexpr std::size_t kWitnessQuorum = 8;
/// A restarted pump that is connected to its witnesses for this long must have heard them.
constexpr Duration kConfirmationTime = 20s;
/// The same for one that has lost its disk, and may first have to adopt their key.
constexpr Duration kLostDiskConfirmationTime = 60s;

Phase make_phase(const Field& field, const Topology& topology, ScenarioTime start,
                 const Step* step) {
  Phase phase{.start = start,
              .step = step,
              .components = label_components(field, topology.get_link_filter())};
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (!topology.get_condition(node).is_active()) phase.components[node] = kInactive;
  }
  return phase;
}

}  // namespace

bool Phase::restarts_node(NodeIndex node) const {
  return step != nullptr && step->action == Action::kRestart &&
         std::ranges::binary_search(step->nodes, node);
}

GroundTruth::GroundTruth(const ScenarioRun& run)
    : field_(run.get_field()),
      steal_times_(run.get_field().get_node_count(), kMaxTime),
      disk_loss_times_(run.get_field().get_node_count()) {
  const Field& field = run.get_field();
  Topology topology(field, run.get_scenario());
  UnconfirmedPumps unconfirmed;
  phases_.push_back(make_phase(field, topology, run.get_scenario().get_start_time(), nullptr));
  for (const Step& step : run.get_steps()) {
    if (!step.pumps.empty()) assignments_.push_back(&step);
    if ((step.has_order() && step.pumps.empty()) || step.action == Action::kSnapshot) continue;
    for (const NodeIndex node : step.nodes) {
      if (step.action == Action::kSteal && !is_ever_stolen(node)) steal_times_[node] = step.time;
      if (step.loses_disk()) disk_loss_times_[node].push_back(step.time);
    }
    topology.apply_step(step);
    phases_.back().end = step.time;
    phases_.push_back(make_phase(field, topology, step.time, &step));
    find_waiting_pumps(phases_.back(), topology, unconfirmed);
  }
}

bool GroundTruth::has_controller_quorum(const Phase& phase, const Topology& topology,
                                        NodeIndex pump) const {
  const auto is_own = [&](NodeIndex node) { return get_pump(node, phase.start) == pump; };
  std::size_t own_count = 0;
  std::size_t witness_count = 0;
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) {
    if (field_.is_pump(node) || !is_honest(node, phase.start) || !is_own(node)) continue;
    ++own_count;
    if (phase.are_connected(node, pump)) ++witness_count;
  }
  if (witness_count > own_count / 2) return true;
  // Another pump's controller talks to this one only as its neighbour.
  const LinkFilter is_open = topology.get_link_filter();
  witness_count += std::ranges::count_if(field_.get_neighbors(pump), [&](NodeIndex node) {
    return !field_.is_pump(node) && !is_own(node) && is_open(pump, node);
  });
  return witness_count >= kWitnessQuorum;
}

void GroundTruth::find_waiting_pumps(Phase& phase, const Topology& topology,
                                     UnconfirmedPumps& unconfirmed) const {
  std::erase_if(unconfirmed, [&](const auto& entry) {
    const auto [connected_at, has_lost_disk] = entry.second;
    return connected_at <=
           phase.start - (has_lost_disk ? kLostDiskConfirmationTime : kConfirmationTime);
  });
  for (const NodeIndex pump : field_.get_pumps()) {
    if (!phase.restarts_node(pump)) continue;
    unconfirmed[pump].connected_at = kMaxTime;
    unconfirmed[pump].has_lost_disk |= phase.step->loses_disk();
  }
  if (unconfirmed.empty()) return;
  std::set<Component> confirmed_components;
  for (const NodeIndex pump : field_.get_pumps()) {
    if (phase.is_active(pump) &&
        (!unconfirmed.contains(pump) || has_controller_quorum(phase, topology, pump)))
      confirmed_components.insert(phase.components[pump]);
  }
  for (auto& [pump, state] : unconfirmed) {
    const bool has_witness = confirmed_components.contains(phase.components[pump]);
    state.connected_at = has_witness ? std::min(state.connected_at, phase.start) : kMaxTime;
    if (!has_witness) phase.waiting_pumps.insert(pump);
  }
}

std::span<const Phase> GroundTruth::get_phases_from(ScenarioTime time) const {
  return {std::ranges::upper_bound(phases_.begin(), phases_.end() - 1, time, {}, &Phase::end),
          phases_.end()};
}

bool GroundTruth::is_active_throughout(NodeIndex node, ScenarioTime from,
                                       ScenarioTime until) const {
  for (const Phase& phase : get_phases_from(from)) {
    if (phase.start > until) break;
    if (!phase.is_active(node) || (phase.start >= from && phase.restarts_node(node))) return false;
  }
  return true;
}

NodeIndex GroundTruth::get_pump(NodeIndex controller, ScenarioTime time) const {
  const auto next = std::ranges::upper_bound(assignments_, time, {}, &Step::time);
  return next == assignments_.begin() ? field_.get_pump(controller)
                                      : (*std::prev(next))->pumps[controller];
}

bool GroundTruth::has_had_pump(NodeIndex controller, NodeIndex pump, ScenarioTime time) const {
  return field_.get_pump(controller) == pump ||
         std::ranges::any_of(assignments_, [&](const Step* step) {
           return step->time <= time && step->pumps[controller] == pump;
         });
}

std::vector<NodeIndex> GroundTruth::list_former_pumps(NodeIndex controller, ScenarioTime from,
                                                      ScenarioTime until) const {
  std::vector<NodeIndex> pumps;
  for (const Step* step : assignments_) {
    const NodeIndex pump = get_pump(controller, step->time - 1us);
    if (step->time >= from && step->time <= until && step->pumps[controller] != pump)
      pumps.push_back(pump);
  }
  return pumps;
}

std::set<NodeIndex> GroundTruth::list_reassigned_pumps(const Step& step) const {
  std::set<NodeIndex> pumps;
  for (NodeIndex node = 0; node < step.pumps.size(); ++node) {
    const NodeIndex previous_pump = get_pump(node, step.time - 1us);
    if (previous_pump != step.pumps[node]) pumps.insert({previous_pump, step.pumps[node]});
  }
  return pumps;
}

bool GroundTruth::has_successor(NodeIndex pump) const {
  return std::ranges::any_of(assignments_, [&](const Step* step) {
    return step->action == Action::kRevoke && std::ranges::binary_search(step->nodes, pump);
  });
}

std::size_t GroundTruth::count_disk_losses(NodeIndex node, ScenarioTime from,
                                           ScenarioTime until) const {
  const std::vector<ScenarioTime>& times = disk_loss_times_[node];
  return std::ranges::count_if(times,
                               [&](ScenarioTime time) { return time >= from && time <= until; });
}

}  // namespace fieldmesh::harness
