#pragma once

#include "host/file.h"
#include "station/program_alarm.h"
#include "station/run_planner.h"
#include "station/station_context.h"

namespace fieldmesh::station {

/// Starts and advances the runs of a pump's programs. For one thread.
class ProgramScheduler {
 public:
  ProgramScheduler(const PumpDirectory& directory, SiteListCache& sites)
      : directory_(directory), sites_(sites) {}

  /// Does what is due now. A failure is part of the result, and the next call tries again.
  ProgramAlarms advance_programs();

 private:
  using SteadyTime = std::chrono::steady_clock::time_point;

  /// A failure is recorded in `failure_`, and stops no other task.
  void try_task(const std::function<void()>& task);
  void advance_store(ProgramStore& store);
  void advance_run(ProgramStore& store, const RunKey& key);
  /// Advances each stopped run that this call of advance_programs() has not advanced as such.
  void advance_stopped_runs(ProgramStore& store);
  /// Starts the due runs that have time left, and returns the other due starts, newest first.
  std::vector<Occurrence> start_current_runs(ProgramStore& store, const StoredProgram& stored);
  /// Advances the runs that had no time left at their insertion, in turn, until `deadline`.
  void advance_missed_runs(ProgramStore& store, SteadyTime deadline);
  void update_timetable(ProgramStore& store, const StoredProgram& stored);
  /// Reads the node's state again if the last attempt is older than `max_age`.
  void update_planner(std::chrono::milliseconds max_age);

  const PumpDirectory& directory_;
  SiteListCache& sites_;
  /// Shows the command line that programs are being run.
  std::optional<FileDescriptor> lock_;
  ProgramAlarms alarms_;
  RunFailureMonitor failure_monitor_;
  std::optional<std::string> failure_;
  std::set<std::int64_t> stopped_run_ids_;
  std::int64_t last_missed_run_id_ = 0;
  /// Empty if the last attempt has failed, with `planner_error_`.
  std::optional<RunPlanner> planner_;
  std::string planner_error_;
  SteadyTime planner_read_at_ = SteadyTime::min();
  /// StoredProgram::effective_at of each program whose stored timetable is from `planner_`.
  std::map<std::string, WallTime> planned_programs_;
};

/// True if a ProgramScheduler has `directory`.
bool is_scheduler_running(const PumpDirectory& directory);

}  // namespace fieldmesh::station
