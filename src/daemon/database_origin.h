#pragma once

#include "daemon/data_directory.h"

namespace fieldmesh::daemon {

/// True if the pump has run before, and its database is missing or comes from a backup. Another
/// database may then have used the next cursors. Call it before the database is opened.
bool is_database_replaced(const DataDirectory& directory);

}  // namespace fieldmesh::daemon
