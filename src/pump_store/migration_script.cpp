#include "pump_store/migration_script.h"

#include "pump_store/controller_rows.h"
#include "pump_store/range_migration.h"
#include "pump_store/schema.h"

namespace fieldmesh {

std::string make_migration_script(Database& database, int version) {
  std::string sql;
  for (int next_version = version + 1; next_version <= kSchemaVersion; ++next_version) {
    sql += kMigrations.at(next_version - 1);
    if (next_version == 6 && version > 0) sql += make_range_migration(database, version);
    if (next_version == kFirstChecksumVersion) sql += make_trailer_migration(database);
  }
  return fmt::format("{} PRAGMA user_version = {}", sql, kSchemaVersion);
}

}  // namespace fieldmesh
