#include "station/alarm_monitor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "station/health.h"
#include "station/program_scheduler.h"

namespace fieldmesh::station {
namespace {

/// An evaluation can wait several times for a node that does not answer.
constexpr std::chrono::seconds kMaxSnapshotAge{30};

AlarmSnapshot evaluate_snapshot(StationContext& station) {
  AlarmSnapshot snapshot;
  for (const auto& [code, severity, message, is_known] : evaluate_alarms(collect_health(station))) {
    if (message) snapshot.alarms[code] = {severity, *message};
    if (!message && !is_known) snapshot.unknown_codes.emplace_back(code);
  }
  return snapshot;
}

}  // namespace

void AlarmMonitor::update_alarms() {
  AlarmSnapshot snapshot;
  try {
    snapshot = evaluate_snapshot(station_);
  } catch (const std::exception& exception) {
    snapshot = station_.alarms.get_value().value_or(AlarmSnapshot{});
    snapshot.alarms["station_down"] = {
        "critical", fmt::format("cannot evaluate the alarms: {}", exception.what())};
  }
  station_.alarms.set_value(snapshot);
  // The file's modification time shows that its contents are current.
  const std::filesystem::path path = station_.directory.get_alarm_path();
  if (saved_snapshot_ == snapshot && ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0) return;
  saved_snapshot_.reset();
  if (save_alarm_snapshot(path, snapshot)) saved_snapshot_ = std::move(snapshot);
}

AlarmSnapshot query_alarms(StationContext& station) {
  const std::filesystem::path path = station.directory.get_alarm_path();
  std::error_code error;
  const auto written_at = std::filesystem::last_write_time(path, error);
  if (!error && is_scheduler_running(station.directory) &&
      std::chrono::abs(std::filesystem::file_time_type::clock::now() - written_at) <
          kMaxSnapshotAge) {
    if (auto snapshot = load_alarm_snapshot(path)) return *std::move(snapshot);
  }
  AlarmSnapshot snapshot = evaluate_snapshot(station);
  snapshot.alarms["station_down"] = {"critical",
                                     "`fieldmesh-station serve` is not running or does not "
                                     "respond, so no program, backup or alarm command runs"};
  for (const char* code :
       {"program_failed", "program_incomplete", "backup_overdue", "backup_on_same_disk",
        "mqtt_down", "retention_failed", "alarm_command_failed"}) {
    snapshot.unknown_codes.emplace_back(code);
  }
  return snapshot;
}

}  // namespace fieldmesh::station
