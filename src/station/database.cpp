#include "station/database.h"

#include <fmt/format.h>

namespace fieldmesh::station {
namespace {

/// Another connection holds an exclusive lock while it recovers the write-ahead log.
constexpr int kBusyTimeoutMs = 2000;

template <typename Exception>
[[noreturn]] void throw_error(sqlite3* connection, std::string_view reason) {
  throw Exception(fmt::format("{}: {}", sqlite3_db_filename(connection, "main"), reason));
}

void check_status(sqlite3* connection, int status) {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  if (status == SQLITE_CORRUPT || status == SQLITE_NOTADB) {
    throw_error<CorruptDatabaseError>(connection, sqlite3_errmsg(connection));
  }
  throw_error<DatabaseError>(connection, sqlite3_errmsg(connection));
}

}  // namespace

void Query::bind_value(ByteView blob) {
  // A null pointer would bind NULL instead of an empty blob.
  const void* data = blob.empty() ? static_cast<const void*>("") : blob.data();
  check_status(sqlite3_db_handle(statement_.get()),
               sqlite3_bind_blob64(statement_.get(), ++bound_count_, data, blob.size(),
                                   SQLITE_TRANSIENT));  // NOLINT(performance-no-int-to-ptr)
}

void Query::bind_integer(std::int64_t value) {
  check_status(sqlite3_db_handle(statement_.get()),
               sqlite3_bind_int64(statement_.get(), ++bound_count_, value));
}

bool Query::fetch_row() {
  const int status = sqlite3_step(statement_.get());
  check_status(sqlite3_db_handle(statement_.get()), status);
  return status == SQLITE_ROW;
}

WallTime Query::get_time(int column) const {
  return WallTime{WallTime::duration{get_integer<std::int64_t>(column)}};
}

ByteView Query::get_blob(int column, std::size_t max_size) const {
  const void* data = sqlite3_column_blob(statement_.get(), column);
  const std::size_t size = sqlite3_column_bytes(statement_.get(), column);
  if (size > max_size) {
    throw_error<CorruptDatabaseError>(
        sqlite3_db_handle(statement_.get()),
        fmt::format("a value of column {} has {} bytes, expected at most {}",
                    sqlite3_column_name(statement_.get(), column), size, max_size));
  }
  return {static_cast<const std::uint8_t*>(data), size};
}

Database::Database(const std::filesystem::path& path, Access access) {
  sqlite3* connection = nullptr;
  const int status =
      sqlite3_open_v2(path.c_str(), &connection,
                      static_cast<int>(access) | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI, nullptr);
  connection_.reset(connection);
  if (status != SQLITE_OK) {
    throw DatabaseError(fmt::format("{}: {}", path.native(), sqlite3_errstr(status)));
  }
  sqlite3_busy_timeout(connection, kBusyTimeoutMs);
}

void Database::execute_script(const std::string& sql) {
  check_status(get_handle(), sqlite3_exec(get_handle(), sql.c_str(), nullptr, nullptr, nullptr));
}

std::uintmax_t Database::measure_log_bytes() const {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(
      sqlite3_filename_wal(sqlite3_db_filename(get_handle(), "main")), error);
  return error ? 0 : size;
}

sqlite3_stmt* Database::prepare_statement(std::string_view sql) const {
  if (const auto entry = statements_.find(sql); entry != statements_.end()) {
    return entry->second.get();
  }
  sqlite3_stmt* statement = nullptr;
  check_status(get_handle(),
               sqlite3_prepare_v3(get_handle(), sql.data(), static_cast<int>(sql.size()),
                                  SQLITE_PREPARE_PERSISTENT, &statement, nullptr));
  statements_.emplace(sql, Statement(statement, sqlite3_finalize));
  return statement;
}

}  // namespace fieldmesh::station
