#pragma once

#include "pump_store/database.h"

namespace fieldmesh {

/// Returns the statements that take `database` from the schema `version` to kSchemaVersion. They
/// run only on that connection, and read no row of the inbox.
std::string make_migration_script(Database& database, int version);

}  // namespace fieldmesh
