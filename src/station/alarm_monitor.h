#pragma once

#include "station/station_context.h"

namespace fieldmesh::station {

/// Evaluates the alarms for those who do not poll the HTTP API. For one thread.
class AlarmMonitor {
 public:
  static constexpr std::chrono::seconds kInterval{3};

  /// Queues the lists that the previous station's broker has not got. Requires that a bridge, if
  /// there is one, has set its status.
  explicit AlarmMonitor(StationContext& station);

  /// Passes the alarms to their file, the bridge and the node. Call it every kInterval.
  AlarmSnapshot update_alarms();

 private:
  void save_snapshot(const AlarmSnapshot& snapshot);
  void save_unpublished_lists();

  StationContext& station_;
  Json saved_lists_ = Json::array();
  std::optional<AlarmFile> saved_file_;
};

/// Continues with the alarms that the previous station has saved, and with `other_alarms`. Call it
/// before the first evaluation.
void restore_alarms(StationContext& station, ActiveAlarms other_alarms = {});

/// Returns the alarms of the pump's running station. Without one that responds, returns those that
/// `station` can evaluate by itself, and `station_down`.
AlarmSnapshot query_alarms(StationContext& station);

}  // namespace fieldmesh::station
