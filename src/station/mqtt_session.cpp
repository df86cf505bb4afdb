#include "station/mqtt_session.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <sstream>
#include <utility>

#include "crypto/host_crypto.h"
#include "pump_store/valve_changes.h"
#include "pump_store/valve_json.h"
#include "station/reading_query.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kBatchMessageCount = 200;
constexpr std::chrono::milliseconds kPollInterval{100};
constexpr std::chrono::milliseconds kGroupPollInterval{5};
constexpr std::chrono::seconds kRetryInterval{1};
/// Commands leave the thread to readings after this time.
constexpr std::chrono::milliseconds kCommandTimeSlice{50};
/// Three commands for each controller of a full pump.
constexpr std::size_t kMaxQueuedCount = 10'000;

SteadyTime get_steady_time() { return std::chrono::steady_clock::now(); }

template <typename T>
void push_bounded(std::deque<T>& queue, T item, std::string_view item_name) {
  if (queue.size() >= kMaxQueuedCount) {
    spdlog::warn("{} {}s are waiting; discarding the oldest", kMaxQueuedCount, item_name);
    queue.pop_front();
  }
  queue.push_back(std::move(item));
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
  if (!pump_ && state.payload != "offline") publish_state("offline");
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
  for (MqttCommand& command : commands_) command.mark_outage();
  client_.subscribe_topics(get_command_filter());
  online_packet_ = publish_state("online");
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
  publish_state("offline");
  return false;
}

std::optional<std::string> MqttSession::get_error() const {
  for (const auto* error : {&error_, &event_refusal_, &response_refusal_, &state_refusal_}) {
    if (*error) return *error;
  }
  return alarms_.get_refusal();
}

std::string MqttSession::get_command_filter() const {
  return topic_prefix_ + "/device/+/command/+";
}

void MqttSession::exchange_messages() {
  const bool has_work = find_next_command() != commands_.end() ||
                        (pump_ && events_.empty() && get_steady_time() >= poll_time_);
  const auto timeout = group_response_.valid() ? kGroupPollInterval : kPollInterval;
  for (const MqttMessage& message : client_.receive_messages(has_work ? 0ms : timeout)) {
    // A publisher repeats a command that gets no response.
    if (auto command = MqttCommand::parse_message(message, station_.commands.allocate_sequence()))
      push_bounded(commands_, *std::move(command), "command");
  }
  if (group_response_.valid() && group_response_.wait_for(0s) == std::future_status::ready)
    queue_response(group_response_.get());
  record_progress();
  if (!pump_) {
    publish_queued_messages();
    // A later acknowledgement would advance the position by a cursor of the previous boot.
    if (sent_events_.empty() && !unsubscribe_packet_ && get_steady_time() >= poll_time_)
      connect_to_pump();
    return;
  }
  if (find_next_command() != commands_.end() && check_pump_connection()) execute_commands();
  if (pump_ && events_.empty() && get_steady_time() >= poll_time_) load_events();
  publish_queued_messages();
}

std::deque<MqttCommand>::iterator MqttSession::find_next_command() {
  if (!pump_) return commands_.end();
  // The broker may have ended the connection and published `offline`, or a group's response may
  // still occupy the link.
  const bool is_broker_silent =
      get_steady_time() - client_.get_confirmed_time() >= client_.get_keepalive_interval();
  return is_broker_silent || group_response_.valid()
             ? std::ranges::find_if(commands_, &MqttCommand::is_single_close)
             : commands_.begin();
}

void MqttSession::execute_commands() {
  const SteadyTime end = get_steady_time() + kCommandTimeSlice;
  for (auto next = find_next_command(); next != commands_.end() && get_steady_time() < end;
       next = find_next_command()) {
    if (next->is_group()) {
      group_response_ =
          std::async(std::launch::async, &MqttCommand::execute_command, std::move(*next),
                     std::ref(station_.commands), std::cref(token_));
    } else {
      queue_response(next->execute_command(station_.commands, token_));
    }
    commands_.erase(next);
  }
}

void MqttSession::queue_response(MqttMessage response) {
  std::erase_if(responses_, std::bind_front(is_repeated_response, std::cref(response)));
  push_bounded(responses_, std::move(response), "response");
}

void MqttSession::record_progress() {
  progress_.record_confirmation(client_.get_confirmed_time(), get_steady_time());
  if (online_packet_ && client_.is_acknowledged(*online_packet_)) {
    state_refusal_ = client_.find_refusal(*online_packet_);
    if (state_refusal_) *state_refusal_ += "; readings and commands run";
    online_packet_.reset();
  }
  if (unsubscribe_packet_ && client_.is_acknowledged(*unsubscribe_packet_))
    unsubscribe_packet_.reset();
  for (; !sent_events_.empty(); sent_events_.pop_front()) {
    const auto& [cursor, change_serial, packet, publication, is_probe, sent_at] =
        sent_events_.front();
    if (packet && !client_.is_acknowledged(*packet)) break;
    if (packet) event_refusal_.reset();
    has_event_answer_ = has_event_answer_ || packet;
    if (const auto refusal = packet ? client_.find_refusal(*packet) : std::nullopt) {
      handle_event_refusal(*refusal);
      break;
    }
    if (const SteadyTime now = get_steady_time(); packet)
      acceptance_.record_acceptance(publication, is_probe ? now - sent_at : 0s, now);
    progress_.record_acknowledgement(cursor, change_serial);
  }
  // A broker need not state its limit on payloads.
  for (; !sent_responses_.empty() && client_.is_acknowledged(sent_responses_.front().packet);
       sent_responses_.pop_front()) {
    auto& [response, packet] = sent_responses_.front();
    const auto refusal = client_.find_refusal(packet);
    if (refusal && shorten_response(response)) {
      responses_.push_front(std::move(response));
    } else if (refusal) {
      response_refusal_ = *refusal + "; commands run, but get no response";
    } else {
      response_refusal_.reset();
    }
  }
}

