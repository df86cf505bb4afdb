#include "station/service/mqtt_session.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "station/service/reading_query.h"
#include "station/valve_json.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kBatchMessageCount = 200;
constexpr std::size_t kMaxCommandBytes = 4096;
constexpr std::chrono::milliseconds kPollInterval{100};
/// Bounds the rate of fsync calls.
constexpr std::chrono::seconds kSaveInterval{1};
/// Mosquitto acknowledges a message before writing it, so a new connection repeats the messages of
/// this last interval: twice the autosave_interval in packaging/config/mosquitto.conf.
constexpr std::chrono::seconds kBrokerWriteDelay{60};

MessageKind parse_command_kind(const std::string& name) {
  if (name == "down") return MessageKind::kApplication;
  if (name == "valve") return MessageKind::kValve;
  throw ServiceError(kBadRequest, "the topic must end in command/down or command/valve");
}

}  // namespace

MqttSession::MqttSession(StationContext& station, const BrokerOptions& broker,
                         const AccessToken& token)
    : station_(station),
      token_(token),
      pump_(station.directory),
      state_(station.directory),
      topic_prefix_(fmt::format("application/{}", pump_.get_greeting().node)),
      saved_cursor_(find_resume_cursor()),
      client_(broker, fmt::format("fieldmesh-pump-{}", pump_.get_greeting().node),
              make_state_message("offline")) {
  client_.subscribe_topics(topic_prefix_ + "/device/+/command/+");
  client_.publish_message(make_state_message("online"));
}

void MqttSession::exchange_messages() {
  for (const MqttMessage& message : client_.receive_messages(kPollInterval)) {
    // An empty message only deletes a retained one.
    if (!message.payload.empty()) handle_command(message);
  }
  if (client_.is_idle()) {
    is_established_ = true;
    acknowledged_cursor_ = sent_cursor_;
    publish_next_batch();
  }
  save_durable_position();
}

void MqttSession::save_durable_position() {
  const auto now = std::chrono::steady_clock::now();
  if (!acknowledgements_.empty() && now < acknowledgements_.back().time + kSaveInterval) return;
  acknowledgements_.push_back({now, acknowledged_cursor_});
  InboxCursor cursor = saved_cursor_;
  // The connection can outlive the broker by two keepalive intervals.
  const auto durable_time = now - kBrokerWriteDelay - 2 * MqttClient::kKeepaliveInterval;
  for (; acknowledgements_.front().time < durable_time; acknowledgements_.pop_front()) {
    cursor = acknowledgements_.front().cursor;
  }
  save_cursor(cursor);
}

void MqttSession::save_cursor(InboxCursor cursor) {
  if (cursor == saved_cursor_) return;
  state_.save_publish_position({pump_.get_greeting().boot, cursor});
  saved_cursor_ = cursor;
}

InboxCursor MqttSession::find_resume_cursor() {
  const PublishPosition saved = state_.load_publish_position().value_or(PublishPosition{});
  const InboxCursor cursor = pump_.translate_cursor(saved.boot, saved.cursor);
  // Keeps the saved boot among those that the node remembers.
  if (saved.boot != pump_.get_greeting().boot) {
    state_.save_publish_position({pump_.get_greeting().boot, cursor});
  }
  return cursor;
}

void MqttSession::publish_next_batch() {
  const std::vector<StoredMessage> batch = query_inbox(
      station_.directory.open_database(), {.after = sent_cursor_, .max_count = kBatchMessageCount});
  // Throws if the node has restarted, in which case `batch` may be from another history.
  pump_.get_status();
  const auto sites = station_.sites.get_snapshot().index;
  for (const StoredMessage& stored : batch) {
    publish_stored_message(stored, *sites);
    sent_cursor_ = stored.message.cursor;
  }
}

void MqttSession::publish_stored_message(const StoredMessage& stored, const SiteIndex& sites) {
  const InboxMessage& message = stored.message;
  const std::string device = fmt::to_string(message.source);
  if (message.kind != MessageKind::kValve) {
    const char* event = message.kind == MessageKind::kUnordered ? "unordered" : "up";
    return publish_event(device, event, encode_reading(stored, sites));
  }
  const auto report = parse_valve_report(message.payload);
  if (!report) return;
  const auto command =
      station_.directory.open_store().find_command(message.source, report->command_id);
  if (command) publish_event(device, "valve", encode_valve_status(*command));
}

void MqttSession::publish_event(std::string_view device, std::string_view event,
                                const Json& payload) {
  client_.publish_message({fmt::format("{}/device/{}/event/{}", topic_prefix_, device, event),
                           serialize_json(payload)});
}

void MqttSession::handle_command(const MqttMessage& message) {
  static const std::regex pattern(
      R"(application/\d{1,8}/device/([^/]{0,64})/command/([^/]{0,64}))");
  std::smatch levels;
  if (!std::regex_match(message.topic, levels, pattern)) return;
  Json response{{"id", nullptr}};
  try {
    if (message.payload.size() > kMaxCommandBytes) {
      throw ServiceError("body_too_large", "a command may have at most {} bytes", kMaxCommandBytes);
    }
    client::Request body(message.payload);
    const auto id = body.take_optional<std::string>("id");
    if (id) response["id"] = *id;
    if (message.is_retained) {
      throw ServiceError("retained_command", "a command must be published without the retain flag");
    }
    token_.check_candidate(body.take_optional<std::string>("token").value_or(""));
    const MessageKind kind = parse_command_kind(levels.str(2));
    const auto controller = parse_node_id(levels.str(1));
    if (!controller && (levels.str(1) != "group" || kind != MessageKind::kValve)) {
      throw ServiceError(kBadRequest,
                         "the topic's device must be a controller id, or group for valves");
    }
    Json result = controller ? station_.commands.execute_command(kind, *controller, id, body)
                             : station_.commands.execute_group_command(id, body);
    spdlog::info("{}: {}", message.topic, result.value("counts", result).dump());
    response["result"] = std::move(result);
  } catch (const std::exception& exception) {
    response["error"] = describe_exception(exception);
  }
  publish_event(levels.str(1), "response", response);
}

MqttMessage MqttSession::make_state_message(const char* state) const {
  return {topic_prefix_ + "/state/conn", state, /*is_retained=*/true};
}

}  // namespace fieldmesh::station
