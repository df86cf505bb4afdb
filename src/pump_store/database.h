// Owning wrappers of a SQLite connection and its prepared statements.
#pragma once

#include <sqlite3.h>

#include <exception>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "core/base/bytes.h"
#include "pump/store_error.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

inline constexpr std::uintmax_t kDatabasePageBytes = 4096;
/// Another connection holds an exclusive lock while it recovers the write-ahead log.
inline constexpr int kBusyTimeoutMs = 2000;

class DatabaseFiles;

/// Thrown by every method in this file. The message names the database file.
class DatabaseError : public StoreError {
 public:
  using StoreError::StoreError;
};

class DiskFullError : public DatabaseError {
 public:
  using DatabaseError::DatabaseError;
};

/// The file's contents are invalid, as opposed to inaccessible.
class CorruptDatabaseError : public DatabaseError {
 public:
  using DatabaseError::DatabaseError;
};

template <typename T>
concept IntegerColumn = std::is_integral_v<T> || std::is_enum_v<T>;

/// One execution of a prepared statement. Unsigned 64-bit values are stored in two's complement.
class Query {
 public:
  /// `damage` receives the message of a CorruptDatabaseError.
  Query(sqlite3_stmt* statement, std::optional<std::string>& damage)
      : statement_(statement, sqlite3_reset), damage_(&damage) {}

  template <IntegerColumn T>
  void bind_value(T value) {
    bind_integer(static_cast<std::int64_t>(value));
  }
  void bind_value(WallTime time) { bind_integer(time.time_since_epoch().count()); }
  void bind_value(ByteView blob);

  /// Returns false after the last row.
  bool fetch_row();

  template <IntegerColumn T>
  T get_integer(int column) const {
    return static_cast<T>(sqlite3_column_int64(statement_.get(), column));
  }
  bool is_null(int column) const {
    return sqlite3_column_type(statement_.get(), column) == SQLITE_NULL;
  }
  WallTime get_time(int column) const;
  /// Valid until the next fetch_row(). A blob larger than `max_size` is an error.
  ByteView get_blob(int column, std::size_t max_size = SIZE_MAX) const;
  /// Throws CorruptDatabaseError unless `column` is the `row_checksum()` of the columns before it.
  /// A row has none if the column is NULL, or absent as in an older schema. Column 1 must be
  /// NOT NULL.
  void verify_checksum(int column, std::string_view table) const;

 private:
  void bind_integer(std::int64_t value);

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
  std::optional<std::string>* damage_;
  int bound_count_ = 0;
};

/// A connection to an existing file, for one thread at a time.
class Database {
 public:
  enum class Access { kReadOnly = SQLITE_OPEN_READONLY, kReadWrite = SQLITE_OPEN_READWRITE };

  Database(const std::filesystem::path& path, Access access);

  /// The statement is cached, so only one Query with the same `sql` may exist at a time.
  template <typename... Values>
  Query start_query(std::string_view sql, const Values&... values) const {
    Query query(prepare_statement(sql), damage_);
    (query.bind_value(values), ...);
    return query;
  }

  /// Returns the number of rows that an INSERT, UPDATE or DELETE changed.
  template <typename... Values>
  std::size_t execute_statement(std::string_view sql, const Values&... values) {
    start_query(sql, values...).fetch_row();
    return sqlite3_changes64(get_handle());
  }

  /// Returns the first column of the first row; 0 if it is NULL or there is no row.
  template <IntegerColumn T, typename... Values>
  T query_integer(std::string_view sql, const Values&... values) const {
    Query query = start_query(sql, values...);
    return query.fetch_row() ? query.get_integer<T>(0) : T{};
  }

  void execute_script(const std::string& sql);

  /// Commits the statements that `write_rows` executes, or rolls them back and rethrows. On a full
  /// disk it can call `write_rows` a second time.
  void run_transaction(const std::function<void()>& write_rows);

  /// Commits `sql` in one transaction. If the disk refuses that, only this connection sees its
  /// effect, until the next successful run_transaction() commits it too. Each attempt
  /// runs the script again, so after a slow one, transactions fail at once; see ScriptFailure.
  void commit_or_defer_script(std::string sql);

  /// As run_transaction(), but `write_rows` does not see the effect of a deferred script. It can so
  /// free the pages that the script needs.
  void run_before_deferred_script(const std::function<void()>& write_rows);

  /// Makes run_transaction() safe on a full or failing disk; see DatabaseFiles. Requires WAL mode.
  void manage_files();
  /// Requires manage_files().
  DatabaseFiles& get_files() { return *files_; }

  /// The size of the write-ahead log, or 0 if there is none.
  std::uintmax_t measure_log_bytes() const;

  /// Throws CorruptDatabaseError if SQLite's own check of `table` fails, as it does if a row has
  /// vanished from its page. A connection reads the whole table for that, but only once.
  void verify_table(const std::string& table) const;
  /// Both report damage that SQLite has not noticed.
  void record_damage(std::string_view reason) const;
  [[noreturn]] void throw_damage(std::string_view reason) const;
  /// Returns the message of the latest CorruptDatabaseError of this connection.
  std::optional<std::string> find_damage() const { return damage_; }

  /// The failed commits that could not be wiped at once, so a power loss could have completed them.
  std::size_t get_uncertain_commit_count() const { return uncertain_commit_count_; }

  sqlite3* get_handle() const { return connection_.get(); }

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  /// A slow attempt to commit the deferred script.
  struct ScriptFailure {
    std::exception_ptr error;
    std::chrono::steady_clock::time_point ended_at;
    std::chrono::steady_clock::duration duration;
    std::uintmax_t available_bytes = 0;
  };

  std::uintmax_t measure_available_bytes() const;
  /// The node must serve its radio for most of the time, but soon use space that has been freed.
  bool is_script_retry_due(const ScriptFailure& failure) const;
  sqlite3_stmt* prepare_statement(std::string_view sql) const;
  void apply_deferred_script();
  void revoke_failed_commit();
  void attempt_transaction(const std::function<void()>& write_rows);
  void roll_back_transaction();

  std::shared_ptr<DatabaseFiles> files_;  // Declared first, because it must outlive connection_.
  std::string deferred_script_;
  std::optional<ScriptFailure> script_failure_;
  std::size_t uncertain_commit_count_ = 0;
  mutable std::optional<std::string> damage_;
  mutable std::set<std::string> verified_tables_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_{nullptr, sqlite3_close};
  mutable std::map<std::string, Statement, std::less<>> statements_;
};

/// While it exists, all queries of `database` read the same state. Instances can be nested.
class ReadSnapshot {
 public:
  explicit ReadSnapshot(const Database& database);

 private:
  std::optional<Query> open_query_;
};

}  // namespace fieldmesh
