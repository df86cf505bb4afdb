#pragma once

#include <filesystem>

#include "pump/quarantine.h"

namespace fieldmesh::daemon {

/// Reads the site list at `path`. The records are empty if it is missing, unusable or another
/// network's, because a pump must start without one.
FarmRecords load_farm_records(const std::filesystem::path& path, const RootPublicKey& root_key);

}  // namespace fieldmesh::daemon
