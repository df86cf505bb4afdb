#include "station/command_executor.h"

#include "station/named_token.h"

namespace fieldmesh::station {
namespace {

/// An HTTP command that has waited for this long counts as delayed.
constexpr std::chrono::milliseconds kMinHttpDelay{100};

[[noreturn]] void throw_request_error(const client::RequestError& error) {
  throw ServiceError(error.code, "{}", error.message);
}

}  // namespace

Json CommandExecutor::execute_command(const StationCommand& command, const CommandSource& source) {
  check_token_scope(command, *sites_.get_snapshot().index);
  Json request = command.request;
  add_holder_name(command.holder, request);
  if (command.controller)
    return send_to_controller(*command.controller, std::move(request), &source);
  const std::scoped_lock lock(group_mutex_);
  return send_to_group(command.block, std::move(request), &source);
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
  request["channel_sequence"] = source.sequence;
}

}  // namespace fieldmesh::station
