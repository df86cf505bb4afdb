#pragma once

#include "station/service/database_copy.h"
#include "station/service/pump_directory.h"

namespace fieldmesh::station {

/// Creates `output_directory` as a data directory with one snapshot of the database, while the node
/// keeps running. The directory appears only once it is complete, durable and verified. It has no
/// flash image, so that a backup never preserves a retired epoch key. Throws as soon as
/// `is_cancelled` returns true.
void create_backup(const PumpDirectory& source, const std::filesystem::path& output_directory,
                   const CopyProgress& report_progress, const std::function<bool()>& is_cancelled);

}  // namespace fieldmesh::station
