// fieldmesh config set, unset and show.

#include <thread>

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "client/settings_client.h"
#include "host/duration_text.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::Json;

constexpr auto kSettingsPollInterval = 250ms;

struct ConfigOptions {
  ConnectionOptions connection;
  SelectorOptions controller;
  client::ValveGroup block;
  bool selects_all = false;
  /// NAME=VALUE for `set`, and NAME for `unset`.
  std::vector<std::string> changes;
  bool is_unset = false;
  bool should_wait = false;
};

/// Converts a duration such as 5m, for a name in seconds.
std::string convert_setting_change(const std::string& change, bool is_unset) {
  if (is_unset) return change + '=';
  const std::size_t separator = change.find("_s=");
  const auto seconds =
      separator == std::string::npos ? std::nullopt : parse_duration(change.substr(separator + 3));
  return seconds ? fmt::format("{}_s={}", change.substr(0, separator), *seconds) : change;
}

Result<std::optional<std::string>> join_setting_changes(const ConfigOptions& options) {
  if (options.changes.empty()) return std::nullopt;
  std::vector<std::string> changes;
  for (const std::string& change : options.changes) {
    if (change.find(',') != std::string::npos)
      return make_input_error("{:?} has a comma; give each setting as its own argument", change);
    if (change.ends_with('='))
      return make_input_error("{:?} has no value; see `fieldmesh config unset`", change);
    changes.push_back(convert_setting_change(change, options.is_unset));
  }
  const std::string text = fmt::to_string(fmt::join(changes, ","));
  FIELDMESH_TRY(parse_setting_changes(text));
  return text;
}

std::string describe_setting_values(const Json& values) {
  if (values.is_null()) return "unknown";
  std::vector<std::string> parts;
  for (const auto& [name, value] : values.items()) parts.push_back(name + '=' + value.dump());
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, " "));
}

std::string describe_settings(const Json& result) {
  std::vector<std::string> lines;
  for (const Json& entry : result.at("controllers")) {
    const std::string site = entry.value("site", "");
    lines.push_back(fmt::format(
        "Controller {}{}: {}\n  desired   {}\n  reported  {}", entry.at("controller").dump(),
        site.empty() ? "" : fmt::format(" ({})", site), entry.at("state").get<std::string>(),
        describe_setting_values(entry.at("desired")),
        describe_setting_values(entry.at("reported"))));
  }
  for (const Json& pump : result.value("remaining_pumps", Json::array())) {
    lines.push_back(fmt::format("Pump {} has {} further controller(s).", pump.at("pump").dump(),
                                pump.at("controllers").size()));
  }
  return lines.empty() ? "No controller is selected." : fmt::to_string(fmt::join(lines, "\n"));
}

Result<Json> select_controllers(const ConfigOptions& options, NodeConnection& connection,
                                NodeId pump_id) {
  FIELDMESH_TRY_ASSIGN(const auto controller, connection.find_device(options.controller));
  if (!controller && !options.block && !options.selects_all)
    return make_input_error("on a pump, give --controller, --block or --all");
  const auto& path = options.controller.site_list_path;
  auto sites = connection.load_sites(path.value_or(connection.get_site_list_path()));
  if (!sites && (path || options.block))
    return make_input_error("{}; pass --sites", sites.error().message);
  if (!sites) sites.emplace();
  client::ValveClient valves = connection.create_valve_client(pump_id, *sites);
  return (controller ? client::select_one_controller(valves, *controller)
                     : valves.select_valves(options.block, /*is_open=*/true))
      .map_error(NodeConnection::convert_error);
}

/// True if `entry` of a result reports every one of `changes`.
bool has_applied_changes(const Json& entry, const SettingChanges& changes) {
  return entry.at("state") == "applied" && std::ranges::all_of(changes, [&](const auto& change) {
           const auto& [name, value] = change;
           return entry.at("reported").value(name, Json()) == (value ? Json(*value) : Json());
         });
}

