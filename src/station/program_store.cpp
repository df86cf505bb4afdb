#include "station/program_store.h"

#include "host/file.h"
#include "station/program_checksums.h"
#include "station/program_schema.h"
#include "station/run_planner.h"

namespace fieldmesh::station {
namespace {

template <typename... Values>
std::vector<StoredProgram> query_programs(const Database& database, std::string_view clauses,
                                          const Values&... values) {
  std::vector<StoredProgram> programs;
  std::vector<std::string> definitions;
  for (Query row = database.start_query(
           fmt::format("SELECT name, definition, is_paused, effective_at_ms, min_clock_ms, "
                       "is_restored, duration_s, {} FROM programs "
                       "LEFT JOIN timetables ON program = name AND {} {}",
                       make_intact_condition(ProgramTable::kPrograms),
                       make_intact_condition(ProgramTable::kTimetables), clauses),
           values...);
       row.fetch_row();) {
    definitions.emplace_back(to_string_view(row.get_blob(1)));
    StoredProgram& stored = programs.emplace_back(
        StoredProgram{.program = {.name = std::string(to_string_view(row.get_blob(0)))},
                      .is_paused = row.get_integer<bool>(2),
                      .effective_at = row.get_time(3),
                      .is_restored = row.get_integer<bool>(5)});
    if (!row.get_integer<bool>(7)) {
      stored.error = fmt::format(
          "the record of program {:?} is damaged; set the program again, or restore a backup",
          stored.program.name);
      // The damage may be in this flag, and a paused program raises no alarm.
      stored.is_paused = false;
    }
    if (row.get_time(4) != WallTime{}) stored.min_clock = row.get_time(4);
    if (const auto duration_s = row.get_integer<std::int64_t>(6); duration_s > 0)
      stored.duration = std::chrono::seconds(duration_s);
  }
  // A pause waits for the read lock, so that is released first.
  for (std::size_t index = 0; index < programs.size(); ++index) {
    if (!programs[index].error.empty()) continue;
    try {
      programs[index].program = parse_program(definitions[index]);
    } catch (const std::exception& exception) {
      programs[index].error = fmt::format("cannot read the definition of program {:?}: {}",
                                          programs[index].program.name, exception.what());
    }
  }
  return programs;
}

template <typename... Values>
std::vector<RunKey> query_run_keys(const Database& database, std::string_view clauses,
                                   const Values&... values) {
  std::vector<RunKey> keys;
  for (Query row = database.start_query(
           fmt::format("SELECT id, is_stopped, is_finished, missed_at_ms NOT NULL FROM runs {}",
                       clauses),
           values...);
       row.fetch_row();) {
    keys.push_back({row.get_integer<std::int64_t>(0), row.get_integer<bool>(1),
                    row.get_integer<bool>(2), row.get_integer<bool>(3)});
  }
  return keys;
}

void stop_runs(Database& database, ByteView name) {
  database.execute_statement(
      "UPDATE runs SET is_stopped = 1 WHERE program = ? AND NOT is_finished "
      "AND missed_at_ms IS NULL",
      name);
}

/// Also those that belong to no program, as the damage may be in the name.
void delete_damaged_runs(Database& database, ByteView name) {
  database.execute_statement(fmt::format("DELETE FROM runs WHERE (program = ? OR program NOT IN "
                                         "(SELECT name FROM programs)) AND NOT {}",
                                         make_intact_condition(ProgramTable::kRuns)),
                             name);
}

}  // namespace

void delete_program(Database& database, const std::string& name, WallTime time) {
  const ByteView key = to_bytes(name);
  stop_runs(database, key);
  database.execute_statement(
      "REPLACE INTO deletions (name, changed_at_ms) VALUES "
      "(?1, max(?2, coalesce((SELECT changed_at_ms + 1 FROM programs WHERE name = ?1), 0)))",
      key, time);
  database.execute_statement("DELETE FROM programs WHERE name = ?", key);
  database.execute_statement("DELETE FROM timetables WHERE program = ?", key);
}

ServiceError make_unknown_program_error(const std::string& name) {
  return {"not_found", "this pump has no program {:?}", name};
}

void ProgramStore::create_file(const PumpDirectory& directory) {
  create_program_database(directory);
}

ProgramStore::ProgramStore(const PumpDirectory& directory)
    : database_(open_program_database(directory)) {}

Database& ProgramStore::get_database() const {
  if (!is_migrated_) migrate_program_database(database_);
  is_migrated_ = true;
  return database_;
}

std::vector<StoredProgram> ProgramStore::load_programs() const {
  return query_programs(get_database(), "ORDER BY name");
}

StoredProgram ProgramStore::load_program(const std::string& name) const {
  const auto programs = query_programs(get_database(), "WHERE name = ?", to_bytes(name));
  if (programs.empty()) throw make_unknown_program_error(name);
  return programs.front();
}

void ProgramStore::save_program(const Program& program, const ProgramRun& timetable,
                                const HostClocks& clocks) {
  Database& database = get_database();
  const ByteView name = to_bytes(program.name);
  const std::string definition = serialize_json(encode_program(program));
  database.run_transaction([&] {
    if (database.query_integer<std::size_t>("SELECT count(*) FROM programs WHERE name != ?",
                                            name) >= kMaxProgramCount) {
      throw ServiceError(kBadRequest, "a pump holds at most {} programs; delete one first",
                         kMaxProgramCount);
    }
    start_due_runs(program.name, clocks);
    database.execute_statement(
        fmt::format("UPDATE programs SET definition = x'', checksum = {} WHERE name = ? AND NOT {}",
                    kNoChecksum, make_intact_condition(ProgramTable::kPrograms)),
        name);
    database.execute_statement(
        "INSERT INTO programs (name, definition, effective_at_ms, changed_at_ms) "
        "VALUES (?1, ?2, ?3, "
        "max(?3, coalesce((SELECT changed_at_ms + 1 FROM deletions WHERE name = ?1), 0))) "
        "ON CONFLICT DO UPDATE SET definition = ?2, effective_at_ms = ?3, min_clock_ms = NULL, "
        "changed_at_ms = max(changed_at_ms + 1, ?3) WHERE definition != ?2",
        name, to_bytes(definition), clocks.wall_time);
    database.execute_statement("DELETE FROM deletions WHERE name = ?", name);
    save_timetable(program, timetable);
  });
}

void ProgramStore::change_program(const std::string& name, ProgramChange change,
                                  const HostClocks& clocks) {
  Database& database = get_database();
  const ByteView key = to_bytes(name);
  database.run_transaction([&] {
    if (!database.query_integer<bool>("SELECT 1 FROM programs WHERE name = ?", key))
      throw make_unknown_program_error(name);
    if (change == ProgramChange::kResume) {
      const std::size_t resumed_count = database.execute_statement(
          "UPDATE programs SET is_paused = 0, effective_at_ms = ?1, min_clock_ms = NULL, "
          "changed_at_ms = max(changed_at_ms + 1, ?1) WHERE name = ?2 AND is_paused",
          clocks.wall_time, key);
      // No earlier start is due any more, so none of them repeats.
      if (resumed_count > 0) try_store_access([&] { delete_damaged_runs(database, key); });
      return;
    }
    start_due_runs(name, clocks);
    record_stop_times(name, clocks);
    if (change == ProgramChange::kDelete) return delete_program(database, name, clocks.wall_time);
    stop_runs(database, key);
    database.execute_statement(
        "UPDATE programs SET is_paused = 1, changed_at_ms = max(changed_at_ms + 1, ?) "
        "WHERE name = ? AND NOT is_paused",
        clocks.wall_time, key);
  });
}

void ProgramStore::record_stop_times(const std::string& name, const HostClocks& clocks) {
  for (const RunKey& key : list_started_runs(name)) {
    std::optional<StoredRun> stored;
    try {
      stored = find_run(key);
    } catch (const Json::exception&) {
      continue;  // An unreadable run must not prevent the stop.
    }
    if (!stored) continue;
    get_database().execute_statement("UPDATE runs SET stopped_after_ms = ? WHERE id = ?",
                                     stored->run.update_clocks(clocks).count(), key.id);
  }
}

void ProgramStore::abandon_restored_runs() {
  if (!get_database().query_integer<bool>("SELECT 1 FROM programs WHERE is_restored")) return;
  for (const RunKey& key : list_unfinished_runs()) {
    std::optional<StoredRun> stored = find_run(key);
    if (!stored) continue;
    stored->run.has_lost_history = true;
    update_run(key, stored->run, /*is_finished=*/false);
  }
}

void ProgramStore::record_clock(WallTime now) {
  Database& database = get_database();
  // A write lock is taken only for a change.
  const auto update_rows = [&](std::string_view action, std::string_view table,
                               std::string_view condition) {
    if (database.query_integer<bool>(fmt::format("SELECT 1 FROM {} WHERE {}", table, condition),
                                     now))
      database.execute_statement(fmt::format("{} WHERE {}", action, condition), now);
  };
  update_rows("UPDATE programs SET effective_at_ms = ?1, min_clock_ms = NULL, is_restored = 0",
              "programs", "is_restored AND ?1");
  update_rows("UPDATE programs SET min_clock_ms = ?1", "programs",
              "?1 < coalesce(min_clock_ms, effective_at_ms)");
  update_rows("UPDATE programs SET min_clock_ms = NULL", "programs",
              "min_clock_ms NOT NULL AND ?1 >= effective_at_ms");
  // A start that has passed and is no longer due keeps its run.
  update_rows("DELETE FROM runs", "runs",
              "missed_at_ms > ?1 AND (start_ms > ?1 OR start_ms > (SELECT effective_at_ms "
              "FROM programs WHERE name = program AND NOT is_paused))");
}

ProgramRun ProgramStore::load_timetable(const Program& program) const {
  if (Query row = get_database().start_query(
          fmt::format("SELECT document FROM timetables WHERE program = ? AND {}",
                      make_intact_condition(ProgramTable::kTimetables)),
          to_bytes(program.name));
      row.fetch_row()) {
    return parse_run(to_string_view(row.get_blob(0)));
  }
  ProgramRun timetable{.program_name = program.name, .time_zone = program.time_zone};
  std::chrono::seconds end{};
  for (const auto& [block, duration] : program.steps) {
    timetable.batches.push_back({.step_index = timetable.batches.size(),
                                 .block = block,
                                 .begin = std::exchange(end, end + duration),
                                 .end = end,
                                 .error = fmt::format("block {:?} was not watered", block)});
  }
  return timetable;
}

void ProgramStore::save_timetable(const Program& program, const ProgramRun& timetable) {
  const std::string definition = serialize_json(encode_program(program));
  const std::string document = serialize_run(timetable);
  get_database().execute_statement(
      fmt::format("INSERT INTO timetables (program, duration_s, document) "
                  "SELECT name, ?1, ?2 FROM programs WHERE name = ?3 AND definition = ?4 "
                  "ON CONFLICT DO UPDATE SET duration_s = ?1, document = ?2, checksum = {} "
                  "WHERE document != ?2 OR NOT {}",
                  kNoChecksum, make_intact_condition(ProgramTable::kTimetables)),
      timetable.get_duration().count(), to_bytes(document), to_bytes(program.name),
      to_bytes(definition));
}

bool ProgramStore::lacks_run(const Program& program, const Occurrence& start, WallTime now) const {
  return !get_database().query_integer<bool>(
      "SELECT 1 FROM runs WHERE program = ?1 AND local_time = ?2 AND (time_zone = ?3 OR start_ms = "
      "?4) "
      "AND (missed_at_ms IS NULL OR start_ms <= ?5)",
      to_bytes(program.name), to_bytes(start.local_time), to_bytes(program.time_zone), start.time,
      now);
}

std::vector<Occurrence> ProgramStore::list_due_starts(const StoredProgram& stored,
                                                      WallTime now) const {
  if (stored.is_paused || stored.is_restored || !stored.error.empty()) return {};
  const WallTime effective_at =
      now < stored.effective_at ? stored.min_clock.value_or(now) : stored.effective_at;
  std::vector<Occurrence> starts = list_occurrences(
      stored.program, std::max<WallTime>({effective_at, now - kRunLookback, kMinProgramTime}), now);
  std::erase_if(starts,
                [&](const Occurrence& start) { return !lacks_run(stored.program, start, now); });
  return starts;
}

Occurrence ProgramStore::find_next_start(const Program& program, WallTime now) const {
  for (WallTime after = now;; after += std::chrono::weeks(1)) {
    for (const Occurrence& start :
         list_occurrences(program, after, after + std::chrono::weeks(1))) {
      if (lacks_run(program, start, now)) return start;
    }
  }
}

void ProgramStore::start_due_runs(const std::string& name, const HostClocks& clocks) {
  for (const StoredProgram& stored :
       query_programs(get_database(), "WHERE name = ?", to_bytes(name))) {
    for (const Occurrence& start : list_due_starts(stored, clocks.wall_time))
      start_run(load_timetable(stored.program), start, clocks);
  }
}

void ProgramStore::start_run(ProgramRun timetable, const Occurrence& start,
                             const HostClocks& clocks) {
  ProgramRun& run = timetable;
  run.set_occurrence(start);
  limit_run_duration(run);
  WallTime missed_at{};
  if (run.update_clocks(clocks) >= run.get_duration()) {
    missed_at = start.time + run.get_duration();
  } else if (has_active_run(run, clocks)) {
    // After a step forward of the clock or a change of the start, an earlier run may still water.
    missed_at = start.time;
    for (RunBatch& batch : run.batches) {
      for (RunValve& valve : batch.valves) valve.result = WateringResult::kMissed;
    }
  }
  const std::string document = serialize_run(run);
  get_database().execute_statement(
      "INSERT OR IGNORE INTO runs "
      "(program, local_time, time_zone, start_ms, missed_at_ms, is_finished, document, "
      "clock_epoch) "
      "SELECT name, ?1, ?2, ?3, nullif(?4, 0), ?5, ?6, coalesce((SELECT clock_epoch + (start_ms > "
      "?8) "
      "FROM runs ORDER BY clock_epoch DESC, start_ms DESC LIMIT 1), 0) FROM programs "
      "WHERE name = ?7 AND NOT is_paused AND coalesce(min_clock_ms, effective_at_ms) < ?3",
      to_bytes(start.local_time), to_bytes(run.time_zone), start.time, missed_at,
      missed_at == start.time, to_bytes(document), to_bytes(run.program_name), clocks.wall_time);
}

std::vector<RunKey> ProgramStore::list_started_runs(const std::string& name) const {
  return query_run_keys(
      get_database(),
      "INDEXED BY unfinished_runs "
      "WHERE NOT is_finished AND program = ? AND NOT is_stopped AND missed_at_ms IS NULL",
      to_bytes(name));
}

bool ProgramStore::has_active_run(const ProgramRun& run, const HostClocks& clocks) const {
  return std::ranges::any_of(list_started_runs(run.program_name), [&](const RunKey& key) {
    std::optional<StoredRun> other = find_run(key);
    return other && other->run.update_clocks(clocks) < other->run.get_duration();
  });
}

void ProgramStore::update_run(const RunKey& key, const ProgramRun& run, bool is_finished) {
  const std::string document = serialize_run(run);
  // A run that a lost disk may have held is never repeated.
  get_database().execute_statement(
      "UPDATE runs SET document = ?1, is_finished = ?2, missed_at_ms = iif(?3, NULL, missed_at_ms) "
      "WHERE id = ?4 AND (document != ?1 OR is_finished != ?2)",
      to_bytes(document), is_finished, run.has_lost_history, key.id);
}

std::vector<RunKey> ProgramStore::list_runs(const std::optional<std::string>& name,
                                            std::size_t max_count) const {
  const std::string order = "ORDER BY clock_epoch DESC, start_ms DESC, id DESC LIMIT ?";
  if (!name) return query_run_keys(get_database(), order, max_count);
  return query_run_keys(get_database(), "WHERE program = ? " + order, to_bytes(*name), max_count);
}

std::vector<RunKey> ProgramStore::list_unfinished_runs() const {
  return query_run_keys(get_database(), "WHERE NOT is_finished ORDER BY id");
}

std::optional<StoredRun> ProgramStore::find_run(const RunKey& key) const {
  Query row = get_database().start_query(
      fmt::format("SELECT document, is_stopped, is_finished, coalesce(stopped_after_ms, -1), {} "
                  "FROM runs WHERE id = ?",
                  make_intact_condition(ProgramTable::kRuns)),
      key.id);
  if (!row.fetch_row()) {
    // Another process may have deleted it.
    try_store_access([this] { database_.verify_table("runs"); });
    return std::nullopt;
  }
  if (!row.get_integer<bool>(4)) {
    database_.record_damage(
        fmt::format("the record of run {} is damaged, so no pause closes its valves; resuming its "
                    "program deletes it",
                    key.id));
    return std::nullopt;
  }
  StoredRun stored{parse_run(to_string_view(row.get_blob(0))), row.get_integer<bool>(2)};
  stored.run.is_stopped = row.get_integer<bool>(1);
  if (const auto elapsed_ms = row.get_integer<std::int64_t>(3); elapsed_ms >= 0)
    stored.run.stopped_after = std::chrono::milliseconds(elapsed_ms);
  return stored;
}

void ProgramStore::check_damage() const {
  get_database().verify_table("programs");
  if (const auto damage = database_.find_damage()) throw CorruptDatabaseError(*damage);
}

void ProgramStore::copy_to(const PumpDirectory& target) const {
  const std::string path = target.get_program_path();
  unwrap_result(write_file_atomically(path, "", {.mode = kSecretFileMode, .overwrite = false}));
  adopt_directory_owner(path);
  database_.start_query("VACUUM INTO CAST(? AS TEXT)", to_bytes(path)).fetch_row();
  open_program_database(target).execute_statement("UPDATE programs SET is_restored = 1");
  unwrap_result(sync_file(path));
}

}  // namespace fieldmesh::station
