#pragma once

#include "station/pump_directory.h"

namespace fieldmesh::station {

inline constexpr std::string_view kBeforeLossSuffix = "-before-loss";
/// Occurs in the name of a backup that is being created or deleted.
inline constexpr std::string_view kPartialMarker = ".partial-";

struct BackupRotation {
  PumpDirectory pump;
  /// Its scheduled backups, including those with kBeforeLossSuffix.
  std::vector<std::filesystem::path> paths;
  /// One of `paths` that has just been created and verified, or empty.
  std::filesystem::path new_path;
  std::size_t kept_count = 0;
};

/// Gives kBeforeLossSuffix to each backup that neither the pump nor an intact backup with that
/// suffix holds. Then deletes the others beyond `kept_count`, each only if a remaining backup holds
/// it and passes verification. An unreadable backup stays, and does not count.
void rotate_backups(const BackupRotation& rotation, const std::function<bool()>& is_cancelled);

}  // namespace fieldmesh::station
