#pragma once

#include "station/alarm_queue.h"
#include "station/mqtt_client.h"
#include "station/saved_instant.h"

namespace fieldmesh::station {

/// Publishes the lists of an AlarmQueue on a retained topic, in order, during one connection.
class AlarmPublisher {
 public:
  AlarmPublisher(MqttClient& client, AlarmQueue& queue, std::string topic)
      : client_(client), queue_(queue), topic_(std::move(topic)) {}

  /// Handles the broker's answer to the last list, and sends the next one.
  void publish_alarms();
  /// Why the topic is stale. Set until the broker accepts a list.
  const std::optional<std::string>& get_refusal() const { return refusal_; }

 private:
  void send_list();
  /// Repeats the list without its messages. If that fails too, continues after a pause.
  void handle_refusal(const std::string& reason);

  MqttClient& client_;
  AlarmQueue& queue_;
  std::string topic_;
  /// The last one that was sent.
  Json list_;
  bool is_truncated_ = false;
  bool is_send_due_ = false;
  std::optional<PacketId> packet_;
  std::optional<std::string> refusal_;
  SteadyTime retry_time_;
};

}  // namespace fieldmesh::station
