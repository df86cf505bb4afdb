// Which sites need a solar panel, and how long the farm lasts without and with them.
#pragma once

#include "harness/lifetime/projection.h"
#include "harness/report/energy_report.h"
#include "harness/sim/simulation.h"

namespace fieldmesh::harness {

struct LifetimeOptions {
  double horizon_years = 10;
  /// Including the panels that the roster already has.
  std::size_t max_panels_per_pump = 4;
  /// Sites are ranked over this many runs, each with other routes.
  std::size_t trial_count = 5;
  /// If false, as before the installation, each trial also draws other signal levels.
  bool are_signals_known = false;
  SimulationOptions simulation;
};

struct LifetimeStudy {
  /// By node, one measurement per trial. Pumps and solar nodes have none.
  std::vector<CurrentRange> currents;
  /// The nodes that last under five years in any trial, the highest mean current first.
  std::vector<NodeIndex> sites_at_risk;
  /// How many nodes last under five years in each trial.
  std::vector<std::size_t> short_lived_counts;
  std::vector<NodeIndex> recommended_panels;
  /// Both have the signal levels of the scenario's seed.
  Projection without_new_panels;
  Projection with_recommended_panels;
};

/// Simulates the field and traffic of `run` many times, without its events. `report_progress` gets
/// a line for each simulation, possibly on several threads.
LifetimeStudy study_lifetime(const ScenarioRun& run, const LifetimeOptions& options,
                             const std::function<void(const std::string&)>& report_progress);

}  // namespace fieldmesh::harness
