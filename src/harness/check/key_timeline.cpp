#include "harness/check/key_timeline.h"

#include <algorithm>
#include <unordered_set>

#include "harness/check/disk_model.h"
#include "harness/check/tally.h"

namespace fieldmesh::harness {
namespace {

/// Returns the rotation count and the table of the order that a `submit` event refers to.
ObservedState find_submitted_counts(const ScenarioRun& run, const HistoryEvent& submit) {
  ObservedState state;
  for (const Step& step : run.get_steps()) {
    if (step.time > submit.time) break;
    if (std::ranges::binary_search(step.via, submit.node) &&
        step.order.ids == run.get_history().get_revoked_ids(submit)) {
      state = {{}, step.order.rotation_count, step.table_increment};
    }
  }
  return state;
}

void raise_counts(ObservedState& state, const ObservedState& other) {
  state.rotation_count = std::max(state.rotation_count, other.rotation_count);
  state.table_increment = std::max(state.table_increment, other.table_increment);
}

/// Splits the part of an epoch that revoked ids do not explain between rotations and the tables
/// signed by `time`. If concurrent orders allow several splits, the result includes them all.
ObservedState split_epoch_surplus(const ScenarioRun& run, std::uint32_t surplus,
                                  ScenarioTime time) {
  const auto& all_steps = run.get_steps();
  const auto end = std::ranges::upper_bound(all_steps, time, {}, &Step::time);
  ObservedState signed_counts;
  // What a thief may have added by closing the duty key.
  std::uint32_t closing_increment = 0;
  for (auto step = all_steps.begin(); step != end; ++step) {
    if (steals_duty_key(run.get_scenario(), *step))
      closing_increment = DutyState::kClosingIncrement;
    raise_counts(signed_counts, {{}, step->order.rotation_count, step->table_increment});
  }
  ObservedState state;
  if (signed_counts.table_increment == 0 ||
      surplus <= signed_counts.rotation_count + closing_increment)
    state.rotation_count = surplus;
  for (auto step = all_steps.begin(); step != end; ++step) {
    if (step->pumps.empty() || surplus < step->table_increment + step->order.rotation_count)
      continue;
    const std::uint32_t rotation_count = surplus - step->table_increment;
    if (rotation_count <= signed_counts.rotation_count + closing_increment)
      raise_counts(state, {{}, rotation_count, step->table_increment});
  }
  return state;
}

bool is_key_event(EventType type) {
  return type == EventType::kSubmit || type == EventType::kRevocation ||
         type == EventType::kEpoch || type == EventType::kRetire;
}

}  // namespace

KeyTimeline::KeyTimeline(const ScenarioRun& run)
    : entries_(run.get_field().get_node_count(), {KeyEntry{}}) {
  id_sets_.intern_value({});
  replay_history(run);
  infer_key_states(run);
  for (const Step& step : run.get_steps()) {
    if (!step.pumps.empty()) table_increments_[&step.order] = step.table_increment;
  }
  for (std::vector<KeyEntry>& entries : entries_) {
    for (KeyEntry& entry : entries) {
      const ObservedState key_state = get_key_state(entry.key_id);
      entry.held.revoked = merge_ids(entry.held.revoked, get_ids(key_state.revoked));
      raise_counts(entry.held, key_state);
    }
  }
}

std::span<const KeyEntry> KeyTimeline::get_entries(NodeIndex node, ScenarioTime time) const {
  const std::vector<KeyEntry>& entries = entries_[node];
  return {std::ranges::upper_bound(entries, time, {}, &KeyEntry::time) - 1, entries.end()};
}

ScenarioTime KeyTimeline::find_time(NodeIndex node, ScenarioTime from,
                                    const std::function<bool(const KeyEntry&)>& predicate) const {
  for (const KeyEntry& entry : get_entries(node, from)) {
    if (predicate(entry)) return std::max(entry.time, from);
  }
  return kMaxTime;
}

ObservedState KeyTimeline::get_key_state(std::uint64_t key_id) const {
  const auto match = key_states_.find(key_id);
  return match == key_states_.end() ? ObservedState{} : match->second;
}

bool KeyTimeline::contains_id(IdSetIndex set, NodeId id) const {
  return std::ranges::binary_search(get_ids(set), id);
}

bool KeyTimeline::includes_order(ObservedState state, const SignedOrder& order) const {
  if (state.rotation_count < order.rotation_count) return false;
  const auto table = table_increments_.find(&order);
  if (table != table_increments_.end() && state.table_increment < table->second) return false;
  const auto [cached, is_new] = inclusion_cache_.try_emplace({state.revoked, &order});
  if (is_new) cached->second = std::ranges::includes(get_ids(state.revoked), order.ids);
  return cached->second;
}

void KeyTimeline::replay_history(const ScenarioRun& run) {
  DiskModel<KeyEntry> disks(entries_.size());
  std::vector<bool> has_reported_key(entries_.size());
  std::unordered_set<std::uint64_t> key_ids;
  const auto append_entry = [&](NodeIndex node, ScenarioTime time, bool is_adoption) {
    KeyEntry& entry = entries_[node].emplace_back(disks[node]);
    entry.time = time;
    entry.is_adoption = is_adoption;
  };
  for (const HistoryEvent& event : run.get_history().get_events()) {
    if (event.type == EventType::kFault) {
      const Step& step = run.get_steps()[event.value];
      disks.apply_step(step);
      if (step.action != Action::kRestart) continue;
      for (const NodeIndex node : step.nodes) {
        has_reported_key[node] = false;
        // A previous key is held only in memory.
        KeyEntry& disk = disks[node];
        disk.min_accepted_epoch = std::max(disk.min_accepted_epoch, disk.epoch);
        // A `submit` has the time of the hand-over, so a snapshot may follow it and still precede
        // the write. Only `revocation` and `epoch` events prove that the snapshot has the order.
        if (step.loses_disk()) disk.held = {.revoked = disk.known_revoked};
        append_entry(node, event.time, false);
      }
    } else if (is_key_event(event.type)) {
      const bool is_epoch = event.type == EventType::kEpoch;
      apply_event(run, event, disks[event.node]);
      // A boot restates the stored key first, unless the disk has none that is intact.
      const bool is_new_key = is_epoch && event.value > 0 && key_ids.insert(event.detail).second;
      append_entry(event.node, event.time,
                   is_new_key || (is_epoch && has_reported_key[event.node]));
      if (is_epoch) has_reported_key[event.node] = true;
    }
  }
}

void KeyTimeline::apply_event(const ScenarioRun& run, const HistoryEvent& event, KeyEntry& entry) {
  if (event.type == EventType::kEpoch) {
    entry.epoch = event.value;
    entry.key_id = event.detail;
  } else if (event.type == EventType::kRetire) {
    entry.min_accepted_epoch = std::max(entry.min_accepted_epoch, event.value + 1);
  } else {
    const std::vector<NodeId>& ids = run.get_history().get_revoked_ids(event);
    ObservedState& held = entry.held;
    held.revoked = merge_ids(held.revoked, ids);
    if (event.type == EventType::kRevocation) {
      entry.known_revoked = merge_ids(entry.known_revoked, ids);
    } else {
      raise_counts(held, find_submitted_counts(run, event));
    }
  }
}

// A vote is needed because a node that loses power may store a revocation without reporting it.
void KeyTimeline::infer_key_states(const ScenarioRun& run) {
  using Key = std::pair<std::uint64_t, std::uint32_t>;  // Key id and epoch.
  using SizedSet = std::pair<std::uint32_t, IdSetIndex>;
  std::map<Key, Tally<SizedSet>> votes;
  std::map<std::uint64_t, ScenarioTime> creation_times;
  for (const std::vector<KeyEntry>& entries : entries_) {
    for (const KeyEntry& entry : entries) {
      const auto size = static_cast<std::uint32_t>(get_ids(entry.known_revoked).size());
      if (!entry.is_adoption || size > entry.epoch) continue;
      votes[{entry.key_id, entry.epoch}].add_value({size, entry.known_revoked});
      ScenarioTime& time = creation_times.try_emplace(entry.key_id, entry.time).first->second;
      time = std::min(time, entry.time);
    }
  }
  for (const auto& [key, tally] : votes) {
    const auto [size, revoked] = tally.get_mode();
    key_states_[key.first] = split_epoch_surplus(run, key.second - size, creation_times[key.first]);
    key_states_[key.first].revoked = revoked;
  }
}

IdSetIndex KeyTimeline::merge_ids(IdSetIndex set, const std::vector<NodeId>& ids) {
  const auto [cached, is_new] = merge_cache_.try_emplace({set, ids.data()});
  if (is_new) {
    std::vector<NodeId> merged;
    std::ranges::set_union(get_ids(set), ids, std::back_inserter(merged));
    merged.erase(std::unique(merged.begin(), merged.end()), merged.end());
    cached->second = IdSetIndex{id_sets_.intern_value(merged)};
  }
  return cached->second;
}

}  // namespace fieldmesh::harness
