#include <fmt/chrono.h>

#include <charconv>
#include <thread>

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::Json;

constexpr auto kPollInterval = 100ms;

struct ValveOptions {
  ConnectionOptions connection;
  SelectorOptions controller;
  std::optional<std::int64_t> duration_s;  // Set for `open` only.
  std::optional<std::int64_t> expiry_s;
  std::optional<std::string> request_id;
  bool should_wait = false;
};

Result<Json> send_request(NodeConnection& connection, const Json& request) {
  return connection.call_method<Json>(&client::NodeClient::send_request, request);
}

bool is_pending(const Json& command) {
  return command.at("state") == "queued" || command.at("state") == "stored";
}

std::string format_local_time(const Json& time_us) {
  return fmt::format("{:%F %T}", fmt::localtime(time_us.get<std::int64_t>() / 1'000'000));
}

std::string describe_command(const Json& command) {
  std::string text = format_local_time(command.at("created_us"));
  text += command.at("action") == "open"
              ? fmt::format("  open for {} s: ", command.at("duration_s").get<int>())
              : "  close: ";
  text += command.at("state").get<std::string>();
  if (command.at("state") == "queued")
    text += ", expires " + format_local_time(command.at("expires_us"));
  if (command.at("closed_by") == "duration") text += ", closed at the end of its duration";
  if (command.at("closed_by") == "restart") text += ", closed by a restart of the controller";
  return text;
}

/// Updates `command` until it is no longer pending, the timeout passes or the connection ends.
void wait_for_outcome(NodeConnection& connection, double timeout_s, Json& command) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout_s);
  const Json request{{"method", "valve_status"},
                     {"controller", command.at("controller")},
                     {"message_id", command.at("message_id")}};
  while (is_pending(command) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    const Result<Json> status = send_request(connection, request);
    if (!status) return;
    command = status->at("commands").at(0);
  }
}

Result<> run_open_or_close(const ValveOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const auto controller, connection.find_device(options.controller));
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  if (greeting.role != Role::kPump) {
    return make_input_error("node {} is a controller; use its pump's socket", greeting.node);
  }
  Json request{{"method", options.duration_s ? "valve_open" : "valve_close"},
               {"controller", *controller}};
  if (options.duration_s) request["duration_s"] = *options.duration_s;
  if (options.expiry_s) request["expiry_s"] = *options.expiry_s;
  if (options.request_id) request["request_id"] = *options.request_id;
  const auto add_status_hint = [&controller](Error error) {
    if (error.kind == ErrorKind::kFailure) {
      error.message += fmt::format(
          "; `fieldmesh valve status {}` shows whether the pump stored the command", *controller);
    }
    return error;
  };
  FIELDMESH_TRY_ASSIGN(Json command, send_request(connection, request).map_error(add_status_hint));
  if (!command.at("controller_seen")) {
    fmt::print(stderr,
               "fieldmesh: warning: pump {} has never heard from controller {}; check the id\n",
               greeting.node, *controller);
  }

  if (options.should_wait) wait_for_outcome(connection, options.connection.timeout_s, command);
  output.print_result(command, describe_command(command));
  if (!options.should_wait || command.at("state") == "applied") return {};
  if (!is_pending(command)) return make_failure("the controller did not apply the command");
  return make_failure("no outcome yet; follow the command with `fieldmesh valve status {}`",
                      *controller);
}

Result<> print_local_state(NodeConnection& connection, Output& output) {
  FIELDMESH_TRY_ASSIGN(const Json state, send_request(connection, {{"method", "valve_state"}}));
  const double remaining_s = state.at("remaining_s");
  output.print_result(
      state, state.at("open") ? fmt::format("open, closes in {:.0f} s", remaining_s) : "closed");
  return {};
}

Result<> run_valve_status(const ValveOptions& options, Output& output) {
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const auto controller, connection.find_device(options.controller));
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  if (greeting.role == Role::kController) {
    if (controller.value_or(greeting.node) == greeting.node) {
      return print_local_state(connection, output);
    }
    return make_input_error("node {} is a controller and knows only its own valve", greeting.node);
  }
  if (!controller)
    return make_input_error("on a pump, the controller's id or site name is required");

  const Json request{{"method", "valve_status"}, {"controller", *controller}};
  FIELDMESH_TRY_ASSIGN(const Json status, send_request(connection, request));
  std::string text = fmt::format("Valve commands for controller {}, newest first:", *controller);
  for (const Json& command : status.at("commands")) text += '\n' + describe_command(command);
  if (status.at("commands").empty()) text += " none";
  output.print_result(status, text);
  return {};
}

/// Returns the seconds in a sequence of numbers with units, such as "90s" or "1h30m".
std::optional<std::int64_t> parse_duration(std::string_view text) {
  const std::map<std::string, std::int64_t> units{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}};
  std::int64_t seconds = 0;
  do {
    std::uint32_t count = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
    text.remove_prefix(end - text.data());
    const std::string_view suffix = text.substr(0, text.find_first_of("0123456789"));
    const auto unit = units.find(to_lower_case(trim_whitespace(suffix)));
    if (error != std::errc{} || unit == units.end()) return std::nullopt;
    seconds += count * unit->second;
    text.remove_prefix(suffix.size());
  } while (!text.empty());
  return seconds;
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<std::int64_t>& seconds,
                                 const std::string& description) {
  const auto store_seconds = [&seconds, name](const std::string& text) {
    seconds = parse_duration(text);
    if (seconds) return;
    throw CLI::ValidationError(
        name,
        fmt::format("{:?} must be whole numbers with units, such as 90s, 20m or 1h30m", text));
  };
  return command.add_option_function<std::string>(name, store_seconds, description)
      ->type_name("TIME");
}

ValveOptions& add_action_options(CLI::App& command) {
  auto& options = bind_action(command, run_open_or_close);
  add_selector_options(command, "controller", options.controller, "The valve's controller")
      ->required();
  add_connection_options(command, options.connection);
  command.add_option("--request-id", options.request_id, "A retry with the same id sends nothing");
  command.add_flag("--wait", options.should_wait, "Wait until the controller reports the outcome");
  return options;
}

}  // namespace

void add_valve_command(CLI::App& parent) {
  CLI::App& valve = *parent.add_subcommand("valve", "Open, close and inspect valves from a pump");
  valve.require_subcommand(1);

  CLI::App& open = *valve.add_subcommand("open", "Open a valve for a limited time");
  ValveOptions& open_options = add_action_options(open);
  add_duration_option(open, "--duration", open_options.duration_s,
                      "Time until the valve closes by itself, such as 90s, 20m or 2h")
      ->required();
  add_duration_option(open, "--expiry", open_options.expiry_s,
                      "The command has no effect if it takes longer to arrive")
      ->default_str(fmt::format("{}", client::kDefaultValveExpiry));

  add_action_options(*valve.add_subcommand("close", "Close a valve"));

  CLI::App& status = *valve.add_subcommand(
      "status", "Show a valve's recent commands on a pump, or its position on a controller");
  auto& status_options = bind_action(status, run_valve_status);
  add_selector_options(status, "controller", status_options.controller, "Required on a pump");
  add_connection_options(status, status_options.connection);
}

}  // namespace fieldmesh
