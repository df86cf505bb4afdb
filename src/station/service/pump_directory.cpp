#include "station/service/pump_directory.h"

#include "client/protocol_json.h"
#include "host/file.h"
#include "station/schema.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::station {

Result<NodeId> PumpDirectory::read_pump_id() const {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(get_manifest_path()));
  try {
    return client::Json::parse(text).at("node").get<NodeId>();
  } catch (const std::exception& exception) {
    return make_failure("{} is invalid: {}", get_manifest_path().native(), exception.what());
  }
}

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
