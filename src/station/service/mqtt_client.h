#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

struct mosquitto;

namespace fieldmesh::station {

struct BrokerOptions {
  std::string host;
  /// The default is 1883, or 8883 with TLS.
  std::optional<std::uint16_t> port;
  std::optional<std::string> username;
  std::optional<std::string> password;
  /// Replaces the system's trusted certificates, and enables TLS to this host too.
  std::optional<std::string> ca_file;
  /// Disables TLS to another host.
  bool allows_clear_text = false;
};

struct MqttMessage {
  std::string topic;
  std::string payload;
  bool is_retained = false;
};

/// One MQTT 5 connection with a clean session, for one thread. It sends everything at QoS 1.
/// Methods throw if the connection fails or the broker refuses a packet.
class MqttClient {
 public:
  static constexpr std::chrono::duration<int> kKeepaliveInterval{15};

  /// Returns once the broker has accepted the connection. The broker publishes `will` when the
  /// connection ends for any reason.
  MqttClient(const BrokerOptions& broker, const std::string& client_id, const MqttMessage& will);
  MqttClient(const MqttClient&) = delete;
  MqttClient& operator=(const MqttClient&) = delete;

  void subscribe_topics(const std::string& filter);
  void publish_message(const MqttMessage& message);
  /// Waits for network activity, for at most `timeout`. `is_retained` is the publisher's flag.
  std::vector<MqttMessage> receive_messages(std::chrono::milliseconds timeout);
  /// True if the broker has acknowledged every subscription and publication.
  bool is_idle() const { return unacknowledged_count_ == 0; }

 private:
  void set_callbacks();
  void handle_acknowledgement(const char* packet_name, int reason_code);
  void check_status(int status) const;

  std::string address_;
  std::size_t unacknowledged_count_ = 1;  // CONNECT
  std::optional<std::string> refusal_;
  std::vector<MqttMessage> received_messages_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> handle_;
};

}  // namespace fieldmesh::station
