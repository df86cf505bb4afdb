#include "station/service/pump_directory.h"

#include "station/schema.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::station {

Database PumpDirectory::open_database() const {
  Database database(get_database_path(), Database::Access::kReadOnly);
  if (const int version = database.query_integer<int>("PRAGMA user_version");
      version != kSchemaVersion) {
    throw DatabaseError(
        fmt::format("{} has schema version {}, expected {}; fieldmeshd migrates an older database "
                    "when it starts",
                    get_database_path().native(), version, kSchemaVersion));
  }
  return database;
}

SqlitePumpStore PumpDirectory::open_store() const {
  static SystemWallClock clock;
  return {open_database(), clock};
}

}  // namespace fieldmesh::station
