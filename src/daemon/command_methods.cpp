#include "daemon/command_methods.h"

#include "daemon/valve_condition.h"
#include "pump_store/valve_json.h"

namespace fieldmesh::daemon {
namespace {

using std::chrono::seconds;

constexpr std::size_t kMaxRequestIdBytes = 128;
constexpr std::size_t kMaxRequesterBytes = 64;
constexpr std::size_t kListedValveCommandCount = 10;

/// Returns an empty string if the request has no `request_id`.
std::string take_request_id(Request& request) {
  const auto id = request.take_optional<std::string>("request_id");
  if (id && (id->empty() || id->size() > kMaxRequestIdBytes)) {
    throw RequestFailure(kBadRequest,
                         fmt::format("a request id must have 1 to {} bytes", kMaxRequestIdBytes));
  }
  return id.value_or("");
}

std::string take_requester(Request& request) {
  std::string name = request.take_optional<std::string>("requester").value_or("operator");
  if (name.empty() || name.size() > kMaxRequesterBytes) {
    throw RequestFailure(kBadRequest,
                         fmt::format("requester must have 1 to {} bytes", kMaxRequesterBytes));
  }
  return name;
}

RequestFailure make_id_conflict(const std::string& request_id) {
  return {"id_conflict",
          fmt::format("request id {:?} was already used for a different command", request_id)};
}

void check_retry(const Command& first, NodeId destination, MessageKind kind,
                 bool has_same_content) {
  if (first.destination == destination && first.kind == kind && has_same_content) return;
  throw make_id_conflict(first.request_id);
}

Json mark_duplicate(Json result) {
  result["duplicate"] = true;
  return result;
}

}  // namespace

bool CommandMethods::is_batched_method(const std::string& method) {
  return method == "send" || method == "valve_open" || method == "valve_close" ||
         method == "valve_cancel";
}

std::optional<Json> CommandMethods::execute_method(const std::string& method, Request& request) {
  if (method == "send") return send_message(request);
  if (method == "valve_open") return open_valve(request);
  if (method == "valve_close") return send_valve_command(request, kCloseCommand);
  if (method == "valve_cancel") return cancel_valve_commands(request);
  if (method == "valve_status") return get_valve_status(request);
  if (method == "open_valves") return open_limit_.describe_usage(request);
  if (method == "version_token") return read_version_token(request);
  if (method == "program_snapshot") return take_program_snapshot(request);
  if (method == "request_status") return check_request_id(request);
  return std::nullopt;
}

Json CommandMethods::complete_result(const std::string& method, const Json& result) const {
  if (method != "valve_cancel") return result;
  const Json valve = encode_valve(result.at("controller"),
                                  client::parse_message_id(result.value("message_id", "")));
  return result.contains("duplicate") ? mark_duplicate(valve) : valve;
}

void CommandMethods::run_timers() {
  order_.record_table(node_.get_revocation_log().get_state().assignments.get_table_in_force());
  if (has_unstored_close() && !node_.has_storage_failure() &&
      std::chrono::steady_clock::now() >= close_retry_at_) {
    store_restore_closes();
  }
}

Json CommandMethods::send_message(Request& request) {
  const auto destination = request.take_required<NodeId>("destination");
  const auto payload = request.take_required<ByteVector>("payload");
  const std::string request_id = take_request_id(request);
  request.reject_unknown_fields();
  if (const auto first = find_request(request_id)) {
    check_retry(*first, destination, MessageKind::kApplication,
                std::ranges::equal(first->payload, payload));
    return mark_duplicate(client::SendResult{destination, first->id, first->created_at});
  }
  const client::Timestamp time = get_timestamp();
  const auto id = node_.stage_message(destination, payload, request_id);
  if (!id) throw RequestFailure(id.error());
  return client::SendResult{destination, *id, time};
}

Json CommandMethods::open_valve(Request& request) {
  const auto duration = request.take_required<seconds>("duration_s");
  const auto expiry = request.take_optional<seconds>("expiry_s");
  const auto expires_us = request.take_optional<std::uint64_t>("expires_us");
  if (expiry && expires_us) {
    throw RequestFailure(kBadRequest, "expiry_s and expires_us exclude each other");
  }
  return send_valve_command(
      request, {ValveAction::kOpen, duration, expiry.value_or(client::kDefaultValveExpiry)},
      expires_us);
}

Json CommandMethods::send_valve_command(Request& request, ValveCommand command,
                                        std::optional<std::uint64_t> expires_us) {
  const auto controller = request.take_required<NodeId>("controller");
  const std::string request_id = take_request_id(request);
  const CommandOrigin origin = take_command_origin(request);
  OpenOrigin open_origin{.requester = take_requester(request)};
  take_valve_condition(request, command, open_origin);
  take_run_fields(request, command.action, open_origin);
  const bool is_close = command.action == ValveAction::kClose;
  const auto max_open_count =
      is_close ? std::nullopt : request.take_optional<std::uint64_t>("max_open");
  request.reject_unknown_fields();
  if (const auto first = is_close ? find_close_request(request_id) : find_request(request_id)) {
    const ValveCommand stored = make_valve_status(*first).command;
    check_retry(*first, controller, MessageKind::kValve,
                stored.action == command.action && stored.duration == command.duration);
    return mark_duplicate(encode_new_command(*first));
  }
  if (is_close) {
    // A close counts even if it cannot be stored, because it is still sent.
    order_.record_command(controller, CommandSequencer::Kind::kClose, origin);
  } else {
    order_.check_command(controller, origin);
    if (expires_us) {
      command.expiry = wall_clock_.convert_expiry(*expires_us);
    } else {
      deduct_wait(origin, command);
    }
    if (command.is_valid()) open_limit_.check_open(controller, max_open_count);
  }
  // Another pump may have closed the valve during the wait.
  if (origin.issued_at) {
    open_origin.wait_time =
        std::chrono::ceil<Duration>(std::chrono::steady_clock::now() - *origin.issued_at);
  }
  const auto id = node_.stage_valve_command(controller, command, request_id, open_origin);
  if (!id) throw RequestFailure(id.error());
  if (!is_close) {
    order_.record_command(controller, CommandSequencer::Kind::kOpen, origin);
    open_limit_.record_open(controller, *id, command.expiry + command.duration);
  }
  if (!is_close && unstored_close_ids_.contains(controller)) {
    node_.get_staged_commands().await_commit([this, controller](bool is_stored) {
      if (is_stored) unstored_close_ids_.erase(controller);
    });
  }
  return encode_new_command(node_.get_staged_commands().get_last_command());
}

std::optional<Command> CommandMethods::find_request(const std::string& request_id) {
  const Retry retry = find_retry(request_id);
  if (retry.cancelled_controller) throw make_id_conflict(request_id);
  return retry.command;
}

CommandMethods::Retry CommandMethods::find_retry(const std::string& request_id) {
  if (request_id.empty()) return {};
  // The answer to a retry must not depend on the commit of other commands.
  if (!node_.get_staged_commands().contains_request(request_id) &&
      !store_.find_request(request_id) && !store_.find_cancel(request_id))
    return {};
  node_.commit_commands();
  return {store_.find_request(request_id), store_.find_cancel(request_id)};
}

std::optional<Command> CommandMethods::find_close_request(const std::string& request_id) {
  try {
    return find_request(request_id);
  } catch (const StoreError&) {
    return std::nullopt;
  }
}

Json CommandMethods::encode_new_command(const Command& command) const {
  Json result = encode_valve_status(command);
  result["controller_seen"] = node_.has_heard_controller(command.destination);
  return result;
}

void CommandMethods::close_valves_in_doubt() {
  for (const ControllerStatus& controller : node_.list_controllers()) {
    if (!is_known_closed(controller.id)) unstored_close_ids_.insert(controller.id);
  }
  store_restore_closes();
}

void CommandMethods::store_restore_closes() {
  node_.commit_commands();  // A staged open replaces its controller's close.
  for (const NodeId id : std::exchange(unstored_close_ids_, {})) {
    // A close is sent even if it cannot be stored, and a revoked controller needs none.
    if (!node_.stage_valve_command(id, kCloseCommand, {}, {.is_automatic = true})) continue;
    store_.get_disk_loss_log().report_closed_valve(id);
    node_.get_staged_commands().await_commit([this, id](bool is_stored) {
      if (!is_stored) unstored_close_ids_.insert(id);
    });
  }
  node_.commit_commands();
  // Each attempt leaves another close in the queue.
  close_retry_at_ =
      std::chrono::steady_clock::now() + compute_backoff(1s, close_attempt_count_++, 24h);
}

bool CommandMethods::is_known_closed(NodeId controller) const {
  try {
    return is_closed_by_commands(store_, controller);
  } catch (const StoreError&) {
    return false;
  }
}

Json CommandMethods::cancel_valve_commands(Request& request) {
  const auto controller = request.take_required<NodeId>("controller");
  const std::string request_id = take_request_id(request);
  const CommandOrigin origin = take_command_origin(request);
  const std::string requester = take_requester(request);
  const auto command_id = request.take_optional<MessageId>("message_id");
  request.reject_unknown_fields();
  Json result{{"controller", controller}};
  if (command_id) result["message_id"] = client::format_message_id(*command_id);
  const Retry retry = find_retry(request_id);
  if (retry.cancelled_controller == controller) return mark_duplicate(result);
  if (retry.command || retry.cancelled_controller) throw make_id_conflict(request_id);
  // However late it is, a cancel that names its command can withdraw no other.
  if (command_id) {
    if (const auto staged = node_.stage_valve_cancel(controller, request_id, command_id, requester);
        !staged)
      throw RequestFailure(staged.error());
    return result;
  }
  order_.check_cancel(controller, origin);
  const bool may_withdraw_later_close =
      origin.issued_at &&
      order_.has_later_command(controller, CommandSequencer::Kind::kClose, origin) &&
      may_have_queued_valve_command(controller);
  order_.record_command(controller, CommandSequencer::Kind::kCancel, origin);
  if (const auto staged = node_.stage_valve_cancel(controller, request_id, {}, requester);
      !staged) {
    throw RequestFailure(staged.error());
  }
  if (may_withdraw_later_close) {
    if (const auto id =
            node_.stage_valve_command(controller, kCloseCommand, {}, {.requester = requester});
        !id)
      throw RequestFailure(id.error());
  }
  return result;
}

bool CommandMethods::may_have_queued_valve_command(NodeId controller) {
  node_.commit_commands();
  std::vector<Command> newest;
  return !try_store_access([&] { newest = store_.list_valve_commands(controller, 1); }) ||
         (!newest.empty() && newest.front().state == MessageState::kQueued);
}

Json CommandMethods::get_valve_status(Request& request) const {
  const auto controller = request.take_required<NodeId>("controller");
  const auto id = request.take_optional<MessageId>("message_id");
  request.reject_unknown_fields();
  return encode_valve(controller, id);
}

Json CommandMethods::encode_valve(NodeId controller, std::optional<MessageId> id) const {
  try {
    Json commands = Json::array();
    if (!id) {
      for (const Command& command :
           store_.list_valve_commands(controller, kListedValveCommandCount)) {
        commands.push_back(encode_valve_status(command));
      }
    } else if (const auto command = store_.find_command(controller, *id);
               command && command->kind == MessageKind::kValve) {
      commands.push_back(encode_valve_status(*command));
    }
    const ValveState state = node_.get_valve_state(controller);
    ValveToken token = node_.make_valve_token();
    token.version = state.version;
    Json valve_state = encode_valve_state(state);
    valve_state["version_token"] = format_valve_token(token);
    return {{"valve_state", valve_state}, {"commands", commands}};
  } catch (const DatabaseError& error) {
    throw RequestFailure(kStorageFailure, error.what());
  }
}

Json CommandMethods::read_version_token(const Request& request) const {
  request.reject_unknown_fields();
  return {{"version_token", format_valve_token(node_.make_valve_token())}};
}

Json CommandMethods::take_program_snapshot(const Request& request) {
  request.reject_unknown_fields();
  node_
      .commit_commands();  // The store then has each command that the token does not guard against.
  program_token_ = node_.make_valve_token();
  const Duration uptime = program_token_.read_at.time_since_epoch();
  return {{"version_token", format_valve_token(program_token_)},
          {"has_lost_events", store_.has_lost_valve_events()},
          {"boot_stream", program_token_.boot_stream},
          {"uptime_ms", std::chrono::floor<std::chrono::milliseconds>(uptime).count()}};
}

void CommandMethods::take_run_fields(Request& request, ValveAction action,
                                     OpenOrigin& origin) const {
  const auto elapsed_ms = request.take_optional<std::uint64_t>("run_elapsed_ms");
  origin.is_automatic = elapsed_ms.has_value();
  if (!elapsed_ms || action == ValveAction::kClose) return;
  // An open that a later snapshot has overtaken is unknown to the decisions made from that one.
  if (!origin.token || origin.token->read_at != program_token_.read_at) {
    throw RequestFailure(client::kVersionConflict,
                         "run_elapsed_ms requires the version_token of the last program_snapshot");
  }
  origin.run_start = origin.token->read_at -
                     std::chrono::milliseconds(std::min<std::uint64_t>(*elapsed_ms, UINT32_MAX));
}

Json CommandMethods::check_request_id(Request& request) {
  const Retry retry = find_retry(take_request_id(request));
  request.reject_unknown_fields();
  return {{"stored", retry.command || retry.cancelled_controller}};
}

}  // namespace fieldmesh::daemon
