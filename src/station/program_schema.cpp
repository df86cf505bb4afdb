#include "station/program_schema.h"

#include <bit>

#include "crypto/host_crypto.h"
#include "host/file.h"
#include "station/program_checksums.h"
#include "station/program_run.h"

namespace fieldmesh::station {
namespace {

constexpr int kProgramSchemaVersion = 2;

constexpr const char* kProgramSchemaVersion1 = R"sql(
CREATE TABLE programs (
  name            BLOB PRIMARY KEY,
  definition      BLOB NOT NULL,
  is_paused       INTEGER NOT NULL DEFAULT 0,
  effective_at_ms INTEGER NOT NULL,
  is_restored     INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE TABLE runs (id, program, local_time, is_stopped, is_finished, document);
)sql";

constexpr const char* kProgramSchemaVersion2 = R"sql(
-- Replaces effective_at_ms while the clock is before that.
ALTER TABLE programs ADD COLUMN min_clock_ms INTEGER;
-- When the definition or the pause last changed; 0 if unknown. It grows whatever the clock does.
ALTER TABLE programs ADD COLUMN changed_at_ms INTEGER NOT NULL DEFAULT 0;
-- changed_at_ms of each deleted program, by which `restore` tells a deletion from an addition.
CREATE TABLE deletions (name BLOB PRIMARY KEY, changed_at_ms INTEGER NOT NULL) STRICT;
-- The batches of the next run, for a start that passes while the station or the node is down.
CREATE TABLE timetables (
  program    BLOB PRIMARY KEY,
  duration_s INTEGER NOT NULL,
  document   BLOB NOT NULL
) STRICT;
ALTER TABLE runs RENAME TO old_runs;
-- Outlives its program, so that a program which is set again repeats no start.
CREATE TABLE runs (
  id          INTEGER PRIMARY KEY AUTOINCREMENT,
  program     BLOB NOT NULL,
  local_time  BLOB NOT NULL,
  time_zone   BLOB NOT NULL,
  start_ms    INTEGER NOT NULL,
  -- Set if the run had no time left when it was recorded. A clock before this time was ahead then.
  missed_at_ms INTEGER,
  is_stopped  INTEGER NOT NULL DEFAULT 0,
  is_finished INTEGER NOT NULL DEFAULT 0,
  document    BLOB NOT NULL,
  UNIQUE (program, local_time, time_zone)
) STRICT;
DROP INDEX IF EXISTS unfinished_runs;
CREATE INDEX unfinished_runs ON runs (id) WHERE NOT is_finished;
CREATE INDEX missed_runs ON runs (missed_at_ms) WHERE missed_at_ms IS NOT NULL;
INSERT INTO runs
  SELECT id, program, local_time, CAST(coalesce(json ->> 'time_zone', '') AS BLOB),
         coalesce(json ->> 'start_ms', 0),
         iif(is_finished AND NOT EXISTS (SELECT 1 FROM json_tree(json, '$.batches')
                                         WHERE fullkey GLOB '*.valves[[]*][[]1]' AND atom != 'missed'),
             json ->> 'start_ms', NULL),
         is_stopped, is_finished, document
  FROM (SELECT *, iif(json_valid(CAST(document AS TEXT)), CAST(document AS TEXT), '{}') AS json
        FROM old_runs);
DROP TABLE old_runs;
-- The run's elapsed time at its stop, if that is known.
ALTER TABLE runs ADD COLUMN stopped_after_ms INTEGER;
-- Grows with a run that is recorded while the clock is before an earlier run's start.
ALTER TABLE runs ADD COLUMN clock_epoch INTEGER NOT NULL DEFAULT 0;
CREATE INDEX runs_by_start ON runs (clock_epoch, start_ms);
CREATE INDEX runs_by_program ON runs (program, clock_epoch, start_ms);
PRAGMA user_version = 2;
)sql";

int query_schema_version(const Database& database) {
  return database.query_integer<int>("PRAGMA user_version");
}

Database open_program_file(const std::filesystem::path& path) {
  Database database(path, Database::Access::kReadWrite);
  // With a rollback journal, FULL can lose the last transaction on power loss.
  database.execute_script("PRAGMA synchronous = EXTRA");
  return database;
}

}  // namespace

void create_program_database(const PumpDirectory& directory) {
  const std::filesystem::path path = directory.get_program_path();
  const bool exists = std::filesystem::exists(path);
  if (exists && query_schema_version(open_program_file(path)) != 0) return;
  // The file appears atomically with its schema, so an existing file without one is damaged.
  Database memory(":memory:", Database::Access::kReadWrite);
  memory.execute_script(fmt::format("{}{}{}", kProgramSchemaVersion1, kProgramSchemaVersion2,
                                    make_checksum_schema()));
  Bytes<sizeof(ProgramFileId)> random_bytes{};
  SystemEntropy().fill_random(random_bytes);
  write_program_file_id(memory, std::bit_cast<ProgramFileId>(random_bytes) | 1);
  sqlite3_int64 size = 0;
  const std::unique_ptr<void, void (*)(void*)> image(
      sqlite3_serialize(memory.get_handle(), "main", &size, 0), sqlite3_free);
  if (!image) throw std::bad_alloc();
  const Result<> created =
      write_file_atomically(path, std::string_view(static_cast<char*>(image.get()), size),
                            {.mode = kSecretFileMode, .overwrite = exists});
  // Another process may have created it first.
  if (exists || !std::filesystem::exists(path)) unwrap_result(created);
  adopt_directory_owner(path);
}

Database open_program_database(const PumpDirectory& directory) {
  const std::filesystem::path path = directory.get_program_path();
  Database database = open_program_file(path);
  const int version = query_schema_version(database);
  if (version == 0) {
    throw CorruptDatabaseError(fmt::format(
        "{} has no schema; restore a backup, or set the programs again", path.native()));
  }
  if (version > kProgramSchemaVersion) {
    throw DatabaseError(fmt::format("{} has schema version {}, expected at most {}", path.native(),
                                    version, kProgramSchemaVersion));
  }
  if (version == kProgramSchemaVersion) install_checksum_triggers(database);
  return database;
}

bool has_program_checksums(const Database& database) {
  return query_schema_version(database) >= kProgramSchemaVersion;
}

ProgramFileId read_program_file_id(const Database& database) {
  return database.query_integer<ProgramFileId>("PRAGMA application_id");
}

void write_program_file_id(Database& database, ProgramFileId id) {
  database.execute_script(fmt::format("PRAGMA application_id = {}", id));
}

void migrate_program_database(Database& database) {
  if (!has_program_checksums(database)) {
    database.run_transaction([&] {
      // Another process may have migrated it first.
      if (query_schema_version(database) != 1) return;
      database.execute_script(kProgramSchemaVersion2 + make_checksum_schema());
      write_all_checksums(database);
    });
  }
  install_checksum_triggers(database);
}

}  // namespace fieldmesh::station
