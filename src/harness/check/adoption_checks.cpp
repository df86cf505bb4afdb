// Liveness of rotations: every connected honest node gets the new key, and the same one.
#include <set>

#include "core/wire/codec.h"
#include "harness/check/checks.h"
#include "harness/check/tally.h"

namespace fieldmesh::harness {
namespace {

/// How long a drain waits for a node to retire its previous key.
constexpr Duration kRetirementTimeout = 30s;

constexpr const char* kLostOrderExemption =
    "nodes without a key because no connected node has an order that their corrupt disk lost";

/// True if the node has had no key since its disk was corrupted, and its component lacks an order
/// of its last key. It must then stay without one.
bool is_awaiting_lost_order(const Evidence& evidence, const Phase& phase, NodeIndex node,
                            ScenarioTime time) {
  if (evidence.keys.get_entry(node, time).key_id != 0) return false;
  const auto& steps = evidence.run.get_steps();
  const KeyEntry* last_key = nullptr;
  for (const Step& step : steps) {
    if (step.time > phase.start || !step.loses_disk() || std::ranges::count(step.nodes, node) == 0)
      continue;
    const KeyEntry& entry = evidence.keys.get_entry(node, step.time - 1us);
    if (entry.key_id != 0) last_key = &entry;
    if (step.disk != DiskMode::kCorrupt) last_key = nullptr;
  }
  return last_key != nullptr && std::ranges::any_of(steps, [&](const Step& step) {
           return step.has_order() && evidence.keys.has_key_for_order(*last_key, step.order) &&
                  evidence.find_hold_times(phase, step.order)[phase.components[node]] > time;
         });
}

/// A node's timer runs while it is connected to a holder of the order, and a restart resets it.
void check_order_adoption(const Evidence& evidence, const SignedOrder& order,
                          ScenarioTime signed_at, ViolationList& violations) {
  std::vector<ScenarioTime> timer_starts(evidence.field.get_node_count(), kMaxTime);
  for (const Phase& phase : evidence.truth.get_phases_from(signed_at)) {
    const std::vector<ScenarioTime> hold_times = evidence.find_hold_times(phase, order);
    for (NodeIndex node = 0; node < timer_starts.size(); ++node) {
      const ScenarioTime hold_time =
          phase.is_active(node) ? hold_times[phase.components[node]] : kMaxTime;
      ScenarioTime& start = timer_starts[node];
      if (start == kMaxTime || hold_time > phase.start || phase.restarts_node(node)) {
        start = std::max(hold_time, signed_at);
      }
      if (start == kMaxTime) continue;
      const ScenarioTime deadline = start + kAdoptionLimit;
      if (deadline < phase.start || deadline > evidence.end_time) continue;
      if (is_awaiting_lost_order(evidence, phase, node, std::min(deadline, phase.end))) {
        if (deadline < phase.end)
          violations.count_exemption("adoption_deadline", kLostOrderExemption);
        start = kMaxTime;
        continue;
      }
      if (deadline >= phase.end) continue;
      const KeyEntry& entry = evidence.keys.get_entry(node, deadline);
      if (evidence.keys.has_key_for_order(entry, order)) continue;
      violations.add_violation(
          "adoption_deadline", deadline, evidence.field.get_id(node),
          "is at epoch {} with no key for the order signed at {:.3f} s, although it has been "
          "connected to a holder since {:.3f} s",
          entry.epoch, to_seconds(signed_at), to_seconds(start));
    }
  }
}

/// Returns the active nodes whose last key differs from the most common one of their component.
std::vector<NodeIndex> find_disagreeing_nodes(const Evidence& evidence) {
  const Phase& phase = evidence.truth.get_phases().back();
  std::map<Component, Tally<std::uint64_t>> tallies;
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    tallies[phase.components[node]].add_value(evidence.keys.get_entry(node, kMaxTime).key_id);
  }
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    const std::uint64_t key_id = evidence.keys.get_entry(node, kMaxTime).key_id;
    if (phase.is_active(node) && key_id != tallies[phase.components[node]].get_mode()) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool has_order_spread(const Evidence& evidence, const SignedOrder& order) {
  const Phase& phase = evidence.truth.get_phases().back();
  const std::vector<ScenarioTime> hold_times = evidence.find_hold_times(phase, order);
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (!phase.is_active(node) || hold_times[phase.components[node]] == kMaxTime) continue;
    const KeyEntry& entry = evidence.keys.get_entry(node, kMaxTime);
    if (!evidence.keys.has_key_for_order(entry, order)) return false;
  }
  return true;
}

bool is_retirement_pending(const Evidence& evidence, NodeIndex node) {
  const KeyEntry& entry = evidence.keys.get_entry(node, kMaxTime);
  return entry.min_accepted_epoch < entry.epoch &&
         evidence.keys.get_entry(node, evidence.end_time - kRetirementTimeout).epoch < entry.epoch;
}

ScenarioTime get_last_step_time(const ScenarioRun& run) {
  return run.get_steps().empty() ? run.get_scenario().get_start_time()
                                 : run.get_steps().back().time;
}

}  // namespace

