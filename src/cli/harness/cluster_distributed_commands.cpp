// fieldmesh cluster medium, host and merge.
#include "cli/harness/cluster_commands.h"
#include "harness/cluster/distributed/distributed_run.h"

namespace fieldmesh {
namespace {

constexpr const char* kHelpGroup = "A run on several hosts";
constexpr std::int64_t kMaxStartTimeSeconds = std::int64_t{1} << 32;

struct MediumOptions : RunOptions {
  cluster::MediumSettings settings;
};

struct HostOptions : RunOptions {
  cluster::HostSettings settings;
};

struct MergeOptions : RunOptions {
  std::filesystem::path medium_record_path;
  std::vector<std::filesystem::path> host_record_paths;
};

Result<std::string> compute_scenario_digest(const RunOptions& options,
                                            const harness::ScenarioRun& run) {
  FIELDMESH_TRY_ASSIGN(std::string text, read_file(options.scenario_path));
  text += fmt::format("\n{}", run.get_scenario().seed);
  for (const harness::FieldNode& node : run.get_field().get_nodes()) {  // A roster is another file.
    text += fmt::format(" {},{:.0f},{:.0f}", node.id, node.position.x_m, node.position.y_m);
  }
  return encode_hex(HostCrypto().compute_hash({to_bytes(text)}));
}

void print_record_path(const std::filesystem::path& path, Output& output) {
  output.print_result({{"record", path.native()}}, "The run has ended; wrote " + path.native());
}

Result<> run_cluster_medium(const MediumOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options));
  cluster::MediumSettings settings = options.settings;
  FIELDMESH_TRY_ASSIGN(settings.identity.scenario_digest, compute_scenario_digest(options, *run));
  FIELDMESH_TRY(cluster::run_medium(*run, settings));
  print_record_path(settings.record_path, output);
  return {};
}

Result<> run_host(const HostOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options));
  cluster::HostSettings settings = options.settings;
  FIELDMESH_TRY_ASSIGN(settings.identity.run.scenario_digest,
                       compute_scenario_digest(options, *run));
  FIELDMESH_TRY(cluster::run_host(*run, settings));
  print_record_path(settings.record_path, output);
  return {};
}

Result<> run_merge(const MergeOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto run, prepare_run(options));
  FIELDMESH_TRY_ASSIGN(const std::string digest, compute_scenario_digest(options, *run));
  FIELDMESH_TRY_ASSIGN(
      const auto measurements,
      cluster::merge_records(*run, digest, options.medium_record_path, options.host_record_paths));
  return conclude_run(*run, measurements, options, output);
}

void add_scenario_options(CLI::App& command, RunOptions& options) {
  command.group(kHelpGroup);
  command.add_option("SCENARIO", options.scenario_path, "Scenario file (TOML)")->required();
  add_seed_option(command, "--seed", options.seed, "Override the scenario's seed");
}

void add_participant_options(CLI::App& command, cluster::RunIdentity& identity,
                             std::filesystem::path& record_path) {
  command
      .add_option("--start-time", identity.start_time_s,
                  "Unix time of the cold start, equal on every host")
      ->transform(strip_leading_zeros)
      ->type_name("SECONDS")
      ->check(CLI::Range(std::int64_t{0}, kMaxStartTimeSeconds).description(""))
      ->required();
  command.add_option("--record", record_path, "The record to write, for `cluster merge`")
      ->type_name("FILE")
      ->required();
}

void add_medium_subcommand(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("medium", "Run the medium and the radio faults");
  auto& options = bind_action(command, run_cluster_medium);
  add_scenario_options(command, options);
  add_participant_options(command, options.settings.identity, options.settings.record_path);
  command.add_option("--listen", options.settings.listen_address, "The UDP address to bind")
      ->type_name("HOST:PORT")
      ->required();
}

void add_host_subcommand(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "host", "Run this host's share of the nodes; repeat the command after a power loss");
  auto& options = bind_action(command, run_host);
  cluster::HostSettings& settings = options.settings;
  add_scenario_options(command, options);
  add_participant_options(command, settings.identity.run, settings.record_path);
  command.add_option("--host-index", settings.identity.host_index, "This host's index, from 0")
      ->transform(strip_leading_zeros)
      ->required();
  command.add_option("--host-count", settings.identity.host_count, "The number of hosts")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(1U, kMaxNodeId).description(""))
      ->required();
  command.add_option("--medium", settings.medium_address, "The address of `cluster medium`")
      ->type_name("HOST:PORT")
      ->required();
  command.add_option("-d,--directory", settings.mesh_directory, "Holds the nodes' data and logs")
      ->type_name("DIR")
      ->required();
}

void add_merge_subcommand(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("merge", "Merge the records and check the promises");
  auto& options = bind_action(command, run_merge);
  add_scenario_options(command, options);
  command.add_option("MEDIUM_RECORD", options.medium_record_path, "From `cluster medium`")
      ->required();
  command.add_option("HOST_RECORDS", options.host_record_paths, "From each `cluster host`")
      ->required();
  command
      .add_option("-o,--output", options.output_directory,
                  "Directory for the history and the report")
      ->type_name("DIR");
}

}  // namespace

void add_distributed_commands(CLI::App& cluster_group) {
  add_medium_subcommand(cluster_group);
  add_host_subcommand(cluster_group);
  add_merge_subcommand(cluster_group);
}

}  // namespace fieldmesh
