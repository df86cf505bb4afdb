#pragma once

#include <filesystem>

#include "pump/quarantine.h"

namespace fieldmesh::daemon {

/// Reads the site list at `path`. The records are empty if it is missing or unusable, because a
/// pump must start without one.
FarmRecords load_farm_records(const std::filesystem::path& path);

}  // namespace fieldmesh::daemon
