// The file programs.db: its creation, and the migration of its schema.
#pragma once

#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Does nothing if the file has a schema.
void create_program_database(const PumpDirectory& directory);
/// Changes nothing. Throws DatabaseError if the file is missing, has no schema, or has a later one.
Database open_program_database(const PumpDirectory& directory);
void migrate_program_database(Database& database);
/// False for a file of version 0.4.0 until its migration.
bool has_program_checksums(const Database& database);

/// Random at the file's creation, and the same in each copy. It is 0 in a file from version 0.4.0.
/// It is in the header, so it is readable whenever the schema is.
using ProgramFileId = std::int32_t;

ProgramFileId read_program_file_id(const Database& database);
void write_program_file_id(Database& database, ProgramFileId id);

}  // namespace fieldmesh::station
