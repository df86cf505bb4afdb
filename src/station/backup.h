#pragma once

#include "station/database_copy.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

/// Fills the empty directory `target` with a durable and verified snapshot of `source`, which a
/// pump starts from as from a restore. Throws if the disk gets too full or `is_cancelled` returns
/// true.
void copy_pump_directory(const PumpDirectory& source, const PumpDirectory& target,
                         const CopyProgress& report_progress,
                         const std::function<bool()>& is_cancelled);

/// Creates `output_directory` as a data directory with one snapshot of the database, while the node
/// keeps running. The directory appears only once it is complete, durable and verified. Its flash
/// image has only the orders, so that a backup never preserves a retired epoch key. Throws as soon
/// as `is_cancelled` returns true.
void create_backup(const PumpDirectory& source, const std::filesystem::path& site_list_path,
                   const std::filesystem::path& output_directory,
                   const CopyProgress& report_progress, const std::function<bool()>& is_cancelled);

}  // namespace fieldmesh::station
