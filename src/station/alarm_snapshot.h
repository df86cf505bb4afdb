// The active alarms, as the station passes them to MQTT, the command line and the alarm command.
#pragma once

#include <map>

#include "station/pump_directory.h"
#include "station/service_error.h"

namespace fieldmesh::station {

struct ActiveAlarm {
  std::string severity;
  std::string message;

  bool operator==(const ActiveAlarm&) const = default;
};

struct AlarmSnapshot {
  /// By code.
  std::map<std::string, ActiveAlarm> alarms;
  /// The alarms that may be active, but cannot be evaluated now.
  std::vector<std::string> unknown_codes;

  bool operator==(const AlarmSnapshot&) const = default;
};

/// Has `alarms` and `unknown_alarms` as in the status, with the critical ones first.
Json encode_alarm_snapshot(const AlarmSnapshot& snapshot);
/// Works on a full disk once it has succeeded for `path`.
[[nodiscard]] Result<> save_alarm_snapshot(const std::filesystem::path& path,
                                           const AlarmSnapshot& snapshot);
/// Returns nullopt if the file is missing or damaged.
std::optional<AlarmSnapshot> load_alarm_snapshot(const std::filesystem::path& path);

}  // namespace fieldmesh::station
