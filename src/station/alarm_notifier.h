#pragma once

#include "station/station_context.h"

namespace fieldmesh::station {

/// Passes each change of an alarm to a shell command, at least once. For one thread.
class AlarmNotifier {
 public:
  /// Continues with what an earlier station has delivered.
  AlarmNotifier(const PumpDirectory& directory, std::string command);

  /// Runs the command for each change that the previous `snapshot` has shown too, so that a
  /// restart of the node alerts nobody. Returns why an undelivered change has last failed.
  std::optional<std::string> deliver_changes(const AlarmSnapshot& snapshot);

 private:
  struct Failure {
    std::string message;
    std::chrono::seconds delay{};
    SteadyTime retry_time;
  };

  /// Returns "raised", "changed", "cleared" or null.
  const char* find_change(const std::string& code, const AlarmSnapshot& snapshot);
  void deliver_change(const std::string& code, const char* state, ActiveAlarm alarm);

  const PumpDirectory& directory_;
  std::string command_;
  AlarmSnapshot delivered_;
  std::optional<AlarmSnapshot> previous_;
  /// By code.
  std::map<std::string, SteadyTime> next_change_times_;
  std::map<std::string, Failure> failures_;
};

}  // namespace fieldmesh::station
