#include <fmt/chrono.h>

#include <future>
#include <mutex>
#include <thread>

#include "cli/commands.h"
#include "cli/node_connection.h"
#include "cli/terminal.h"
#include "cli/valve_text.h"
#include "host/duration_text.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::Json;

constexpr auto kPollInterval = 100ms;
/// Leaves the pump most of its time while a large block is polled.
constexpr auto kPollIntervalPerValve = 1ms;
constexpr auto kMaxDatingMargin = 2s;

struct ValveOptions {
  std::vector<std::string> socket_paths;
  double timeout_s = ConnectionOptions().timeout_s;
  std::string method;
  /// At most one of these three selects the valves.
  SelectorOptions controller;
  client::ValveGroup block;
  bool selects_all = false;
  std::optional<std::int64_t> duration_s;  // Set for `open` only.
  std::optional<std::int64_t> expiry_s;
  std::optional<std::string> request_id;
  std::optional<std::string> if_version;
  std::optional<std::string> message_id;
  bool should_wait = false;
  std::chrono::steady_clock::time_point issued_at = std::chrono::steady_clock::now();
};

/// The progress of the commands of all pumps, and its bar. Thread-safe.
class OutcomeProgress {
 public:
  void add_counts(std::size_t done_count, std::size_t total_count) {
    const std::scoped_lock lock(mutex_);
    done_count_ += done_count;
    total_count_ += total_count;
    if (total_count_ > 1 && done_count + total_count > 0) report_(done_count_, total_count_);
  }

  /// Returns how many commands of one pump's `result` are pending. A valve whose pump is in doubt
  /// gets a command from two, and only one of them can arrive.
  std::size_t record_outcomes(const Json& result) {
    const std::scoped_lock lock(mutex_);
    std::size_t pending_count = 0;
    for (const Json& valve : result.at("valves")) {
      const NodeId id = valve.at("controller");
      if (client::is_applied(valve)) applied_ids_.insert(id);
      if (valve.contains("command") && client::is_pending(valve["command"]) &&
          !applied_ids_.contains(id)) {
        ++pending_count;
      }
    }
    return pending_count;
  }

 private:
  std::mutex mutex_;
  std::set<NodeId> applied_ids_;
  ProgressBar report_{"Confirmed"};
  std::size_t done_count_ = 0;
  std::size_t total_count_ = 0;
};

Result<> check_pump_role(const client::Greeting& greeting) {
  if (greeting.role == Role::kPump) return {};
  return make_input_error("node {} is a controller; use its pump's socket", greeting.node);
}

Result<Json> send_request(NodeConnection& connection, const Json& request) {
  return connection.send_request(request).map_error(NodeConnection::convert_error);
}

/// True if the error `code` proves that the pump has stored no command.
bool is_refusal(std::string_view code) {
  static const std::set<std::string_view> codes{
      "destination_revoked", "expired",      "identity_cloned", "open_limit",      "outbox_full",
      "sender_revoked",      "standby_only", "superseded",      "version_conflict"};
  return codes.contains(code);
}

Json build_request(const ValveOptions& options, const NodeConnection& connection) {
  Json request{{"method", options.method}};
  if (options.duration_s) request["duration_s"] = *options.duration_s;
  if (options.expiry_s) request["expiry_s"] = *options.expiry_s;
  if (options.request_id) request["request_id"] = *options.request_id;
  if (options.if_version) request["if_version"] = *options.if_version;
  if (options.message_id) request["message_id"] = *options.message_id;
  // A close needs no date.
  if (options.method != "valve_close") {
    client::add_wait_time({options.issued_at, options.issued_at}, connection.get_accept_time(),
                          request);
  }
  return request;
}

/// From another host, the next command is dated too early by up to the duration of its connect. It
/// must not start before that has passed, or the command that has just ended would supersede it.
void wait_for_dating_margin(const ValveOptions& options, const NodeConnection& connection) {
  if (options.method == "valve_status") return;
  const auto [earliest, latest] = connection.get_accept_time();
  std::this_thread::sleep_for(
      std::min<std::chrono::nanoseconds>(2 * (latest - earliest), kMaxDatingMargin));
}

