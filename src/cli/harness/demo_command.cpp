#include <spdlog/spdlog.h>

#include "cli/harness/cluster_commands.h"
#include "cli/harness/commands.h"
#include "cli/harness/demo_narrator.h"
#include "harness/cluster/sandbox/sandbox_setup.h"

namespace fieldmesh {
namespace {

struct DemoOptions {
  std::size_t node_count = 100;
  std::uint32_t duration_s = 30;
  std::filesystem::path output_directory;
};

/// The controller nearest to the pump is stolen, and its revocation is handed over in a corner.
harness::Scenario create_scenario(const DemoOptions& options) {
  const Duration duration = std::chrono::seconds(options.duration_s);
  harness::Scenario scenario{.name = "demo",
                             .warmup = duration / 2,
                             .duration = duration,
                             .field = cluster::create_square_field(options.node_count),
                             .traffic = {.reading_interval = duration / 6, .commands_per_s = 1}};
  const harness::NearSelector thief{{scenario.field.width_m / 2, scenario.field.height_m / 2}};
  scenario.events = {{{.time = duration / 4, .action = harness::Action::kSteal}, thief},
                     {{.time = duration * 2 / 5, .action = harness::Action::kRevoke},
                      thief,
                      harness::NearSelector{}}};
  return scenario;
}

Result<> run_demo(const DemoOptions& options, Output& output) {
  spdlog::set_level(spdlog::level::off);  // The final figures include the medium's lag.
  FIELDMESH_TRY_ASSIGN(const auto run, harness::ScenarioRun::create(create_scenario(options)));
  if (!options.output_directory.empty()) FIELDMESH_TRY(ensure_directory(options.output_directory));
  FIELDMESH_TRY_ASSIGN(const auto directory, cluster::TemporaryDirectory::create({}));
  DemoNarrator narrator(*run, cluster::MeshDirectory(directory.get_path()),
                        output.is_json() ? stderr : stdout);
  narrator.print_introduction();
  FIELDMESH_TRY_ASSIGN(const auto measurements,
                       cluster::run_cluster(*run, {directory.get_path()}, narrator));
  FIELDMESH_TRY_ASSIGN(const harness::Outcome outcome,
                       harness::finish_run(*run, measurements, options.output_directory));
  narrator.print_thief_report(outcome.report);
  output.print_result(outcome.report,
                      fmt::format("\nChecked figures\n{}\n{}",
                                  format_resource_summary(measurements), outcome.summary));
  FIELDMESH_TRY(harness::check_conclusive(outcome));
  if (!outcome.violations.empty()) return make_failure("a promise was violated");
  return {};
}

}  // namespace

void add_demo_command(CLI::App& parent) {
  CLI::App& command = kDemoCommand.add_to(parent);
  auto& options = bind_action(command, run_demo);
  command.add_option("--node-count", options.node_count, "The number of processes")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(10, 300))
      ->capture_default_str();
  command.add_option("--duration", options.duration_s, "Seconds of traffic")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(10, 600))
      ->capture_default_str();
  command
      .add_option("-o,--output", options.output_directory, "Keep the history and the report here")
      ->type_name("DIR");
}

}  // namespace fieldmesh
