#pragma once

#include "daemon/data_directory.h"

namespace fieldmesh::daemon {

/// True if the pump has run before, and its database is missing or comes from a backup. Another
/// database may then have used the next cursors. Call it before the database is opened.
/// A marker file keeps the result true across restarts, until clear_database_replacement().
bool detect_database_replacement(const DataDirectory& directory);
void clear_database_replacement(const DataDirectory& directory);

}  // namespace fieldmesh::daemon
