#include <cstring>
#include <thread>

#include "authority/identity_export.h"
#include "cli/harness/sandbox_options.h"
#include "harness/cluster/daemon_set.h"
#include "harness/cluster/sandbox/sandbox_control.h"
#include "harness/cluster/sandbox/sandbox_setup.h"
#include "host/identity_file.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

using cluster::MeshDirectory;
using cluster::SandboxConfig;
using cluster::SandboxNode;

constexpr std::size_t kDefaultNodeCount = 20;

struct UpOptions : SandboxOptions {
  std::optional<std::size_t> node_count;
  std::filesystem::path scenario_path;
  std::filesystem::path identity_directory;
  std::filesystem::path roster_path;
  std::optional<double> range_m;
  std::string power_mode;
};

/// Returns the options that define the field, or an empty string if there are none.
std::string describe_source(const UpOptions& options) {
  std::string text;
  const auto add_path = [&](const char* name, const std::filesystem::path& path) {
    if (!path.empty()) text += fmt::format(" {} {}", name, weakly_canonical(path).native());
  };
  if (options.node_count) text += fmt::format(" --node-count {}", *options.node_count);
  add_path("--scenario", options.scenario_path);
  add_path("--identities", options.identity_directory);
  add_path("--roster", options.roster_path);
  if (options.range_m) text += fmt::format(" --range {}", *options.range_m);
  if (!options.power_mode.empty()) text += " --power " + options.power_mode;
  return text;
}

Result<std::vector<Site>> load_sites(const UpOptions& options) {
  if (options.roster_path.empty())
    return load_site_list(options.identity_directory / kSiteListFileName);
  FIELDMESH_TRY_ASSIGN(const Roster roster, read_roster(options.roster_path));
  return std::vector<Site>(roster.begin(), roster.end());
}

Result<SandboxConfig> create_sandbox(const UpOptions& options, const MeshDirectory& directory) {
  harness::Scenario scenario{
      .field = cluster::create_square_field(options.node_count.value_or(kDefaultNodeCount))};
  if (!options.scenario_path.empty()) {
    FIELDMESH_TRY_ASSIGN(scenario, harness::load_scenario(options.scenario_path));
  }
  scenario.range_m = options.range_m.value_or(scenario.range_m);
  if (std::isnan(scenario.range_m)) return make_input_error("--range must be a number");
  if (!options.power_mode.empty()) {
    scenario.mesh.power_mode = options.power_mode == "low" ? PowerMode::kLow : PowerMode::kAlwaysOn;
  }
  if (options.identity_directory.empty()) return cluster::generate_sandbox(directory, scenario);
  FIELDMESH_TRY_ASSIGN(std::vector<Site> sites, load_sites(options));
  std::erase_if(sites, [](const Site& site) { return site.is_spare; });
  return cluster::import_sandbox(directory, scenario, sites, options.identity_directory);
}

/// Creates the files in a temporary subdirectory first, so that a failure leaves nothing.
Result<> initialize_directory(const UpOptions& options) {
  // The caller's lock shows that the process which created such a directory has ended.
  const std::string staging_prefix = ".fieldmesh-staging-";
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(options.root)) {
    if (path.filename().native().starts_with(staging_prefix)) remove_all(path);
  }
  if (!is_empty(options.root)) {
    return make_input_error("{} is not empty and holds no mesh; pass a new or empty --directory",
                            options.root.native());
  }
  FIELDMESH_TRY_ASSIGN(const auto staging,
                       cluster::TemporaryDirectory::create(options.root, staging_prefix));
  const MeshDirectory directory(staging.get_path());
  FIELDMESH_TRY_ASSIGN(SandboxConfig config, create_sandbox(options, directory));
  config.source = describe_source(options);
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator(staging.get_path())) {
    rename(path, options.root / path.filename());
  }
  return cluster::save_sandbox_config(options.get_directory(), config);
}

std::string quote_for_shell(const std::filesystem::path& path) {
  const auto is_plain = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::strchr("_./-", character) != nullptr;
  };
  if (std::ranges::all_of(path.native(), is_plain)) return path;
  std::string text = "'";
  for (const char character : path.native()) {
    text += character == '\'' ? "'\\''" : std::string(1, character);
  }
  return text + "'";
}

