#include "cli/harness/cluster_commands.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/harness/commands.h"
#include "cli/status_line.h"
#include "harness/cluster/run_progress.h"

namespace fieldmesh {
namespace {

struct ClusterRunOptions : RunOptions {
  bool should_capture = false;
};

class ProgressListener final : public cluster::RunListener {
 public:
  explicit ProgressListener(const harness::ScenarioRun& run)
      : duration_(run.get_scenario().duration), progress_(run.get_field()) {}

  void on_observation(const cluster::Observation& observation) override {
    progress_.record_observation(observation);
  }

  void on_tick(harness::ScenarioTime now) override {
    status_line_.update_status(
        fmt::format("{}/{} s: {}", now / 1s, duration_ / 1s, progress_.format_totals()));
  }

  void print_line(std::string_view text) { status_line_.print_line(text); }

 private:
  Duration duration_;
  cluster::RunProgress progress_;
  StatusLine status_line_{stderr, 30s};
};

Result<> run_scenario(const ClusterRunOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options));
  FIELDMESH_TRY_ASSIGN(auto directory,
                       cluster::TemporaryDirectory::create(options.output_directory));
  const cluster::ClusterPaths paths{
      directory.get_path(), options.should_capture ? options.output_directory / "air.pcap" : ""};
  ProgressListener listener(*run);
  FIELDMESH_TRY_ASSIGN(const auto measurements, cluster::run_cluster(*run, paths, listener));
  listener.print_line(format_resource_summary(measurements));
  Result<> result = conclude_run(*run, measurements, options, output);
  if (!result && !options.output_directory.empty()) {
    listener.print_line("the nodes' data and logs are kept in " + directory.release().native());
  }
  return result;
}

}  // namespace

std::string format_resource_summary(const harness::Measurements& measurements) {
  const auto get_number = [&](const char* pointer) {
    return measurements.extra.value(nlohmann::ordered_json::json_pointer(pointer), 0.0);
  };
  return fmt::format(
      "controller processes: peak RSS {:.1f} MiB, idle CPU {:.3f}%; medium lag at most {:.0f} ms",
      get_number("/processes/controller_peak_rss_mib"),
      get_number("/processes/controller_idle_cpu_percent/mean"),
      1000 * get_number("/medium/max_lag_s"));
}

void add_cluster_commands(CLI::App& parent) {
  CLI::App& group = kClusterCommand.add_to(parent);
  group.require_subcommand(1);
  group.preparse_callback([](std::size_t) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("cluster"));
    spdlog::set_level(spdlog::level::warn);
  });

  CLI::App& command = *group.add_subcommand("run", "Run and check a scenario in real time");
  auto& options = bind_action(command, run_scenario);
  add_run_options(command, options);
  command.add_flag("--pcap", options.should_capture, "Record every frame in DIR/air.pcap")
      ->needs("--output");

  add_sandbox_commands(group);
  add_distributed_commands(group);
}

}  // namespace fieldmesh
