// The subcommands that show, change and stop the mesh of `fieldmesh cluster up`.
#include "authority/identity_export.h"
#include "cli/harness/cluster_commands.h"
#include "cli/harness/sandbox_options.h"
#include "cli/node_connection.h"
#include "harness/cluster/sandbox/sandbox_control.h"
#include "harness/cluster/sandbox/sandbox_setup.h"
#include "harness/cluster/sandbox/supervisor.h"
#include "host/identity_file.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

using cluster::MeshDirectory;
using cluster::SandboxConfig;

constexpr double kStatusTimeoutSeconds = 5;

struct NodeListOptions : SandboxOptions {
  std::vector<std::string> selectors;
};

struct AddOptions : SandboxOptions {
  std::filesystem::path identity_path;
  std::vector<double> position;
};

/// Applies `change` to the running mesh, then prints `message`.
Result<> change_sandbox(const SandboxOptions& options, Output& output, const std::string& message,
                        const std::function<Result<>(SandboxConfig&)>& change) {
  const MeshDirectory directory = options.get_directory();
  if (!cluster::is_sandbox_running(directory)) {
    return make_input_error(
        "no mesh is running in {}; pass --directory or run `fieldmesh cluster up`",
        options.root.native());
  }
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_path(options.root));
  FIELDMESH_TRY_ASSIGN(SandboxConfig config, cluster::load_sandbox_config(directory));
  FIELDMESH_TRY(change(config));
  FIELDMESH_TRY(cluster::update_sandbox(directory, config));
  output.print_result({{"directory", options.root.native()}}, message);
  return {};
}

Result<std::vector<NodeId>> resolve_ids(const NodeListOptions& options,
                                        const SandboxConfig& config) {
  std::vector<NodeId> ids;
  for (const std::string& text : options.selectors) {
    FIELDMESH_TRY_ASSIGN(const NodeId id, cluster::resolve_node(options.get_directory(), text));
    FIELDMESH_TRY(config.find_index(id));
    ids.push_back(id);
  }
  return ids;
}

Result<> run_cut(const NodeListOptions& options, Output& output) {
  const auto message = fmt::format("Cut the links between {} and the other nodes",
                                   fmt::join(options.selectors, ", "));
  return change_sandbox(options, output, message, [&](SandboxConfig& config) -> Result<> {
    FIELDMESH_TRY_ASSIGN(config.partitions.emplace_back(), resolve_ids(options, config));
    return {};
  });
}

Result<> run_heal(const SandboxOptions& options, Output& output) {
  return change_sandbox(options, output, "Restored every link", [](SandboxConfig& config) {
    config.partitions.clear();
    return Result<>();
  });
}

Result<> set_stopped(const NodeListOptions& options, Output& output, bool is_stopped) {
  const auto message =
      fmt::format("{} {}", is_stopped ? "Stopped" : "Started", fmt::join(options.selectors, ", "));
  return change_sandbox(options, output, message, [&](SandboxConfig& config) -> Result<> {
    FIELDMESH_TRY_ASSIGN(const std::vector<NodeId> ids, resolve_ids(options, config));
    for (const NodeId id : ids) config.nodes[*config.find_index(id)].is_stopped = is_stopped;
    return {};
  });
}

Result<> run_stop(const NodeListOptions& options, Output& output) {
  return set_stopped(options, output, true);
}

Result<> run_start(const NodeListOptions& options, Output& output) {
  return set_stopped(options, output, false);
}

/// Returns the site of `identity`, with a position.
Result<Site> find_site(const AddOptions& options, const Identity& identity) {
  Site site{
      .id = identity.get_id(), .role = identity.certificate.role, .pump_id = identity.pump_id};
  const std::filesystem::path path = options.identity_path.parent_path() / kSiteListFileName;
  if (exists(path)) {
    FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites, load_site_list(path));
    const auto entry = std::ranges::find(sites, site.id, &Site::id);
    if (entry != sites.end()) site = *entry;
  }
  if (!options.position.empty()) site.position = {options.position[0], options.position[1]};
  if (!site.position) {
    return make_input_error("{} gives no position for node {}; pass --position", path.native(),
                            site.id);
  }
  if (!std::isfinite(site.position->x_m + site.position->y_m)) {
    return make_input_error("--position must be two finite numbers");
  }
  return site;
}

Result<> run_add(const AddOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const Identity identity, load_identity(options.identity_path));
  FIELDMESH_TRY_ASSIGN(const Site site, find_site(options, identity));
  const radio::Position position{site.position->x_m, site.position->y_m};
  const auto message =
      fmt::format("Started node {} at ({:.0f} m, {:.0f} m)", site.id, position.x_m, position.y_m);
  return change_sandbox(options, output, message, [&](SandboxConfig& config) -> Result<> {
    FIELDMESH_TRY(cluster::add_sandbox_node(options.get_directory(), config, identity, position));
    return cluster::record_site(options.get_directory(), site);
  });
}

