#include "pump_store/schema.h"

#include "host/file.h"
#include "pump_store/database_checks.h"
#include "pump_store/database_files.h"
#include "pump_store/inbox_checks.h"
#include "pump_store/migration_script.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;

constexpr int kApplicationId = 0x464D5348;  // "FMSH"

/// One transaction, so that a crash leaves the database at `version`. A full disk defers it.
void migrate_schema(Database& database, int version) {
  if (version == kSchemaVersion) return;
  database.commit_or_defer_script(make_migration_script(database, version));
}

/// The file appears atomically with its schema, so an existing file without one is damaged.
Result<> create_database(const fs::path& path) {
  if (!is_empty_log(path.native() + "-wal")) {
    throw CorruptDatabaseError(path.native() +
                               ": the file is missing, but its write-ahead log exists");
  }
  Database memory(":memory:", Database::Access::kReadWrite);
  memory.execute_script(fmt::format("PRAGMA page_size = {}; PRAGMA application_id = {}",
                                    kDatabasePageBytes, kApplicationId));
  migrate_schema(memory, 0);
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

bool is_outside_wal_mode(const Database& database) {
  return database.query_integer<bool>("SELECT journal_mode != 'wal' FROM pragma_journal_mode");
}

/// SQLite has entered WAL mode if a log exists, and sets the header only on a change of mode. If a
/// reader or a full disk prevents that beside a log with data, the next start tries again.
void try_leave_wal_mode(Database& database) {
  try_store_access(
      [&] { database.execute_script("PRAGMA synchronous = FULL; PRAGMA journal_mode = DELETE"); });
}

Result<Database> open_existing_database(const fs::path& path) {
  // SQLite would treat an empty file as a new database and delete its write-ahead log.
  if (fs::file_size(path) < kDatabasePageBytes)
    throw CorruptDatabaseError(path.native() + ": the file is truncated");

  Database database(path, Database::Access::kReadWrite);
  set_checkpoint_on_close(database, false);
  // Before the first query, which may need space for the index of the log.
  if (read_file_version(database) < kSchemaVersion) release_migration_reserve(path);
  if (has_foreign_log(database)) {
    // The operator may have kept the database that it belongs to.
    fs::rename(path.native() + "-wal", path.native() + "-wal.replaced");
    FIELDMESH_TRY(sync_directory(fs::absolute(path).parent_path()));
  }
  check_log_origin(database);
  if (database.query_integer<int>("PRAGMA application_id") != kApplicationId) {
    throw CorruptDatabaseError(path.native() + ": the file is not a fieldmesh station database");
  }
  const int version = database.query_integer<int>("PRAGMA user_version");
  if (version < 1 || version > kSchemaVersion) {
    return make_failure("{} has schema version {}, but this program supports versions 1 to {}",
                        path.native(), version, kSchemaVersion);
  }
  check_file_size(database);
  // Reads the pages that the next commit extends. A full check would take minutes on a large file.
  database.query_integer<std::int64_t>("SELECT max(cursor) FROM inbox");
  if (version >= kFirstChecksumVersion) check_inbox_end(database);
  if (has_rollback_header(database)) try_leave_wal_mode(database);
  if (is_outside_wal_mode(database)) {
    // SQLite ignores a failure to delete the log, and would write the new header only there.
    if (database.measure_log_bytes() > 0)
      throw DatabaseError(fmt::format("cannot delete {}-wal", path.native()));
    // A reader of the database that this one replaces may still be using the -shm file.
    fs::remove(path.native() + "-shm");
    randomize_log_generation(database);
  } else if (has_rollback_header(database) && is_empty_log(path.native() + "-wal")) {
    // Otherwise this run's log would look like the own log of the next backup that is restored.
    overwrite_rollback_header(database);
    return open_existing_database(path);
  }
  database.execute_script(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 16777216;"
      "PRAGMA secure_delete = FAST; PRAGMA cell_size_check = ON;");
  // Keeping the -shm and -wal files keeps their space, without which a full disk would prevent a
  // restart.
  int is_persistent = 1;
  sqlite3_file_control(database.get_handle(), "main", SQLITE_FCNTL_PERSIST_WAL, &is_persistent);
  database.manage_files();
  // This run's log then has a generation of its own, which no run of a copy shares. The first one
  // also shows is_unused_database() that a backup has been opened.
  database.get_files().require_checkpoint();
  migrate_schema(database, version);
  allocate_migration_reserve(path);
  set_checkpoint_on_close(database, true);
  return database;
}

}  // namespace

void emulate_checksum_tables(Database& database, int version) {
  database.execute_script(fmt::format(
      "PRAGMA temp_store = MEMORY;"
      "CREATE TEMP TABLE clock_spans (position, host_boot_id, booted_at_ms, first_ms, last_ms);"
      "CREATE TEMP TABLE command_details (position INTEGER PRIMARY KEY, requester, checksum);"
      "CREATE TEMP TABLE valve_events (controller, kind, boot_id, uptime_ms, time_ms, checksum);"
      "CREATE TEMP {}",
      version < 6 ? "TABLE inbox_details (cursor INTEGER PRIMARY KEY, error_ms, "
                    "previous_distance, checksum)"
                  : "VIEW inbox_details AS SELECT *, NULL AS previous_distance, NULL AS checksum "
                    "FROM main.send_time_errors"));
}

Result<Database> open_station_database(const fs::path& path) {
  try {
    if (!fs::exists(path)) FIELDMESH_TRY(create_database(path));
    return open_existing_database(path);
  } catch (const CorruptDatabaseError& error) {
    return make_failure(
        "{}; restore a backup, or move it and its -wal file aside to start with an empty database",
        error.what());
  } catch (const MismatchedLogError& error) {
    return make_failure("{}", error.what());
  } catch (const DatabaseError& error) {
    return make_failure("{}; check the disk's free space and the file's permissions", error.what());
  } catch (const fs::filesystem_error& error) {
    return make_failure("cannot open {}: {}", path.native(), error.code().message());
  }
}

}  // namespace fieldmesh