Result<> check_change_result(const ConfigOptions& options, const SettingChanges& changes,
                             const Json& result) {
  const Json& counts = result.at("counts");
  if (const auto count = counts.value("moved", 0U) + counts.value("revoked", 0U); count > 0)
    return make_failure("{} controller(s) are moved or revoked, and were not changed", count);
  if (options.should_wait && counts.contains("pending"))
    return make_failure("the pump still delivers the change; see `fieldmesh config show`");
  const auto has_applied = [&](const Json& entry) { return has_applied_changes(entry, changes); };
  if (options.should_wait && !std::ranges::all_of(result.at("controllers"), has_applied))
    return make_failure("a controller has refused the change, or has a later one; see the list");
  if (!result.value("remaining_pumps", Json()).empty())
    return make_failure("other pumps have further controllers; repeat the command on each");
  if (!result.value("has_site_list", true))
    return make_failure("sites.json is missing or outdated, so controllers may remain");
  return {};
}

Result<> run_config_command(const ConfigOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto changes, join_setting_changes(options));
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  const auto send_request = [&connection](const Json& request) {
    return connection.call_method<Json>(&client::NodeClient::send_request, request);
  };
  if (greeting.role != Role::kPump) {
    if (changes || options.controller.selector || options.block || options.selects_all)
      return make_input_error("node {} is a controller; use its pump's socket", greeting.node);
    FIELDMESH_TRY_ASSIGN(const Json result, send_request({{"method", "config_show"}}));
    output.print_result(result, describe_setting_values(result.at("settings")));
    return {};
  }

  FIELDMESH_TRY_ASSIGN(const Json selection,
                       select_controllers(options, connection, greeting.node));
  const auto deadline = std::chrono::steady_clock::now() +
                        std::chrono::duration<double>(options.connection.timeout_s);
  Result<Json> result = client::request_settings(send_request, selection, changes);
  while (options.should_wait && result && result->at("counts").contains("pending") &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kSettingsPollInterval);
    result = client::request_settings(send_request, selection, std::nullopt);
  }
  if (!result) return tl::unexpected(result.error());
  output.print_result(*result, describe_settings(*result));
  return changes ? check_change_result(options, parse_setting_changes(*changes).value(), *result)
                 : Result<>{};
}

ConfigOptions& add_config_options(CLI::App& command) {
  auto& options = bind_action(command, run_config_command);
  CLI::Option* controller =
      add_selector_options(command, "-c,--controller", options.controller, "One controller");
  const auto store_block = [&options](const std::string& name) { options.block = name; };
  CLI::Option* block =
      command.add_option_function<std::string>("--block", store_block, "A block of the site list")
          ->type_name("NAME")
          ->excludes(controller);
  command.add_flag("--all", options.selects_all, "Every controller of the pump")
      ->excludes(controller, block);
  add_connection_options(command, options.connection);
  return options;
}

void add_change_command(CLI::App& command, const std::string& description, bool is_unset) {
  ConfigOptions& options = add_config_options(command);
  options.is_unset = is_unset;
  command.add_option("settings", options.changes, description)->required();
  command.add_flag("--wait", options.should_wait, "Wait until each controller reports the change");
}

}  // namespace

void add_config_command(CLI::App& parent) {
  CLI::App& config = *parent.add_subcommand("config", "Change and show controllers' settings");
  config.require_subcommand(1);
  add_change_command(*config.add_subcommand("set", "Give settings to a controller or a block"),
                     "NAME=INTEGER, such as reading_interval_s=300 or reading_interval_s=5m",
                     /*is_unset=*/false);
  add_change_command(*config.add_subcommand("unset", "Return settings to the device's defaults"),
                     "Their names", /*is_unset=*/true);
  add_config_options(*config.add_subcommand("show", "Show the desired and the reported settings"));
}

}  // namespace fieldmesh
