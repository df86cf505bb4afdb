#include "station/restore.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>

#include "host/file.h"
#include "station/backup.h"
#include "station/operator_files.h"
#include "station/service_error.h"
#include "station/station_lock.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReplacedSuffix = ".replaced-";

struct stat read_status(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0)
    throw ServiceError(kInternalError, "cannot read {}: {}", path.native(), describe_errno());
  return status;
}

/// A damaged manifest is a reason for a restore, so only a readable one can object.
void check_target(const PumpDirectory& source, const PumpDirectory& target) {
  const fs::path& root = target.get_root();
  if (!fs::is_directory(root) ||
      (!fs::is_empty(root) &&
       std::none_of(fs::directory_iterator(root), {}, [](const fs::directory_entry& entry) {
         return is_store_file(entry.path()) || entry.path().filename() == "sites.json";
       }))) {
    throw ServiceError(kBadRequest, "{} is not a pump's data directory", root.native());
  }
  if (fs::equivalent(source.get_root(), root))
    throw ServiceError(kBadRequest, "{} is both the source and the target", root.native());
  if (read_status(root).st_dev != read_status(root.parent_path()).st_dev) {
    throw ServiceError(kBadRequest,
                       "{} is a mount point, which cannot be replaced in one step; use a directory "
                       "inside it",
                       root.native());
  }
  const Result<NodeId> id = target.read_pump_id();
  const Result<RootPublicKey> root_key = target.read_root_key();
  if (!id || !root_key) return;
  const NodeId source_id = unwrap_result(source.read_pump_id());
  const bool is_same_network = *root_key == unwrap_result(source.read_root_key());
  if (*id == source_id && is_same_network) return;
  throw ServiceError(kBadRequest, "{} belongs to node {}, but {} is from pump {}{}", root.native(),
                     *id, source.get_root().native(), source_id,
                     is_same_network ? "" : " of another network");
}

std::vector<FileDescriptor> lock_target(const PumpDirectory& target) {
  FileDescriptor daemon_lock;
  if (fs::exists(target.get_root()))
    daemon_lock = unwrap_result(add_context("stop fieldmeshd first", lock_path(target.get_root())));
  std::vector<FileDescriptor> locks =
      unwrap_result(add_context("stop `fieldmesh-station serve` first", lock_station(target)));
  locks.push_back(std::move(daemon_lock));
  return locks;
}

/// Takes over what an interrupted restore has left. The lock excludes a concurrent one.
FileDescriptor prepare_staging_directory(const fs::path& path) {
  unwrap_result(ensure_directory(path.parent_path()));
  if (::mkdir(path.c_str(), kSecretDirectoryMode) != 0 && errno != EEXIST)
    throw ServiceError(kInternalError, "cannot create {}: {}", path.native(), describe_errno());
  FileDescriptor lock = unwrap_result(lock_path(path));
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) fs::remove_all(entry);
  return lock;
}

/// Returns `target` and the directories that earlier restores have replaced there.
std::vector<PumpDirectory> list_previous_directories(const PumpDirectory& target) {
  std::vector<PumpDirectory> directories{target};
  const std::string prefix = target.get_root().native() + kReplacedSuffix;
  for (const fs::directory_entry& entry : fs::directory_iterator(
           target.get_root().parent_path(), fs::directory_options::skip_permission_denied)) {
    if (entry.path().native().starts_with(prefix)) directories.emplace_back(entry.path());
  }
  return directories;
}

void rename_directory(const fs::path& from, const fs::path& to, unsigned flags) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) != 0) {
    throw ServiceError(kInternalError, "cannot rename {} to {}: {}", from.native(), to.native(),
                       describe_errno());
  }
}

fs::path choose_replaced_path(const fs::path& target_path) {
  const std::string prefix = fmt::format("{}{}{:%Y%m%dT%H%M%SZ}", target_path.native(),
                                         kReplacedSuffix, fmt::gmtime(std::time({})));
  std::string path = prefix;
  for (int index = 2; fs::exists(path); ++index) path = fmt::format("{}-{}", prefix, index);
  return path;
}

}  // namespace

bool is_replaced_directory(const PumpDirectory& directory) {
  return resolve_directory(directory.get_root()).filename().native().find(kReplacedSuffix) !=
         std::string::npos;
}

RestoreResult restore_directory(const PumpDirectory& source, const fs::path& target_path,
                                const CopyProgress& report_progress,
                                const std::function<bool()>& is_cancelled) {
  // A symbolic link to the directory stays valid.
  const PumpDirectory target(resolve_directory(target_path));
  const fs::path& root = target.get_root();
  const PumpDirectory staging(root.native() + ".restoring");
  unwrap_result(source.read_pump_id());
  if ((resolve_directory(source.get_root()) / "")
          .native()
          .starts_with((staging.get_root() / "").native())) {
    throw ServiceError(kBadRequest, "a restore overwrites {}; move the source elsewhere",
                       staging.get_root().native());
  }
  const bool has_target = fs::exists(root);
  if (has_target) check_target(source, target);
  source.open_readings();  // Refuses the schema of a later version.
  const std::vector<FileDescriptor> locks = lock_target(target);

  const FileDescriptor staging_lock = prepare_staging_directory(staging.get_root());
  fs::path copy_path = staging.get_root();
  RestoreResult result;
  try {
    copy_pump_directory(source, staging, report_progress, is_cancelled);
    copy_site_list(find_site_list_for_export(source), staging);
    result.message_count =
        staging.open_readings().query_integer<std::size_t>("SELECT count(*) FROM inbox");
    result.orders = merge_orders(list_previous_directories(target), staging);
    result.programs = restore_programs(target, staging);
    if (has_target) copy_operator_files(root, copy_path);
    unwrap_result(sync_files(copy_path));
    unwrap_result(sync_directory(copy_path));
    if (has_target) {
      // The previous contents never have the staging name, under which a restore deletes them.
      result.replaced_directory = choose_replaced_path(root);
      rename_directory(copy_path, *result.replaced_directory, RENAME_NOREPLACE);
      copy_path = *result.replaced_directory;
      unwrap_result(sync_directory(root.parent_path()));
    }
    rename_directory(copy_path, root, has_target ? RENAME_EXCHANGE : RENAME_NOREPLACE);
  } catch (const std::exception& error) {
    std::error_code ignored_error;
    fs::remove_all(copy_path, ignored_error);
    throw ServiceError(kInternalError, "{} is unchanged: {}", root.native(), error.what());
  }
  unwrap_result(
      add_context(fmt::format("{} is restored, but a power loss may undo that", root.native()),
                  sync_directory(root.parent_path())));
  return result;
}

}  // namespace fieldmesh::station
