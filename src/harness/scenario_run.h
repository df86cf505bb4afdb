// One run of a scenario, as a back end sees it. The back end starts every node at
// Scenario::get_start_time(), executes steps and offers when they are due (a step first, at equal
// times), records what it observes in the history, and ends with finish_run().
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <memory>

#include "harness/history.h"
#include "harness/step.h"

namespace fieldmesh::harness {

class StepResolver;
struct LockoutAnswer;

/// Returns how long the node's radio has transmitted so far: RadioUsage::transmit_time.
using TransmitTimeProbe = std::function<Duration(NodeIndex)>;

/// The nodes that one event may move, and their destination.
struct Move {
  std::vector<NodeIndex> nodes;
  Position destination;
};

class ScenarioRun {
 public:
  /// Generates the field and checks that every event can be resolved.
  [[nodiscard]] static Result<std::unique_ptr<ScenarioRun>> create(Scenario scenario);
  ~ScenarioRun();

  const Scenario& get_scenario() const { return scenario_; }
  const Field& get_field() const { return field_; }
  const PastRevocations& get_past_revocations() const { return past_; }
  /// As it was before the first step.
  const Authority& get_authority() const { return authority_; }
  const std::vector<Move>& get_moves() const { return moves_; }
  Workload& get_workload() { return workload_; }
  History& get_history() { return history_; }
  const History& get_history() const { return history_; }
  /// Those in the identity of `node`.
  Standbys get_standbys(NodeIndex node) const;
  /// A pure function of the seed and the node, which costs one signature. Thread-safe.
  Identity issue_identity(NodeIndex node) const;

  /// Returns kMaxTime after the last step.
  ScenarioTime get_next_step_time() const;
  /// Resolves the next step and records its `fault` event at `now`. The back end then executes
  /// it, and records each `submit`. The result lives as long as the run.
  const Step& take_step(ScenarioTime now, const TransmitTimeProbe& probe);
  /// Records a step that is already resolved, such as a fault from outside the scenario. Steps are
  /// added in time order.
  const Step& add_step(Step step);
  /// The steps taken so far, each with the time at which it was taken.
  const std::deque<Step>& get_steps() const { return steps_; }

  /// True if the drain may end: no step or offer remains, every message between connected honest
  /// nodes is completed, and they agree on a key and have retired the earlier ones. It reads the
  /// whole history, so call it about once per second from Scenario::duration on. If
  /// `lockout_answers` is not null, it must also have every answer that has a deadline.
  bool is_quiescent(ScenarioTime now, const std::vector<LockoutAnswer>* lockout_answers = nullptr);

  std::chrono::duration<double> get_wall_time() const;

 private:
  ScenarioRun(Scenario scenario, std::vector<FieldNode> nodes);
  /// Resolves every event on a copy of the resolver, and fills `moves_`.
  Result<> check_events();

  std::chrono::steady_clock::time_point created_at_ = std::chrono::steady_clock::now();
  Scenario scenario_;
  Field field_;
  StandbyMap standbys_;
  Workload workload_;
  PastRevocations past_;
  History history_;
  Authority authority_;
  std::unique_ptr<StepResolver> resolver_;
  std::vector<Move> moves_;
  std::size_t next_event_index_ = 0;
  std::deque<Step> resolved_steps_;
  std::deque<Step> steps_;
};

}  // namespace fieldmesh::harness