/// A missing or damaged default site list, or another farm's, must not prevent a close by id or of
/// all valves.
Result<std::vector<Site>> load_sites(const ValveOptions& options, const NodeConnection& connection,
                                     NodeId pump_id) {
  const auto& [selector, given_path] = options.controller;
  const std::string path = given_path.value_or(connection.get_site_list_path());
  auto sites = connection.load_sites(path);
  if (sites ? client::contains_pump(*sites, pump_id) : given_path.has_value()) return sites;
  if (sites) sites = make_input_error("{} does not contain pump {}", path, pump_id);
  if (options.block || (selector && is_site_name(*selector)))
    return make_input_error("{}; pass --sites", sites.error().message);
  return std::vector<Site>{};
}

/// Updates `result` until no command is pending, the timeout passes or the connection ends.
void wait_for_outcomes(client::ValveClient& valves, double timeout_s, OutcomeProgress& progress,
                       Json& result) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::duration<double>(timeout_s);
  std::size_t pending_count = result.at("valves").size();
  progress.add_counts(0, pending_count);
  while (pending_count > 0) {
    std::this_thread::sleep_for(kPollInterval + pending_count * kPollIntervalPerValve);
    const bool is_connected = valves.update_outcomes(result).has_value();
    const std::size_t previous_count =
        std::exchange(pending_count, progress.record_outcomes(result));
    if (!is_connected || std::chrono::steady_clock::now() >= deadline) pending_count = 0;
    progress.add_counts(previous_count - pending_count, 0);
  }
}

Result<Json> command_pump_group(const ValveOptions& options, const std::string& socket_path,
                                OutcomeProgress& progress) {
  NodeConnection connection({socket_path, options.timeout_s});
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  FIELDMESH_TRY(check_pump_role(greeting));
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites,
                       load_sites(options, connection, greeting.node));
  client::ValveClient valves = connection.create_valve_client(greeting.node, sites);
  Json request = build_request(options, connection);
  FIELDMESH_TRY(valves.add_default_version(request).map_error(NodeConnection::convert_error));
  FIELDMESH_TRY_ASSIGN(
      Json result,
      valves.send_to_group(options.block, request).map_error(NodeConnection::convert_error));
  if (options.should_wait) wait_for_outcomes(valves, options.timeout_s, progress, result);
  if (options.method == "valve_open") connection.warn_about_quarantine();
  wait_for_dating_margin(options, connection);
  return result;
}

Result<> check_group_result(const ValveOptions& options, const Json& result) {
  const Json& counts = result.at("counts");
  const std::size_t total_count = result.at("valves").size();
  const std::size_t failed_count =
      options.should_wait ? total_count - counts.value("applied", 0U) : counts.value("error", 0U);
  if (failed_count > 0) {
    return make_failure("{} of {} valves failed or have not confirmed; see the list", failed_count,
                        total_count);
  }
  if (options.method == "valve_status") return {};
  if (counts.contains("unlisted")) {
    return make_failure(
        "{} controller(s) may be in this block, but the site list lacks them or has them in "
        "storage; "
        "use the current sites.json",
        counts.at("unlisted").dump());
  }
  if (!result.at("has_site_list")) {
    return make_failure("no usable sites.json shows whether further valves remain; pass --sites");
  }
  if (!counts.contains("remaining")) return {};
  return make_failure(
      "{} valve(s) belong to other pumps; give a --socket for each pump, and check that all have "
      "the same sites.json",
      counts.at("remaining").dump());
}

/// Each pump has a thread, so one that is dead or does not answer delays no other's commands.
Result<> run_on_group(const ValveOptions& options, Output& output) {
  OutcomeProgress progress;
  std::map<std::string, std::future<Result<Json>>> tasks;
  for (const std::string& path : options.socket_paths) {
    if (tasks.contains(path)) continue;
    tasks[path] = std::async(std::launch::async, command_pump_group, std::cref(options), path,
                             std::ref(progress));
  }
  std::vector<Json> results;
  std::optional<Error> error;
  for (auto& [path, task] : tasks) {
    Result<Json> result = add_context(path, task.get());
    if (result) {
      results.push_back(*std::move(result));
    } else if (error) {
      error->message += "; " + result.error().message;
    } else {
      error = result.error();
    }
  }
  if (error && results.empty()) return tl::unexpected(*error);
  const Json result = client::merge_group_results(results);
  output.print_result(result, describe_valve_group(result));
  if (error) return make_failure("{}", error->message);
  return check_group_result(options, result);
}

