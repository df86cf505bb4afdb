#pragma once

#include "pump_store/database.h"

namespace fieldmesh {

/// Returns the statements that fill the tables of kMigrationToVersion6 from `database`, which has
/// the schema `version`, from 1 to 5. It reads a bounded part of the inbox.
std::string make_range_migration(const Database& database, int version);

}  // namespace fieldmesh