Result<client::Status> fetch_status(const std::filesystem::path& socket_path) {
  NodeConnection connection({socket_path, kStatusTimeoutSeconds});
  FIELDMESH_TRY(connection.connect_socket());
  return connection.call_method<client::Status>(&client::NodeClient::get_status);
}

std::string format_status_columns(const client::Status& status) {
  std::string next_hop = "-";
  for (const client::Route& route : status.routes) {
    if (route.pump == status.pump) next_hop = fmt::format("{}", route.next_hop);
  }
  return fmt::format("  {:>5}  {:<16}  {:>10}  {:>8}  {:>6}", to_underlying(status.epoch),
                     status.key_id ? encode_hex(*status.key_id) : "-", status.neighbor_count,
                     next_hop, status.queued_message_count);
}

Result<> run_cluster_status(const SandboxOptions& options, Output& output) {
  const MeshDirectory directory = options.get_directory();
  FIELDMESH_TRY_ASSIGN(const SandboxConfig config, cluster::load_sandbox_config(directory));
  nlohmann::ordered_json nodes;
  std::string text =
      "    NODE  ROLE        STATE  EPOCH  KEY               NEIGHBOURS  NEXT HOP  QUEUED";
  for (const cluster::SandboxNode& node : config.nodes) {
    const Result<client::Status> status = fetch_status(directory.get_socket_path(node.id));
    nodes.push_back(
        {{"node", node.id}, {"role", get_role_name(node.role)}, {"running", status.has_value()}});
    if (status) nodes.back().update(client::Json(*status));
    text += fmt::format("\n{:>8}  {:<10}  {}", node.id, get_role_name(node.role),
                        status ? "up   " + format_status_columns(*status) : "down");
  }
  for (const std::vector<NodeId>& ids : config.partitions) {
    text += fmt::format("\nCut from the other nodes: {}", fmt::join(ids, ", "));
  }
  output.print_result({{"nodes", nodes}, {"partitions", config.partitions}}, text);
  return {};
}

Result<> run_down(const SandboxOptions& options, Output& output) {
  FIELDMESH_TRY(cluster::load_sandbox_config(options.get_directory()));
  FIELDMESH_TRY_ASSIGN(const FileDescriptor lock, lock_path(options.root));
  FIELDMESH_TRY(cluster::stop_sandbox(options.get_directory()));
  output.print_result({{"directory", options.root.native()}},
                      "The mesh is stopped. Its data stays in " + options.root.native());
  return {};
}

Result<> run_supervise(const SandboxOptions& options, Output& /*output*/) {
  return cluster::run_supervisor(options.get_directory());
}

template <typename Options>
std::pair<CLI::App&, Options&> add_subcommand(CLI::App& group, const char* name,
                                              const char* description,
                                              Result<> (*action)(const Options&, Output&)) {
  CLI::App& command = *group.add_subcommand(name, description);
  Options& options = bind_action(command, action);
  options.add_directory_option(command);
  return {command, options};
}

void add_node_list_subcommand(CLI::App& group, const char* name, const char* description,
                              Result<> (*action)(const NodeListOptions&, Output&)) {
  const auto [command, options] = add_subcommand(group, name, description, action);
  command.add_option("nodes", options.selectors, "Ids or site names")
      ->type_name("ID|SITE")
      ->required();
}

}  // namespace

void add_sandbox_commands(CLI::App& cluster_group) {
  add_up_command(cluster_group);
  add_station_command(cluster_group);
  add_subcommand(cluster_group, "status", "List each node's epoch, key and route",
                 run_cluster_status);
  add_node_list_subcommand(cluster_group, "cut", "Cut the links between these nodes and the others",
                           run_cut);
  add_subcommand(cluster_group, "heal", "Restore every link", run_heal);
  add_node_list_subcommand(cluster_group, "stop", "Kill these nodes", run_stop);
  add_node_list_subcommand(cluster_group, "start", "Start these nodes again", run_start);

  const auto [command, options] =
      add_subcommand(cluster_group, "add", "Start a new node, such as a replacement", run_add);
  command.add_option("identity", options.identity_path, "The new device's identity")
      ->type_name("FILE")
      ->required();
  command
      .add_option("--position", options.position,
                  "In metres; by default from the sites.json beside the identity")
      ->option_text("X,Y")
      ->delimiter(',')
      ->expected(2);

  add_subcommand(cluster_group, "down", "Stop the mesh and keep its data", run_down);
  add_subcommand(cluster_group, "supervise", "The background process of `up`", run_supervise)
      .first.group("");
}

}  // namespace fieldmesh
