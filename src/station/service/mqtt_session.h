#pragma once

#include <deque>

#include "station/inbox_query.h"
#include "station/service/access_token.h"
#include "station/service/mqtt_client.h"
#include "station/service/pump_client.h"
#include "station/service/service_state.h"
#include "station/service/station_context.h"

namespace fieldmesh::station {

/// Relays between one boot of the node and one connection to the broker. Methods throw once
/// either has ended.
class MqttSession {
 public:
  MqttSession(StationContext& station, const BrokerOptions& broker, const AccessToken& token);

  /// Waits briefly for activity, executes received commands, and publishes new messages.
  void exchange_messages();
  /// The broker has acknowledged every message up to this one.
  InboxCursor get_published_cursor() const { return acknowledged_cursor_; }
  /// False until the broker has accepted the subscription and a publication.
  bool is_established() const { return is_established_; }
  /// For a clean stop, after which no message is repeated.
  void save_position() { save_cursor(acknowledged_cursor_); }

 private:
  struct Acknowledgement {
    std::chrono::steady_clock::time_point time;
    InboxCursor cursor;
  };

  /// Saves the cursor that the broker has had time to write to its disk.
  void save_durable_position();
  void save_cursor(InboxCursor cursor);
  InboxCursor find_resume_cursor();
  void publish_next_batch();
  void publish_stored_message(const StoredMessage& stored, const SiteIndex& sites);
  void publish_event(std::string_view device, std::string_view event, const Json& payload);
  void handle_command(const MqttMessage& message);
  MqttMessage make_state_message(const char* state) const;

  StationContext& station_;
  const AccessToken& token_;
  PumpClient pump_;
  ServiceState state_;
  const std::string topic_prefix_;
  // saved_cursor_ <= acknowledged_cursor_ <= sent_cursor_
  InboxCursor saved_cursor_;
  InboxCursor acknowledged_cursor_ = saved_cursor_;
  InboxCursor sent_cursor_ = saved_cursor_;
  /// Recent values of `acknowledged_cursor_`, oldest first.
  std::deque<Acknowledgement> acknowledgements_;
  bool is_established_ = false;
  MqttClient client_;
};

}  // namespace fieldmesh::station
