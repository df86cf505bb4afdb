// The checksums of the rows of programs.db. Temporary triggers write them, so no statement can omit
// one. Any other connection removes the checksum of a row that it changes through SQL.
#pragma once

#include "pump_store/database.h"

namespace fieldmesh::station {

enum class ProgramTable : std::uint8_t { kPrograms, kRuns, kTimetables, kDeletions };

/// Stands for no checksum, and is outside the range of one. Damage can turn a value into NULL.
inline constexpr std::int64_t kNoChecksum = std::int64_t{1} << 40U;

/// Returns the script that adds the columns, without values.
std::string make_checksum_schema();
/// Makes `database` keep the checksums current. A damaged row stays damaged through each update
/// that does not set its checksum to kNoChecksum.
void install_checksum_triggers(Database& database);
/// Computes the checksum of each row.
void write_all_checksums(Database& database);

/// Returns the SQL condition that a row of `table` has the right checksum, or none.
std::string make_intact_condition(ProgramTable table);

}  // namespace fieldmesh::station
