#include "station/program_store.h"

#include "host/file.h"

namespace fieldmesh::station {
namespace {

constexpr int kProgramSchemaVersion = 1;
constexpr std::size_t kMaxProgramCount = 100;

constexpr const char* kProgramSchema = R"sql(
CREATE TABLE IF NOT EXISTS programs (
  name            BLOB PRIMARY KEY,
  definition      BLOB NOT NULL,
  is_paused       INTEGER NOT NULL DEFAULT 0,
  effective_at_ms INTEGER NOT NULL,
  is_restored     INTEGER NOT NULL DEFAULT 0
) STRICT;
-- Outlives its program, so that a program which is set again repeats no start.
CREATE TABLE IF NOT EXISTS runs (
  id          INTEGER PRIMARY KEY,
  program     BLOB NOT NULL,
  local_time  BLOB NOT NULL,
  is_stopped  INTEGER NOT NULL DEFAULT 0,
  is_finished INTEGER NOT NULL DEFAULT 0,
  document    BLOB NOT NULL,
  UNIQUE (program, local_time)
) STRICT;
CREATE INDEX IF NOT EXISTS unfinished_runs ON runs (id) WHERE NOT is_finished;
)sql";

void create_program_file(const PumpDirectory& directory) {
  const std::filesystem::path path = directory.get_program_path();
  const Result<> created =
      write_file_atomically(path, "", {.mode = kSecretFileMode, .overwrite = false});
  // Another process may have created it first.
  if (!std::filesystem::exists(path)) unwrap_result(created);
  adopt_directory_owner(path);
}

Database open_program_database(const PumpDirectory& directory) {
  const std::filesystem::path path = directory.get_program_path();
  if (!std::filesystem::exists(path)) create_program_file(directory);
  Database database(path, Database::Access::kReadWrite);
  // With a rollback journal, FULL can lose the last transaction on power loss.
  database.execute_script("PRAGMA synchronous = EXTRA");
  const int version = database.query_integer<int>("PRAGMA user_version");
  if (version > kProgramSchemaVersion) {
    throw DatabaseError(fmt::format("{} has schema version {}, expected at most {}", path.native(),
                                    version, kProgramSchemaVersion));
  }
  if (version == 0) {
    database.run_transaction([&] {
      database.execute_script(
          fmt::format("{} PRAGMA user_version = {}", kProgramSchema, kProgramSchemaVersion));
    });
  }
  return database;
}

/// `row` has the columns document, is_stopped and is_finished.
StoredRun read_stored_run(const Query& row) {
  StoredRun stored{parse_run(to_string_view(row.get_blob(0))), row.get_integer<bool>(2)};
  stored.run.is_stopped = row.get_integer<bool>(1);
  return stored;
}

}  // namespace

ProgramStore::ProgramStore(const PumpDirectory& directory)
    : database_(open_program_database(directory)) {}

std::vector<StoredProgram> ProgramStore::load_programs() const {
  std::vector<StoredProgram> programs;
  Query row = database_.start_query(
      "SELECT definition, is_paused, effective_at_ms, is_restored FROM programs ORDER BY name");
  while (row.fetch_row()) {
    programs.push_back({parse_program(to_string_view(row.get_blob(0))), row.get_integer<bool>(1),
                        row.get_time(2), row.get_integer<bool>(3)});
  }
  return programs;
}

StoredProgram ProgramStore::load_program(const std::string& name) const {
  for (StoredProgram& stored : load_programs()) {
    if (stored.program.name == name) return std::move(stored);
  }
  throw ServiceError("not_found", "this pump has no program {:?}", name);
}

void ProgramStore::save_program(const Program& program, WallTime now) {
  const ByteView name = to_bytes(program.name);
  if (database_.query_integer<std::size_t>("SELECT count(*) FROM programs WHERE name != ?", name) >=
      kMaxProgramCount)
    throw ServiceError(kBadRequest, "a pump holds at most {} programs; delete one first",
                       kMaxProgramCount);
  const std::string definition = serialize_json(encode_program(program));
  database_.execute_statement(
      "INSERT INTO programs (name, definition, effective_at_ms) VALUES (?1, ?2, ?3) "
      "ON CONFLICT DO UPDATE SET definition = ?2, effective_at_ms = ?3 WHERE definition != ?2",
      name, to_bytes(definition), now);
}

