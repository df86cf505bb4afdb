// Compares the frame rate after the last event with that of a second, undisturbed simulation.
#pragma once

#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

/// Does nothing if the scenario has no event, or ends within kFrameRateRecoveryLimit of its last.
class FrameRateMonitor {
 public:
  /// Runs a scenario to the end of its drain, and returns its samples.
  using Simulator = std::function<std::vector<RadioSample>(Scenario)>;

  /// `samples` grows during the run.
  FrameRateMonitor(const ScenarioRun& run, const std::vector<RadioSample>& samples,
                   Simulator simulate);

  /// True if the rate is measured in the drain, and the stolen nodes must first be powered off. The
  /// answers to their attacks would hide a storm, and the time to simulate them would double a run.
  bool awaits_thieves() const { return awaits_thieves_; }
  void handle_stopped_thieves(ScenarioTime now);
  /// True if the drain must continue, because the rate has neither returned nor missed its
  /// deadline.
  bool is_pending(ScenarioTime now);
  /// Returns the rates at the deadline, or the restored ones of a run that has ended before it.
  std::optional<FrameRates> measure_rates(ScenarioTime now);

 private:
  void start_recovery(ScenarioTime time);

  const ScenarioRun& run_;
  const std::vector<RadioSample>& samples_;
  Simulator simulate_;
  /// The first end of a whole interval that can be judged, and the last.
  ScenarioTime first_time_ = kMaxTime;
  ScenarioTime deadline_ = kMaxTime;
  bool awaits_thieves_ = false;
  std::optional<double> undisturbed_rate_;
};

}  // namespace fieldmesh::harness
