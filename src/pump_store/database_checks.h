// Detects a truncated database, and a write-ahead log that belongs to another copy of it. A log
// generation in the file's header ties the two files together.
#pragma once

#include "pump_store/database.h"

namespace fieldmesh {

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

}  // namespace fieldmesh
