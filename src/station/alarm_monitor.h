#pragma once

#include "station/station_context.h"

namespace fieldmesh::station {

/// Evaluates the alarms for those who do not poll the HTTP API. For one thread.
class AlarmMonitor {
 public:
  static constexpr std::chrono::seconds kInterval{3};

  explicit AlarmMonitor(StationContext& station) : station_(station) {}

  /// Updates StationContext::alarms and the snapshot's file. Call it every kInterval.
  void update_alarms();

 private:
  StationContext& station_;
  std::optional<AlarmSnapshot> saved_snapshot_;
};

/// Returns the alarms of the pump's running station. Without one that responds, returns those that
/// `station` can evaluate by itself, and `station_down`.
AlarmSnapshot query_alarms(StationContext& station);

}  // namespace fieldmesh::station
