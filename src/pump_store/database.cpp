#include "pump_store/database.h"

#include <fmt/format.h>

#include <utility>

#include "host/text.h"
#include "pump_store/database_checks.h"
#include "pump_store/database_files.h"
#include "pump_store/row_checksum.h"

namespace fieldmesh {
namespace {

/// A deferred script whose attempt takes at most this long is tried again with each transaction.
constexpr auto kMaxPromptScriptDuration = std::chrono::milliseconds(500);

std::string describe_error(sqlite3* connection, std::string_view reason) {
  return fmt::format("{}: {}", sqlite3_db_filename(connection, "main"), reason);
}

template <typename Exception>
[[noreturn]] void throw_error(sqlite3* connection, std::string_view reason) {
  throw Exception(describe_error(connection, reason));
}

[[noreturn]] void throw_recorded_damage(sqlite3* connection, std::string_view reason,
                                        std::optional<std::string>& damage) {
  throw CorruptDatabaseError(damage.emplace(describe_error(connection, reason)));
}

void check_status(sqlite3* connection, int status) {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  if (status == SQLITE_CORRUPT || status == SQLITE_NOTADB) {
    throw_error<CorruptDatabaseError>(connection, sqlite3_errmsg(connection));
  }
  if (status == SQLITE_FULL ||
      (status == SQLITE_IOERR && sqlite3_system_errno(connection) == EDQUOT)) {
    throw_error<DiskFullError>(connection, sqlite3_errmsg(connection));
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
  try {
    check_status(sqlite3_db_handle(statement_.get()), status);
  } catch (const CorruptDatabaseError& error) {
    *damage_ = error.what();
    throw;
  }
  return status == SQLITE_ROW;
}

WallTime Query::get_time(int column) const {
  return WallTime{WallTime::duration{get_integer<std::int64_t>(column)}};
}

ByteView Query::get_blob(int column, std::size_t max_size) const {
  const void* data = sqlite3_column_blob(statement_.get(), column);
  const std::size_t size = sqlite3_column_bytes(statement_.get(), column);
  if (size > max_size) {
    throw_recorded_damage(
        sqlite3_db_handle(statement_.get()),
        fmt::format("a value of column {} has {} bytes, expected at most {}",
                    sqlite3_column_name(statement_.get(), column), size, max_size),
        *damage_);
  }
  return {static_cast<const std::uint8_t*>(data), size};
}

void Query::verify_checksum(int column, std::string_view table) const {
  sqlite3_stmt* statement = statement_.get();
  // A damaged pointer to a row can yield one that has only NULLs.
  if (column >= sqlite3_column_count(statement) || (is_null(column) && !is_null(1))) return;
  std::vector<sqlite3_value*> values(column);
  for (int index = 0; index < column; ++index)
    values[index] = sqlite3_column_value(statement, index);
  if (!is_null(column) && compute_row_checksum(values) == get_integer<std::int64_t>(column)) return;
  throw_recorded_damage(
      sqlite3_db_handle(statement),
      fmt::format("the row of {} with {}={} is damaged", table, sqlite3_column_name(statement, 0),
                  get_integer<std::int64_t>(0)),
      *damage_);
}

Database::Database(const std::filesystem::path& path, Access access) {
  install_truncation_hook();
  sqlite3* connection = nullptr;
  const int status =
      sqlite3_open_v2(path.c_str(), &connection,
                      static_cast<int>(access) | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI, nullptr);
  connection_.reset(connection);
  if (status != SQLITE_OK) {
    throw DatabaseError(fmt::format("{}: {}", path.native(), sqlite3_errstr(status)));
  }
  sqlite3_busy_timeout(connection, kBusyTimeoutMs);
  // Otherwise SQLite compiles a statement again whenever a partial index might match a bound value.
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_QPSG, 1, nullptr);
  check_status(connection, register_row_checksum(connection));
}

void Database::verify_table(const std::string& table) const {
  if (verified_tables_.contains(table)) return;
  Query row = start_query(fmt::format("PRAGMA integrity_check({})", table));
  if (!row.fetch_row() || to_string_view(row.get_blob(0)) != "ok")
    throw_damage(fmt::format("the table {} is malformed", table));
  verified_tables_.insert(table);
}

void Database::record_damage(std::string_view reason) const {
  damage_ = describe_error(get_handle(), reason);
}

void Database::throw_damage(std::string_view reason) const {
  throw_recorded_damage(get_handle(), reason, damage_);
}

void Database::execute_script(const std::string& sql) {
  check_status(get_handle(), sqlite3_exec(get_handle(), sql.c_str(), nullptr, nullptr, nullptr));
}

void Database::run_transaction(const std::function<void()>& write_rows) {
  const auto start_time = std::chrono::steady_clock::now();
  if (!deferred_script_.empty() && script_failure_ && !is_script_retry_due(*script_failure_))
    std::rethrow_exception(script_failure_->error);
  // Space that is freed during a failed attempt must count as freed after it.
  const std::uintmax_t available_bytes = deferred_script_.empty() ? 0 : measure_available_bytes();
  try {
    try {
      attempt_transaction(write_rows);
    } catch (const DiskFullError&) {
      // An empty log starts again in the blocks that it already has.
      if (!files_ || !files_->empty_log()) throw;
      attempt_transaction(write_rows);
    }
  } catch (...) {
    if (deferred_script_.empty()) throw;
    apply_deferred_script();
    const auto end_time = std::chrono::steady_clock::now();
    if (end_time - start_time > kMaxPromptScriptDuration) {
      script_failure_ = {std::current_exception(), end_time, end_time - start_time,
                         std::min(available_bytes, measure_available_bytes())};
    }
    throw;
  }
}

std::uintmax_t Database::measure_available_bytes() const {
  std::error_code error;
  const auto space = std::filesystem::space(sqlite3_db_filename(get_handle(), "main"), error);
  return error ? 0 : space.available;
}

bool Database::is_script_retry_due(const ScriptFailure& failure) const {
  return measure_available_bytes() > failure.available_bytes + kReservedLogBytes ||
         std::chrono::steady_clock::now() > failure.ended_at + 50 * failure.duration;
}

void Database::commit_or_defer_script(std::string sql) {
  deferred_script_ = std::move(sql);
  script_failure_.reset();
  execute_script("PRAGMA cache_spill = OFF");  // The changed pages may have to stay in memory.
  try {
    run_transaction([] {});
  } catch (const DatabaseError&) {
    if (sqlite3_get_autocommit(get_handle()) != 0) throw;  // The script itself has failed.
  }
}

void Database::run_before_deferred_script(const std::function<void()>& write_rows) {
  if (deferred_script_.empty()) return run_transaction(write_rows);
  std::string script = std::exchange(deferred_script_, {});
  try {
    run_transaction(write_rows);
  } catch (...) {
    commit_or_defer_script(std::move(script));
    throw;
  }
  commit_or_defer_script(std::move(script));
}

void Database::manage_files() {
  query_integer<int>("PRAGMA user_version");  // Opens the log.
  files_ = std::make_shared<DatabaseFiles>(get_handle());
  try {
    run_transaction([] {});
  } catch (const DatabaseError&) {  // NOLINT(bugprone-empty-catch)
    // Each later transaction repeats the repair, and fails until it succeeds.
  }
}

/// Leaves a transaction open, in which reads see the effect of the script.
void Database::apply_deferred_script() {
  execute_statement("BEGIN IMMEDIATE");
  try {
    execute_script(deferred_script_);
  } catch (...) {
    roll_back_transaction();
    throw;
  }
}

void Database::attempt_transaction(const std::function<void()>& write_rows) {
  const auto count_pages = [this] { return query_integer<std::uintmax_t>("PRAGMA page_count"); };
  // The deferred script runs again, because the repair must precede every write to the log.
  roll_back_transaction();
  execute_statement("BEGIN IMMEDIATE");
  bool is_committing = false;
  try {
    if (files_) {
      files_->repair_log();
      advance_log_generation(*this);
    }
    const std::uintmax_t old_page_count = count_pages();
    if (!deferred_script_.empty()) execute_script(deferred_script_);
    write_rows();
    // A page that only the log has room for would prevent every checkpoint, and so all pruning.
    if (const std::uintmax_t page_count = count_pages();
        files_ && !files_->reserve_space(page_count) && page_count > old_page_count) {
      throw_error<DiskFullError>(get_handle(), "the disk is full");
    }
    is_committing = true;
    execute_statement("COMMIT");
    deferred_script_.clear();
  } catch (...) {
    roll_back_transaction();
    if (is_committing && files_) revoke_failed_commit();
    throw;
  }
}

/// Keeps a crash from completing a commit that has been reported as failed.
void Database::revoke_failed_commit() {
  files_->record_failed_commit();
  try {
    execute_statement("BEGIN IMMEDIATE");
    files_->repair_log();
  } catch (const DatabaseError&) {
    // The caller reports the commit's error, and the next transaction repeats the repair.
    ++uncertain_commit_count_;
  }
  roll_back_transaction();
}

void Database::roll_back_transaction() {
  // After some errors, SQLite has already rolled back.
  if (sqlite3_get_autocommit(get_handle()) == 0) execute_statement("ROLLBACK");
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

ReadSnapshot::ReadSnapshot(const Database& database) {
  if (sqlite3_txn_state(database.get_handle(), "main") != SQLITE_TXN_NONE) return;
  open_query_.emplace(database.start_query("SELECT 1 FROM main.sqlite_schema")).fetch_row();
}

}  // namespace fieldmesh
