#pragma once

#include "station/program_run.h"

namespace fieldmesh::station {

struct StoredProgram {
  Program program;
  bool is_paused = false;
  /// When it was set, resumed or restored. No start up to then runs.
  WallTime effective_at;
  /// It comes from a backup, which cannot tell what has run since.
  bool is_restored = false;
};

struct StoredRun {
  ProgramRun run;
  bool is_finished = false;
};

enum class ProgramChange : std::uint8_t { kPause, kResume, kDelete };

/// A connection to programs.db, which the station and the command line share. Each change is
/// durable when its method returns.
class ProgramStore {
 public:
  /// Creates the file if it does not exist.
  explicit ProgramStore(const PumpDirectory& directory);

  /// Ordered by name.
  std::vector<StoredProgram> load_programs() const;
  /// Throws `not_found`.
  StoredProgram load_program(const std::string& name) const;
  /// A program that it replaces stays paused or not, and its run keeps its timetable.
  void save_program(const Program& program, WallTime now);
  /// A pause or a deletion also stops the program's run. Throws `not_found`.
  void change_program(const std::string& name, ProgramChange change, WallTime now);
  /// Also clears `is_restored`.
  void set_effective_time(const std::string& name, WallTime time);

  bool has_run(const std::string& name, const Occurrence& occurrence) const;
  /// Has no effect if the run exists, or its program has been paused or deleted meanwhile.
  void insert_run(const ProgramRun& run);
  /// Leaves `is_stopped` as it is.
  void update_run(const ProgramRun& run, bool is_finished);
  void delete_run(const ProgramRun& run);
  /// Newest first.
  std::vector<StoredRun> load_runs(const std::optional<std::string>& name,
                                   std::size_t max_count) const;
  /// Oldest first.
  std::vector<ProgramRun> load_unfinished_runs() const;

  /// Writes a snapshot to `target`, with `is_restored` set.
  void copy_to(const PumpDirectory& target) const;

 private:
  Database database_;
};

}  // namespace fieldmesh::station
