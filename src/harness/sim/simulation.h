// Runs a scenario in virtual time. The result is a function of the scenario and its seed, and does
// not depend on the number of threads.
#pragma once

#include <set>

#include "harness/sim/frame_rate_monitor.h"
#include "harness/sim/lockout_poller.h"
#include "harness/sim/measurement_recorder.h"
#include "harness/sim/neighbor_network.h"
#include "harness/sim/report_merger.h"
#include "harness/sim/timing_recorder.h"
#include "harness/sim/worker_pool.h"
#include "host/parallel.h"

namespace fieldmesh::harness {

struct SimulationOptions {
  std::size_t max_thread_count = count_available_cores();
  /// A smaller field is one region, because it has too few events in a window to share them.
  std::size_t min_divided_node_count = 5000;
  /// Smaller regions balance the threads better, but more of their signals cross a border.
  std::size_t region_node_count = 800;
  /// Reports where each rotation's time goes (journal/where-the-time-goes.md). Off by default,
  /// because the traces take several KiB for each node. Turn it on to find a bottleneck.
  bool records_timing = false;
};

/// Faults on nodes and on the medium may be applied between calls of the run methods. The checkers
/// of finish_run() know only of the faults that are events of the scenario.
class Simulation {
 public:
  /// Boots every node, at Scenario::get_start_time().
  explicit Simulation(ScenarioRun& run, const SimulationOptions& options = {});

  ScenarioTime get_time() const { return regions_[0]->get_scheduler().get_time(); }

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
  const std::vector<RadioSample>& get_radio_samples() const {
    return recorder_.get_radio_samples();
  }

  /// Throws std::bad_optional_access if the field has no node `id`.
  SimulatedNode& get_node(NodeId id);
  /// `tap` sees the transmissions in time order, at the latest when a run method returns.
  void add_tap(radio::Tap tap);
  /// For blocked links and counters. Throws std::logic_error if the field has several regions.
  radio::Medium& get_medium();
  /// An empty `should_drop` drops nothing. Regions call it concurrently.
  void set_drop_predicate(DropPredicate should_drop) {
    world_.should_drop = std::move(should_drop);
  }

 private:
  /// Returns false if the drain may end.
  bool advance_drain();
  /// The caller applies no fault of its own before `fault_horizon`.
  void run_scenario(ScenarioTime limit, ScenarioTime fault_horizon);
  /// Stops before the samples and offers at `step_time`.
  void run_traffic(ScenarioTime limit, ScenarioTime step_time);
  /// Includes the offers before `limit`.
  void run_events(ScenarioTime limit);
  Duration get_batch_duration() const;
  /// Runs the regions up to `now_`, and meanwhile delivers the reports of the previous batch.
  void run_batch();
  TaskStatus resume_task(std::size_t task_index);
  /// Delivers a few, so that the regions of the same thread do not delay their neighbours.
  TaskStatus deliver_previous_reports();
  void deliver_reports();
  /// Calls `function` for every region of the first network, on all threads.
  void visit_regions(const RegionFunction& function);
  void execute_next_step();
  void add_thief_regions(std::span<const NodeIndex> thieves);

  World world_;
  std::deque<radio::Tap> taps_;
  std::unique_ptr<NeighborNetwork> neighbor_network_;
  /// The region of the neighbour network is the last.
  Regions regions_;
  /// Each region is the task of its index, and one more task delivers the reports. These regions
  /// wait for that task, because it changes what their thieves read.
  std::set<const Region*> attacked_regions_;
  SimulatedNodes nodes_;
  MeasurementRecorder recorder_;
  LockoutPoller lockout_poller_{world_.run, nodes_,
                                std::bind_front(&Simulation::visit_regions, this)};
  FrameRateMonitor frame_rate_monitor_;
  std::optional<TimingRecorder> timing_recorder_;
  /// The time that every region has reached, or is running to.
  alignas(kCacheLineBytes) ScenarioTime now_;
  alignas(kCacheLineBytes) ReportMerger report_merger_{};
  WorkerPool workers_;
};

}  // namespace fieldmesh::harness
