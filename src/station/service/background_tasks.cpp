#include "station/service/background_tasks.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "station/service/mqtt_session.h"
#include "station/service/pruning.h"

namespace fieldmesh::station {
namespace {

using std::chrono::seconds;

constexpr seconds kMinReconnectDelay{1};
constexpr seconds kMaxReconnectDelay{8};
constexpr seconds kRetentionInterval{60};

void sleep_unless_stopped(seconds duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

void apply_retention(StationContext& station, std::chrono::days max_age,
                     const std::stop_token& stop_token) {
  Pruning pruning(station.directory, max_age);
  while (!pruning.is_complete() && !stop_token.stop_requested()) pruning.delete_next_batch();
}

}  // namespace

void register_mqtt_bridge(StationContext& station) {
  ServiceState state(station.directory);
  const auto position = state.load_publish_position();
  if (!position) state.save_publish_position({});
  station.bridge_status.set_value(BridgeStatus{position.value_or(PublishPosition{}).cursor});
}

void run_mqtt_bridge(StationContext& station, const BrokerOptions& broker, const AccessToken& token,
                     const std::stop_token& stop_token) {
  BridgeStatus status = station.bridge_status.get_value().value();
  seconds delay = kMinReconnectDelay;
  while (!stop_token.stop_requested()) {
    const auto start_time = std::chrono::steady_clock::now();
    try {
      MqttSession session(station, broker, token);
      while (!stop_token.stop_requested()) {
        session.exchange_messages();
        if (!session.is_established()) continue;
        if (status.error) spdlog::info("the MQTT bridge is connected");
        status = {session.get_published_cursor(), std::nullopt};
        station.bridge_status.set_value(status);
      }
      return session.save_position();
    } catch (const std::exception& exception) {
      if (status.error != exception.what()) spdlog::warn("MQTT bridge: {}", exception.what());
      status.error = exception.what();
      station.bridge_status.set_value(status);
    }
    if (std::chrono::steady_clock::now() - start_time > delay) delay = kMinReconnectDelay;
    sleep_unless_stopped(delay, stop_token);
    delay = std::min(2 * delay, kMaxReconnectDelay);
  }
}

void run_retention(StationContext& station, std::chrono::days max_age,
                   const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::optional<std::string> error;
    try {
      apply_retention(station, max_age, stop_token);
    } catch (const std::exception& exception) {
      error = fmt::format("cannot delete old readings: {}", exception.what());
    }
    station.retention_error.set_value(error);
    sleep_unless_stopped(error ? kMaxReconnectDelay : kRetentionInterval, stop_token);
  }
}

}  // namespace fieldmesh::station
