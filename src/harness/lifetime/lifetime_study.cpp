#include "harness/lifetime/lifetime_study.h"

#include <future>

#include "harness/charge_sampler.h"

namespace fieldmesh::harness {
namespace {

constexpr Duration kMinWarmup = 60s;
constexpr Duration kMinDuration = 60s;

/// Returns a run with fresh routes and traffic for each `seed_offset`, and fresh signal levels for
/// each `signal_seed_offset`.
Scenario build_steady_scenario(Scenario scenario, const std::vector<FieldNode>& nodes,
                               std::uint64_t seed_offset, std::uint64_t signal_seed_offset) {
  scenario.signal_seed = scenario.seed + (signal_seed_offset << 32U);
  scenario.seed += seed_offset << 32U;
  scenario.warmup = std::max(scenario.warmup, kMinWarmup);
  scenario.duration =
      round_up_to_readings(scenario.traffic, std::max(scenario.duration, kMinDuration));
  scenario.field.nodes = nodes;
  std::vector<NodeId> depleted_ids;
  for (const FieldNode& node : nodes) {
    if (node.remaining_charge_fraction == 0) depleted_ids.push_back(node.id);
  }
  scenario.events = {{{.time = scenario.get_start_time(), .action = Action::kKill}, depleted_ids}};
  return scenario;
}

std::vector<double> simulate_currents(const Scenario& scenario, const SimulationOptions& options) {
  const auto run = ScenarioRun::create(scenario);
  if (!run) throw std::runtime_error(run.error().message);
  Simulation simulation(**run, options);
  simulation.run_until(scenario.duration);
  std::vector<double> currents;
  for (const NodeUsage& usage : simulation.collect_measurements().usage) {
    currents.push_back(usage.charge_millicoulombs / to_seconds(scenario.duration));
  }
  return currents;
}

/// Calls `task` with each index below `task_count`, on up to `thread_count` threads at a time.
void run_tasks(std::size_t task_count, std::size_t thread_count,
               const std::function<void(std::size_t)>& task) {
  std::deque<std::future<void>> running;
  for (std::size_t index = 0; index < task_count || !running.empty(); running.pop_front()) {
    for (; index < task_count && running.size() < thread_count; ++index) {
      running.push_back(std::async(std::launch::async, task, index));
    }
    running.front().get();
  }
}

/// Takes the first of `sites_at_risk` whose mean current is too high, up to the limit of each pump.
std::vector<NodeIndex> recommend_panels(const Field& field, const LifetimeStudy& study,
                                        std::size_t max_count_per_pump) {
  std::map<NodeIndex, std::size_t> panel_counts;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    panel_counts[field.get_pump(node)] += !field.is_pump(node) && field.get_node(node).is_solar;
  }
  std::vector<NodeIndex> panels;
  for (const NodeIndex node : study.sites_at_risk) {
    if (study.currents[node].get_mean() <= kTargetCurrentMa) break;
    if (++panel_counts[field.get_pump(node)] <= max_count_per_pump) panels.push_back(node);
  }
  return panels;
}

}  // namespace

LifetimeStudy study_lifetime(const ScenarioRun& run, const LifetimeOptions& options,
                             const std::function<void(const std::string&)>& report_progress) {
  const Field& field = run.get_field();
  // One simulation of a large field uses the threads itself, and several would not fit in memory.
  const bool is_large = field.get_node_count() >= options.simulation.min_divided_node_count;
  const std::size_t thread_count = is_large ? 1 : options.simulation.max_thread_count;

  std::vector<std::vector<double>> trials(options.trial_count);
  run_tasks(trials.size(), thread_count, [&](std::size_t index) {
    trials[index] =
        simulate_currents(build_steady_scenario(run.get_scenario(), field.get_nodes(), index,
                                                options.are_signals_known ? 0 : index),
                          options.simulation);
    report_progress(fmt::format("trial {} of {}", index + 1, trials.size()));
  });
  LifetimeStudy study{.currents = std::vector<CurrentRange>(field.get_node_count()),
                      .short_lived_counts = std::vector<std::size_t>(trials.size())};
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (!field.get_node(node).has_battery()) continue;
    for (std::size_t index = 0; index < trials.size(); ++index) {
      study.currents[node].add_current(trials[index][node]);
      study.short_lived_counts[index] += trials[index][node] > kTargetCurrentMa;
    }
  }
  study.sites_at_risk = rank_by_current(
      study.currents, [](const CurrentRange& range) { return range.get_max() > kTargetCurrentMa; });
  study.recommended_panels = recommend_panels(field, study, options.max_panels_per_pump);

  std::vector<Projection> projections(study.recommended_panels.empty() ? 1 : 2);
  run_tasks(projections.size(), thread_count, [&](std::size_t index) {
    const std::vector<NodeIndex> panels =
        index == 0 ? std::vector<NodeIndex>{} : study.recommended_panels;
    std::size_t step_index = 0;
    projections[index] = project_lifetime(
        field, panels, options.horizon_years,
        [&](const std::vector<FieldNode>& nodes, double years) {
          const std::size_t seed_offset = step_index++;
          if (seed_offset == 0 && panels.empty()) return trials[0];
          report_progress(fmt::format("year {:.2f} with {} new panels", years, panels.size()));
          return simulate_currents(build_steady_scenario(run.get_scenario(), nodes, seed_offset, 0),
                                   options.simulation);
        });
  });
  study.without_new_panels = projections.front();
  study.with_recommended_panels = projections.back();
  return study;
}

}  // namespace fieldmesh::harness
