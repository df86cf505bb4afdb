#include "harness/check/ground_truth.h"

#include <algorithm>
#include <map>

#include "harness/check/topology.h"
#include "pump/quarantine.h"

namespace fieldmesh::harness {
namespace {

/// A restarted pump that is connected to its witnesses for this long must have heard them.
constexpr Duration kConfirmationTime = 60s;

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
  Topology topology(field, run.get_scenario().loss);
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
  }
  find_waiting_pumps();
}

bool GroundTruth::has_controller_quorum(const Phase& phase, NodeIndex pump) const {
  std::size_t controller_count = 0;
  std::size_t connected_count = 0;
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) {
    if (field_.is_pump(node) || !is_honest(node, phase.start) ||
        get_pump(node, phase.start) != pump)
      continue;
    ++controller_count;
    if (phase.are_connected(node, pump)) ++connected_count;
  }
  return connected_count >= std::min(Quarantine::kWitnessQuorum, controller_count / 2 + 1);
}

void GroundTruth::find_waiting_pumps() {
  std::vector<NodeIndex> pumps;
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) {
    if (field_.is_pump(node)) pumps.push_back(node);
  }
  // By restarted pump, since when it has been connected to its witnesses.
  std::map<NodeIndex, ScenarioTime> unconfirmed;
  for (Phase& phase : phases_) {
    std::erase_if(unconfirmed, [&](const auto& entry) {
      return entry.second <= phase.start - kConfirmationTime;
    });
    for (const NodeIndex pump : pumps) {
      if (phase.restarts_node(pump)) unconfirmed[pump] = kMaxTime;
    }
    for (auto& [pump, connected_at] : unconfirmed) {
      const bool has_witness = std::ranges::any_of(pumps, [&, own = pump](NodeIndex other) {
        return phase.are_connected(own, other) &&
               (!unconfirmed.contains(other) || has_controller_quorum(phase, other));
      });
      connected_at = has_witness ? std::min(connected_at, phase.start) : kMaxTime;
      if (!has_witness) phase.waiting_pumps.insert(pump);
    }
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
