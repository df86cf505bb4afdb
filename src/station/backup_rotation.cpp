#include "station/backup_rotation.h"

#include <spdlog/spdlog.h>

#include "host/file.h"
#include "station/database_copy.h"
#include "station/pump_contents.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

struct Backup {
  /// Empty once it is deleted.
  fs::path path;
  PumpContents contents;
  bool is_new = false;
  bool is_held_by_pump = false;
  /// Empty until it has been verified.
  std::optional<bool> is_intact;

  bool is_permanent() const { return path.native().ends_with(kBeforeLossSuffix); }
};

/// Returns the readable backups, each after those that can hold it.
std::vector<Backup> load_backups(const BackupRotation& rotation) {
  std::vector<Backup> backups;
  for (const fs::path& path : rotation.paths) {
    try {
      Backup& backup = backups.emplace_back(Backup{path, PumpContents(PumpDirectory(path))});
      backup.is_new = path == rotation.new_path;
      backup.is_held_by_pump = backup.is_new || backup.contents.is_held_by(rotation.pump);
      if (backup.is_new) backup.is_intact = true;
    } catch (const StoreError& error) {
      spdlog::warn("keeping the unreadable backup {}: {}", path.native(), error.what());
    }
  }
  std::ranges::sort(backups, std::greater(), [](const Backup& backup) {
    return std::tie(backup.is_new, backup.is_held_by_pump, backup.contents.get_position(),
                    backup.path);
  });
  return backups;
}

bool holds_backup(Backup& holder, const Backup& backup, const std::function<bool()>& is_cancelled) {
  const PumpDirectory directory(holder.path);
  if (&holder == &backup || holder.path.empty() || !backup.contents.is_held_by(directory))
    return false;
  if (!holder.is_intact) {
    holder.is_intact = false;
    try_store_access([&] {
      verify_station_database(directory.get_database_path(), is_cancelled);
      holder.is_intact = !has_damaged_programs(directory);
    });
    if (is_cancelled()) throw std::runtime_error("interrupted");
    if (!*holder.is_intact) spdlog::warn("the backup {} is damaged", holder.path.native());
  }
  return *holder.is_intact;
}

void mark_permanent(Backup& backup) {
  const fs::path path = backup.path.native() + std::string(kBeforeLossSuffix);
  fs::rename(backup.path, path);
  backup.path = path;
  spdlog::warn("keeping {}, which holds data that the pump lacks", path.native());
}

void delete_backup(Backup& backup) {
  // The name of the backup that holds it must be durable first.
  unwrap_result(sync_directory(backup.path.parent_path()));
  // A kill must not leave a part of a backup under a backup's name.
  const fs::path partial_path = fmt::format("{}{}old", backup.path.native(), kPartialMarker);
  fs::rename(std::exchange(backup.path, {}), partial_path);
  unwrap_result(sync_directory(partial_path.parent_path()));
  fs::remove_all(partial_path);
}

}  // namespace

void rotate_backups(const BackupRotation& rotation, const std::function<bool()>& is_cancelled) {
  std::vector<Backup> backups = load_backups(rotation);
  for (Backup& backup : backups) {
    if (backup.is_permanent() || backup.is_held_by_pump) continue;
    if (std::ranges::none_of(backups, [&](Backup& holder) {
          return holder.is_permanent() && holds_backup(holder, backup, is_cancelled);
        })) {
      mark_permanent(backup);
    }
  }
  std::size_t count = backups.size() - std::ranges::count_if(backups, &Backup::is_permanent);
  for (std::size_t index = backups.size(); index-- > 0 && count > rotation.kept_count;) {
    Backup& backup = backups[index];
    if (backup.is_permanent() || backup.is_new) continue;
    if (std::ranges::any_of(
            backups, [&](Backup& holder) { return holds_backup(holder, backup, is_cancelled); })) {
      delete_backup(backup);
      --count;
    }
  }
}

}  // namespace fieldmesh::station
