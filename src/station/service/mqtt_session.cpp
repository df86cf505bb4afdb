#include "station/service/mqtt_session.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <regex>
#include <sstream>
#include <utility>

#include "crypto/host_crypto.h"
#include "station/service/reading_query.h"
#include "station/valve_changes.h"
#include "station/valve_json.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kBatchMessageCount = 200;
constexpr std::size_t kMaxCommandBytes = 4096;
/// A larger response, which only a group has, replaces a waiting one to the same id.
constexpr std::size_t kMaxRepeatedResponseBytes = 16'384;
constexpr std::chrono::milliseconds kPollInterval{100};
constexpr std::chrono::seconds kRetryInterval{1};
/// Commands leave the thread to readings after this time.
constexpr std::chrono::milliseconds kCommandTimeSlice{50};
/// Three commands for each controller of a full pump.
constexpr std::size_t kMaxQueuedCount = 10'000;

SteadyTime get_steady_time() { return std::chrono::steady_clock::now(); }

void push_bounded(std::deque<MqttMessage>& queue, MqttMessage message) {
  if (queue.size() == kMaxQueuedCount) {
    spdlog::warn("{} messages are waiting; discarding the oldest, of {}", kMaxQueuedCount,
                 queue.front().topic);
    queue.pop_front();
  }
  queue.push_back(std::move(message));
}

ConnectionId generate_connection_id() {
  return ConnectionId{Reader(SystemEntropy().generate_array<Bytes<8>>()).read_u64()};
}

std::optional<ConnectionId> parse_connection_id(std::string_view text) {
  std::uint64_t id = 0;
  if (std::from_chars(text.begin(), text.end(), id).ec != std::errc{}) return std::nullopt;
  return ConnectionId{id};
}

std::string format_checkpoint(const PublishCheckpoint& checkpoint) {
  return fmt::format("{} {} {}", to_underlying(checkpoint.boot), to_underlying(checkpoint.cursor),
                     checkpoint.change_serial);
}

/// Returns the start of the inbox if `text` is malformed.
PublishCheckpoint parse_checkpoint(const std::string& text) {
  std::uint64_t boot = 0;
  std::uint64_t cursor = 0;
  std::uint64_t change_serial = 0;
  if (!(std::istringstream(text) >> boot >> cursor >> change_serial)) return {};
  return {client::BootId{boot}, InboxCursor{cursor}, change_serial};
}

/// Has only what the report itself says.
Json encode_unknown_command(const StoredMessage& stored, const ValveReport& report) {
  Json status = encode_valve_status({.destination = stored.message.source,
                                     .id = report.command_id,
                                     .kind = MessageKind::kValve,
                                     .state = MessageState::kAcknowledged,
                                     .valve_outcome = report.outcome,
                                     .updated_at = stored.received_at});
  status["action"] = report.action == ValveAction::kOpen ? "open" : "close";
  for (const char* name : {"duration_s", "created_us", "expires_us"}) status[name] = nullptr;
  return status;
}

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

}  // namespace

MqttSession::MqttSession(StationContext& station, const BrokerOptions& broker,
                         const AccessToken& token, PublishProgress& progress)
    : station_(station),
      token_(token),
      progress_(progress),
      pump_id_(unwrap_result(station.directory.read_pump_id())),
      topic_prefix_(fmt::format("application/{}", pump_id_)),
      checkpoint_topic_(fmt::format("fieldmesh/{}/checkpoint", pump_id_)),
      id_(generate_connection_id()),
      client_(broker, fmt::format("fieldmesh-pump-{}", pump_id_), make_state_message("offline")) {
  std::map<std::string, MqttMessage> retained = read_retained_messages();
  const MqttMessage& state = retained[make_state_message("").topic];
  checkpoint_ = parse_checkpoint(retained[checkpoint_topic_].payload);
  progress_.start_connection(id_, parse_connection_id(state.connection), checkpoint_);
  connect_to_pump();
  // A broker that has crashed restores `online`, but not the will that would have replaced it.
  if (!pump_ && state.payload != "offline") client_.publish_message(make_state_message("offline"));
}

std::map<std::string, MqttMessage> MqttSession::read_retained_messages() {
  PacketId last{};
  for (const std::string& topic : {make_state_message("").topic, checkpoint_topic_}) {
    client_.subscribe_topics(topic, /*is_optional=*/true);
    last = client_.unsubscribe_topics(topic);
  }
  std::map<std::string, MqttMessage> retained;
  while (!client_.is_acknowledged(last)) {
    for (const MqttMessage& message : client_.receive_messages(kPollInterval))
      retained[message.topic] = message;
  }
  return retained;
}

