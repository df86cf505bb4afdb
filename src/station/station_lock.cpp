#include "station/station_lock.h"

#include <fcntl.h>

#include "core/storage/crc32.h"
#include "host/text.h"

namespace fieldmesh::station {
namespace {

/// Locks byte `offset` of the directory `path`, independently of the daemon's flock(). A directory
/// takes only shared locks, so each holder then checks that it is the only one. Returns a closed
/// descriptor if the directory cannot be opened or locked, and nullopt if another holder exists.
std::optional<FileDescriptor> lock_directory_byte(const std::filesystem::path& path, off_t offset) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1
  };
  if (::fcntl(directory.get(), F_OFD_SETLK, &lock) != 0) return FileDescriptor();
  lock.l_type = F_WRLCK;
  if (::fcntl(directory.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK)
    return std::nullopt;
  return directory;
}

}  // namespace

Result<std::vector<FileDescriptor>> lock_station(const PumpDirectory& directory) {
  const std::filesystem::path root = resolve_directory(directory.get_root());
  // The parent outlives a deleted directory, but a service's mount namespace may have its own.
  const off_t name_offset = off_t{1} + (compute_crc32(to_bytes(root.filename().native())) >> 2U);
  std::vector<FileDescriptor> locks;
  for (const auto& [path, offset] :
       {std::pair(root, off_t{0}), {root.parent_path(), name_offset}}) {
    std::optional<FileDescriptor> lock = lock_directory_byte(path, offset);
    if (!lock) return make_failure("{} is in use by another process", root.native());
    locks.push_back(*std::move(lock));
  }
  // Versions up to 0.4.0 lock only this file.
  if (std::filesystem::exists(directory.get_http_token_path())) {
    FIELDMESH_TRY_ASSIGN(FileDescriptor lock, lock_path(directory.get_http_token_path()));
    locks.push_back(std::move(lock));
  }
  return locks;
}

}  // namespace fieldmesh::station
