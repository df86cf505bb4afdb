// Runs a scenario in one thread and in virtual time. The result is a function of the scenario and
// its seed.
#pragma once

#include "harness/sim/measurement_recorder.h"

namespace fieldmesh::harness {

/// Faults on nodes and on the medium may be applied between calls of the run methods. The checkers
/// of finish_run() know only of the faults that are events of the scenario.
class Simulation final : private radio::MediumListener {
 public:
  /// Boots every node, at Scenario::get_start_time().
  explicit Simulation(ScenarioRun& run);

  ScenarioTime get_time() const { return world_.scheduler.get_time(); }

  /// Runs everything up to and including `time`, with the scenario's events and traffic.
  void run_until(ScenarioTime time);
  /// Runs until `condition` holds, testing it every `poll_interval`. Returns false on timeout.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout,
                                Duration poll_interval = 10ms);
  /// Runs until the drain ends, and calls `report_progress` after each virtual second. No fault may
  /// follow.
  void run_to_end(const std::function<void()>& report_progress = [] {});
  /// Returns the input of finish_run().
  Measurements collect_measurements();

  /// Throws std::bad_optional_access if the field has no node `id`.
  SimulatedNode& get_node(NodeId id);
  /// For taps, blocked links and counters.
  radio::Medium& get_medium() { return world_.medium; }
  /// An empty `should_drop` drops nothing.
  void set_drop_predicate(DropPredicate should_drop) {
    world_.should_drop = std::move(should_drop);
  }

 private:
  void handle_frame_queued(NodeIndex node) override;
  void handle_transmit_result(NodeIndex node, const TransmitResult& result) override;
  void prefetch_node(NodeIndex node) override;
  void prefetch_link(NodeIndex sender, NodeIndex receiver) override;

  /// The caller applies no fault of its own before `fault_horizon`.
  void run_scenario(ScenarioTime limit, ScenarioTime fault_horizon);
  void run_events(ScenarioTime limit);
  void run_earliest_timer();
  void execute_next_step();

  World world_;
  SimulatedNodes nodes_;
  MeasurementRecorder recorder_;
};

}  // namespace fieldmesh::harness