std::string format_suggestions(const MeshDirectory& directory, const SandboxConfig& config) {
  const auto successors = cluster::load_successors(directory);
  std::vector<NodeId> controllers;
  for (const SandboxNode& node : config.nodes) {
    if (node.role == Role::kController && !node.is_stopped && !successors.contains(node.id)) {
      controllers.push_back(node.id);
    }
  }
  const std::string root = quote_for_shell(directory.get_root());
  std::string text = fmt::format("  fieldmesh cluster status -d {}\n", root);
  if (controllers.size() >= 2) {
    const auto get_socket = [&](NodeId id) {
      return quote_for_shell(directory.get_data_directory(id));
    };
    const Result<Identity> sender = load_identity(directory.get_identity_path(controllers.front()));
    const std::string socket = get_socket(controllers.front());
    text += fmt::format("  fieldmesh send -s {} --wait 'moisture=31'\n", socket);
    if (sender) {
      const NodeId pump_id = sender->pump_id;
      text +=
          fmt::format("  fieldmesh inbox -s {}\n",
                      get_socket(successors.contains(pump_id) ? successors.at(pump_id) : pump_id));
    }
    // The user's own authority may belong to a real network, so its revocation is not given --yes.
    std::string authority_options;
    if (exists(cluster::get_authority_directory(directory))) {
      authority_options = fmt::format(" --yes --authority {} --passphrase-file {}",
                                      quote_for_shell(cluster::get_authority_directory(directory)),
                                      quote_for_shell(cluster::get_passphrase_path(directory)));
    }
    const std::string order =
        quote_for_shell(directory.get_root() / fmt::format("{}.order", controllers.back()));
    text += fmt::format("  fieldmesh revoke {} -o {}{}\n", controllers.back(), order,
                        authority_options);
    text +=
        fmt::format("  fieldmesh submit -s {0} {1}\n  fieldmesh status -s {0}\n", socket, order);
  }
  return text + fmt::format("  fieldmesh cluster down -d {}", root);
}

Result<> run_up(const UpOptions& options, Output& output) {
  const MeshDirectory directory = options.get_directory();
  FIELDMESH_TRY(ensure_directory(options.root));
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_path(options.root));
  const bool is_new_farm = !exists(cluster::get_config_path(directory));
  if (is_new_farm) FIELDMESH_TRY(initialize_directory(options));
  FIELDMESH_TRY_ASSIGN(SandboxConfig config, cluster::load_sandbox_config(directory));
  if (cluster::is_sandbox_running(directory)) {
    return make_input_error("the mesh in {} is already running; `fieldmesh cluster down` stops it",
                            options.root.native());
  }
  if (const std::string source = describe_source(options);
      !source.empty() && source != config.source) {
    return make_input_error(
        "{} was created by `fieldmesh cluster up{}`; pass another --directory for a new mesh",
        options.root.native(), config.source);
  }
  FIELDMESH_TRY(cluster::start_sandbox(directory, config));
  if (is_new_farm) FIELDMESH_TRY(cluster::confirm_new_pumps(directory, config));
  // A pump cancels an open that follows its controller's boot by less than a status's transit time.
  std::this_thread::sleep_for(1s);

  nlohmann::ordered_json nodes;
  std::vector<NodeId> stopped_ids;
  for (const SandboxNode& node : config.nodes) {
    if (node.is_stopped) stopped_ids.push_back(node.id);
    nodes.push_back({{"node", node.id},
                     {"running", !node.is_stopped},
                     {"role", get_role_name(node.role)},
                     {"socket", directory.get_socket_path(node.id).native()}});
  }
  const std::string stopped_note =
      stopped_ids.empty() ? ""
                          : fmt::format(" Stopped until `fieldmesh cluster start`: {}.",
                                        fmt::join(stopped_ids, ", "));
  output.print_result({{"directory", options.root.native()}, {"nodes", nodes}},
                      fmt::format("A mesh of {} nodes is running in {}.{} Commands to try:\n\n{}",
                                  config.nodes.size() - stopped_ids.size(), options.root.native(),
                                  stopped_note, format_suggestions(directory, config)));
  return {};
}

}  // namespace

void add_up_command(CLI::App& cluster_group) {
  CLI::App& command =
      *cluster_group.add_subcommand("up", "Start a new or stopped mesh in the background");
  auto& options = bind_action(command, run_up);
  options.add_directory_option(command);
  CLI::Option* node_count =
      command.add_option("--node-count", options.node_count, "Generate a field with one pump")
          ->transform(strip_leading_zeros)
          ->check(CLI::Range(std::size_t{2}, cluster::kMaxProcessCount))
          ->default_str(std::to_string(kDefaultNodeCount));
  command.add_option("--scenario", options.scenario_path, "Use this scenario's field and radio")
      ->type_name("FILE")
      ->excludes(node_count);
  command
      .add_option("--identities", options.identity_directory,
                  "Run the devices that `fieldmesh provision` wrote here")
      ->type_name("DIR")
      ->excludes(node_count);
  command
      .add_option("--roster", options.roster_path,
                  "Run only this spreadsheet's devices, at its positions")
      ->type_name("FILE")
      ->needs("--identities");
  command.add_option("--range", options.range_m, "The radio range")
      ->type_name("METRES")
      ->check(CLI::Range(1.0, 1e6).description(""))
      ->default_str(fmt::to_string(harness::Scenario{}.range_m));
  command.add_option("--power", options.power_mode, "The controllers' power mode")
      ->check(CLI::IsMember({"always_on", "low"}));
}

}  // namespace fieldmesh
