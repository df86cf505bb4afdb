#include "station/service/command_executor.h"

namespace fieldmesh::station {
namespace {

/// An HTTP command that has waited for this long counts as delayed.
constexpr std::chrono::milliseconds kMinHttpDelay{100};

Json parse_message_body(NodeId controller, client::Request& body) {
  const auto payload = body.take_required<ByteVector>("payload");
  if (payload.size() > kMaxPayloadBytes) throw client::RequestFailure(SendError::kPayloadTooLarge);
  return {{"method", "send"}, {"destination", controller}, {"payload", encode_hex(payload)}};
}

Json parse_valve_body(client::Request& body) {
  const auto action = body.take_required<std::string>("action");
  if (action == "close" || action == "cancel" || action == "status") {
    return {{"method", "valve_" + action}};
  }
  if (action != "open")
    throw ServiceError(kBadRequest, "action must be open, close, cancel or status");

  const auto duration_s = body.take_required<std::uint64_t>("duration_s");
  Json request{{"method", "valve_open"}, {"duration_s", duration_s}};
  for (const char* name : {"expiry_s", "expires_us"}) {
    if (const auto value = body.take_optional<std::uint64_t>(name)) request[name] = *value;
  }
  return request;
}

/// A status changes nothing, so its `id` only labels the response.
void add_request_id(const std::optional<std::string>& id, Json& request) {
  if (id && request.at("method") != "valve_status") request["request_id"] = *id;
}

[[noreturn]] void throw_request_error(const client::RequestError& error) {
  throw ServiceError(error.code, "{}", error.message);
}

}  // namespace

Json CommandExecutor::execute_command(const CommandSource& source, MessageKind kind,
                                      NodeId controller, const std::optional<std::string>& id,
                                      client::Request& body) {
  Json request =
      kind == MessageKind::kValve ? parse_valve_body(body) : parse_message_body(controller, body);
  if (kind == MessageKind::kValve) request["controller"] = controller;
  body.reject_unknown_fields();
  add_request_id(id, request);
  return send_to_controller(controller, request, &source);
}

Json CommandExecutor::send_to_controller(NodeId controller, Json request,
                                         const CommandSource* source) {
  PumpClient pump(directory_);
  const auto sites = sites_.get_snapshot().index;
  pump.create_valve_client(sites->get_sites())
      .check_controller(controller, request)
      .or_else(throw_request_error);
  if (source) add_source(*source, pump, request);
  return pump.call_method(request);
}

Json CommandExecutor::execute_group_command(const CommandSource& source,
                                            const std::optional<std::string>& id,
                                            client::Request& body) {
  Json request = parse_valve_body(body);
  const auto block = body.take_optional<std::string>("block");
  const bool selects_all = body.take_optional<bool>("all").value_or(false);
  body.reject_unknown_fields();
  if (selects_all == block.has_value()) throw ServiceError(kBadRequest, "give either block or all");
  if (selects_all && request.at("method") == "valve_open") {
    throw ServiceError(kBadRequest, "an open needs a block, not all");
  }
  add_request_id(id, request);
  const std::scoped_lock lock(group_mutex_);
  return send_to_group(block, request, &source);
}

Json CommandExecutor::send_to_group(const std::optional<std::string>& block, Json request,
                                    const CommandSource* source) {
  PumpClient pump(directory_);
  const auto [sites, error] = sites_.get_snapshot();
  if (source) add_source(*source, pump, request);
  Json result = *pump.create_valve_client(sites->get_sites())
                     .send_to_group(block, request)
                     .or_else(throw_request_error);
  // An unreadable newer list may have further valves.
  if (error) result["has_site_list"] = false;
  return result;
}

void CommandExecutor::add_source(const CommandSource& source, const PumpClient& pump,
                                 Json& request) const {
  if (source.precedes_outage && request.at("method") == "valve_open") {
    throw ServiceError(client::kNotConnected,
                       "the open waited while the bridge was offline, and a later close may have "
                       "been discarded; repeat it if it still applies");
  }
  client::add_wait_time(source.issued, pump.get_accept_time(), request);
  if (!request.contains("waited_ms")) return;
  const bool is_delayed =
      source.channel == CommandChannel::kHttp
          ? pump.get_accept_time().latest - source.issued.latest >= kMinHttpDelay
          : source.is_delayed;
  request["undelayed"] = !is_delayed;
  CommandChannel channel = source.channel;
  if (channel == CommandChannel::kMqttBacklog) {
    if (request.at("method") == "valve_close") channel = CommandChannel::kMqtt;
  } else if (channel == CommandChannel::kMqttOvertaking && request.at("method") == "valve_open") {
    channel = CommandChannel::kMqtt;
  }
  if (channel != CommandChannel::kHttp && channel != CommandChannel::kMqtt &&
      request.at("method") == "valve_cancel") {
    channel = CommandChannel::kMqttBacklogCancel;
  }
  request["channel"] = first_channel_id_ + to_underlying(channel);
}

}  // namespace fieldmesh::station