void MqttSession::handle_event_refusal(const std::string& reason) {
  event_refusal_ = reason + "; readings and valve events wait, but commands run";
  events_.clear();
  sent_events_.clear();
  acceptance_ = {};
  loaded_cursor_ = progress_.get_position().acknowledged_cursor;
  loaded_change_serial_ = progress_.get_position().acknowledged_change_serial;
  poll_time_ = get_steady_time() + kRetryInterval;
}

void MqttSession::load_events() {
  // Events need the current site list, and this thread also executes the commands.
  if (!station_.sites.try_get_snapshot()) {
    poll_time_ = get_steady_time() + kPollInterval;
    return;
  }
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
  const auto codecs = batch.empty() ? nullptr : station_.codecs.get_snapshot().codecs;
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
    events_.push_back({stored.message.cursor, loaded_change_serial_,
                       encode_event(database, stored, *sites, *codecs)});
    loaded_cursor_ = stored.message.cursor;
  }
  append_changes_before(InboxCursor{UINT64_MAX});
}

std::optional<MqttMessage> MqttSession::encode_event(const Database& database,
                                                     const StoredMessage& stored,
                                                     const SiteIndex& sites,
                                                     const CodecSet& codecs) const {
  const InboxMessage& message = stored.message;
  const std::string device = fmt::to_string(message.source);
  if (message.kind != MessageKind::kValve) {
    const char* event = message.kind == MessageKind::kUnordered ? "unordered" : "up";
    if (message.kind == MessageKind::kStandby) event = "standby";
    Json reading = encode_reading(stored, sites);
    codecs.add_values(message, reading);
    return make_event(device, event, reading);
  }
  const auto report = parse_valve_report(message.payload);
  if (!report) return std::nullopt;
  const auto command =
      station_.directory.open_store().find_command(message.source, report->command_id);
  if (command && is_report_redundant(database, *report, *command)) return std::nullopt;
  return make_event(
      device, "valve",
      command ? encode_valve_status(*command) : encode_unknown_command(stored, *report));
}

// Responses and events alternate, so neither can starve the other.
void MqttSession::publish_queued_messages() {
  publish_checkpoint();
  alarms_.publish_alarms();
  const auto has_due_response = [this] {
    return !responses_.empty() &&
           responses_.front().backlog_end <= client_.get_earliest_arrival_time();
  };
  while (client_.has_send_quota() && (has_due_response() || can_publish_event())) {
    const bool is_response = has_due_response() && (!can_publish_event() || is_response_next_);
    if (is_response) {
      publish_next_response();
    } else {
      publish_next_event();
    }
    is_response_next_ = !is_response;
  }
}

// No event overtakes one that may be refused. An oversized one waits for those before it.
bool MqttSession::can_publish_event() const {
  if (events_.empty()) return false;
  const std::optional<MqttMessage>& message = events_.front().message;
  return sent_events_.empty() ||
         (!sent_events_.back().is_probe && (!message || client_.fits_packet_limit(*message)));
}

void MqttSession::publish_next_event() {
  const auto& [cursor, change_serial, message] = events_.front();
  if (message && !client_.fits_packet_limit(*message))
    return handle_event_refusal(client_.describe_excess_size(*message));
  SentEvent& sent = sent_events_.emplace_back(SentEvent{cursor, change_serial});
  if (message) {
    sent.publication = {message->topic, message->payload.size()};
    sent.sent_at = get_steady_time();
    sent.is_probe = acceptance_.may_be_refused(sent.publication, sent.sent_at);
    sent.packet = client_.publish_message(*message, /*is_optional=*/true);
  }
  events_.pop_front();
}

void MqttSession::publish_next_response() {
  MqttMessage response = std::move(responses_.front());
  responses_.pop_front();
  while (!client_.fits_packet_limit(response)) {
    if (shorten_response(response)) continue;
    response_refusal_ = client_.describe_excess_size(response);
    return;
  }
  const PacketId packet = client_.publish_message(response, /*is_optional=*/true);
  sent_responses_.push_back({std::move(response), packet});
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

PacketId MqttSession::publish_state(const char* state) {
  return client_.publish_message(make_state_message(state), /*is_optional=*/true);
}

MqttMessage MqttSession::make_state_message(const char* state) const {
  return {topic_prefix_ + "/state/conn", state, /*is_retained=*/true,
          fmt::to_string(to_underlying(id_))};
}

}  // namespace fieldmesh::station
