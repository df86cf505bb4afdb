#include "station/service/mqtt_client.h"

#include <fmt/format.h>
#include <mosquitto.h>
#include <mqtt_protocol.h>

#include <asio/ip/address.hpp>
#include <mutex>
#include <utility>

namespace fieldmesh::station {
namespace {

constexpr const char* kSystemCertificateDirectory = "/etc/ssl/certs";
constexpr int kQos = 1;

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
  check_status(mosquitto_will_set(handle, will.topic.c_str(), static_cast<int>(will.payload.size()),
                                  will.payload.data(), kQos, will.is_retained));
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
  check_status(mosquitto_connect(handle, broker.host.c_str(), port, kKeepaliveInterval.count()));
  while (!is_idle()) check_status(mosquitto_loop(handle, /*timeout=*/-1, /*max_packets=*/1));
}

void MqttClient::subscribe_topics(const std::string& filter) {
  ++unacknowledged_count_;
  check_status(mosquitto_subscribe_v5(handle_.get(), nullptr, filter.c_str(), kQos,
                                      MQTT_SUB_OPT_RETAIN_AS_PUBLISHED, nullptr));
}

void MqttClient::publish_message(const MqttMessage& message) {
  ++unacknowledged_count_;
  check_status(mosquitto_publish(handle_.get(), nullptr, message.topic.c_str(),
                                 static_cast<int>(message.payload.size()), message.payload.data(),
                                 kQos, message.is_retained));
}

std::vector<MqttMessage> MqttClient::receive_messages(std::chrono::milliseconds timeout) {
  check_status(mosquitto_loop(handle_.get(), static_cast<int>(timeout.count()), /*max_packets=*/1));
  return std::exchange(received_messages_, {});
}

void MqttClient::set_callbacks() {
  mosquitto_connect_callback_set(handle_.get(), [](mosquitto*, void* owner, int reason_code) {
    static_cast<MqttClient*>(owner)->handle_acknowledgement("CONNECT", reason_code);
  });
  mosquitto_subscribe_callback_set(
      handle_.get(), [](mosquitto*, void* owner, int, int, const int* reason_codes) {
        static_cast<MqttClient*>(owner)->handle_acknowledgement("SUBSCRIBE", reason_codes[0]);
      });
  mosquitto_publish_v5_callback_set(
      handle_.get(), [](mosquitto*, void* owner, int, int reason_code, const mosquitto_property*) {
        static_cast<MqttClient*>(owner)->handle_acknowledgement("PUBLISH", reason_code);
      });
  mosquitto_message_callback_set(
      handle_.get(), [](mosquitto*, void* owner, const mosquitto_message* message) {
        const std::string_view payload(static_cast<char*>(message->payload), message->payloadlen);
        static_cast<MqttClient*>(owner)->received_messages_.push_back(
            {message->topic, std::string(payload), message->retain});
      });
}

// An exception must not pass through the C library, so check_status() throws it afterwards.
void MqttClient::handle_acknowledgement(const char* packet_name, int reason_code) {
  if (reason_code < MQTT_RC_UNSPECIFIED) {
    --unacknowledged_count_;
  } else {
    refusal_ = fmt::format("{} refused: {}", packet_name, mosquitto_reason_string(reason_code));
  }
}

void MqttClient::check_status(int status) const {
  if (status == MOSQ_ERR_SUCCESS && !refusal_) return;
  throw std::runtime_error(
      fmt::format("broker {}: {}", address_, refusal_.value_or(mosquitto_strerror(status))));
}

}  // namespace fieldmesh::station
