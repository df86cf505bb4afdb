#include <mimalloc.h>

#include "cli/harness/commands.h"
#include "cli/harness/run_options.h"
#include "harness/lifetime/lifetime_report.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

struct LifetimeCommandOptions {
  RunOptions run;
  harness::LifetimeOptions study;
};

Result<> run_lifetime(const LifetimeCommandOptions& options, Output& output) {
  mi_option_enable(mi_option_large_os_pages);  // As in `sim`.
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options.run));
  const harness::LifetimeStudy study = harness::study_lifetime(
      *run, options.study, [](const std::string& line) { fmt::print(stderr, "{}\n", line); });
  const harness::Json report = harness::describe_lifetime(*run, options.study, study);
  output.print_result(report, harness::format_lifetime_summary(report));
  const std::filesystem::path& directory = options.run.output_directory;
  if (directory.empty()) return {};
  FIELDMESH_TRY(write_file_atomically(directory / "lifetime.json",
                                      harness::serialize_json(report, 2) + '\n'));
  return write_file_atomically(directory / "panels.csv", harness::format_panel_csv(report));
}

}  // namespace

void add_lifetime_command(CLI::App& parent) {
  CLI::App& command = kLifetimeCommand.add_to(parent);
  auto& [run, study] = bind_action(command, run_lifetime);
  command.add_option("SCENARIO", run.scenario_path, "Scenario file (TOML), or a roster (.csv)")
      ->required();
  command
      .add_option("-o,--output", run.output_directory, "Directory for lifetime.json and panels.csv")
      ->type_name("DIR");
  add_seed_option(command, "--seed", run.seed, "Override the scenario's seed");
  command.add_option("--years", study.horizon_years, "The end of the projection")
      ->check(CLI::Range(1, 50))
      ->capture_default_str();
  command
      .add_option("--panels-per-pump", study.max_panels_per_pump,
                  "The most panels among one pump's controllers, existing ones included")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(0, 1'000'000))
      ->capture_default_str();
  command
      .add_option("--trials", study.trial_count,
                  "Runs over which sites are ranked, each with other signal levels")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command.add_flag("--known-signals", study.are_signals_known,
                   "Keep the seed's signal levels in every trial, as if panels were placed after "
                   "the installation");
  command
      .add_option("--threads", study.simulation.max_thread_count,
                  "The most threads (default: one per core); the result does not depend on it")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(std::size_t{1}, harness::WorkerPool::kMaxThreadCount));
}

}  // namespace fieldmesh
