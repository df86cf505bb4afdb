// The active alarms, as the station passes them to MQTT, the command line and the alarm command.
#pragma once

#include <map>

#include "station/pump_directory.h"
#include "station/service_error.h"

namespace fieldmesh::station {

struct ActiveAlarm {
  std::string severity;
  std::string message;
  /// The boot of the node in which the cause was last observed.
  client::BootId node_boot{};
  /// The devices whose revocation ends the cause.
  std::vector<NodeId> suspect_ids;

  bool operator==(const ActiveAlarm&) const = default;
};

/// By code.
using ActiveAlarms = std::map<std::string, ActiveAlarm>;

struct AlarmSnapshot {
  ActiveAlarms alarms;
  /// The alarms that may be active, but cannot be evaluated now.
  std::vector<std::string> unknown_codes;

  bool operator==(const AlarmSnapshot&) const = default;
};

/// Has `alarms` and `unknown_alarms` as in the status, with the critical ones first.
Json encode_alarm_snapshot(const AlarmSnapshot& snapshot);

/// The contents of alarms.json, alarms.delivered or alarms.unpublished.
struct AlarmFile {
  AlarmSnapshot snapshot;
  /// What else the file's writer continues with after a restart.
  Json state = Json::object();
};

/// Works on a full disk once it has succeeded for `path`.
[[nodiscard]] Result<> save_alarm_file(const std::filesystem::path& path, const AlarmFile& file);
/// Returns nullopt if the file is missing or damaged.
std::optional<AlarmFile> load_alarm_file(const std::filesystem::path& path);

}  // namespace fieldmesh::station