Result<> send_command(const ValveOptions& options, NodeConnection& connection,
                      client::ValveClient& valves, const Json& request, Output& output) {
  const NodeId controller = request.at("controller");
  const auto add_status_hint = [&](const client::RequestError& cause) {
    Error error = NodeConnection::convert_error(cause);
    if (error.kind == ErrorKind::kFailure && !is_refusal(cause.code)) {
      error.message += fmt::format(
          "; `fieldmesh valve status {}` shows whether the pump stored the command", controller);
      if (request.contains("if_version") && !options.if_version) {
        error.message += fmt::format(", and a retry with --if-version '{}' cannot run it twice",
                                     request.at("if_version").get<std::string>());
      }
    }
    return error;
  };
  Json result{{"valves", {{{"controller", controller}}}}};
  FIELDMESH_TRY_ASSIGN(result["valves"][0]["command"],
                       connection.send_request(request).map_error(add_status_hint));
  OutcomeProgress progress;
  if (options.should_wait) wait_for_outcomes(valves, options.timeout_s, progress, result);
  if (options.method == "valve_open") connection.warn_about_quarantine();
  const Json& command = result["valves"][0]["command"];
  output.print_result(command, describe_valve_command(command));
  if (!options.should_wait || command.at("state") == "applied") return {};
  if (command.at("state") == "unknown")
    return make_failure("the outcome is unknown; check the valve");
  if (!client::is_pending(command)) return make_failure("the controller did not apply the command");
  return make_failure("no outcome yet; follow the command with `fieldmesh valve status {}`",
                      controller);
}

Result<> print_local_state(NodeConnection& connection, Output& output) {
  FIELDMESH_TRY_ASSIGN(const Json state, send_request(connection, {{"method", "valve_state"}}));
  const double remaining_s = state.at("remaining_s");
  output.print_result(
      state, state.at("open") ? fmt::format("open, closes in {:.0f} s", remaining_s) : "closed");
  return {};
}

/// `request` is a valve_status or a valve_cancel.
Result<> print_valve_status(NodeConnection& connection, const Json& request, Output& output) {
  FIELDMESH_TRY_ASSIGN(const Json status, send_request(connection, request));
  std::string text =
      fmt::format("Valve {}: {}{}.{} Commands, newest first:", request.at("controller").dump(),
                  describe_valve_state(status.at("valve_state")), describe_duplicate(status),
                  describe_valve_evidence(status.at("valve_state")));
  for (const Json& command : status.at("commands")) text += '\n' + describe_valve_command(command);
  if (status.at("commands").empty()) text += " none";
  output.print_result(status, text);
  return {};
}

Result<> run_valve_command(const ValveOptions& options, Output& output) {
  if (options.block || options.selects_all) return run_on_group(options, output);
  if (options.socket_paths.size() > 1) {
    return make_input_error("several --socket options need --block or --all");
  }
  NodeConnection connection({options.socket_paths.front(), options.timeout_s});
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(const auto controller, connection.find_device(options.controller));
  if (greeting.role != Role::kPump && options.method == "valve_status" &&
      controller.value_or(greeting.node) == greeting.node) {
    return print_local_state(connection, output);
  }
  FIELDMESH_TRY(check_pump_role(greeting));
  if (!controller) {
    return make_input_error("on a pump, give the controller's id or site name, or --block");
  }
  FIELDMESH_TRY_ASSIGN(const std::vector<Site> sites,
                       load_sites(options, connection, greeting.node));
  client::ValveClient valves = connection.create_valve_client(greeting.node, sites);
  Json request = build_request(options, connection);
  request["controller"] = *controller;
  FIELDMESH_TRY(
      valves.check_controller(*controller, request).map_error(NodeConnection::convert_error));
  FIELDMESH_TRY(valves.add_default_version(request).map_error(NodeConnection::convert_error));
  Result<> result = options.method == "valve_status" || options.method == "valve_cancel"
                        ? print_valve_status(connection, request, output)
                        : send_command(options, connection, valves, request, output);
  wait_for_dating_margin(options, connection);
  return result;
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::optional<std::int64_t>& seconds,
                                 const std::string& description) {
  const auto store_seconds = [&seconds, name](const std::string& text) {
    seconds = parse_duration(text);
    if (seconds) return;
    throw CLI::ValidationError(
        name,
        fmt::format("{:?} must be whole seconds with units, such as 90s, 1h30m or 1.5h", text));
  };
  return command.add_option_function<std::string>(name, store_seconds, description)
      ->type_name("TIME");
}

