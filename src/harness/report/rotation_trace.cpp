#include "harness/report/rotation_trace.h"

#include <algorithm>
#include <set>

#include "harness/check/checks.h"
#include "harness/check/tally.h"
#include "harness/check/topology.h"

namespace fieldmesh::harness {
namespace {

/// Returns the phase in which the step takes effect: for an order, the first in which an active
/// node holds it.
const Phase& find_initial_phase(const Evidence& evidence, const Step& step) {
  for (const Phase& phase : evidence.truth.get_phases_from(step.time)) {
    if (!step.has_order() || phase.start > step.time + 1s) break;
    if (std::ranges::min(evidence.find_hold_times(phase, step.order)) != kMaxTime) return phase;
  }
  return evidence.truth.get_phase(step.time);
}

/// True if `later` may bring another key of the same epoch into a component after `trigger`.
bool ends_rotation(const Step& later, const Step& trigger) {
  if (later.action == Action::kHeal) return later.scheduled_time > trigger.scheduled_time;
  return later.ends_outage() && later.time > trigger.time + kAdoptionLimit;
}

class RotationTracer {
 public:
  RotationTracer(const Evidence& evidence, const Step& step)
      : evidence_(evidence), step_(step), phase_(find_initial_phase(evidence, step)) {
    for (const Step& other : evidence.run.get_steps()) {
      if (other.has_order() && other.scheduled_time <= step.scheduled_time) {
        const auto hold_times = evidence.find_hold_times(phase_, other.order);
        orders_.push_back({&other, hold_times, std::ranges::min(hold_times)});
      }
      if (ends_rotation(other, step)) horizon_ = std::min(horizon_, other.time);
    }
  }

  RotationTrace trace_rotation() {
    // Grouped by component and by the first epoch that covers the orders.
    std::map<std::pair<Component, std::uint32_t>, std::vector<NodeIndex>> groups;
    RotationTrace trace{.step = &step_};
    std::vector<NodeRotation>& rotations = trace.eligible_nodes;
    for (NodeIndex node = 0; node < evidence_.field.get_node_count(); ++node) {
      if (!is_eligible_in(phase_, node) || !has_path_from_source(node)) continue;
      if (const KeyEntry* key = find_last_key(node)) {
        groups[{phase_.components[node], key->epoch}].push_back(node);
      } else {
        rotations.push_back({node});
      }
    }
    for (const auto& [group, nodes] : groups) {
      const std::uint64_t final_key_id = find_final_key_id(nodes);
      const std::uint64_t agreed_key_id =
          find_first_common_key_id(nodes, group.second).value_or(final_key_id);
      for (const NodeIndex node : nodes) {
        rotations.push_back(trace_node(node, group.second, agreed_key_id, final_key_id));
      }
    }
    std::erase_if(rotations,
                  [this](const NodeRotation& rotation) { return !stays_eligible(rotation); });
    trace.max_hop_count = find_max_hop_count(trace.eligible_nodes);
    return trace;
  }

 private:
  struct HeldOrder {
    const Step* step;
    std::vector<ScenarioTime> hold_times;  // By component of the initial phase.
    ScenarioTime first_hold_time;
  };

  /// A heal concerns every order; a hand-over concerns its own.
  bool is_relevant(const HeldOrder& order) const {
    return !step_.has_order() || order.step == &step_;
  }

  bool is_eligible_in(const Phase& phase, NodeIndex node) {
    if (orders_.empty()) return phase.are_connected(node, evidence_.field.get_pump(node));
    std::vector<bool>& has_holder = holder_cache_[&phase];
    if (has_holder.empty()) {
      has_holder.resize(evidence_.field.get_node_count());
      for (const HeldOrder& order : orders_) {
        if (!is_relevant(order)) continue;
        const auto times = evidence_.find_hold_times(phase, order.step->order);
        for (Component component = 0; component < times.size(); ++component) {
          if (times[component] != kMaxTime) has_holder[component] = true;
        }
      }
    }
    return phase.is_active(node) && has_holder[phase.components[node]];
  }

  /// False if an order reached the component of `node` only later, over a link that is not usable.
  bool has_path_from_source(NodeIndex node) const {
    const auto is_connected = [&](NodeIndex via) { return phase_.are_connected(node, via); };
    const auto is_held_from_start = [&](const HeldOrder& order) {
      const ScenarioTime time = order.hold_times[phase_.components[node]];
      return is_relevant(order) && time != kMaxTime &&
             time <= std::max(order.first_hold_time, step_.time);
    };
    return orders_.empty() || std::ranges::any_of(orders_, is_held_from_start) ||
           std::ranges::any_of(step_.via, is_connected);
  }

  /// A node that missed the deadline stays eligible whatever happens to it later.
  bool stays_eligible(const NodeRotation& rotation) {
    const ScenarioTime deadline = step_.time + kAdoptionLimit;
    const ScenarioTime until =
        rotation.first_adoption_time > deadline ? deadline : rotation.adoption_time;
    for (const Phase& phase : evidence_.truth.get_phases_from(phase_.start)) {
      if (phase.start >= until) break;
      if (!is_eligible_in(phase, rotation.node)) return false;
    }
    return true;
  }

  /// True if the key of `entry` covers every order that the component of `node` holds.
  bool covers_orders(NodeIndex node, const KeyEntry& entry) const {
    // After an empty disk, a heal also brings the orders from before the run.
    if (!step_.has_order() && entry.epoch < evidence_.run.get_past_revocations().get_epoch())
      return false;
    return std::all_of(orders_.rbegin(), orders_.rend(), [&](const HeldOrder& order) {
      return order.hold_times[phase_.components[node]] == kMaxTime ||
             evidence_.keys.has_key_for_order(entry, order.step->order);
    });
  }

