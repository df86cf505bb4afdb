#include "station/restore.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include "host/file.h"
#include "station/backup.h"
#include "station/node_files_copy.h"
#include "station/program_store.h"
#include "station/service_error.h"

namespace fieldmesh::station {
namespace {

namespace fs = std::filesystem;

/// The names of the files that the daemon, the station and a backup write begin with these.
constexpr std::array kStoreFilePrefixes{
    "anchor",           "flash.bin",       "http.token",          "mqtt.token",  "node.json",
    "node.sock",        "service.db",      "sites.backup",        "station.db",  "station.mark",
    "station.replaced", "station.reserve", "station.unconfirmed", "uptime.json", "programs.db",
    "programs.lock",    "alarms.json",     "contacts.json"};

bool is_store_file(const fs::path& path) {
  return std::ranges::any_of(kStoreFilePrefixes, [name = path.filename().string()](auto prefix) {
    return name.starts_with(prefix);
  });
}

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
  std::vector<FileDescriptor> locks;
  locks.push_back(
      unwrap_result(add_context("stop fieldmeshd first", lock_path(target.get_root()))));
  if (fs::exists(target.get_http_token_path())) {
    locks.push_back(unwrap_result(add_context("stop `fieldmesh-station serve` first",
                                              lock_path(target.get_http_token_path()))));
  }
  return locks;
}

/// Takes over what an interrupted restore has left. The lock excludes a concurrent one.
FileDescriptor prepare_staging_directory(const fs::path& path) {
  unwrap_result(ensure_directory(path, kSecretDirectoryMode));
  FileDescriptor lock = unwrap_result(lock_path(path));
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) fs::remove_all(entry);
  return lock;
}

/// The operator is often root, and the daemon is not.
void copy_ownership(const fs::path& from, const fs::path& staging_path) {
  const struct stat status = read_status(from);
  std::vector<fs::path> paths(fs::directory_iterator(staging_path), {});
  paths.push_back(staging_path);
  for (const fs::path& path : paths) {
    if (::geteuid() != status.st_uid && ::lchown(path.c_str(), status.st_uid, status.st_gid) != 0) {
      throw ServiceError(kInternalError, "cannot give {} to user {}: {}", path.native(),
                         status.st_uid, describe_errno());
    }
  }
  fs::permissions(staging_path, fs::status(from).permissions());
}

/// Such as the current site list, an identity or a configuration file.
void copy_operator_files(const fs::path& from, const fs::path& staging_path) {
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    if (is_store_file(entry.path())) continue;
    const fs::path path = staging_path / entry.path().filename();
    if (entry.is_symlink()) {
      fs::copy_symlink(entry, path);
    } else if (entry.is_regular_file()) {
      fs::copy_file(entry, path);
    }
  }
}

/// A program may have been paused or changed since the backup, whose copy stays only if the current
/// file is unreadable.
void copy_current_programs(const PumpDirectory& target, const PumpDirectory& staging) {
  if (!fs::exists(target.get_program_path())) return;
  const PumpDirectory copy(staging.get_root() / "programs.new");
  fs::create_directory(copy.get_root());
  if (try_store_access([&] { ProgramStore(target).copy_to(copy); }))
    fs::rename(copy.get_program_path(), staging.get_program_path());
  fs::remove_all(copy.get_root());
}

void rename_directory(const fs::path& from, const fs::path& to, unsigned flags) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) != 0) {
    throw ServiceError(kInternalError, "cannot rename {} to {}: {}", from.native(), to.native(),
                       describe_errno());
  }
  unwrap_result(sync_directory(to.parent_path()));
}

fs::path choose_replaced_path(const fs::path& target_path) {
  const std::string prefix = fmt::format("{}.replaced-{:%Y%m%dT%H%M%SZ}", target_path.native(),
                                         fmt::gmtime(std::time({})));
  std::string path = prefix;
  for (int index = 2; fs::exists(path); ++index) path = fmt::format("{}-{}", prefix, index);
  return path;
}

}  // namespace

RestoreResult restore_directory(const PumpDirectory& source, const fs::path& target_path,
                                const CopyProgress& report_progress,
                                const std::function<bool()>& is_cancelled) {
  // A symbolic link to the directory stays valid.
  const PumpDirectory target((fs::weakly_canonical(fs::absolute(target_path)) / "").parent_path());
  const fs::path& root = target.get_root();
  unwrap_result(source.read_pump_id());
  const bool has_target = fs::exists(root);
  if (has_target) check_target(source, target);
  source.open_readings();  // Refuses the schema of a later version.
  const auto locks = has_target ? lock_target(target) : std::vector<FileDescriptor>{};

  const PumpDirectory staging(root.native() + ".restoring");
  const FileDescriptor staging_lock = prepare_staging_directory(staging.get_root());
  RestoreResult result;
  try {
    copy_pump_directory(source, staging, report_progress, is_cancelled);
    result.message_count =
        staging.open_readings().query_integer<std::size_t>("SELECT count(*) FROM inbox");
    if (has_target) {
      copy_newer_orders(target, staging);
      copy_current_programs(target, staging);
      copy_operator_files(root, staging.get_root());
      copy_ownership(root, staging.get_root());
    }
    unwrap_result(sync_files(staging.get_root()));
  } catch (const std::exception& error) {
    std::error_code ignored_error;
    fs::remove_all(staging.get_root(), ignored_error);
    throw ServiceError(kInternalError, "{} is unchanged: {}", root.native(), error.what());
  }
  if (!has_target) {
    rename_directory(staging.get_root(), root, RENAME_NOREPLACE);
    return result;
  }
  // The previous contents never have the staging name, under which the next restore deletes them.
  result.replaced_directory = choose_replaced_path(root);
  rename_directory(staging.get_root(), *result.replaced_directory, RENAME_NOREPLACE);
  rename_directory(*result.replaced_directory, root, RENAME_EXCHANGE);
  return result;
}

}  // namespace fieldmesh::station
