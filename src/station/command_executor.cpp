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
  Json request = command.request;
  add_holder_name(command.holder, request);
  if (command.controller) {
    check_token_scope(command, *sites_.get_loaded_index());
    return send_to_controller(*command.controller, std::move(request), &source);
  }
  const SiteListCache::Snapshot sites = select_site_list(command.block, request);
  check_token_scope(command, *sites.index);
  const std::scoped_lock lock(group_mutex_);
  return send_to_members(command.block, sites, std::move(request), &source);
}

SiteListCache::Snapshot CommandExecutor::select_site_list(const std::optional<std::string>& block,
                                                          const Json& request) {
  if (auto snapshot = sites_.try_get_snapshot()) return *std::move(snapshot);
  if (request.at("method") == "valve_close") {
    auto index = sites_.get_loaded_index();
    if (client::select_group_sites(block, index->get_sites()))
      return {std::move(index), "a newer site list is being loaded"};
  }
  return sites_.get_snapshot();
}

Json CommandExecutor::send_to_controller(NodeId controller, Json request,
                                         const CommandSource* source) {
  PumpClient pump(directory_);
  const auto sites = sites_.get_loaded_index();
  pump.create_valve_client(sites->get_sites())
      .check_controller(controller, request)
      .or_else(throw_request_error);
  if (source) add_source(*source, pump, request);
  return pump.call_method(request);
}

Json CommandExecutor::send_to_group(const std::optional<std::string>& block, Json request) {
  return send_to_members(block, sites_.get_snapshot(), std::move(request), nullptr);
}

Json CommandExecutor::send_to_members(const std::optional<std::string>& block,
                                      const SiteListCache::Snapshot& site_list, Json request,
                                      const CommandSource* source) const {
  PumpClient pump(directory_);
  const auto& [sites, error] = site_list;
  if (source) add_source(*source, pump, request);
  Json result = *pump.create_valve_client(sites->get_sites())
                     .send_to_group(block, request)
                     .or_else(throw_request_error);
  // A newer list that is unreadable or still being loaded may have further valves.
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
