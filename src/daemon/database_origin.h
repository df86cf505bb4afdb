#pragma once

#include "daemon/data_directory.h"
#include "pump_store/command_mark.h"

namespace fieldmesh::daemon {

/// True if the pump has run before, and its database is missing or comes from a backup. Another
/// database may then have used the next cursors. Call it before the database is opened.
/// A marker file keeps the result true across restarts, until clear_database_replacement().
bool detect_database_replacement(const DataDirectory& directory);
void clear_database_replacement(const DataDirectory& directory);

/// The database's CommandMark, outside it, where it reveals an older plain copy. A mark that is
/// missing or outdated only hides a restore.
class CommandMarkFile {
 public:
  explicit CommandMarkFile(const DataDirectory& directory);

  const CommandMark& get_mark() const { return mark_; }
  /// Writes and syncs `mark` if it has changed.
  void save_mark(const CommandMark& mark);

 private:
  FileDescriptor file_;
  CommandMark mark_;
};

}  // namespace fieldmesh::daemon
