#pragma once

#include "station/program_run.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

inline constexpr std::size_t kMaxProgramCount = 100;
/// A start that is older gets no run, and a run that is older raises no alarm.
inline constexpr std::chrono::days kRunLookback{7};
/// A host without a battery for its clock starts in 1970.
inline constexpr std::chrono::sys_days kMinProgramTime = std::chrono::year(2020) / 1 / 1;

struct StoredProgram {
  /// With an `error`, it has only a name.
  Program program;
  /// Why the definition cannot be read, or empty.
  std::string error;
  bool is_paused = false;
  /// When it was set, resumed or restored. No start up to then runs.
  WallTime effective_at;
  /// The earliest reading of the clock, while that is before `effective_at`.
  std::optional<WallTime> min_clock;
  /// It comes from a backup, which cannot tell what has run since.
  bool is_restored = false;
  /// That of its stored timetable, if it has one.
  std::optional<std::chrono::seconds> duration;
};

/// No two runs ever have the same `id`.
struct RunKey {
  std::int64_t id = 0;
  bool is_stopped = false;
  bool is_finished = false;
  /// It had no time left when it was recorded, so it sends no command.
  bool is_missed = false;
};

struct StoredRun {
  ProgramRun run;
  bool is_finished = false;
};

enum class ProgramChange : std::uint8_t { kPause, kResume, kDelete };

ServiceError make_unknown_program_error(const std::string& name);

/// Stops the runs of `name`, and records its deletion at `time` or after its last change.
void delete_program(Database& database, const std::string& name, WallTime time);

/// A connection to programs.db, which the station and the command line share. Each change is
/// durable when its method returns.
class ProgramStore {
 public:
  /// Does nothing if a readable file exists.
  static void create_file(const PumpDirectory& directory);
  /// Throws DatabaseError if the file is missing or has no schema.
  explicit ProgramStore(const PumpDirectory& directory);

  /// Ordered by name.
  std::vector<StoredProgram> load_programs() const;
  /// Throws `not_found`.
  StoredProgram load_program(const std::string& name) const;
  /// A program that it replaces stays paused or not, and its starts until now keep its timetable.
  void save_program(const Program& program, const ProgramRun& timetable, const HostClocks& clocks);
  /// A pause or a deletion also stops the program's run. Throws `not_found`.
  void change_program(const std::string& name, ProgramChange change, const HostClocks& clocks);
  /// Sets ProgramRun::has_lost_history of each unfinished run if a program `is_restored`.
  void abandon_restored_runs();
  /// Dates a restore, updates StoredProgram::min_clock, and deletes the runs that only a clock
  /// which was ahead has missed. Requires `now` >= kMinProgramTime.
  void record_clock(WallTime now);

  /// Returns one with an error in each step if none is stored.
  ProgramRun load_timetable(const Program& program) const;
  /// Has no effect if `program` has been changed meanwhile.
  void save_timetable(const Program& program, const ProgramRun& timetable);

  /// Returns the starts until `now` that have no run yet, oldest first.
  std::vector<Occurrence> list_due_starts(const StoredProgram& stored, WallTime now) const;
  /// Returns the first start after `now` that has not run already.
  Occurrence find_next_start(const Program& program, WallTime now) const;
  /// Records the run of `start`. Has no effect if that exists, or is no longer due.
  void start_run(ProgramRun timetable, const Occurrence& start, const HostClocks& clocks);
  /// Leaves `is_stopped` as it is.
  void update_run(const RunKey& key, const ProgramRun& run, bool is_finished);
  /// Latest start first. The runs after a correction of the clock count as later than those before.
  std::vector<RunKey> list_runs(const std::optional<std::string>& name,
                                std::size_t max_count) const;
  /// In order of insertion.
  std::vector<RunKey> list_unfinished_runs() const;
  /// Returns nullopt for a damaged run, which so stops no other.
  std::optional<StoredRun> find_run(const RunKey& key) const;
  /// Throws CorruptDatabaseError if a program has vanished, or find_run() has met a damaged run.
  void check_damage() const;

  /// Writes a snapshot to `target`, with `is_restored` set. It does not migrate the file.
  void copy_to(const PumpDirectory& target) const;

 private:
  /// Migrates the file at the first call.
  Database& get_database() const;
  /// Records the due starts of `name`, before a change makes them no longer due.
  void start_due_runs(const std::string& name, const HostClocks& clocks);
  /// Returns the unfinished runs of `name` that are neither stopped nor missed.
  std::vector<RunKey> list_started_runs(const std::string& name) const;
  /// Sets ProgramRun::stopped_after of each of those.
  void record_stop_times(const std::string& name, const HostClocks& clocks);
  /// True if another run of the program of `run` is within its timetable.
  bool has_active_run(const ProgramRun& run, const HostClocks& clocks) const;
  /// Also true if only a clock that was ahead of `now` has missed `start`.
  bool lacks_run(const Program& program, const Occurrence& start, WallTime now) const;

  mutable Database database_;
  mutable bool is_migrated_ = false;
};

}  // namespace fieldmesh::station
