// Creates and opens the station database. docs/station-database.md describes its tables.
#pragma once

#include "host/result.h"
#include "pump_store/database.h"
#include "pump_store/migrations.h"

namespace fieldmesh {

inline constexpr int kSchemaVersion = kMigrations.size();

/// Opens the one writing connection. Creates the database if `path` does not exist, and migrates an
/// older schema. A file that is damaged, foreign or newer is an error and stays unchanged.
[[nodiscard]] Result<Database> open_station_database(const std::filesystem::path& path);

/// Gives a reading connection to a `version` before kFirstChecksumVersion the tables of checksums,
/// as temporary objects without any.
void emulate_checksum_tables(Database& database, int version);

}  // namespace fieldmesh
