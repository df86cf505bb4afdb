#include "station/mqtt_client.h"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <algorithm>
#include <asio/ip/address.hpp>
#include <bit>
#include <mutex>
#include <utility>

#include "station/receive_time.h"

namespace fieldmesh::station {
namespace {

/// The broker discards a larger message, whose transfer would hold up the commands after it.
constexpr std::uint32_t kMaxIncomingPacketBytes = 16'384;
constexpr const char* kSystemCertificateDirectory = "/etc/ssl/certs";
constexpr const char* kConnectionProperty = "connection";
/// CONNECT has no packet id, and no other packet has this one.
constexpr PacketId kConnectPacket{0};
/// The library does not report the answer to its pings. Unsubscribing from this filter has no
/// effect, needs no permission, and is answered.
constexpr const char* kProbeFilter = "fieldmesh/probe";
constexpr std::chrono::milliseconds kProbeInterval{100};
/// Answers arrive every `kProbeInterval`, whatever the round trip. This long without one is a
/// stall.
constexpr std::chrono::milliseconds kMinStallDuration{300};
/// After a stall, a broker reads its clients in turn. For twice the stall's duration, up to this
/// limit, it may therefore answer a request before it forwards an older message of another client.
constexpr std::chrono::milliseconds kMaxBacklogDuration{2000};
/// That bound after a long task of this process, which the broker may have shared.
constexpr std::chrono::milliseconds kMinBacklogDuration{200};
/// 111 readings a second at a round trip of 2 s. The broker may set a lower limit.
constexpr std::uint16_t kMaxPublicationCount = 250;
constexpr std::size_t kMaxPacketsPerReceive = 1000;
/// 32 kbit/s. The response to a command for all valves can have a megabyte.
constexpr std::size_t kMinBytesPerSecond = 4000;

std::string read_connection_property(const mosquitto_property* properties) {
  char* name = nullptr;
  char* value = nullptr;
  mosquitto_property_read_string_pair(properties, MQTT_PROP_USER_PROPERTY, &name, &value,
                                      /*skip_first=*/false);
  const std::unique_ptr<char, void (*)(void*)> owned_name(name, std::free);
  const std::unique_ptr<char, void (*)(void*)> owned_value(value, std::free);
  return name && value && std::string_view(name) == kConnectionProperty ? value : "";
}

mosquitto* create_handle(const std::string& client_id, MqttClient* owner) {
  static std::once_flag initialization;
  std::call_once(initialization, mosquitto_lib_init);
  mosquitto* handle = mosquitto_new(client_id.c_str(), /*clean_session=*/true, owner);
  if (!handle) throw std::system_error(errno, std::generic_category(), "mosquitto_new");
  return handle;
}

bool is_tls_enabled(const BrokerOptions& broker) {
  std::error_code ignored_error;
  const bool is_loopback = broker.host == "localhost" ||
                           asio::ip::make_address(broker.host, ignored_error).is_loopback();
  return broker.ca_file || !(is_loopback || broker.allows_clear_text);
}

/// The size of a PUBLISH packet without properties, at QoS 1.
std::size_t compute_packet_size(const MqttMessage& message) {
  const std::size_t body_size = 2 + message.topic.size() + 2 + 1 + message.payload.size();
  // The length has 7 bits in each byte.
  return 1 + (std::bit_width(body_size) + 6) / 7 + body_size;
}

/// The library's text for a rejected certificate does not say what is wrong with it.
std::string describe_library_error(mosquitto* handle, std::string_view log_line) {
  const auto* connection = static_cast<const SSL*>(mosquitto_ssl_get(handle));
  const auto result = connection != nullptr ? SSL_get_verify_result(connection) : X509_V_OK;
  if (result == X509_V_OK) return std::string(log_line);
  return fmt::format(
      "cannot verify its certificate: {}; check this host's clock and --mqtt-ca-file",
      X509_verify_cert_error_string(result));
}

std::string describe_status(int status, std::chrono::seconds keepalive_interval, bool is_accepted) {
  if (status == MOSQ_ERR_KEEPALIVE)
    return fmt::format("timeout: no answer for {} s", keepalive_interval.count());
  if (status == MOSQ_ERR_EAI) return "cannot resolve the host name";
  const bool is_disconnected = status == MOSQ_ERR_CONN_LOST || status == MOSQ_ERR_PROTOCOL ||
                               (status == MOSQ_ERR_ERRNO && errno == ECONNRESET);
  if (is_disconnected && !is_accepted) {
    return "it did not answer CONNECT; check that this port serves MQTT 5, and that both or "
           "neither use TLS";
  }
  return mosquitto_strerror(status);
}

}  // namespace

MqttClient::MqttClient(const BrokerOptions& broker, const std::string& client_id,
                       const MqttMessage& will)
    : handle_(create_handle(client_id, this), mosquitto_destroy) {
  const bool uses_tls = is_tls_enabled(broker);
  const int port = broker.port.value_or(uses_tls ? 8883 : 1883);
  address_ = fmt::format("{}:{}{}", broker.host, port, uses_tls ? " (TLS)" : "");
  mosquitto* handle = handle_.get();
  set_callbacks();
  // Version 3.1.1 acknowledges a publication that it denies, and hides the publisher's retain flag.
  check_status(mosquitto_int_option(handle, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5));
  check_status(mosquitto_int_option(handle, MOSQ_OPT_TCP_NODELAY, 1));
  // A message that the broker held back could be older than the acknowledgements before it.
  check_status(mosquitto_int_option(handle, MOSQ_OPT_RECEIVE_MAXIMUM, UINT16_MAX));
  if (broker.username) {
    check_status(mosquitto_username_pw_set(handle, broker.username->c_str(),
                                           broker.password ? broker.password->c_str() : nullptr));
  }
  if (broker.ca_file) {
    check_status(
        mosquitto_tls_set(handle, broker.ca_file->c_str(), nullptr, nullptr, nullptr, nullptr));
  } else if (uses_tls) {
    check_status(
        mosquitto_tls_set(handle, nullptr, kSystemCertificateDirectory, nullptr, nullptr, nullptr));
  }
  while (!connect_to_broker(broker.host, port, will)) failure_.reset();
}

bool MqttClient::connect_to_broker(const std::string& host, int port, const MqttMessage& will) {
  mosquitto* handle = handle_.get();
  mosquitto_property* properties = nullptr;  // The library owns them once it has the will.
  check_status(mosquitto_property_add_string_pair(&properties, MQTT_PROP_USER_PROPERTY,
                                                  kConnectionProperty, will.connection.c_str()));
  check_status(mosquitto_will_set_v5(handle, will.topic.c_str(),
                                     static_cast<int>(will.payload.size()), will.payload.data(),
                                     qos_, will.is_retained && is_retain_available_, properties));
  requests_[kConnectPacket] = {.sent_at = last_request_time_, .load = window_.record_request(0)};
  connect_reason_code_ = MQTT_RC_SUCCESS;
  mosquitto_property* limits = nullptr;
  check_status(mosquitto_property_add_int32(&limits, MQTT_PROP_MAXIMUM_PACKET_SIZE,
                                            kMaxIncomingPacketBytes));
  int status = mosquitto_connect_bind_v5(
      handle, host.c_str(), port, static_cast<int>(keepalive_interval_.count()), nullptr, limits);
  mosquitto_property_free_all(&limits);
  while (status == MOSQ_ERR_SUCCESS && !failure_ && !is_acknowledged(kConnectPacket))
    status = poll_connection(kProbeInterval);
  if (connect_reason_code_ == MQTT_RC_QOS_NOT_SUPPORTED && std::exchange(qos_, 0) > 0) return false;
  if (connect_reason_code_ == MQTT_RC_RETAIN_NOT_SUPPORTED &&
      std::exchange(is_retain_available_, false))
    return false;
  check_status(status);
  return true;
}

void MqttClient::read_limits(const mosquitto_property* properties) {
  constexpr bool kSkipsFirst = false;
  std::uint16_t count = kMaxPublicationCount;
  mosquitto_property_read_int16(properties, MQTT_PROP_RECEIVE_MAXIMUM, &count, kSkipsFirst);
  max_publication_count_ = std::min(count, kMaxPublicationCount);
  std::uint32_t size = MQTT_MAX_PAYLOAD;
  mosquitto_property_read_int32(properties, MQTT_PROP_MAXIMUM_PACKET_SIZE, &size, kSkipsFirst);
  max_packet_bytes_ = size;
  std::uint16_t keepalive_s = 0;
  mosquitto_property_read_int16(properties, MQTT_PROP_SERVER_KEEP_ALIVE, &keepalive_s, kSkipsFirst);
  if (keepalive_s > 0)
    keepalive_interval_ = std::min(keepalive_interval_, std::chrono::seconds{keepalive_s});
}

template <typename Function>
PacketId MqttClient::send_request(Function send_packet, const std::string& topic, bool is_optional,
                                  std::size_t publication_size) {
  last_request_time_ = std::chrono::steady_clock::now();
  int id = 0;
  check_status(send_packet(&id));
  requests_[PacketId{id}] = {last_request_time_, is_optional,
                             window_.record_request(publication_size), publication_size > 0, topic};
  optional_refusals_.erase(PacketId{id});
  return PacketId{id};
}

PacketId MqttClient::subscribe_topics(const std::string& filter, bool is_optional) {
  return send_request(
      [&](int* id) {
        return mosquitto_subscribe_v5(handle_.get(), id, filter.c_str(), qos_,
                                      MQTT_SUB_OPT_RETAIN_AS_PUBLISHED, nullptr);
      },
      filter, is_optional);
}

PacketId MqttClient::unsubscribe_topics(const std::string& filter) {
  return send_request(
      [&](int* id) { return mosquitto_unsubscribe(handle_.get(), id, filter.c_str()); }, filter);
}

PacketId MqttClient::publish_message(const MqttMessage& message, bool is_optional) {
  ++publication_count_;
  const std::size_t size = message.topic.size() + message.payload.size();
  const PacketId packet = send_request(
      [&](int* id) {
        const int status = mosquitto_publish(
            handle_.get(), id, message.topic.c_str(), static_cast<int>(message.payload.size()),
            message.payload.data(), qos_, message.is_retained && is_retain_available_);
        if (qos_ > 0 || status != MOSQ_ERR_SUCCESS) return status;
        // QoS 0 has no acknowledgement. The answer to a later probe shows that it has arrived.
        return mosquitto_unsubscribe(handle_.get(), id, kProbeFilter);
      },
      message.topic, is_optional, size);
  transfer_deadline_ = std::max(
      transfer_deadline_, last_request_time_ + std::chrono::seconds(size / kMinBytesPerSecond));
  return packet;
}

std::optional<std::string> MqttClient::find_refusal(PacketId packet) const {
  const auto refusal = optional_refusals_.find(packet);
  if (refusal == optional_refusals_.end()) return std::nullopt;
  return fmt::format("broker {}: {}", address_, refusal->second);
}

bool MqttClient::fits_packet_limit(const MqttMessage& message) const {
  return compute_packet_size(message) <= max_packet_bytes_;
}

std::string MqttClient::describe_excess_size(const MqttMessage& message) const {
  return fmt::format("broker {}: its maximum packet size is {} bytes, but {} needs {}", address_,
                     max_packet_bytes_, message.topic, compute_packet_size(message));
}

std::vector<MqttMessage> MqttClient::receive_messages(std::chrono::milliseconds timeout) {
  const auto probe_time = last_request_time_ + kProbeInterval;
  timeout = std::clamp(
      std::chrono::ceil<std::chrono::milliseconds>(probe_time - std::chrono::steady_clock::now()),
      {}, timeout);
  const auto start_time = std::chrono::steady_clock::now();
  const std::chrono::steady_clock::duration max_poll_duration = timeout;
  received_packet_count_ = 0;
  for (std::size_t count = SIZE_MAX;
       received_packet_count_ != count && received_packet_count_ < kMaxPacketsPerReceive;
       timeout = {}) {
    count = received_packet_count_;
    check_status(poll_connection(timeout));
  }
  if (received_packet_count_ == 0 && !requests_.empty())
    unanswered_duration_ +=
        std::min(max_poll_duration, std::chrono::steady_clock::now() - start_time);
  // After reading, so that the answer does not replace the receive time of a waiting message.
  if (std::chrono::steady_clock::now() >= probe_time) unsubscribe_topics(kProbeFilter);
  return std::exchange(received_messages_, {});
}

int MqttClient::poll_connection(std::chrono::milliseconds timeout) {
  mosquitto* handle = handle_.get();
  pollfd descriptor{.fd = mosquitto_socket(handle), .events = POLLIN};
  if (mosquitto_want_write(handle)) descriptor.events |= POLLOUT;
  const auto end_time = std::chrono::steady_clock::now() + timeout;
  ::poll(&descriptor, 1, static_cast<int>(timeout.count()));
  if (const auto pause = std::chrono::steady_clock::now() - end_time; pause >= kMinStallDuration)
    unanswered_duration_ += pause;
  int status = MOSQ_ERR_SUCCESS;
  if ((descriptor.revents & ~POLLOUT) != 0) status = mosquitto_loop_read(handle, /*max_packets=*/1);
  if (status == MOSQ_ERR_SUCCESS) status = mosquitto_loop_write(handle, /*max_packets=*/1);
  // The library's ping would wait behind the publication, and its timeout would end the connection.
  if (publication_count_ == 0) transfer_deadline_ = {};
  if (status == MOSQ_ERR_SUCCESS && std::chrono::steady_clock::now() >= transfer_deadline_)
    status = mosquitto_loop_misc(handle);
  return status;
}

void MqttClient::set_callbacks() {
  mosquitto_connect_v5_callback_set(handle_.get(), [](mosquitto*, void* owner, int reason_code, int,
                                                      const mosquitto_property* properties) {
    auto& client = *static_cast<MqttClient*>(owner);
    client.connect_reason_code_ = reason_code;
    client.read_limits(properties);
    client.handle_acknowledgement("CONNECT", kConnectPacket, reason_code);
  });
  mosquitto_disconnect_callback_set(handle_.get(), [](mosquitto*, void* owner, int reason_code) {
    // A lower code is a status, which the library also returns.
    if (reason_code < MQTT_RC_UNSPECIFIED) return;
    static_cast<MqttClient*>(owner)->record_failure(
        fmt::format("it has ended the connection: {}", mosquitto_reason_string(reason_code)));
  });
  mosquitto_log_callback_set(
      handle_.get(), [](mosquitto* handle, void* owner, int level, const char* line) {
        if (level == MOSQ_LOG_ERR)
          static_cast<MqttClient*>(owner)->record_failure(describe_library_error(handle, line));
      });
  mosquitto_subscribe_callback_set(
      handle_.get(), [](mosquitto*, void* owner, int id, int, const int* reason_codes) {
        static_cast<MqttClient*>(owner)->handle_acknowledgement("SUBSCRIBE", PacketId{id},
                                                                reason_codes[0]);
      });
  mosquitto_unsubscribe_callback_set(handle_.get(), [](mosquitto*, void* owner, int id) {
    static_cast<MqttClient*>(owner)->handle_acknowledgement("UNSUBSCRIBE", PacketId{id}, 0);
  });
  mosquitto_publish_v5_callback_set(handle_.get(), [](mosquitto*, void* owner, int id,
                                                      int reason_code, const mosquitto_property*) {
    auto& client = *static_cast<MqttClient*>(owner);
    if (client.qos_ > 0) client.handle_acknowledgement("PUBLISH", PacketId{id}, reason_code);
  });
  mosquitto_message_v5_callback_set(
      handle_.get(), [](mosquitto* handle, void* owner, const mosquitto_message* message,
                        const mosquitto_property* properties) {
        auto& client = *static_cast<MqttClient*>(owner);
        client.record_packet();
        const std::string_view payload(static_cast<char*>(message->payload), message->payloadlen);
        const std::vector<Stall>& stalls = client.stalls_;
        client.received_messages_.push_back(
            {message->topic, std::string(payload), message->retain,
             read_connection_property(properties), client.get_earliest_arrival_time(),
             get_receive_time(mosquitto_socket(handle)) + kArrivalResolution, !stalls.empty(),
             std::ranges::any_of(stalls, &Stall::is_in_broker),
             stalls.empty() ? client.confirmed_time_
                            : std::ranges::max(stalls, {}, &Stall::backlog_end).backlog_end});
      });
}

void MqttClient::record_packet() {
  ++received_packet_count_;
  const auto now = std::chrono::steady_clock::now();
  const auto unanswered_duration = std::exchange(unanswered_duration_, {});
  const auto silence =
      std::chrono::floor<std::chrono::milliseconds>(now - std::exchange(last_packet_time_, now));
  if (silence < kMinStallDuration) return;
  const bool is_in_broker = unanswered_duration >= kMinStallDuration - kProbeInterval;
  const auto backlog_end =
      now + (is_in_broker ? std::min(2 * silence, kMaxBacklogDuration) : kMinBacklogDuration);
  // An earlier backlog outlasts this stall. Repeated stalls must not extend it for ever.
  for (Stall& stall : stalls_) {
    if (!std::exchange(stall.is_extended, true))
      stall.backlog_end = std::max(stall.backlog_end, backlog_end);
  }
  stalls_.push_back({confirmed_time_, backlog_end, is_in_broker});
}

// An exception must not pass through the C library, so check_status() throws it afterwards.
void MqttClient::handle_acknowledgement(const char* packet_name, PacketId packet, int reason_code) {
  record_packet();
  const auto request = requests_.find(packet);
  if (request == requests_.end()) return;
  const auto describe_refusal = [&] {
    const std::string& topic = request->second.topic;
    return fmt::format("{} refused{}{}: {}", packet_name, topic.empty() ? "" : " for ", topic,
                       mosquitto_reason_string(reason_code));
  };
  if (reason_code < MQTT_RC_UNSPECIFIED || request->second.is_optional) {
    if (reason_code >= MQTT_RC_UNSPECIFIED) optional_refusals_[packet] = describe_refusal();
    if (request->second.is_publication) --publication_count_;
    confirmed_time_ = std::max(confirmed_time_, request->second.sent_at);
    window_.record_acknowledgement(request->second.load,
                                   last_packet_time_ - request->second.sent_at);
    std::erase_if(stalls_,
                  [&](const Stall& stall) { return stall.backlog_end <= confirmed_time_; });
    requests_.erase(request);
  } else {
    record_failure(describe_refusal());
  }
}

void MqttClient::record_failure(std::string cause) {
  if (!failure_) failure_ = std::move(cause);
}

void MqttClient::check_status(int status) const {
  if (status == MOSQ_ERR_SUCCESS && !failure_) return;
  throw std::runtime_error(
      fmt::format("broker {}: {}", address_,
                  failure_.value_or(describe_status(status, keepalive_interval_,
                                                    is_acknowledged(kConnectPacket)))));
}

}  // namespace fieldmesh::station
