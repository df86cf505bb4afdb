#include "station/mqtt_command.h"

#include <spdlog/spdlog.h>

#include <regex>

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxCommandBytes = 4096;
constexpr std::size_t kMaxRepeatedResponseBytes = 16'384;
/// These tell whether a command has succeeded.
constexpr std::array<std::string_view, 4> kRequiredResponseFields{"code", "state", "counts",
                                                                  "has_site_list"};

CommandChannel select_channel(const MqttMessage& message) {
  if (message.is_from_backlog) return CommandChannel::kMqttBacklog;
  // The broker may have stalled too while this process was busy.
  return message.is_delayed ? CommandChannel::kMqttOvertaking : CommandChannel::kMqtt;
}

MessageKind parse_command_kind(const std::string& name) {
  if (name == "down") return MessageKind::kApplication;
  if (name == "valve") return MessageKind::kValve;
  throw ServiceError(kBadRequest, "the topic must end in command/down or command/valve");
}

/// Returns the text of a large result up to the end of its `id`, or else an empty string.
std::string_view get_large_result_prefix(std::string_view payload) {
  if (payload.size() <= kMaxRepeatedResponseBytes || payload.starts_with(R"({"id":null)"))
    return {};
  return payload.substr(0, payload.find(R"(","result":)"));
}

}  // namespace

std::optional<MqttCommand> MqttCommand::parse_message(const MqttMessage& message,
                                                      std::uint64_t sequence) {
  static const std::regex pattern(
      R"((application/\d{1,8}/device/([^/]{0,64}))/command/([^/]{0,64}))");
  std::smatch levels;
  // An empty message only deletes a retained one.
  if (message.payload.empty() || !std::regex_match(message.topic, levels, pattern))
    return std::nullopt;
  MqttCommand command;
  command.topic_ = message.topic;
  command.response_topic_ = levels.str(1) + "/event/response";
  command.source_ = {select_channel(message),
                     {message.earliest_time, message.latest_time},
                     sequence,
                     message.is_delayed};
  command.backlog_end_ = message.backlog_end;
  try {
    command.parse_payload(message, levels.str(2), levels.str(3));
  } catch (const std::exception& exception) {
    command.error_ = describe_exception(exception);
  }
  return command;
}

void MqttCommand::parse_payload(const MqttMessage& message, const std::string& device,
                                const std::string& name) {
  if (message.payload.size() > kMaxCommandBytes) {
    throw ServiceError("body_too_large", "a command may have at most {} bytes", kMaxCommandBytes);
  }
  client::Request body(message.payload);
  id_ = body.take_optional<std::string>("id");
  if (message.is_retained) {
    throw ServiceError("retained_command", "a command must be published without the retain flag");
  }
  token_ = body.take_optional<std::string>("token").value_or("");
  const MessageKind kind = parse_command_kind(name);
  const auto controller = parse_node_id(device);
  if (!controller && (device != "group" || kind != MessageKind::kValve)) {
    throw ServiceError(kBadRequest,
                       "the topic's device must be a controller id, or group for valves");
  }
  command_ = parse_command(kind, controller, id_, body);
}

MqttMessage MqttCommand::execute_command(CommandExecutor& executor,
                                         const AccessToken& token) const {
  Json response{{"id", id_ ? Json(*id_) : Json()}};
  try {
    const TokenHolder holder = token_ ? token.check_candidate(*token_) : TokenHolder{};
    if (!command_) throw ServiceError(error_.code, "{}", error_.message);
    StationCommand command = *command_;
    command.holder = holder;
    Json result = executor.execute_command(command, source_);
    spdlog::info("{}: {}", topic_, (result.contains("counts") ? result["counts"] : result).dump());
    response["result"] = std::move(result);
  } catch (const std::exception& exception) {
    response["error"] = describe_exception(exception);
  }
  return {
      .topic = response_topic_, .payload = serialize_json(response), .backlog_end = backlog_end_};
}

bool is_repeated_response(const MqttMessage& response, const MqttMessage& other) {
  const std::string_view prefix = get_large_result_prefix(response.payload);
  return !prefix.empty() && response.topic == other.topic &&
         prefix == get_large_result_prefix(other.payload);
}

bool shorten_response(MqttMessage& response) {
  Json document = Json::parse(response.payload);
  Json& body = document.at(document.contains("result") ? "result" : "error");
  std::pair<std::size_t, std::string> largest;
  for (const auto& [name, value] : body.items()) {
    if (std::ranges::count(kRequiredResponseFields, name) == 0)
      largest = std::max(largest, {name.size() + value.dump().size(), name});
  }
  if (body.erase(largest.second) == 0) return false;
  document["truncated"] = true;
  response.payload = document.dump();
  return true;
}

}  // namespace fieldmesh::station
