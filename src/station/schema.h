// Creates and opens the station database. docs/station-database.md describes its tables.
#pragma once

#include "host/result.h"
#include "station/database.h"

namespace fieldmesh::station {

inline constexpr int kSchemaVersion = 1;

/// Opens the one writing connection, and creates the database if `path` does not exist. A file
/// that is damaged, foreign or of another schema version is an error and stays unchanged.
[[nodiscard]] Result<Database> open_station_database(const std::filesystem::path& path);

}  // namespace fieldmesh::station
