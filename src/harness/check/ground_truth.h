// Who was running, honest and connected at each time. It follows from the field and the steps
// alone, never from what the protocol achieved.
#pragma once

#include <map>
#include <set>

#include "harness/graph.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

class Topology;

/// Names a set of active nodes that usable links join, by its lowest node index.
using Component = NodeIndex;
inline constexpr Component kInactive = kUnreached;

/// An interval [start, end) in which the topology is constant. It may be empty.
struct Phase {
  ScenarioTime start{};
  ScenarioTime end = kMaxTime;
  /// The step that starts the phase; null for the cold start.
  const Step* step = nullptr;
  std::vector<Component> components;
  /// The pumps that have restarted and are cut off from their witnesses (docs/lockout.md).
  std::set<NodeIndex> waiting_pumps;

  bool is_active(NodeIndex node) const { return components[node] != kInactive; }
  bool are_connected(NodeIndex first, NodeIndex second) const {
    return is_active(first) && components[first] == components[second];
  }
  bool can_exchange_messages(NodeIndex first, NodeIndex second) const {
    return are_connected(first, second) && !waiting_pumps.contains(first) &&
           !waiting_pumps.contains(second);
  }
  bool restarts_node(NodeIndex node) const;
};

class GroundTruth {
 public:
  explicit GroundTruth(const ScenarioRun& run);

  const std::vector<Phase>& get_phases() const { return phases_; }
  /// Returns the phase that contains `time`, and those that follow it.
  std::span<const Phase> get_phases_from(ScenarioTime time) const;
  const Phase& get_phase(ScenarioTime time) const { return get_phases_from(time).front(); }

  /// Returns kMaxTime for a node that is never stolen.
  ScenarioTime get_steal_time(NodeIndex node) const { return steal_times_[node]; }
  bool is_honest(NodeIndex node, ScenarioTime time) const { return time < steal_times_[node]; }
  bool is_ever_stolen(NodeIndex node) const { return steal_times_[node] != kMaxTime; }
  /// True if the node is active, with no restart, from `from` to `until` inclusive.
  bool is_active_throughout(NodeIndex node, ScenarioTime from, ScenarioTime until) const;
  /// Counts the node's restarts with an old, empty or corrupt disk in [from, until].
  std::size_t count_disk_losses(NodeIndex node, ScenarioTime from, ScenarioTime until) const;
  bool loses_disk_after(NodeIndex node, ScenarioTime time) const {
    return count_disk_losses(node, time, kMaxTime) > 0;
  }

  /// The pump of `controller` under the last assignment that was signed by `time`.
  NodeIndex get_pump(NodeIndex controller, ScenarioTime time) const;
  NodeIndex get_final_pump(NodeIndex controller) const { return get_pump(controller, kMaxTime); }
  /// True if the identity of `controller`, or an order signed by `time`, gives it `pump`.
  bool has_had_pump(NodeIndex controller, NodeIndex pump, ScenarioTime time) const;
  /// The pump that `controller` leaves in each order that was signed in [from, until].
  std::vector<NodeIndex> list_former_pumps(NodeIndex controller, ScenarioTime from,
                                           ScenarioTime until) const;
  bool is_ever_moved(NodeIndex controller) const {
    return !list_former_pumps(controller, ScenarioTime::min(), kMaxTime).empty();
  }
  /// The pumps that gain or lose a controller in `step`.
  std::set<NodeIndex> list_reassigned_pumps(const Step& step) const;
  /// True if the order that revokes `pump` names a successor.
  bool has_successor(NodeIndex pump) const;

 private:
  struct UnconfirmedPump {
    /// Since when it has been connected to its witnesses.
    ScenarioTime connected_at = kMaxTime;
    bool has_lost_disk = false;
  };
  using UnconfirmedPumps = std::map<NodeIndex, UnconfirmedPump>;

  /// True if a majority of the honest controllers of `pump` are connected to it, or 8 of those and
  /// of its neighbours.
  bool has_controller_quorum(const Phase& phase, const Topology& topology, NodeIndex pump) const;
  /// Sets Phase::waiting_pumps, and advances `unconfirmed` to that phase.
  void find_waiting_pumps(Phase& phase, const Topology& topology,
                          UnconfirmedPumps& unconfirmed) const;

  const Field& field_;
  std::vector<const Step*> assignments_;
  std::vector<Phase> phases_;
  std::vector<ScenarioTime> steal_times_;
  std::vector<std::vector<ScenarioTime>> disk_loss_times_;
};

}  // namespace fieldmesh::harness