void MqttSession::connect_to_pump() {
  try {
    const PublishPosition& position = progress_.get_position();
    pump_.emplace(station_.directory);
    loaded_cursor_ = pump_->translate_cursor(position.boot, position.acknowledged_cursor);
  } catch (const ServiceError& error) {
    pump_.reset();
    error_ = error.what();
    poll_time_ = get_steady_time() + kRetryInterval;
    return;
  }
  if (pump_->get_greeting().node != pump_id_) {
    throw ServiceError(kInternalError, "the node is no longer pump {}", pump_id_);
  }
  error_.reset();
  progress_.change_boot(pump_->get_greeting().boot, loaded_cursor_);
  loaded_change_serial_ = progress_.get_position().acknowledged_change_serial;
  for (MqttMessage& command : commands_) command.precedes_outage = true;
  client_.subscribe_topics(get_command_filter());
  online_packet_ = client_.publish_message(make_state_message("online"));
}

bool MqttSession::check_pump_connection() {
  try {
    pump_.value().get_status();
    return true;
  } catch (const ServiceError& error) {
    error_ = error.what();
  }
  pump_.reset();
  poll_time_ = get_steady_time() + kRetryInterval;
  // If the node has restarted, the events may be from another history.
  events_.clear();
  // In this order, so that no command is received that was published after `offline`.
  unsubscribe_packet_ = client_.unsubscribe_topics(get_command_filter());
  client_.publish_message(make_state_message("offline"));
  return false;
}

std::string MqttSession::get_command_filter() const {
  return topic_prefix_ + "/device/+/command/+";
}

void MqttSession::exchange_messages() {
  const bool has_work =
      can_execute_command() || (pump_ && events_.empty() && get_steady_time() >= poll_time_);
  for (MqttMessage& message : client_.receive_messages(has_work ? 0ms : kPollInterval)) {
    // An empty message only deletes a retained one.
    if (message.payload.empty()) continue;
    if (message.payload.size() > kMaxCommandBytes)
      message.payload = message.payload.substr(0, kMaxCommandBytes + 1);
    // A publisher repeats a command that gets no response.
    push_bounded(commands_, std::move(message));
  }
  record_progress();
  if (!pump_) {
    publish_queued_messages();
    // A later acknowledgement would advance the position by a cursor of the previous boot.
    if (sent_events_.empty() && !unsubscribe_packet_ && get_steady_time() >= poll_time_)
      connect_to_pump();
    return;
  }
  if (can_execute_command() && check_pump_connection()) {
    for (const SteadyTime end = get_steady_time() + kCommandTimeSlice;
         can_execute_command() && get_steady_time() < end; commands_.pop_front()) {
      handle_command(commands_.front());
    }
  }
  if (pump_ && events_.empty() && get_steady_time() >= poll_time_) load_events();
  publish_queued_messages();
}

// After a longer silence, the broker may have ended the connection and published `offline`.
bool MqttSession::can_execute_command() const {
  return pump_ && !commands_.empty() &&
         get_steady_time() - client_.get_confirmed_time() < MqttClient::kKeepaliveInterval;
}

void MqttSession::record_progress() {
  progress_.record_confirmation(client_.get_confirmed_time(), get_steady_time());
  if (online_packet_ && client_.is_acknowledged(*online_packet_)) online_packet_.reset();
  if (unsubscribe_packet_ && client_.is_acknowledged(*unsubscribe_packet_))
    unsubscribe_packet_.reset();
  for (; !sent_events_.empty(); sent_events_.pop_front()) {
    const auto& [cursor, change_serial, packet] = sent_events_.front();
    if (packet && !client_.is_acknowledged(*packet)) break;
    progress_.record_acknowledgement(cursor, change_serial);
  }
}

void MqttSession::load_events() {
  try {
    const InboxCursor last_cursor = station_.directory.open_store().get_last_inbox_cursor();
    const Database database = station_.directory.open_database();
    std::vector<StoredMessage> batch =
        query_inbox(database, {.after = loaded_cursor_, .max_count = kBatchMessageCount});
    append_events(database, batch, batch.empty() ? last_cursor : batch.back().message.cursor);
    error_.reset();
    if (events_.size() < kBatchMessageCount) poll_time_ = get_steady_time() + kPollInterval;
  } catch (const DatabaseError& error) {
    // Commands continue, because a close needs no readable database.
    error_ = error.what();
    poll_time_ = get_steady_time() + kRetryInterval;
  }
  check_pump_connection();
}

