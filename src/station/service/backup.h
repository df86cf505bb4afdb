#pragma once

#include <functional>

#include "station/service/pump_directory.h"

namespace fieldmesh::station {

/// May throw to cancel the backup.
using BackupProgress = std::function<void(std::size_t copied_page_count, std::size_t page_count)>;

/// Creates `output_directory` as a data directory with one snapshot of the database, while the node
/// keeps running. The directory appears only once it is complete and durable. It has no flash
/// image, so that a backup never preserves a retired epoch key.
void create_backup(const PumpDirectory& source, const std::filesystem::path& output_directory,
                   const BackupProgress& report_progress);

}  // namespace fieldmesh::station
