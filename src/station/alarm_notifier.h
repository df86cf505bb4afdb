#pragma once

#include <list>
#include <mutex>

#include "station/alarm_snapshot.h"
#include "station/saved_instant.h"

namespace fieldmesh::station {

/// Passes each change of an alarm to a shell command, at least once, and those of one alarm in
/// order. One thread may call queue_changes() while another delivers.
class AlarmNotifier {
 public:
  /// For one alarm. Beyond this, its latest undelivered occurrence is merged with the next.
  static constexpr std::size_t kMaxQueuedCount = 32;
  static constexpr std::chrono::seconds kCommandTimeout{30};

  /// Continues with what an earlier station has queued and delivered.
  AlarmNotifier(const PumpDirectory& directory, std::string command);

  /// Queues each change that the previous `snapshot` has shown too, so that a restart of the node
  /// alerts nobody.
  void queue_changes(const AlarmSnapshot& snapshot);
  /// Runs the command for the oldest change that is due. Returns false if there is none.
  bool deliver_next_change();
  /// Returns why an undelivered change has last failed.
  std::optional<std::string> get_failure() const;
  /// Returns the alarms that are active once every queued change is delivered.
  ActiveAlarms get_alarms() const;

 private:
  struct Change {
    std::string code;
    /// "raised", "changed" or "cleared".
    std::string state;
    std::string severity;
    std::string message;
  };
  struct Failure {
    std::string message;
    std::chrono::seconds delay{};
    SteadyTime retry_time;
  };

  void restore_state(const Json& state);
  /// Returns the state of the change, or null.
  const char* find_change(const std::string& code, const AlarmSnapshot& snapshot) const;
  void queue_change(Change change);
  std::size_t count_queued_changes(const std::string& code) const;
  Result<> run_command(const Change& change) const;
  void save_state();

  const PumpDirectory& directory_;
  const std::string command_;
  mutable std::mutex mutex_;
  ActiveAlarms alarms_;
  /// Only deliver_next_change() removes the first change of an alarm.
  std::list<Change> changes_;
  std::optional<AlarmSnapshot> previous_;
  /// By code.
  std::map<std::string, SteadyTime> delivery_times_;
  std::map<std::string, Failure> failures_;
  bool is_save_due_ = false;
};

}  // namespace fieldmesh::station
