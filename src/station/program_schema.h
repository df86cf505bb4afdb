// The file programs.db: its creation, and the migration of its schema.
#pragma once

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Does nothing if the file has a schema.
void create_program_database(const PumpDirectory& directory);
/// Changes nothing. Throws DatabaseError if the file is missing, has no schema, or has a later one.
Database open_program_database(const PumpDirectory& directory);
void migrate_program_database(Database& database);

}  // namespace fieldmesh::station
