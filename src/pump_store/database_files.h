// What SQLite leaves to the application when a disk fills up or fails: reserved space, and the
// state of the files after a failed sync. It relies on https://www.sqlite.org/walformat.html.
#pragma once

#include "host/file.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// The write-ahead log keeps this much space, so that commands and pruning need no free space.
inline constexpr std::uintmax_t kReservedLogBytes = std::uintmax_t{2} << 20U;

/// Twice the rows of 13,000 controllers: once for the log, and once for the file. No migration
/// rewrites the messages.
inline constexpr std::uintmax_t kMigrationReserveBytes = std::uintmax_t{16} << 20U;

/// Keeps kMigrationReserveBytes allocated in an empty file beside the database, unless the disk is
/// nearly full already. The version that next migrates the schema releases them first.
void allocate_migration_reserve(const std::filesystem::path& database_path);
void release_migration_reserve(const std::filesystem::path& database_path);

/// Makes SQLite empty `-wal` and `-shm` files by overwriting them, in this process. Truncation
/// would free their blocks, which a full disk does not give back.
void install_truncation_hook();

/// True if the write-ahead log `path` is missing or has been emptied.
bool is_empty_log(const std::filesystem::path& path);

/// True if the file's header is not in WAL mode, like a backup's. SQLite nevertheless uses any
/// write-ahead log that it finds, so the file may have one of its own.
bool has_rollback_header(const Database& database);

/// Returns the `user_version` in the file's own header. The write-ahead log may have a later one.
int read_file_version(const Database& database);

/// True if the file `path` is missing, or is a backup in which no daemon has completed a log
/// generation. This process must have no connection to it, whose locks the call would release.
bool is_unused_database(const std::filesystem::path& path);

/// True if has_rollback_header(), and the write-ahead log proves to be that of another database.
/// SQLite would apply it to this one. Call it before the first query.
bool has_foreign_log(const Database& database);

class MismatchedLogError : public DatabaseError {
 public:
  using DatabaseError::DatabaseError;
};

/// Throws MismatchedLogError if the write-ahead log continues an earlier or later state of the
/// file, as after a plain copy of only one of the two. Call it before the first query.
void check_log_origin(const Database& database);

/// Separates the log generations of a new file or a backup from those of every other database.
/// Requires that the file is not in WAL mode.
void randomize_log_generation(Database& database);

/// Gives the file's own header WAL mode and a random log generation, for which SQLite needs a lock
/// that any reader prevents. Requires a connection in WAL mode, no transaction and an empty log.
/// The connection's cache is outdated afterwards, so it must not be used again.
void overwrite_rollback_header(Database& database);

/// Draws the next log generation if the file holds every committed transaction, because SQLite may
/// then restart the log. The caller holds the write lock of a connection in WAL mode.
void advance_log_generation(Database& database);

/// Throws CorruptDatabaseError if a page is in neither the file nor its write-ahead log. SQLite
/// would read the missing bytes as zeros.
void check_file_size(const Database& database);

/// The files of a connection in WAL mode that is their only writer. Methods throw DatabaseError.
class DatabaseFiles {
 public:
  /// Takes over the automatic checkpoints. It must outlive `connection`, because closing the file
  /// would release that connection's locks.
  explicit DatabaseFiles(sqlite3* connection);
  DatabaseFiles(const DatabaseFiles&) = delete;
  DatabaseFiles& operator=(const DatabaseFiles&) = delete;

  /// Makes the log on the disk hold exactly the committed transactions, if an earlier process or a
  /// failed commit has left that in doubt. The caller holds the write lock.
  void repair_log();
  void record_failed_commit() { is_log_in_doubt_ = true; }

  /// Allocates the log's reserve, and the blocks that a checkpoint of `page_count` pages needs.
  /// Returns false if the disk is too full for the latter.
  bool reserve_space(std::uintmax_t page_count);

  /// Copies the log to the database and empties it, unless a reader prevents that. It waits for no
  /// reader. Returns false if a part of the log is not copied.
  bool empty_log();
  /// Calls empty_log(). If a reader prevents the copy, each commit tries it again.
  void require_checkpoint() { is_checkpoint_due_ = !empty_log(); }

 private:
  bool run_checkpoint(int mode);
  void forget_partial_checkpoint();

  sqlite3* connection_;
  std::filesystem::path log_path_;
  FileDescriptor file_;
  std::uintmax_t allocated_bytes_ = 0;
  bool is_checkpoint_due_ = false;
  bool is_log_reserved_ = false;
  bool is_log_rewritten_ = false;
  bool is_log_in_doubt_ = true;
};

}  // namespace fieldmesh
