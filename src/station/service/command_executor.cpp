#include "station/service/command_executor.h"

#include <spdlog/spdlog.h>

#include "station/service/pump_client.h"
#include "station/service/service_state.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxCommandIdBytes = 128;

Json parse_message_body(NodeId controller, daemon::Request& body) {
  const auto payload = body.take_required<ByteVector>("payload");
  if (payload.size() > kMaxPayloadBytes) throw daemon::RequestFailure(SendError::kPayloadTooLarge);
  return {{"method", "send"}, {"destination", controller}, {"payload", encode_hex(payload)}};
}

Json parse_valve_body(NodeId controller, daemon::Request& body) {
  const auto action = body.take_required<std::string>("action");
  if (action == "close") return {{"method", "valve_close"}, {"controller", controller}};
  if (action != "open") throw ServiceError(kBadRequest, "action must be open or close");

  const auto duration_s = body.take_required<std::uint64_t>("duration_s");
  Json request{{"method", "valve_open"}, {"controller", controller}, {"duration_s", duration_s}};
  for (const char* name : {"expiry_s", "expires_us"}) {
    if (const auto value = body.take_optional<std::uint64_t>(name)) request[name] = *value;
  }
  if (request.contains("expiry_s") && request.contains("expires_us")) {
    throw ServiceError(kBadRequest, "expiry_s and expires_us exclude each other");
  }
  return request;
}

/// Replaces `expires_us` with the `expiry_s` that the node takes.
void convert_absolute_expiry(Json& request) {
  if (!request.contains("expires_us")) return;
  const std::uint64_t expires_us = request.at("expires_us");
  const std::uint64_t now_us = client::to_microseconds(get_system_time());
  const std::uint64_t expiry_s = (std::max(expires_us, now_us) - now_us) / std::micro::den;
  if (expiry_s == 0) {
    throw ServiceError("expired", "expires_us is {}, and the pump's time is {}", expires_us,
                       now_us);
  }
  request.erase("expires_us");
  request["expiry_s"] = expiry_s;
}

/// A write that failed may still have reached the disk.
bool is_outcome_unknown(std::string_view error_code) {
  return error_code == client::kConnectionLost || error_code == client::kTimedOut ||
         error_code == daemon::kStorageFailure;
}

}  // namespace

Json CommandExecutor::execute_command(MessageKind kind, NodeId controller,
                                      const std::optional<std::string>& id, daemon::Request& body) {
  if (id && (id->empty() || id->size() > kMaxCommandIdBytes)) {
    throw ServiceError(kBadRequest, "id must have 1 to {} bytes", kMaxCommandIdBytes);
  }
  const Json request = kind == MessageKind::kValve ? parse_valve_body(controller, body)
                                                   : parse_message_body(controller, body);
  body.reject_unknown_fields();
  return id ? send_request_once(controller, *id, request) : send_request(controller, request);
}

// The id is stored before the node sees the request, so no crash can make a retry send it again.
Json CommandExecutor::send_request_once(NodeId controller, const std::string& id,
                                        const Json& request) {
  const std::scoped_lock lock(mutex_);
  ServiceState state(directory_);
  if (const auto record = state.find_command(id)) {
    if (record->request != request.dump()) {
      throw ServiceError("id_conflict", "id {:?} was already used for a different command", id);
    }
    if (record->response.empty()) {
      throw ServiceError("outcome_unknown",
                         "the first attempt with id {:?} was interrupted and may have been "
                         "executed; check, then use a new id",
                         id);
    }
    Json response = Json::parse(record->response);
    response["duplicate"] = true;
    return response;
  }

  state.save_command(id, {request.dump()});
  Json response;
  try {
    response = send_request(controller, request);
  } catch (const std::exception& exception) {
    if (!is_outcome_unknown(describe_exception(exception).code)) state.delete_command(id);
    throw;
  }
  try {
    state.save_command(id, {request.dump(), response.dump()});
  } catch (const DatabaseError& error) {
    // The command is in the outbox, so the client must not be told that it failed.
    spdlog::warn("cannot store a command's response: {}", error.what());
  }
  return response;
}

Json CommandExecutor::send_request(NodeId controller, Json request) {
  PumpClient pump(directory_);
  check_controller(controller, pump.get_greeting().node);
  convert_absolute_expiry(request);
  return pump.call_method(request);
}

// The node would queue a command for a mistyped id forever.
void CommandExecutor::check_controller(NodeId controller, NodeId pump_id) {
  const auto sites = sites_.get_snapshot().index;
  const Site* site = sites->find_site(controller);
  if (site && site->pump_id == pump_id) return;
  if (directory_.open_database().query_integer<bool>("SELECT 1 FROM controllers WHERE id = ?",
                                                     controller)) {
    return;
  }
  throw ServiceError("unknown_controller", "node {} is not a controller of pump {}", controller,
                     pump_id);
}

}  // namespace fieldmesh::station
