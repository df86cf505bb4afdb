#pragma once

#include <vector>

#include "host/file.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Excludes every other station and restore from `directory`, which need not exist, until the
/// result is destroyed. That holds even if the directory or any file in it is replaced meanwhile.
[[nodiscard]] Result<std::vector<FileDescriptor>> lock_station(const PumpDirectory& directory);

}  // namespace fieldmesh::station
