// The condition of a pump station, and the alarms that follow from it.
#pragma once

#include "station/controller_alarms.h"
#include "station/reading_alarms.h"
#include "station/recovery_notice.h"
#include "station/station_context.h"

namespace fieldmesh::station {

struct Health {
  WallTime time;
  /// If either is empty, `node_error` or `storage_error` gives the reason.
  std::optional<client::Status> node;
  std::optional<ControllerTable> controllers;
  std::optional<std::string> node_error;
  std::optional<std::string> storage_error;
  SiteListCache::Snapshot sites;
  std::vector<NodeId> interrupted_ids;
  std::vector<NodeId> unlisted_ids;
  /// Empty if the valves' states are unknown.
  std::optional<std::vector<NodeId>> overdue_ids;
  std::optional<std::vector<NodeId>> unconfirmed_close_ids;
  std::optional<std::vector<NodeId>> unreachable_pump_ids;
  ReadingLosses losses;
  std::optional<Recovery> recovery;
  std::uintmax_t database_bytes = 0;
  std::uintmax_t write_ahead_log_bytes = 0;
  /// Includes the pages that pruning has freed inside the database.
  std::optional<std::uintmax_t> available_bytes;
  std::optional<BridgeStatus> bridge;
  std::optional<std::string> retention_error;
  std::optional<std::string> clock_fault;
  std::optional<std::string> codec_error;
  ProgramAlarms programs;
  BackupStatus backup;
  std::optional<std::string> alarm_command_error;
  /// From the previous collect_health().
  AlarmMessages last_alarms;
};

struct Alarm {
  const char* code;
  const char* severity;
  /// Empty unless the alarm is active.
  std::optional<std::string> message;
  /// False if the node or the database that would tell is unavailable. The alarm then stays as it
  /// was last seen.
  bool is_known = true;
};

/// A failure of the node or of the database is part of the result.
Health collect_health(StationContext& station);
/// Returns every alarm, active or not.
std::vector<Alarm> evaluate_alarms(const Health& health);
Json encode_status(const Health& health);

}  // namespace fieldmesh::station
