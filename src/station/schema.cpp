#include "station/schema.h"

#include "host/file.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr int kApplicationId = 0x464D5348;  // "FMSH"
constexpr std::uintmax_t kPageBytes = 4096;

constexpr const char* kSchema = R"sql(
CREATE TABLE inbox (
  cursor         INTEGER PRIMARY KEY,
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  sequence       INTEGER NOT NULL,
  kind           INTEGER NOT NULL,
  received_at_ms INTEGER NOT NULL,
  payload        BLOB NOT NULL
) STRICT;
CREATE INDEX inbox_by_source ON inbox (source);

-- A sparse time index: one row for each run of messages received in the same minute.
CREATE TABLE inbox_minutes (
  first_cursor INTEGER PRIMARY KEY,
  minute_ms    INTEGER NOT NULL
) STRICT;
CREATE INDEX inbox_minutes_by_time ON inbox_minutes (minute_ms);

-- One row. Cursors continue from here if every message has been pruned.
CREATE TABLE inbox_pruning (last_pruned_cursor INTEGER NOT NULL) STRICT;
INSERT INTO inbox_pruning VALUES (0);

-- These two tables hold the duplicate marks, which therefore outlive pruned messages.
CREATE TABLE controllers (id INTEGER PRIMARY KEY, state BLOB NOT NULL) STRICT;
CREATE TABLE closed_streams (
  source         INTEGER NOT NULL,
  stream         INTEGER NOT NULL,
  begin_sequence INTEGER NOT NULL,
  ordered_end    INTEGER NOT NULL,
  end_sequence   INTEGER NOT NULL,
  PRIMARY KEY (source, stream)
) STRICT, WITHOUT ROWID;

CREATE TABLE commands (
  position      INTEGER PRIMARY KEY,
  destination   INTEGER NOT NULL,
  stream        INTEGER NOT NULL,
  sequence      INTEGER NOT NULL,
  kind          INTEGER NOT NULL,
  payload       BLOB NOT NULL,
  created_at_ms INTEGER NOT NULL,
  state         INTEGER NOT NULL,
  valve_outcome INTEGER NOT NULL,
  updated_at_ms INTEGER NOT NULL,
  request_id    BLOB,
  UNIQUE (destination, stream, sequence)
) STRICT;
CREATE INDEX commands_by_state ON commands (state);
CREATE INDEX commands_by_kind ON commands (destination, kind);
CREATE INDEX commands_by_request ON commands (request_id) WHERE request_id IS NOT NULL;
)sql";

/// The file appears atomically with its schema, so an existing file without one is damaged.
Result<> create_database(const fs::path& path) {
  if (const fs::path log = path.native() + "-wal"; fs::exists(log) && !fs::is_empty(log)) {
    throw CorruptDatabaseError(path.native() +
                               ": the file is missing, but its write-ahead log exists");
  }
  Database memory(":memory:", Database::Access::kReadWrite);
  memory.execute_script(
      fmt::format("PRAGMA page_size = {}; PRAGMA application_id = {}; PRAGMA user_version = {}; {}",
                  kPageBytes, kApplicationId, kSchemaVersion, kSchema));
  sqlite3_int64 size = 0;
  const std::unique_ptr<void, void (*)(void*)> image(
      sqlite3_serialize(memory.get_handle(), "main", &size, 0), sqlite3_free);
  if (!image) throw std::bad_alloc();
  return write_file_atomically(path, std::string_view(static_cast<char*>(image.get()), size),
                               {.mode = kSecretFileMode, .overwrite = false});
}

void set_checkpoint_on_close(Database& database, bool is_enabled) {
  sqlite3_db_config(database.get_handle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, is_enabled ? 0 : 1,
                    nullptr);
}

Result<Database> open_existing_database(const fs::path& path) {
  // SQLite would treat an empty file as a new database and delete its write-ahead log.
  if (fs::file_size(path) < kPageBytes)
    throw CorruptDatabaseError(path.native() + ": the file is truncated");

  Database database(path, Database::Access::kReadWrite);
  set_checkpoint_on_close(database, false);
  if (database.query_integer<int>("PRAGMA application_id") != kApplicationId) {
    throw CorruptDatabaseError(path.native() + ": the file is not a fieldmesh station database");
  }
  if (const int version = database.query_integer<int>("PRAGMA user_version");
      version != kSchemaVersion) {
    return make_failure("{} has schema version {}, but this program supports version {}",
                        path.native(), version, kSchemaVersion);
  }
  // Reads the pages that the next commit extends. A full check would take minutes on a large file.
  database.query_integer<std::int64_t>("SELECT max(cursor) FROM inbox");
  database.execute_script(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 16777216;"
      "PRAGMA secure_delete = FAST; PRAGMA cell_size_check = ON;");
  // Keeping the -shm file keeps its disk space, without which a full disk would prevent a restart.
  int is_persistent = 1;
  sqlite3_file_control(database.get_handle(), "main", SQLITE_FCNTL_PERSIST_WAL, &is_persistent);
  set_checkpoint_on_close(database, true);
  return database;
}

}  // namespace

Result<Database> open_station_database(const fs::path& path) {
  try {
    if (!fs::exists(path)) FIELDMESH_TRY(create_database(path));
    return open_existing_database(path);
  } catch (const CorruptDatabaseError& error) {
    return make_failure(
        "{}; restore a backup, or move it and its -wal file aside to start with an empty database",
        error.what());
  } catch (const DatabaseError& error) {
    return make_failure("{}; check the disk's free space and the file's permissions", error.what());
  } catch (const fs::filesystem_error& error) {
    return make_failure("cannot open {}: {}", path.native(), error.code().message());
  }
}

}  // namespace fieldmesh::station
