// Replaces a pump's data directory as a whole, so that no file meets one of another history.
#pragma once

#include "station/database_copy.h"
#include "station/node_files_copy.h"
#include "station/program_copy.h"

namespace fieldmesh::station {

struct RestoreResult {
  /// Where the previous contents are now. Empty if the directory did not exist.
  std::optional<std::filesystem::path> replaced_directory;
  std::size_t message_count = 0;
  RestoredOrders orders;
  RestoredPrograms programs;
};

/// Makes `target_path` a verified copy of `source`, which is a backup or a plain copy of a data
/// directory. Its next start is a known restore. After a crash or an exception, `target_path` is
/// either unchanged or complete. Throws if fieldmeshd or the station uses it, and as soon as
/// `is_cancelled` returns true.
RestoreResult restore_directory(const PumpDirectory& source,
                                const std::filesystem::path& target_path,
                                const CopyProgress& report_progress,
                                const std::function<bool()>& is_cancelled);

/// True for a RestoreResult::replaced_directory.
bool is_replaced_directory(const PumpDirectory& directory);

}  // namespace fieldmesh::station
