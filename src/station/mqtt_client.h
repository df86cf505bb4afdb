#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "station/publish_window.h"

struct mosquitto;
struct mqtt5__property;  // NOLINT(bugprone-reserved-identifier): the library's name.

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
  /// The user property `connection`; empty if there is none.
  std::string connection;
  /// The broker forwarded a received message at or after this time.
  std::chrono::steady_clock::time_point earliest_time;
  /// It arrived at or before this time.
  std::chrono::steady_clock::time_point latest_time;
  /// It may have waited during a stall of the broker, its link or this process.
  bool is_delayed = false;
  /// After a stall, the broker may forward it after a later message of another publisher.
  bool is_from_backlog = false;
  /// If `is_delayed`, messages count as delayed until get_earliest_arrival_time() reaches this. A
  /// response waits until then, so that a command which follows it is not taken for a concurrent
  /// one.
  std::chrono::steady_clock::time_point backlog_end;
};

/// Names a request until the broker has acknowledged it.
enum class PacketId : int {};

/// One MQTT 5 connection with a clean session, for one thread. It stays within the limits that the
/// broker states, and publishes at QoS 1 if the broker offers it. Methods throw if the connection
/// fails or the broker refuses a packet.
class MqttClient {
 public:
  /// Returns once the broker has accepted the connection. The broker publishes `will` when the
  /// connection ends for any reason.
  MqttClient(const BrokerOptions& broker, const std::string& client_id, const MqttMessage& will);
  MqttClient(const MqttClient&) = delete;
  MqttClient& operator=(const MqttClient&) = delete;

  /// A refusal of an optional request does not end the connection.
  PacketId subscribe_topics(const std::string& filter, bool is_optional = false);
  PacketId unsubscribe_topics(const std::string& filter);
  /// Requires fits_packet_limit().
  PacketId publish_message(const MqttMessage& message, bool is_optional = false);
  /// Waits for network activity, for at most `timeout`. `is_retained` is the publisher's flag.
  std::vector<MqttMessage> receive_messages(std::chrono::milliseconds timeout);

  bool is_acknowledged(PacketId packet) const { return !requests_.contains(packet); }
  /// Why the broker has refused the optional request `packet`, which it has acknowledged.
  std::optional<std::string> find_refusal(PacketId packet) const;
  /// A larger publication would end the connection.
  bool fits_packet_limit(const MqttMessage& message) const;
  std::string describe_excess_size(const MqttMessage& message) const;
  /// After this long without an answer, the broker may have ended the connection.
  std::chrono::seconds get_keepalive_interval() const { return keepalive_interval_; }
  /// False if a further publication would have to wait for an acknowledgement.
  bool has_send_quota() const {
    return publication_count_ < max_publication_count_ && window_.has_capacity();
  }
  /// When the last request that the broker has answered was sent. While the connection works, this
  /// is at most 0.1 s and a round trip ago.
  std::chrono::steady_clock::time_point get_confirmed_time() const { return confirmed_time_; }
  /// The `earliest_time` that a message would get if it arrived now.
  std::chrono::steady_clock::time_point get_earliest_arrival_time() const {
    return stalls_.empty() ? confirmed_time_ : stalls_.front().start;
  }

 private:
  struct PendingRequest {
    std::chrono::steady_clock::time_point sent_at;
    bool is_optional = false;
    PublishWindow::Request load;
    bool is_publication = false;
    std::string topic;
  };

  struct Stall {
    /// `confirmed_time_` before the stall.
    std::chrono::steady_clock::time_point start;
    /// The backlog has ended once the broker answers a request that was sent after this time.
    std::chrono::steady_clock::time_point backlog_end;
    /// False if the work of this process explains the stall.
    bool is_in_broker = false;
    bool is_extended = false;
  };

  /// Returns false if the broker supports only a lesser will, which the next call then uses.
  bool connect_to_broker(const std::string& host, int port, const MqttMessage& will);
  void read_limits(const mqtt5__property* properties);
  /// `send_packet` takes the address at which to store the packet's id, and returns a status.
  template <typename Function>
  PacketId send_request(Function send_packet, const std::string& topic, bool is_optional = false,
                        std::size_t publication_size = 0);
  /// Waits for at most `timeout`, and then reads and writes what it can. Returns a status.
  [[nodiscard]] int poll_connection(std::chrono::milliseconds timeout);
  void set_callbacks();
  /// Also detects the end of a stall.
  void record_packet();
  void handle_acknowledgement(const char* packet_name, PacketId packet, int reason_code);
  /// Keeps the first cause of a failure.
  void record_failure(std::string cause);
  void check_status(int status) const;

  std::string address_;
  std::map<PacketId, PendingRequest> requests_;
  std::size_t publication_count_ = 0;
  std::size_t max_publication_count_ = 0;
  std::size_t max_packet_bytes_ = SIZE_MAX;
  std::uint8_t qos_ = 1;
  bool is_retain_available_ = true;
  std::chrono::seconds keepalive_interval_{15};
  int connect_reason_code_ = 0;
  PublishWindow window_;
  /// Until this time, the broker may be silent because a publication is still in transit.
  std::chrono::steady_clock::time_point transfer_deadline_;
  std::size_t received_packet_count_ = 0;
  std::chrono::steady_clock::time_point last_request_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point confirmed_time_ = last_request_time_;
  /// The stalls whose backlog has not ended, oldest first.
  std::vector<Stall> stalls_;
  std::chrono::steady_clock::time_point last_packet_time_ = last_request_time_;
  /// For how long this process has polled for an answer since the last one. Its own work does not
  /// count, but a pause does, because the broker may have shared it.
  std::chrono::steady_clock::duration unanswered_duration_{};
  std::optional<std::string> failure_;
  std::map<PacketId, std::string> optional_refusals_;
  std::vector<MqttMessage> received_messages_;
  std::unique_ptr<mosquitto, void (*)(mosquitto*)> handle_;
};

}  // namespace fieldmesh::station
