#include "station/service_state.h"

#include <spdlog/spdlog.h>

#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::station {
namespace {

constexpr int kStateVersion = 4;

/// Rewrites every page, because after a failed fsync a page can be in the cache and not on disk.
constexpr const char* kSchema = R"sql(
DROP TABLE IF EXISTS publish_position;
CREATE TABLE publish_position (
  boot                       INTEGER NOT NULL,
  cursor                     INTEGER NOT NULL,
  acknowledged_cursor        INTEGER NOT NULL,
  connection                 INTEGER NOT NULL,
  acknowledged_change_serial INTEGER NOT NULL,
  pending_cursor             INTEGER NOT NULL,
  pending_delay_s            INTEGER NOT NULL,
  checksum                   INTEGER NOT NULL
) STRICT;
)sql";

Database open_state_database(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    const Result<> created =
        write_file_atomically(path, "", {.mode = kSecretFileMode, .overwrite = false});
    // Another thread may have created it first.
    if (!std::filesystem::exists(path)) unwrap_result(created);
  }
  Database database(path, Database::Access::kReadWrite);
  // With a rollback journal, FULL can lose the last transaction on power loss.
  database.execute_script("PRAGMA synchronous = EXTRA");
  if (const int version = database.query_integer<int>("PRAGMA user_version");
      version > kStateVersion) {
    throw DatabaseError(fmt::format("{} has schema version {}, expected at most {}", path.native(),
                                    version, kStateVersion));
  }
  return database;
}

}  // namespace

ServiceState::ServiceState(const PumpDirectory& directory)
    : database_(open_state_database(directory.get_service_state_path())) {}

PublishPosition ServiceState::load_publish_position() const {
  const int version = database_.query_integer<int>("PRAGMA user_version");
  if (version <= 0) return {};
  // A column that an earlier version lacks reads as 0.
  const std::array<const char*, kStateVersion> columns{
      "boot, cursor, cursor", "boot, cursor, acknowledged_cursor, connection",
      "boot, cursor, acknowledged_cursor, connection, acknowledged_change_serial", "*"};
  Query row = database_.start_query(
      fmt::format("SELECT {} FROM publish_position", columns.at(version - 1)));
  if (!row.fetch_row()) return {};
  row.verify_checksum(7, "publish_position");
  return {row.get_integer<client::BootId>(0),
          row.get_integer<InboxCursor>(1),
          row.get_integer<InboxCursor>(2),
          row.get_integer<ConnectionId>(3),
          row.get_integer<std::uint64_t>(4),
          row.get_integer<InboxCursor>(5),
          std::chrono::seconds(row.get_integer<std::int64_t>(6))};
}

void ServiceState::save_publish_position(const PublishPosition& position) {
  try {
    write_publish_position(position);
  } catch (const DiskFullError&) {
    // Pruning needs the position to free space. The file does not grow, and the row is in one
    // sector.
    database_.execute_script("PRAGMA journal_mode = MEMORY");
    write_publish_position(position);
  }
}

void ServiceState::copy_to(const std::filesystem::path& path) const {
  database_.start_query("VACUUM INTO CAST(? AS TEXT)", to_bytes(path.native())).fetch_row();
}

void ServiceState::write_publish_position(const PublishPosition& position) {
  database_.run_transaction([&] {
    database_.execute_script(fmt::format("{} PRAGMA user_version = {}", kSchema, kStateVersion));
    database_.execute_statement(
        "INSERT INTO publish_position VALUES "
        "(?1, ?2, ?3, ?4, ?5, ?6, ?7, row_checksum(?1, ?2, ?3, ?4, ?5, ?6, ?7))",
        position.boot, position.cursor, position.acknowledged_cursor, position.connection,
        position.acknowledged_change_serial, position.pending_cursor,
        position.pending_delay.count());
  });
}

PublishPosition read_publish_position(const PumpDirectory& directory) {
  try {
    return ServiceState(directory).load_publish_position();
  } catch (const CorruptDatabaseError&) {
    return {};
  }
}

void replace_publish_position(const PumpDirectory& directory, const PublishPosition& position) {
  try {
    ServiceState(directory).save_publish_position(position);
  } catch (const CorruptDatabaseError& error) {
    spdlog::warn("{}; replacing it", error.what());
    std::filesystem::resize_file(directory.get_service_state_path(), 0);
    ServiceState(directory).save_publish_position(position);
  }
}

void copy_service_state(const PumpDirectory& source, const PumpDirectory& target) {
  const std::filesystem::path path = target.get_service_state_path();
  unwrap_result(write_file_atomically(path, "", {.mode = kSecretFileMode, .overwrite = false}));
  std::optional<ServiceState> state;
  if (!try_store_access([&] { state.emplace(source).load_publish_position(); }) || !state) return;
  try {
    state->copy_to(path);
  } catch (const CorruptDatabaseError&) {
    std::filesystem::resize_file(path, 0);
  }
  unwrap_result(sync_file(path));
}

}  // namespace fieldmesh::station
