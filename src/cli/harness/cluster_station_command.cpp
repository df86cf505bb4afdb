#include <unistd.h>

#include "cli/harness/sandbox_options.h"
#include "harness/cluster/child_process.h"
#include "harness/cluster/sandbox/sandbox_setup.h"

namespace fieldmesh {
namespace {

struct StationOptions : SandboxOptions {
  std::optional<std::string> pump;
  /// Its unrecognized arguments go to `fieldmesh-station serve`.
  const CLI::App* command = nullptr;
};

Result<> run_station(const StationOptions& options, Output& output) {
  const cluster::MeshDirectory directory = options.get_directory();
  FIELDMESH_TRY_ASSIGN(const auto config, cluster::load_sandbox_config(directory));
  std::optional<NodeId> pump_id;
  if (options.pump) {
    FIELDMESH_TRY_ASSIGN(pump_id,
                         add_context("--pump", cluster::resolve_node(directory, *options.pump)));
  }
  const auto successors = cluster::load_successors(directory);
  const auto pump = std::ranges::find_if(config.nodes, [&](const cluster::SandboxNode& node) {
    return node.role == Role::kPump &&
           (pump_id ? node.id == *pump_id : !successors.contains(node.id));
  });
  if (pump == config.nodes.end()) return make_input_error("--pump names no pump of this mesh");

  std::vector<std::string> arguments{
      get_executable_path().replace_filename("fieldmesh-station"), "serve",
      "--data-directory=" + directory.get_data_directory(pump->id).native(),
      "--sites=" + cluster::get_site_list_path(directory).native()};
  if (output.is_json()) arguments.emplace_back("--json");
  std::ranges::copy(options.command->remaining(), std::back_inserter(arguments));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  ::execv(pointers.front(), pointers.data());
  return make_failure("cannot run {}: {}", arguments.front(), describe_errno());
}

}  // namespace

void add_station_command(CLI::App& cluster_group) {
  CLI::App& command = *cluster_group.add_subcommand(
      "station", "Serve a pump's console, with any options of `fieldmesh-station serve`");
  auto& options = bind_action(command, run_station);
  options.add_directory_option(command);
  command.add_option("--pump", options.pump, "By default the first pump")->type_name("ID|SITE");
  command.allow_extras();
  options.command = &command;
}

}  // namespace fieldmesh
