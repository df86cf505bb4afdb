#include "station/database_copy.h"

#include <fcntl.h>

#include "host/file.h"
#include "pump_store/database_checks.h"
#include "pump_store/inbox_checks.h"
#include "pump_store/migration_script.h"
#include "pump_store/row_verification.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

/// About 8 MB. The copy is synced after each step, so the node's own fsync never waits behind more.
constexpr std::size_t kStepMessageCount = 32'768;
/// Holds the last page of the source index for each of 30,000 controllers.
constexpr const char* kSetLargeCache = "PRAGMA main.cache_size = 32768";

std::vector<std::string> query_texts(const Database& database, std::string_view sql) {
  std::vector<std::string> texts;
  for (Query row = database.start_query(sql); row.fetch_row();) {
    texts.emplace_back(to_string_view(row.get_blob(0)));
  }
  return texts;
}

std::vector<std::string> list_tables_except_inbox(const Database& database) {
  return query_texts(
      database, "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name != 'inbox'");
}

void attach_source(Database& database, const std::filesystem::path& path) {
  database.execute_statement("ATTACH CAST(? AS TEXT) AS source",
                             to_bytes(make_read_only_uri(path)));
}

void copy_schema(Database& database) {
  for (const std::string& statement : query_texts(
           database, "SELECT sql FROM source.sqlite_schema WHERE name NOT GLOB 'sqlite_*'")) {
    database.execute_script(statement);
  }
  for (const char* name : {"application_id", "user_version"}) {
    const int value = database.query_integer<int>(fmt::format("PRAGMA source.{}", name));
    database.execute_script(fmt::format("PRAGMA main.{} = {}", name, value));
  }
}

/// Returns the number of messages that it appends to the copy.
std::size_t copy_messages(Database& database, std::size_t max_count) {
  return database.execute_statement(
      "INSERT INTO main.inbox SELECT * FROM source.inbox WHERE cursor > ? ORDER BY cursor LIMIT ?",
      database.query_integer<std::int64_t>("SELECT max(cursor) FROM main.inbox"), max_count);
}

void copy_tables_except_inbox(Database& database) {
  for (const std::string& table : list_tables_except_inbox(database)) {
    database.execute_script(
        fmt::format(R"(INSERT INTO main."{0}" SELECT * FROM source."{0}")", table));
  }
}

void copy_last_step(Database& database) {
  database.execute_statement("BEGIN");
  copy_messages(database, INT64_MAX);
  copy_tables_except_inbox(database);
  database.execute_script(
      "COMMIT; DELETE FROM main.inbox "
      "WHERE cursor <= (SELECT last_pruned_cursor FROM main.inbox_pruning)");
}

std::size_t count_expected_messages(const Database& database, std::string_view schema) {
  return database.query_integer<std::size_t>(fmt::format(
      "SELECT (SELECT max(cursor) FROM {0}.inbox) - last_pruned_cursor FROM {0}.inbox_pruning",
      schema));
}

/// Replaces the cached pages of `path` with those on the medium. SQLite's check reads single pages
/// out of order, which gets no readahead.
void reload_page_cache(const std::filesystem::path& path,
                       const std::function<bool()>& is_cancelled) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  std::vector<char> buffer(std::size_t{1} << 20U);
  while (::read(file.get(), buffer.data(), buffer.size()) > 0 && !is_cancelled()) continue;
}

}  // namespace

void copy_station_database(const std::filesystem::path& source, const std::filesystem::path& target,
                           const CopyProgress& report_progress) {
  for (const auto check : {check_log_origin, check_file_size, check_inbox_start})
    check(Database(make_read_only_uri(source), Database::Access::kReadOnly));
  unwrap_result(write_file_atomically(target, "", {.mode = kSecretFileMode}));
  Database database(target, Database::Access::kReadWrite);
  database.execute_script(
      "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cell_size_check = ON");
  database.execute_script(kSetLargeCache);
  attach_source(database, source);
  copy_schema(database);
  const std::size_t message_count = count_expected_messages(database, "source");
  std::size_t copied_count = 0;
  while (copy_messages(database, kStepMessageCount) == kStepMessageCount) {
    unwrap_result(sync_file(target));
    copied_count += kStepMessageCount;
    if (copied_count < message_count) report_progress(copied_count, message_count);
  }
  copy_last_step(database);
  unwrap_result(sync_file(target));
  if (message_count > 0) report_progress(message_count, message_count);
}

Database open_migrated_database(const PumpDirectory& directory) {
  const int version = directory.open_readings().query_integer<int>("PRAGMA user_version");
  if (version >= 6) return directory.open_database();
  Database database("", Database::Access::kReadWrite);  // SQLite deletes this file itself.
  database.execute_script("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF");
  attach_source(database, directory.get_database_path());
  database.execute_statement("BEGIN");
  copy_schema(database);
  copy_tables_except_inbox(database);
  // Without a table of that name in `main`, "inbox" is the source's.
  database.execute_script("SAVEPOINT inbox; DROP TABLE main.inbox");
  const std::string script = make_migration_script(database, version);
  database.execute_script("ROLLBACK TO inbox");
  database.execute_script(script + "; DROP TABLE main.inbox; COMMIT");
  if (version == 1) {
    database.execute_script(
        "CREATE TEMP VIEW inbox AS SELECT *, NULL AS sent_at_ms FROM source.inbox");
  }
  return database;
}

void verify_station_database(const std::filesystem::path& path,
                             std::function<bool()> is_cancelled) {
  reload_page_cache(path, is_cancelled);
  Database database(path, Database::Access::kReadOnly);
  database.execute_script(kSetLargeCache);
  sqlite3_progress_handler(
      database.get_handle(), 100'000,
      [](void* function) { return (*static_cast<std::function<bool()>*>(function))() ? 1 : 0; },
      &is_cancelled);
  // The copy has built the index of the inbox. SQLite copies those of a whole table as they are.
  std::vector<std::string> checks{"PRAGMA quick_check(1)"};
  for (const std::string& table : list_tables_except_inbox(database))
    checks.push_back(fmt::format(R"(PRAGMA integrity_check("{}"))", table));
  for (const std::string& check : checks) {
    if (const std::string result = query_texts(database, check).at(0); result != "ok")
      throw CorruptDatabaseError(fmt::format("{}: {}", path.native(), result));
  }
  const std::size_t expected_count = count_expected_messages(database, "main");
  if (const auto count = database.query_integer<std::size_t>("SELECT count(*) FROM inbox");
      count != expected_count) {
    throw CorruptDatabaseError(
        fmt::format("{} has {} messages, expected {}", path.native(), count, expected_count));
  }
  verify_row_checksums(std::move(database));
}

}  // namespace fieldmesh::station
