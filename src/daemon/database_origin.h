#pragma once

#include "daemon/data_directory.h"

namespace fieldmesh::daemon {

/// True if the pump has run before, and its database is missing or comes from a backup. Another
/// database may then have used the next cursors. Call it before the database is opened.
/// A marker file keeps the result true across restarts, until clear_database_replacement().
bool detect_database_replacement(const DataDirectory& directory);
void clear_database_replacement(const DataDirectory& directory);

/// The position of the last committed command, outside the database, where it reveals an older
/// plain copy of that. It is not synced: a mark that is missing or too low only hides a restore.
class CommandMarkFile {
 public:
  explicit CommandMarkFile(const DataDirectory& directory);

  std::uint64_t read_position() const;
  void write_position(std::uint64_t position) const;

 private:
  FileDescriptor file_;
};

}  // namespace fieldmesh::daemon
