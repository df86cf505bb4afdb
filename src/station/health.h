// The condition of a pump station, and the alarms that follow from it.
#pragma once

#include "client/farm_status.h"
#include "station/controller_alarms.h"
#include "station/reading_alarms.h"
#include "station/recovery_notice.h"
#include "station/station_context.h"

namespace fieldmesh::station {

struct Health {
  WallTime time;
  /// Each query's result is empty if it has failed. `node_error` or `storage_error` gives the
  /// reason.
  std::optional<client::Status> node;
  client::BootId node_boot{};
  std::optional<ControllerTable> controllers;
  std::optional<std::string> node_error;
  std::optional<std::string> storage_error;
  SiteListCache::Snapshot sites;
  std::optional<IncidentPeriod> incident_period = IncidentPeriod();
  std::optional<std::vector<NodeId>> interrupted_ids;
  std::optional<std::vector<NodeId>> unlisted_ids;
  std::optional<std::vector<NodeId>> overdue_ids;
  std::optional<std::vector<NodeId>> unconfirmed_close_ids;
  std::optional<client::PumpReachability> other_pumps;
  std::optional<ReadingLosses> losses;
  /// Both are also empty if there is none.
  std::optional<Recovery> recovery;
  std::optional<std::string> clock_fault;
  bool is_recovery_known = false;
  bool is_clock_known = false;
  std::uintmax_t database_bytes = 0;
  std::uintmax_t write_ahead_log_bytes = 0;
  /// Includes the pages that pruning has freed inside the database.
  std::optional<std::uintmax_t> available_bytes;
  std::optional<BridgeStatus> bridge;
  std::optional<std::string> retention_error;
  CodecCache::Snapshot codecs;
  ProgramAlarms programs;
  BackupStatus backup;
  std::optional<std::string> alarm_command_error;
  std::set<StationTask> pending_tasks;
  /// From the previous collect_health(), or from an earlier station.
  ActiveAlarms last_alarms;
};

/// What the absence of an alarm's message proves.
enum class Evidence : std::uint8_t {
  /// The condition cannot be evaluated. The alarm stays active if it was, and is otherwise unknown.
  kNone,
  /// The condition is not observed, but an earlier cause might not show yet. The alarm stays active
  /// if it was.
  kPartial,
  /// The cause has ended, if there was one.
  kComplete
};

struct Alarm {
  const char* code;
  const char* severity;
  Evidence evidence;
  /// Empty unless the alarm is active.
  std::optional<std::string> message;
  /// As in ActiveAlarm.
  std::vector<NodeId> suspect_ids;
  /// `message` is that of an earlier evaluation.
  bool is_carried_over = false;

  bool is_unknown() const { return !message && evidence == Evidence::kNone; }
};

/// A failure of the node or of the database is part of the result.
Health collect_health(StationContext& station);
/// Returns every alarm, active or not.
std::vector<Alarm> evaluate_alarms(const Health& health);
AlarmSnapshot make_alarm_snapshot(const Health& health);
Json encode_status(const Health& health);

}  // namespace fieldmesh::station
