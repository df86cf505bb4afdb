#include "station/service/command_executor.h"

#include "station/service/pump_client.h"

namespace fieldmesh::station {
namespace {

Json parse_message_body(NodeId controller, client::Request& body) {
  const auto payload = body.take_required<ByteVector>("payload");
  if (payload.size() > kMaxPayloadBytes) throw client::RequestFailure(SendError::kPayloadTooLarge);
  return {{"method", "send"}, {"destination", controller}, {"payload", encode_hex(payload)}};
}

Json parse_valve_body(NodeId controller, client::Request& body) {
  const auto action = body.take_required<std::string>("action");
  if (action == "close") return {{"method", "valve_close"}, {"controller", controller}};
  if (action != "open") throw ServiceError(kBadRequest, "action must be open or close");

  const auto duration_s = body.take_required<std::uint64_t>("duration_s");
  Json request{{"method", "valve_open"}, {"controller", controller}, {"duration_s", duration_s}};
  for (const char* name : {"expiry_s", "expires_us"}) {
    if (const auto value = body.take_optional<std::uint64_t>(name)) request[name] = *value;
  }
  return request;
}

}  // namespace

Json CommandExecutor::execute_command(MessageKind kind, NodeId controller,
                                      const std::optional<std::string>& id, client::Request& body) {
  Json request = kind == MessageKind::kValve ? parse_valve_body(controller, body)
                                             : parse_message_body(controller, body);
  body.reject_unknown_fields();
  if (id) request["request_id"] = *id;
  PumpClient pump(directory_);
  check_controller(controller, pump.get_greeting().node);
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
