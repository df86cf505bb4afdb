#include "station/service/service_state.h"

#include "host/file.h"

namespace fieldmesh::station {
namespace {

constexpr int kStateVersion = 1;

constexpr const char* kSchema = R"sql(
CREATE TABLE IF NOT EXISTS publish_position (boot INTEGER NOT NULL, cursor INTEGER NOT NULL) STRICT;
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
  const int version = database.query_integer<int>("PRAGMA user_version");
  if (version == 0) {
    database.execute_script(fmt::format("BEGIN IMMEDIATE; {} PRAGMA user_version = {}; COMMIT",
                                        kSchema, kStateVersion));
  } else if (version != kStateVersion) {
    throw DatabaseError(fmt::format("{} has schema version {}, expected {}", path.native(), version,
                                    kStateVersion));
  }
  return database;
}

}  // namespace

ServiceState::ServiceState(const PumpDirectory& directory)
    : database_(open_state_database(directory.get_service_state_path())) {}

std::optional<PublishPosition> ServiceState::load_publish_position() const {
  Query row = database_.start_query("SELECT boot, cursor FROM publish_position");
  if (!row.fetch_row()) return std::nullopt;
  return PublishPosition{row.get_integer<client::BootId>(0), row.get_integer<InboxCursor>(1)};
}

void ServiceState::save_publish_position(const PublishPosition& position) {
  database_.execute_statement(
      "REPLACE INTO publish_position (rowid, boot, cursor) VALUES (1, ?, ?)", position.boot,
      position.cursor);
}

}  // namespace fieldmesh::station
