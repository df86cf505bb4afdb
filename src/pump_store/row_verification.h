#pragma once

#include "pump_store/database.h"

namespace fieldmesh {

/// Reads every row of a station database that has a checksum, and throws CorruptDatabaseError if
/// one is damaged. A schema without checksums passes.
void verify_row_checksums(Database database);

}  // namespace fieldmesh
