// A simulation for tests, built from scenario text.
#pragma once

#include "harness/outcome.h"
#include "harness/sim/simulation.h"
#include "support/check_names.h"

namespace fieldmesh::harness {

/// One pump, id 1, and 11 controllers within a few hops. `events` is a list of [[event]] tables.
inline std::string build_small_scenario(std::string_view events = "", std::uint64_t seed = 1) {
  return fmt::format(R"(
    seed = {}
    warmup_s = 20
    duration_s = 40
    drain_s = 120
    field = {{ node_count = 12, pump_count = 1, width_m = 450, height_m = 450 }}
    radio = {{ power = "always_on" }}
    traffic = {{ reading_interval_s = 5 }}
    {})",
                     seed, events);
}

template <typename T>
T take_value_or_throw(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

struct SimulatedMesh {
  explicit SimulatedMesh(const Scenario& scenario, const SimulationOptions& options = {})
      : run(take_value_or_throw(ScenarioRun::create(scenario))), simulation(*run, options) {}
  explicit SimulatedMesh(std::string_view scenario_text, const SimulationOptions& options = {})
      : SimulatedMesh(take_value_or_throw(parse_scenario(scenario_text)), options) {}

  /// Runs to the end of the drain and applies every checker.
  Outcome run_and_check() {
    simulation.run_to_end();
    return take_value_or_throw(finish_run(*run, simulation.collect_measurements(), {}));
  }

  MeshStatus get_status(NodeId id) {
    return simulation.get_node(id).get_firmware().get_status().mesh;
  }

  /// In time order.
  std::vector<HistoryEvent> find_events(EventType type, NodeId id) {
    run->get_history().sort_events();
    std::vector<HistoryEvent> events;
    for (const HistoryEvent& event : run->get_history().get_events()) {
      if (event.type == type && run->get_field().get_id(event.node) == id) events.push_back(event);
    }
    return events;
  }

  std::unique_ptr<ScenarioRun> run;
  Simulation simulation;
};

}  // namespace fieldmesh::harness
