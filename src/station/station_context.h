#pragma once

#include "station/alarm_queue.h"
#include "station/clock_monitor.h"
#include "station/codec_set.h"
#include "station/command_dispatcher.h"

namespace fieldmesh::station {

/// A value that one thread sets and others read.
template <typename T>
class Synchronized {
 public:
  T get_value() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  void set_value(T value) {
    const std::scoped_lock lock(mutex_);
    value_ = std::move(value);
  }
  /// Calls `update` with the value, which no other thread accesses meanwhile.
  template <typename Function>
  void update_value(Function update) {
    const std::scoped_lock lock(mutex_);
    update(value_);
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

struct BridgeStatus {
  /// As numbered during `boot`.
  InboxCursor published_cursor{};
  client::BootId boot{};
  /// Empty while the bridge is connected.
  std::optional<std::string> error = "not connected yet";
};

/// Each message is empty unless its alarm is active.
struct ProgramAlarms {
  std::optional<std::string> incomplete_run;
  std::optional<std::string> failure;
};

/// The default is that of a station without scheduled backups.
struct BackupStatus {
  std::optional<WallTime> last_time;
  /// The next backup is overdue after this time.
  WallTime deadline = WallTime::max();
  /// Why the last attempt has failed.
  std::optional<std::string> error;
  bool is_on_same_disk = false;
};

/// The parts of the station that evaluate an alarm's condition on their own schedule.
enum class StationTask : std::uint8_t { kPrograms, kBridge, kBackups, kRetention, kAlarmCommand };

/// What the threads of a running station share.
struct StationContext {
  StationContext(PumpDirectory pump_directory, std::filesystem::path site_list_path)
      : directory(std::move(pump_directory)), sites(std::move(site_list_path), directory) {}

  const PumpDirectory directory;
  SiteListCache sites;
  CodecCache codecs{directory.get_codec_path(), [this] { return sites.get_snapshot().index; }};
  CommandExecutor commands{directory, sites};
  CommandDispatcher http_commands{commands};
  ClockMonitor clock;
  /// Empty without a broker.
  Synchronized<std::optional<BridgeStatus>> bridge_status;
  Synchronized<std::optional<std::string>> retention_error;
  Synchronized<ProgramAlarms> program_alarms;
  Synchronized<BackupStatus> backup_status;
  Synchronized<std::optional<std::string>> alarm_command_error;
  /// The tasks that have no result yet, so that their alarms stay as an earlier station left them.
  Synchronized<std::set<StationTask>> pending_tasks;
  Synchronized<ActiveAlarms> last_alarms;
  AlarmQueue unpublished_alarms;

  /// Call it once the task's result is set.
  void mark_task_evaluated(StationTask task) {
    pending_tasks.update_value([task](auto& tasks) { tasks.erase(task); });
  }
};

}  // namespace fieldmesh::station