  /// Returns the node's last key, up to the horizon, of its first epoch that covers the orders.
  const KeyEntry* find_last_key(NodeIndex node) const {
    const KeyEntry* key = nullptr;
    for (const KeyEntry& entry : evidence_.keys.get_entries(node, step_.time)) {
      if (key != nullptr && (entry.epoch != key->epoch || entry.time > horizon_)) break;
      if (entry.key_id != 0 && covers_orders(node, entry)) key = &entry;
    }
    return key;
  }

  std::uint64_t find_final_key_id(const std::vector<NodeIndex>& nodes) const {
    Tally<std::uint64_t> tally;
    for (const NodeIndex node : nodes) tally.add_value(find_last_key(node)->key_id);
    return tally.get_mode();
  }

  /// Returns the first key of `epoch` that all of `nodes` adopt. None of them then has a better
  /// one, so a later replacement comes from an insider or from a node that joins the component.
  std::optional<std::uint64_t> find_first_common_key_id(const std::vector<NodeIndex>& nodes,
                                                        std::uint32_t epoch) const {
    std::map<std::uint64_t, std::size_t> adopter_counts;
    for (const NodeIndex node : nodes) {
      std::set<std::uint64_t> key_ids;
      for (const KeyEntry& entry : evidence_.keys.get_entries(node, step_.time)) {
        if (entry.time > horizon_) break;
        if (entry.epoch == epoch && entry.key_id != 0 && covers_orders(node, entry) &&
            key_ids.insert(entry.key_id).second && ++adopter_counts[entry.key_id] == nodes.size()) {
          return entry.key_id;
        }
      }
    }
    return std::nullopt;
  }

  NodeRotation trace_node(NodeIndex node, std::uint32_t epoch, std::uint64_t agreed_key_id,
                          std::uint64_t final_key_id) const {
    const KeyTimeline& keys = evidence_.keys;
    const std::uint32_t previous_epoch = keys.get_entry(node, step_.time - 1us).epoch;
    NodeRotation rotation{node};
    rotation.first_adoption_time = keys.find_time(
        node, step_.time, [&](const KeyEntry& entry) { return covers_orders(node, entry); });
    const auto find_adoption_time = [&](std::uint64_t key_id) {
      return keys.find_time(node, step_.time, [&](const KeyEntry& entry) {
        return entry.key_id == key_id || (entry.epoch > epoch && covers_orders(node, entry));
      });
    };
    rotation.first_agreement_time = find_adoption_time(agreed_key_id);
    rotation.adoption_time = find_adoption_time(final_key_id);
    rotation.retirement_time = keys.find_time(node, step_.time, [&](const KeyEntry& entry) {
      return epoch == previous_epoch || entry.min_accepted_epoch > previous_epoch;
    });
    // A node that stops running accepts nothing, and a stolen one no longer counts.
    for (const Phase& phase : evidence_.truth.get_phases_from(phase_.start)) {
      if (phase.start >= rotation.retirement_time) break;
      if (!phase.is_active(node)) rotation.retirement_time = phase.start;
    }
    return rotation;
  }

  /// Returns the nodes from which `order` spreads in the initial phase.
  std::vector<NodeIndex> find_sources(const HeldOrder& order) const {
    std::vector<NodeIndex> sources;
    for (NodeIndex node = 0; node < evidence_.field.get_node_count(); ++node) {
      const ScenarioTime time = evidence_.find_hold_time(phase_, order.step->order, node);
      if (time == kMaxTime) continue;
      if (time == order.hold_times[phase_.components[node]] ||
          std::ranges::binary_search(step_.via, node)) {
        sources.push_back(node);
      }
    }
    return sources;
  }

  std::uint32_t find_max_hop_count(const std::vector<NodeRotation>& nodes) const {
    Topology topology(evidence_.field, evidence_.run.get_scenario());
    for (const Phase* phase = evidence_.truth.get_phases().data() + 1; phase <= &phase_; ++phase) {
      topology.apply_step(*phase->step);
    }
    std::uint32_t max_hop_count = 0;
    for (const HeldOrder& order : orders_) {
      if (!is_relevant(order)) continue;
      const std::vector<std::uint32_t> hop_counts =
          count_hops(evidence_.field, topology.get_link_filter(), find_sources(order));
      for (const NodeRotation& rotation : nodes) {
        const std::uint32_t hop_count = hop_counts[rotation.node];
        if (hop_count != kUnreached) max_hop_count = std::max(max_hop_count, hop_count);
      }
    }
    return max_hop_count;
  }

  const Evidence& evidence_;
  const Step& step_;
  const Phase& phase_;
  /// A later change of key within one epoch belongs to another event.
  ScenarioTime horizon_ = kMaxTime;
  /// Every order signed up to the time of the step.
  std::vector<HeldOrder> orders_;
  /// By phase and component: whether a node holds a relevant order.
  std::map<const Phase*, std::vector<bool>> holder_cache_;
};

}  // namespace

std::vector<RotationTrace> trace_rotations(const Evidence& evidence) {
  std::vector<RotationTrace> traces;
  for (const Step& step : evidence.run.get_steps()) {
    if (!step.has_order() && step.action != Action::kHeal) continue;
    traces.push_back(RotationTracer(evidence, step).trace_rotation());
  }
  return traces;
}

}  // namespace fieldmesh::harness
