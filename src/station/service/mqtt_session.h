#pragma once

#include <deque>

#include "station/inbox_query.h"
#include "station/service/access_token.h"
#include "station/service/mqtt_client.h"
#include "station/service/publish_progress.h"
#include "station/service/pump_client.h"
#include "station/service/station_context.h"

namespace fieldmesh::station {

/// Relays between one connection to the broker and the node, for which it waits. Methods throw
/// once the connection to the broker has ended.
class MqttSession {
 public:
  MqttSession(StationContext& station, const BrokerOptions& broker, const AccessToken& token,
              PublishProgress& progress);

  /// Waits briefly for activity, executes received commands, and publishes new messages.
  void exchange_messages();
  /// True while the broker has yet to accept the subscription and the state `online`.
  bool is_starting() const { return pump_ && online_packet_; }
  /// Why no readings are being published.
  const std::optional<std::string>& get_error() const { return error_; }

 private:
  struct Event {
    /// The last message that this event or an earlier one publishes.
    InboxCursor cursor;
    /// The same for valve changes.
    std::uint64_t change_serial;
    /// Empty for a malformed valve report, and for a change of an unknown command.
    std::optional<MqttMessage> message;
  };
  struct SentEvent {
    InboxCursor cursor;
    std::uint64_t change_serial;
    std::optional<PacketId> packet;
  };

  /// Returns the retained state and checkpoint by topic.
  std::map<std::string, MqttMessage> read_retained_messages();
  void connect_to_pump();
  /// If the node has restarted or does not answer, goes offline and returns false. The commands
  /// that have been received wait for connect_to_pump().
  bool check_pump_connection();
  std::string get_command_filter() const;
  void record_progress();
  void load_events();
  void append_events(const Database& database, std::vector<StoredMessage>& batch, InboxCursor last);
  std::optional<MqttMessage> encode_event(const StoredMessage& stored,
                                          const SiteIndex& sites) const;
  void publish_queued_messages();
  void publish_checkpoint();
  bool can_execute_command() const;
  void handle_command(const MqttMessage& message);
  MqttMessage make_event(std::string_view device, std::string_view event,
                         const Json& payload) const;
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
  std::optional<std::string> error_;
  /// When to connect to the node or to query the inbox again.
  SteadyTime poll_time_;
  InboxCursor loaded_cursor_{};
  std::uint64_t loaded_change_serial_ = 0;
  std::deque<Event> events_;
  std::deque<SentEvent> sent_events_;
  std::deque<MqttMessage> commands_;
  std::deque<MqttMessage> responses_;
  bool is_response_next_ = true;
};

}  // namespace fieldmesh::station
