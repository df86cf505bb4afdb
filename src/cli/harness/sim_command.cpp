#include <mimalloc.h>

#include <fstream>

#include "cli/harness/commands.h"
#include "cli/harness/run_options.h"
#include "cli/terminal.h"
#include "harness/sim/simulation.h"
#include "radio/pcap_writer.h"

namespace fieldmesh {
namespace {

struct SimOptions {
  RunOptions run;
  harness::SimulationOptions simulation;
  bool records_pcap = false;
};

void run_with_progress(harness::Simulation& simulation, const harness::Scenario& scenario) {
  const auto count_seconds = [&](harness::ScenarioTime time) {
    return static_cast<std::size_t>((time - scenario.get_start_time()) / 1s);
  };
  const std::size_t total_seconds =
      std::max<std::size_t>(count_seconds(scenario.get_end_time()), 1);
  ProgressBar draw_progress("Simulated seconds");
  simulation.run_to_end(
      [&] { draw_progress(count_seconds(simulation.get_time()), total_seconds); });
  draw_progress(total_seconds, total_seconds);
}

Result<> run_with_pcap(harness::Simulation& simulation, const harness::ScenarioRun& run,
                       const std::filesystem::path& path) {
  std::ofstream stream(path, std::ios::binary);
  if (!stream) return make_failure("cannot create {}: {}", path.string(), describe_errno());
  radio::PcapWriter writer(stream);
  simulation.add_tap([&](const radio::Transmission& transmission) {
    writer.write_transmission(transmission, run.get_field().get_id(transmission.sender));
  });
  run_with_progress(simulation, run.get_scenario());
  stream.close();
  if (!stream) return make_failure("cannot write {}: {}", path.string(), describe_errno());
  return {};
}

/// Frees the nodes before the checks allocate their tables.
Result<harness::Measurements> run_simulation(harness::ScenarioRun& run, const SimOptions& options) {
  harness::Simulation simulation(run, options.simulation);
  if (options.records_pcap) {
    FIELDMESH_TRY(run_with_pcap(simulation, run, options.run.output_directory / "air.pcap"));
  } else {
    run_with_progress(simulation, run.get_scenario());
  }
  return simulation.collect_measurements();
}

Result<> run_sim(const SimOptions& options, Output& output) {
  // Consecutive events belong to unrelated nodes, so with small pages each one misses the TLB.
  mi_option_enable(mi_option_large_os_pages);
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options.run));
  FIELDMESH_TRY_ASSIGN(const harness::Measurements measurements, run_simulation(*run, options));
  return conclude_run(*run, measurements, options.run, output);
}

}  // namespace

void add_sim_command(CLI::App& parent) {
  CLI::App& command = kSimCommand.add_to(parent);
  auto& options = bind_action(command, run_sim);
  add_run_options(command, options.run);
  command
      .add_flag("--pcap", options.records_pcap,
                "Record every frame in air.pcap in the output directory")
      ->needs("--output");
  command.add_flag("--timing", options.simulation.records_timing,
                   "Report where the time of each rotation goes, phase by phase");
  command
      .add_option("--threads", options.simulation.max_thread_count,
                  "The most threads for a large field (default: one per core); the result does not "
                  "depend on it")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(std::size_t{1}, harness::WorkerPool::kMaxThreadCount));
}

}  // namespace fieldmesh
