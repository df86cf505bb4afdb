#include "station/pump_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "client/protocol_json.h"
#include "host/json_document.h"
#include "host/text.h"
#include "pump_store/database_checks.h"
#include "pump_store/schema.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

template <typename T>
Result<T> read_manifest_field(const std::filesystem::path& path,
                              T (*convert)(const client::Json&)) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path));
  try {
    return convert(client::Json::parse(text));
  } catch (const std::exception& exception) {
    return make_failure("{} is invalid: {}", path.native(), exception.what());
  }
}

Database open_read_only(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path))
    throw DatabaseError(fmt::format("{}: {}", path.native(), sqlite3_errstr(SQLITE_CANTOPEN)));
  Database database(make_read_only_uri(path), Database::Access::kReadOnly);
  if (has_foreign_log(database)) {
    throw DatabaseError(fmt::format(
        "{0} is a backup, and {0}-wal belongs to another database; fieldmeshd moves that log aside "
        "when it starts",
        path.native()));
  }
  check_log_origin(database);
  return database;
}

}  // namespace

Result<NodeId> PumpDirectory::read_pump_id() const {
  return read_manifest_field<NodeId>(get_manifest_path(), [](const client::Json& manifest) {
    return manifest.at("node").get<NodeId>();
  });
}

Result<RootPublicKey> PumpDirectory::read_root_key() const {
  return read_manifest_field<RootPublicKey>(get_manifest_path(), [](const client::Json& manifest) {
    return parse_hex_field<RootPublicKey>(manifest, "root_key");
  });
}

Result<client::BootHistory> PumpDirectory::read_boots() const {
  return read_manifest_field<client::BootHistory>(
      get_manifest_path(), [](const client::Json& manifest) {
        return client::decode_boot_history(manifest.at("boots"));
      });
}

Database PumpDirectory::open_database() const {
  Database database = open_read_only(get_database_path());
  const int version = database.query_integer<int>("PRAGMA user_version");
  if (version == 6) {
    emulate_checksum_tables(database, version);
  } else if (version != kSchemaVersion) {
    throw DatabaseError(
        fmt::format("{} has schema version {}, expected {}; fieldmeshd migrates an older database "
                    "when it starts",
                    get_database_path().native(), version, kSchemaVersion));
  }
  return database;
}

Database PumpDirectory::open_readings() const {
  Database database = open_read_only(get_database_path());
  const int version = database.query_integer<int>("PRAGMA user_version");
  if (version < 1 || version >= 6) return open_database();
  // Temporary objects take precedence over those in the file, which stays unchanged.
  emulate_checksum_tables(database, version);
  if (version >= 3) return database;
  database.execute_script(
      "CREATE TEMP TABLE cursor_ranges (after_cursor, cursor_offset);"
      "CREATE TEMP TABLE clock_runs (first_cursor);"
      "CREATE TEMP VIEW pruned_sources AS SELECT 0 AS source, last_pruned_cursor AS last_cursor "
      "FROM main.inbox_pruning");
  if (version == 1)
    database.execute_script(
        "CREATE TEMP VIEW inbox AS SELECT *, NULL AS sent_at_ms FROM main.inbox");
  return database;
}

SqlitePumpStore PumpDirectory::open_store() const {
  static SystemWallClock clock;
  return {open_database(), clock};
}

std::string make_read_only_uri(const std::filesystem::path& path) {
  // A backup of version 0.1.0 is in WAL mode, so SQLite would create files beside it. No daemon has
  // run in a directory without these two.
  const bool is_immutable = !std::filesystem::exists(path.parent_path() / "flash.bin") &&
                            !std::filesystem::exists(path.native() + "-wal") &&
                            std::filesystem::exists(path);
  return fmt::format("file:%{:02X}?{}", fmt::join(to_bytes(path.native()), "%"),
                     is_immutable ? "mode=ro&immutable=1" : "mode=ro");
}

std::filesystem::path resolve_directory(const std::filesystem::path& path) {
  auto resolved =
      (std::filesystem::weakly_canonical(std::filesystem::absolute(path)) / "").parent_path();
  if (!std::filesystem::is_symlink(resolved)) return resolved;
  return resolve_directory(resolved.parent_path() / std::filesystem::read_symlink(resolved));
}

void adopt_directory_owner(const std::filesystem::path& path) {
  struct stat status {};
  if (::geteuid() == 0 && ::stat(path.parent_path().c_str(), &status) == 0)
    std::ignore = ::lchown(path.c_str(), status.st_uid, status.st_gid);
}

}  // namespace fieldmesh::station
