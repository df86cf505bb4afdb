#include "station/command_parser.h"

namespace fieldmesh::station {
namespace {

Json parse_message_body(NodeId controller, client::Request& body) {
  const auto payload = body.take_required<ByteVector>("payload");
  if (payload.size() > kMaxPayloadBytes) throw client::RequestFailure(SendError::kPayloadTooLarge);
  return {{"method", "send"}, {"destination", controller}, {"payload", encode_hex(payload)}};
}

Json parse_valve_body(client::Request& body) {
  const auto action = body.take_required<std::string>("action");
  if (action != "open" && action != "close" && action != "cancel" && action != "status")
    throw ServiceError(kBadRequest, "action must be open, close, cancel or status");
  Json request{{"method", "valve_" + action}};
  if (action == "open" || action == "close") {
    if (const auto version = body.take_optional<std::string>("if_version"))
      request["if_version"] = *version;
  } else if (const auto id = body.take_optional<MessageId>("message_id")) {
    request["message_id"] = client::format_message_id(*id);
  }
  if (action != "open") return request;
  request["duration_s"] = body.take_required<std::uint64_t>("duration_s");
  for (const char* name : {"expiry_s", "expires_us"}) {
    if (const auto value = body.take_optional<std::uint64_t>(name)) request[name] = *value;
  }
  return request;
}

client::ValveGroup parse_group(const Json& request, client::Request& body) {
  auto block = body.take_optional<std::string>("block");
  const bool selects_all = body.take_optional<bool>("all").value_or(false);
  body.reject_unknown_fields();
  if (selects_all == block.has_value()) throw ServiceError(kBadRequest, "give either block or all");
  if (selects_all && request.at("method") == "valve_open") {
    throw ServiceError(kBadRequest, "an open needs a block, not all");
  }
  return block;
}

}  // namespace

StationCommand parse_command(MessageKind kind, std::optional<NodeId> controller,
                             const std::optional<std::string>& id, client::Request& body) {
  StationCommand command{.controller = controller};
  if (controller && kind != MessageKind::kValve) {
    command.request = parse_message_body(*controller, body);
  } else {
    command.request = parse_valve_body(body);
    if (controller) command.request["controller"] = *controller;
  }
  if (!controller) command.block = parse_group(command.request, body);
  body.reject_unknown_fields();
  // A status changes nothing, so its `id` only labels the response.
  if (id && command.request.at("method") != "valve_status") command.request["request_id"] = *id;
  return command;
}

}  // namespace fieldmesh::station