void check_adoption_deadline(const Evidence& evidence, ViolationList& violations) {
  for (const Step& step : evidence.run.get_steps()) {
    if (step.has_order()) check_order_adoption(evidence, step.order, step.time, violations);
  }
  // A node that loses its disk must fetch the history, whose ids count as rotations.
  if (const std::uint32_t epoch = evidence.run.get_past_revocations().get_epoch(); epoch != 0) {
    check_order_adoption(evidence, {.rotation_count = epoch},
                         evidence.run.get_scenario().get_start_time(), violations);
  }
}

void check_key_agreement(const Evidence& evidence, ViolationList& violations) {
  const ScenarioTime stable_since = evidence.end_time - kAdoptionLimit;
  for (const NodeIndex node : find_disagreeing_nodes(evidence)) {
    if (get_last_step_time(evidence.run) > stable_since) {
      violations.count_exemption(
          "key_agreement", "nodes with another key because the run ended within 60 s of an event");
      continue;
    }
    if (is_awaiting_lost_order(evidence, evidence.truth.get_phases().back(), node,
                               evidence.end_time)) {
      violations.count_exemption("key_agreement", kLostOrderExemption);
      continue;
    }
    const KeyEntry& entry = evidence.keys.get_entry(node, kMaxTime);
    violations.add_violation("key_agreement", evidence.end_time, evidence.field.get_id(node),
                             "ends with key {:016x} of epoch {}, unlike most of its component",
                             entry.key_id, entry.epoch);
  }
}

void check_final_key(const Evidence& evidence, ViolationList& violations) {
  std::set<std::uint64_t> final_key_ids;
  for (const Step& step : evidence.run.get_steps()) {
    const auto header = parse_order_header(step.order.bytes);
    if (header && header->final_key)
      final_key_ids.insert(Reader(header->final_key->commitment_prefix).read_u64());
  }
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    const std::span<const KeyEntry> entries = evidence.keys.get_entries(node);
    for (std::size_t index = 1; index < entries.size(); ++index) {
      // A lost disk has its own entry, so the previous entry is always on the present disk.
      const KeyEntry& previous = entries[index - 1];
      const KeyEntry& entry = entries[index];
      if (!entry.is_adoption || entry.epoch != previous.epoch || entry.key_id == previous.key_id ||
          !final_key_ids.contains(previous.key_id) ||
          !evidence.truth.get_phase(entry.time).is_active(node))
        continue;
      violations.add_violation("final_key", entry.time, evidence.field.get_id(node),
                               "replaced the final key of epoch {} by key {:016x}", entry.epoch,
                               entry.key_id);
    }
  }
}

bool are_keys_stable(const Evidence& evidence) {
  // The history may not yet show the effect of a recent step, such as its `submit`.
  if (evidence.end_time < get_last_step_time(evidence.run) + 5s) return false;
  for (const Step& step : evidence.run.get_steps()) {
    if (step.has_order() && !has_order_spread(evidence, step.order)) return false;
  }
  const Phase& phase = evidence.truth.get_phases().back();
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (phase.is_active(node) && is_retirement_pending(evidence, node)) return false;
  }
  return find_disagreeing_nodes(evidence).empty();
}

}  // namespace fieldmesh::harness
