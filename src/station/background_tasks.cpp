#include "station/background_tasks.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <utility>

#include "station/alarm_monitor.h"
#include "station/mqtt_session.h"
#include "station/program_scheduler.h"
#include "station/pruning.h"

namespace fieldmesh::station {
namespace {

using std::chrono::seconds;

constexpr seconds kMinReconnectDelay{1};
constexpr seconds kMaxReconnectDelay{8};
constexpr seconds kRetentionInterval{60};
constexpr std::chrono::milliseconds kProgramInterval{500};
constexpr std::chrono::milliseconds kAlarmQueueInterval{200};
constexpr seconds kBackupCheckInterval{2};
/// Bounds the rate of fsync calls.
constexpr seconds kSaveInterval{1};

void sleep_unless_stopped(std::chrono::milliseconds duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

void apply_retention(StationContext& station, std::chrono::days max_age,
                     const std::stop_token& stop_token) {
  // The registration may have failed, or a restore may have removed it.
  if (station.bridge_status.get_value()) std::ignore = ServiceState(station.directory);
  Pruning pruning(station.directory, max_age);
  while (!pruning.is_complete() && !stop_token.stop_requested()) pruning.delete_next_batch();
}

/// A position that is lost only repeats readings, so a failed save does not stop the bridge.
class PositionWriter {
 public:
  explicit PositionWriter(const PumpDirectory& directory) : directory_(directory) {}

  void save_position(const PublishPosition& position) {
    if (saved_position_ == position) return;
    try {
      replace_publish_position(directory_, position);
      saved_position_ = position;
      error_.clear();
    } catch (const std::exception& exception) {
      saved_position_.reset();
      if (std::exchange(error_, exception.what()) != exception.what()) {
        spdlog::warn("cannot save the MQTT position: {}", error_);
      }
    }
    next_save_time_ = std::chrono::steady_clock::now() + kSaveInterval;
  }

  bool is_save_due() const { return std::chrono::steady_clock::now() >= next_save_time_; }

 private:
  const PumpDirectory& directory_;
  std::optional<PublishPosition> saved_position_;
  std::string error_;
  SteadyTime next_save_time_;
};

void report_bridge_status(StationContext& station, const PublishPosition& position,
                          const std::optional<std::string>& error) {
  if (station.bridge_status.get_value().value().error != error) {
    spdlog::log(error ? spdlog::level::warn : spdlog::level::info, "MQTT bridge: {}",
                error.value_or("connected"));
  }
  station.bridge_status.set_value(BridgeStatus{position.acknowledged_cursor, position.boot, error});
  station.mark_task_evaluated(StationTask::kBridge);
}

}  // namespace

PublishPosition register_mqtt_bridge(StationContext& station) {
  PublishPosition position;
  try {
    position = read_publish_position(station.directory);
    // Allocates the file's pages before the disk can fill.
    replace_publish_position(station.directory, position);
  } catch (const std::exception& error) {
    spdlog::warn("{}; the MQTT bridge starts after cursor {}", error.what(),
                 to_underlying(position.cursor));
  }
  station.bridge_status.set_value(BridgeStatus{position.acknowledged_cursor, position.boot});
  return position;
}

void run_mqtt_bridge(StationContext& station, const BrokerOptions& broker, const AccessToken& token,
                     const PublishPosition& position, const std::stop_token& stop_token) {
  PublishProgress progress(position);
  PositionWriter writer(station.directory);
  seconds delay = kMinReconnectDelay;
  while (!stop_token.stop_requested()) {
    const auto start_time = std::chrono::steady_clock::now();
    try {
      MqttSession session(station, broker, token, progress);
      while (!stop_token.stop_requested()) {
        session.exchange_messages();
        if (writer.is_save_due()) writer.save_position(progress.get_position());
        if (!session.is_starting())
          report_bridge_status(station, progress.get_position(), session.get_error());
      }
    } catch (const std::exception& exception) {
      report_bridge_status(station, progress.get_position(), exception.what());
    }
    writer.save_position(progress.get_position());
    if (std::chrono::steady_clock::now() - start_time > delay) delay = kMinReconnectDelay;
    sleep_unless_stopped(delay, stop_token);
    delay = std::min(2 * delay, kMaxReconnectDelay);
  }
}

void run_programs(StationContext& station, const std::stop_token& stop_token) {
  ProgramScheduler scheduler(station.directory, station.sites);
  while (!stop_token.stop_requested()) {
    station.program_alarms.set_value(scheduler.advance_programs());
    station.mark_task_evaluated(StationTask::kPrograms);
    sleep_unless_stopped(kProgramInterval, stop_token);
  }
}

void run_alarm_monitor(StationContext& station, AlarmNotifier* notifier,
                       const std::stop_token& stop_token) {
  AlarmMonitor monitor(station);
  // The other tasks report their first results meanwhile.
  sleep_unless_stopped(kProgramInterval, stop_token);
  while (!stop_token.stop_requested()) {
    const AlarmSnapshot snapshot = monitor.update_alarms();
    if (notifier != nullptr) notifier->queue_changes(snapshot);
    sleep_unless_stopped(AlarmMonitor::kInterval, stop_token);
  }
}

void run_alarm_command(StationContext& station, AlarmNotifier& notifier,
                       const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const bool has_run = notifier.deliver_next_change();
    station.alarm_command_error.set_value(notifier.get_failure());
    if (has_run) continue;
    station.mark_task_evaluated(StationTask::kAlarmCommand);
    sleep_unless_stopped(kAlarmQueueInterval, stop_token);
  }
}

void run_backups(StationContext& station, const BackupPolicy& policy,
                 const std::stop_token& stop_token) {
  BackupSchedule schedule(station, policy);
  while (!stop_token.stop_requested()) {
    schedule.run_due_backup(stop_token);
    station.mark_task_evaluated(StationTask::kBackups);
    sleep_unless_stopped(kBackupCheckInterval, stop_token);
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
    if (stop_token.stop_requested()) return;  // A cancelled pass has no result.
    station.retention_error.set_value(error);
    station.mark_task_evaluated(StationTask::kRetention);
    sleep_unless_stopped(error ? kMaxReconnectDelay : kRetentionInterval, stop_token);
  }
}

}  // namespace fieldmesh::station