ValveOptions& add_valve_options(CLI::App& command) {
  auto& options = bind_action(command, run_valve_command);
  options.method = "valve_" + command.get_name();
  CLI::Option* controller =
      add_selector_options(command, "controller", options.controller, "The valve's controller");
  const auto store_block = [&options](const std::string& name) { options.block = name; };
  CLI::Option* block = command
                           .add_option_function<std::string>(
                               "--block", store_block, "Every valve of this block of the site list")
                           ->type_name("NAME")
                           ->excludes(controller);
  if (command.get_name() != "open") {
    command.add_flag("--all", options.selects_all, "Every valve of the farm")
        ->excludes(controller, block);
  }
  command
      .add_option("-s,--socket,-d,--data-directory", options.socket_paths,
                  "The pump's local socket or data directory; with --block or --all, repeat it "
                  "for each pump")
      ->type_name("PATH")
      ->envname("FIELDMESH_SOCKET")
      ->allow_extra_args(false)
      ->required();
  add_timeout_option(command, options.timeout_s);
  return options;
}

void add_request_id_option(CLI::App& command, ValveOptions& options) {
  // JSON would replace invalid bytes, and so make different ids equal.
  const auto check_encoding = [](const std::string& id) {
    try {
      std::ignore = Json(id).dump();
      return "";
    } catch (const Json::type_error&) {
      return "the id must be valid UTF-8";
    }
  };
  command.add_option("--request-id", options.request_id, "A retry with the same id sends nothing")
      ->check(check_encoding);
}

ValveOptions& add_action_options(CLI::App& command) {
  ValveOptions& options = add_valve_options(command);
  add_request_id_option(command, options);
  command
      .add_option("--if-version", options.if_version,
                  "Act only at this version or version_token of `valve status --json` (default: an "
                  "open reads it now, and a close has no condition)")
      ->type_name("VERSION");
  command.add_flag("--wait", options.should_wait, "Wait until each controller reports the outcome");
  return options;
}

}  // namespace

void add_valve_command(CLI::App& parent) {
  CLI::App& valve = *parent.add_subcommand("valve", "Open, close and inspect valves from a pump");
  valve.require_subcommand(1);

  CLI::App& open = *valve.add_subcommand("open", "Open a valve or a block for a limited time");
  ValveOptions& open_options = add_action_options(open);
  add_duration_option(open, "--duration", open_options.duration_s,
                      "Time until the valve closes by itself, such as 90s, 20m or 2h")
      ->required();
  add_duration_option(open, "--expiry", open_options.expiry_s,
                      "The command has no effect if it takes longer to arrive")
      ->default_str(fmt::format("{}", client::kDefaultValveExpiry));

  add_action_options(*valve.add_subcommand("close", "Close a valve, a block or all valves"));

  CLI::App& cancel = *valve.add_subcommand("cancel", "Withdraw a valve's queued commands");
  ValveOptions& cancel_options = add_valve_options(cancel);
  add_request_id_option(cancel, cancel_options);
  cancel.add_option("--message-id", cancel_options.message_id, "Withdraw only this command")
      ->type_name("ID");
  add_valve_options(*valve.add_subcommand(
      "status", "Show a valve's position, and on a pump its recent commands"));
}

}  // namespace fieldmesh
