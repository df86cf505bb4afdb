#include "station/alarm_monitor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "station/health.h"
#include "station/program_scheduler.h"

namespace fieldmesh::station {
namespace {

/// An evaluation can wait several times for a node that does not answer.
constexpr std::chrono::seconds kMaxSnapshotAge{30};

/// Passes the codes of `alarms` to the node, whose summary shows them to the other pumps.
void report_alarms(const PumpDirectory& directory, const ActiveAlarms& alarms) {
  std::string codes;
  for (const auto& [code, alarm] : alarms) codes += fmt::format("{} ", code);
  try {
    PumpClient(directory).call_method({{"method", "report_alarms"}, {"codes", codes}});
  } catch (const ServiceError& error) {
    spdlog::debug("cannot report the alarms to fieldmeshd: {}", error.what());
  }
}

}  // namespace

AlarmMonitor::AlarmMonitor(StationContext& station) : station_(station) {
  const std::filesystem::path path = station.directory.get_unpublished_alarm_path();
  try {
    saved_lists_ = load_alarm_file(path).value_or(AlarmFile{}).state.value("lists", Json::array());
    for (const Json& list : saved_lists_) station.unpublished_alarms.push_list(list);
  } catch (const Json::exception& exception) {
    spdlog::warn("ignoring the rest of {}: {}", path.native(), exception.what());
  }
}

AlarmSnapshot AlarmMonitor::update_alarms() {
  AlarmSnapshot snapshot;
  bool has_node = false;
  try {
    const Health health = collect_health(station_);
    snapshot = make_alarm_snapshot(health);
    has_node = !health.node_error;
  } catch (const std::exception& exception) {
    snapshot.alarms = station_.last_alarms.get_value();
    for (const Alarm& alarm : evaluate_alarms({})) {
      if (!snapshot.alarms.contains(alarm.code)) snapshot.unknown_codes.emplace_back(alarm.code);
    }
    snapshot.alarms["station_down"] = {
        "critical", fmt::format("cannot evaluate the alarms: {}", exception.what())};
  }
  station_.unpublished_alarms.push_list(encode_alarm_snapshot(snapshot));
  save_unpublished_lists();
  save_snapshot(snapshot);
  if (has_node) report_alarms(station_.directory, snapshot.alarms);
  return snapshot;
}

void AlarmMonitor::save_snapshot(const AlarmSnapshot& snapshot) {
  AlarmFile file{snapshot, {{"clock_step", station_.clock.encode_observed_step()}}};
  // The file's modification time shows that its contents are current.
  const std::filesystem::path path = station_.directory.get_alarm_path();
  if (saved_file_ && saved_file_->snapshot == snapshot && saved_file_->state == file.state &&
      ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0) {
    return;
  }
  saved_file_.reset();
  if (save_alarm_file(path, file)) saved_file_ = std::move(file);
}

void AlarmMonitor::save_unpublished_lists() {
  // A broker that is configured later must not get old lists as news.
  Json lists = station_.bridge_status.get_value()
                   ? station_.unpublished_alarms.get_unpublished_lists()
                   : Json::array();
  if (lists != saved_lists_ && save_alarm_file(station_.directory.get_unpublished_alarm_path(),
                                               {.state = {{"lists", lists}}})) {
    saved_lists_ = std::move(lists);
  }
}

void restore_alarms(StationContext& station, ActiveAlarms other_alarms) {
  const std::filesystem::path path = station.directory.get_alarm_path();
  AlarmFile file = load_alarm_file(path).value_or(AlarmFile{});
  file.snapshot.alarms.merge(other_alarms);
  station.last_alarms.set_value(std::move(file.snapshot.alarms));
  try {
    station.clock.restore_observed_step(file.state.value("clock_step", Json()));
  } catch (const Json::exception& exception) {
    spdlog::warn("ignoring clock_step of {}: {}", path.native(), exception.what());
  }
}

AlarmSnapshot query_alarms(StationContext& station) {
  const std::filesystem::path path = station.directory.get_alarm_path();
  std::error_code error;
  const auto written_at = std::filesystem::last_write_time(path, error);
  if (!error && is_scheduler_running(station.directory) &&
      std::chrono::abs(std::filesystem::file_time_type::clock::now() - written_at) <
          kMaxSnapshotAge) {
    if (auto file = load_alarm_file(path)) return std::move(file->snapshot);
  }
  restore_alarms(station);
  station.pending_tasks.set_value({StationTask::kPrograms, StationTask::kBridge,
                                   StationTask::kBackups, StationTask::kRetention,
                                   StationTask::kAlarmCommand});
  AlarmSnapshot snapshot = make_alarm_snapshot(collect_health(station));
  snapshot.alarms["station_down"] = {"critical",
                                     "`fieldmesh-station serve` is not running or does not "
                                     "respond, so no program, backup or alarm command runs"};
  for (const char* code :
       {"program_failed", "program_incomplete", "backup_overdue", "backup_on_same_disk",
        "mqtt_down", "retention_failed", "alarm_command_failed"}) {
    if (!snapshot.alarms.contains(code)) snapshot.unknown_codes.emplace_back(code);
  }
  return snapshot;
}

}  // namespace fieldmesh::station