void MqttSession::append_events(const Database& database, std::vector<StoredMessage>& batch,
                                InboxCursor last) {
  const auto changes = query_valve_changes(database, loaded_change_serial_, loaded_cursor_, last,
                                           kBatchMessageCount);
  // Each change precedes the next message, because a later query starts at that message's cursor.
  if (changes.size() == kBatchMessageCount) {
    std::erase_if(batch, [&](const StoredMessage& stored) {
      return stored.message.cursor > changes.back().after_cursor;
    });
  }
  const auto sites = station_.sites.get_snapshot().index;
  auto change = changes.begin();
  const auto append_changes_before = [&](InboxCursor cursor) {
    for (; change != changes.end() && change->after_cursor < cursor; ++change) {
      const auto command =
          station_.directory.open_store().find_command(change->controller, change->command_id);
      Event& event = events_.emplace_back(Event{loaded_cursor_, change->serial});
      if (command)
        event.message =
            make_event(fmt::to_string(change->controller), "valve", encode_valve_status(*command));
      loaded_change_serial_ = change->serial;
    }
  };
  for (StoredMessage& stored : batch) {
    append_changes_before(stored.message.cursor);
    bound_send_time(database, *sites, stored);
    events_.push_back({stored.message.cursor, loaded_change_serial_, encode_event(stored, *sites)});
    loaded_cursor_ = stored.message.cursor;
  }
  append_changes_before(InboxCursor{UINT64_MAX});
}

std::optional<MqttMessage> MqttSession::encode_event(const StoredMessage& stored,
                                                     const SiteIndex& sites) const {
  const InboxMessage& message = stored.message;
  const std::string device = fmt::to_string(message.source);
  if (message.kind != MessageKind::kValve) {
    const char* event = message.kind == MessageKind::kUnordered ? "unordered" : "up";
    return make_event(device, event, encode_reading(stored, sites));
  }
  const auto report = parse_valve_report(message.payload);
  if (!report) return std::nullopt;
  const auto command =
      station_.directory.open_store().find_command(message.source, report->command_id);
  return make_event(
      device, "valve",
      command ? encode_valve_status(*command) : encode_unknown_command(stored, *report));
}

// Responses and events alternate, so neither can starve the other.
void MqttSession::publish_queued_messages() {
  publish_checkpoint();
  const auto has_due_response = [this] {
    return !responses_.empty() &&
           responses_.front().backlog_end <= client_.get_earliest_arrival_time();
  };
  while (client_.has_send_quota() && (has_due_response() || !events_.empty())) {
    if (has_due_response() && (events_.empty() || is_response_next_)) {
      client_.publish_message(responses_.front());
      responses_.pop_front();
      is_response_next_ = false;
    } else {
      const auto& [cursor, change_serial, message] = events_.front();
      sent_events_.push_back(
          {cursor, change_serial,
           message ? std::optional(client_.publish_message(*message)) : std::nullopt});
      events_.pop_front();
      is_response_next_ = true;
    }
  }
}

void MqttSession::publish_checkpoint() {
  if (checkpoint_packet_ && client_.is_acknowledged(*checkpoint_packet_))
    checkpoint_packet_.reset();
  if (checkpoint_packet_ || checkpoint_ == progress_.get_checkpoint() ||
      get_steady_time() < next_checkpoint_time_ || !client_.has_send_quota()) {
    return;
  }
  checkpoint_ = progress_.get_checkpoint();
  // If the access list denies it, an aborted attempt only repeats readings.
  checkpoint_packet_ = client_.publish_message(
      {checkpoint_topic_, format_checkpoint(checkpoint_), /*is_retained=*/true},
      /*is_optional=*/true);
  next_checkpoint_time_ = get_steady_time() + kPollInterval;
}

MqttMessage MqttSession::make_event(std::string_view device, std::string_view event,
                                    const Json& payload) const {
  return {fmt::format("{}/device/{}/event/{}", topic_prefix_, device, event),
          serialize_json(payload)};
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
    const CommandSource source{select_channel(message),
                               {message.earliest_time, message.latest_time},
                               message.is_delayed,
                               message.precedes_outage};
    Json result = controller
                      ? station_.commands.execute_command(source, kind, *controller, id, body)
                      : station_.commands.execute_group_command(source, id, body);
    spdlog::info("{}: {}", message.topic, result.value("counts", result).dump());
    response["result"] = std::move(result);
  } catch (const std::exception& exception) {
    response["error"] = describe_exception(exception);
  }
  MqttMessage event = make_event(levels.str(1), "response", response);
  event.backlog_end = message.backlog_end;
  if (event.payload.size() > kMaxRepeatedResponseBytes && !response.at("id").is_null()) {
    const std::string prefix =
        fmt::format(R"({{"id":{},"result":)", serialize_json(response.at("id")));
    std::erase_if(responses_, [&](const MqttMessage& queued) {
      return queued.topic == event.topic && queued.payload.size() > kMaxRepeatedResponseBytes &&
             queued.payload.starts_with(prefix);
    });
  }
  push_bounded(responses_, std::move(event));
}

MqttMessage MqttSession::make_state_message(const char* state) const {
  return {topic_prefix_ + "/state/conn", state, /*is_retained=*/true,
          fmt::to_string(to_underlying(id_))};
}

}  // namespace fieldmesh::station