void ProgramStore::change_program(const std::string& name, ProgramChange change, WallTime now) {
  const ByteView key = to_bytes(name);
  if (database_.query_integer<int>("SELECT count(*) FROM programs WHERE name = ?", key) == 0)
    throw ServiceError("not_found", "this pump has no program {:?}", name);
  database_.run_transaction([&] {
    if (change == ProgramChange::kResume) {
      database_.execute_statement(
          "UPDATE programs SET is_paused = 0, effective_at_ms = ? WHERE name = ? AND is_paused",
          now, key);
      return;
    }
    database_.execute_statement(change == ProgramChange::kPause
                                    ? "UPDATE programs SET is_paused = 1 WHERE name = ?"
                                    : "DELETE FROM programs WHERE name = ?",
                                key);
    database_.execute_statement(
        "UPDATE runs SET is_stopped = 1 WHERE program = ? AND NOT is_finished", key);
  });
}

void ProgramStore::set_effective_time(const std::string& name, WallTime time) {
  database_.execute_statement(
      "UPDATE programs SET effective_at_ms = ?, is_restored = 0 WHERE name = ?", time,
      to_bytes(name));
}

bool ProgramStore::has_run(const std::string& name, const Occurrence& occurrence) const {
  return database_.query_integer<bool>("SELECT 1 FROM runs WHERE program = ? AND local_time = ?",
                                       to_bytes(name), to_bytes(occurrence.local_time));
}

void ProgramStore::insert_run(const ProgramRun& run) {
  const std::string document = serialize_run(run);
  database_.execute_statement(
      "INSERT OR IGNORE INTO runs (program, local_time, document) SELECT name, ?, ? FROM programs "
      "WHERE name = ? AND NOT is_paused AND effective_at_ms < ?",
      to_bytes(run.occurrence.local_time), to_bytes(document), to_bytes(run.program_name),
      run.occurrence.time);
}

void ProgramStore::update_run(const ProgramRun& run, bool is_finished) {
  const std::string document = serialize_run(run);
  database_.execute_statement(
      "UPDATE runs SET document = ?1, is_finished = ?2 WHERE program = ?3 AND local_time = ?4 "
      "AND (document != ?1 OR is_finished != ?2)",
      to_bytes(document), is_finished, to_bytes(run.program_name),
      to_bytes(run.occurrence.local_time));
}

void ProgramStore::delete_run(const ProgramRun& run) {
  database_.execute_statement("DELETE FROM runs WHERE program = ? AND local_time = ?",
                              to_bytes(run.program_name), to_bytes(run.occurrence.local_time));
}

std::vector<StoredRun> ProgramStore::load_runs(const std::optional<std::string>& name,
                                               std::size_t max_count) const {
  const std::string key = name.value_or("/");
  std::vector<StoredRun> runs;
  Query row = database_.start_query(
      "SELECT document, is_stopped, is_finished FROM runs WHERE ? OR program = ? ORDER BY id DESC "
      "LIMIT ?",
      !name, to_bytes(key), max_count);
  while (row.fetch_row()) runs.push_back(read_stored_run(row));
  return runs;
}

std::vector<ProgramRun> ProgramStore::load_unfinished_runs() const {
  std::vector<ProgramRun> runs;
  Query row = database_.start_query(
      "SELECT document, is_stopped, is_finished FROM runs WHERE NOT is_finished ORDER BY id");
  while (row.fetch_row()) runs.push_back(read_stored_run(row).run);
  return runs;
}

void ProgramStore::copy_to(const PumpDirectory& target) const {
  create_program_file(target);
  const std::string path = target.get_program_path();
  database_.start_query("VACUUM INTO CAST(? AS TEXT)", to_bytes(path)).fetch_row();
  ProgramStore copy(target);
  copy.database_.execute_statement("UPDATE programs SET is_restored = 1");
  unwrap_result(sync_file(path));
}

}  // namespace fieldmesh::station
