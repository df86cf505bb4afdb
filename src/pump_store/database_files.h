// What SQLite leaves to the application when a disk fills up or fails: reserved space, and the
// state of the files after a failed sync.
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
