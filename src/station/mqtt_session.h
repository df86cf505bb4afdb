#pragma once

#include <deque>
#include <future>

#include "pump_store/inbox_query.h"
#include "station/acceptance_tracker.h"
#include "station/alarm_publisher.h"
#include "station/mqtt_command.h"
#include "station/publish_progress.h"
#include "station/pump_client.h"
#include "station/station_context.h"

namespace fieldmesh::station {

/// Relays between one connection to the broker and the node, for which it waits except with a
/// group. Methods throw once the connection to the broker has ended.
class MqttSession {
 public:
  MqttSession(StationContext& station, const BrokerOptions& broker, const AccessToken& token,
              PublishProgress& progress);

  /// Waits briefly for activity, executes received commands, and publishes new messages.
  void exchange_messages();
  /// True while the broker has yet to answer the subscription, the state `online` or the first
  /// event, any of which it may refuse as it did in an earlier session.
  bool is_starting() const {
    return pump_ && (online_packet_ || (!has_event_answer_ && !sent_events_.empty()));
  }
  /// Why readings, the state, responses or alarms are not being published.
  std::optional<std::string> get_error() const;

 private:
  struct Event {
    /// The last message that this event or an earlier one publishes.
    InboxCursor cursor;
    /// The last valve change that this event or an earlier one publishes.
    std::uint64_t change_serial;
    /// Empty for a malformed valve report, and for a change of an unknown command.
    std::optional<MqttMessage> message;
  };
  struct SentEvent {
    InboxCursor cursor;
    std::uint64_t change_serial;
    std::optional<PacketId> packet;
    AcceptanceTracker::Publication publication;
    /// The broker may refuse it. No event follows it before the answer.
    bool is_probe = false;
    SteadyTime sent_at;
  };
  struct SentResponse {
    MqttMessage message;
    PacketId packet;
  };

  /// Returns the retained state and checkpoint by topic.
  std::map<std::string, MqttMessage> read_retained_messages();
  void connect_to_pump();
  /// If the node has restarted or does not answer, goes offline and returns false. The commands
  /// that have been received wait for connect_to_pump().
  bool check_pump_connection();
  std::string get_command_filter() const;
  void record_progress();
  /// Starts again at the first unacknowledged event, after a pause. Commands continue.
  void handle_event_refusal(const std::string& reason);
  void load_events();
  void append_events(const Database& database, std::vector<StoredMessage>& batch, InboxCursor last);
  std::optional<MqttMessage> encode_event(const Database& database, const StoredMessage& stored,
                                          const SiteIndex& sites, const CodecSet& codecs) const;
  void publish_queued_messages();
  bool can_publish_event() const;
  void publish_next_event();
  void publish_next_response();
  void publish_checkpoint();
  /// Returns `commands_.end()` if no command may start now.
  std::deque<MqttCommand>::iterator find_next_command();
  void execute_commands();
  void queue_response(MqttMessage response);
  MqttMessage make_event(std::string_view device, std::string_view event,
                         const Json& payload) const;
  PacketId publish_state(const char* state);
  MqttMessage make_state_message(const char* state) const;

  StationContext& station_;
  const AccessToken& token_;
  PublishProgress& progress_;
  const NodeId pump_id_;
  const std::string topic_prefix_;
  const std::string checkpoint_topic_;
  const ConnectionId id_;
  MqttClient client_;
  std::optional<PumpClient> pump_;
  std::optional<PacketId> online_packet_;
  /// Commands can arrive until the broker has acknowledged it.
  std::optional<PacketId> unsubscribe_packet_;
  /// The last one that the broker retained, or that this connection has sent.
  PublishCheckpoint checkpoint_;
  std::optional<PacketId> checkpoint_packet_;
  SteadyTime next_checkpoint_time_;
  AlarmPublisher alarms_{client_, station_.unpublished_alarms, topic_prefix_ + "/alarms"};
  bool has_event_answer_ = false;
  std::optional<std::string> error_;
  /// Set until the broker accepts the next event.
  std::optional<std::string> event_refusal_;
  std::optional<std::string> state_refusal_;
  /// Set until the broker accepts another response.
  std::optional<std::string> response_refusal_;
  /// When to connect to the node or to query the inbox again.
  SteadyTime poll_time_;
  InboxCursor loaded_cursor_{};
  std::uint64_t loaded_change_serial_ = 0;
  std::deque<Event> events_;
  std::deque<SentEvent> sent_events_;
  AcceptanceTracker acceptance_;
  std::deque<MqttCommand> commands_;
  /// Valid while a group runs, which it does on a thread of its own.
  std::future<MqttMessage> group_response_;
  std::deque<MqttMessage> responses_;
  std::deque<SentResponse> sent_responses_;
  bool is_response_next_ = true;
};

}  // namespace fieldmesh::station
