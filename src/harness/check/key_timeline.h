// Each node's revocations and key over time, as the history shows them.
#pragma once

#include <unordered_map>

#include "harness/scenario_run.h"

namespace fieldmesh::harness {

/// Index of a set of revoked ids. The default is the empty set.
enum class IdSetIndex : std::uint32_t {};

struct ObservedState {
  IdSetIndex revoked{};
  std::uint32_t rotation_count = 0;
  /// As Step::table_increment.
  std::uint32_t table_increment = 0;
};

/// What a node has durably stored from `time` until its next entry.
struct KeyEntry {
  ScenarioTime time = ScenarioTime::min();
  /// The revocations that the node has reported.
  IdSetIndex known_revoked{};
  /// Every order that the node holds: handed to it, reported, or implied by its key.
  ObservedState held;
  std::uint32_t epoch = 0;
  std::uint64_t key_id = 0;
  /// The node accepts no frame under a lower epoch.
  std::uint32_t min_accepted_epoch = 0;
  /// The entry records a new key, as opposed to the stored key that a node reports at its start.
  bool is_adoption = false;
};

class KeyTimeline {
 public:
  explicit KeyTimeline(const ScenarioRun& run);

  /// Returns the entry in effect at `time`, and those that follow it.
  std::span<const KeyEntry> get_entries(NodeIndex node,
                                        ScenarioTime time = ScenarioTime::min()) const;
  const KeyEntry& get_entry(NodeIndex node, ScenarioTime time) const {
    return get_entries(node, time).front();
  }
  /// Returns the first time from `from` on at which the node's entry matches, or kMaxTime.
  ScenarioTime find_time(NodeIndex node, ScenarioTime from,
                         const std::function<bool(const KeyEntry&)>& predicate) const;

  /// The state that a key is bound to: the one that most of its adopters had reported.
  ObservedState get_key_state(std::uint64_t key_id) const;
  /// Ascending.
  const std::vector<NodeId>& get_ids(IdSetIndex set) const {
    return id_sets_.get_value(to_underlying(set));
  }
  bool contains_id(IdSetIndex set, NodeId id) const;
  bool includes_order(ObservedState state, const SignedOrder& order) const;
  bool has_key_for_order(const KeyEntry& entry, const SignedOrder& order) const {
    return includes_order(get_key_state(entry.key_id), order);
  }

 private:
  void replay_history(const ScenarioRun& run);
  void apply_event(const ScenarioRun& run, const HistoryEvent& event, KeyEntry& entry);
  void infer_key_states(const ScenarioRun& run);
  /// `ids` must outlive the constructor, because results are cached by its address.
  IdSetIndex merge_ids(IdSetIndex set, const std::vector<NodeId>& ids);

  std::vector<std::vector<KeyEntry>> entries_;
  InternTable<std::vector<NodeId>> id_sets_;
  std::map<std::pair<IdSetIndex, const NodeId*>, IdSetIndex> merge_cache_;
  mutable std::map<std::pair<IdSetIndex, const SignedOrder*>, bool> inclusion_cache_;
  std::unordered_map<std::uint64_t, ObservedState> key_states_;
  std::map<const SignedOrder*, std::uint32_t> table_increments_;
};

}  // namespace fieldmesh::harness
