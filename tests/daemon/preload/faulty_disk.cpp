// An LD_PRELOAD library that puts the directory $FIELDMESH_FAULTY_DIRECTORY on a faulty disk, for a
// program with one thread. These entries of the directory with that name and ".disk" control it:
//
//   capacity     The size of the disk in bytes. A write that needs a block beyond it fails.
//   full_delay   Such a write takes this many microseconds to fail.
//   fail_sync    A sync fails for the files whose names end in this text, or for all with "*".
//                As under Linux, their pages stay readable, and no later sync writes them.
//   skip_syncs   This many of those syncs succeed first.
//   kill         With it, a failed sync kills the process.
//   fail_unlink  The file with this name cannot be deleted.
//   durable/     Receives what each successful sync writes, for the files that exist in it.
//   unsynced/    Names the files that another process has written and not synced.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>

namespace {

namespace fs = std::filesystem;

constexpr off_t kBlockBytes = 4096;

fs::path get_directory() { return secure_getenv("FIELDMESH_FAULTY_DIRECTORY"); }
fs::path get_control_path(const char* name) { return (get_directory() += ".disk") / name; }

/// Returns an empty name for a file on another disk.
std::string get_file_name(int descriptor) {
  std::error_code error;
  const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return path.parent_path() == get_directory() ? path.filename() : "";
}

std::set<off_t>& get_dirty_blocks(const std::string& name) {
  static std::map<std::string, std::set<off_t>> blocks;
  return blocks[name];
}

off_t measure_allocated_bytes(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_blocks * 512 : 0;
}

off_t measure_available_bytes() {
  off_t bytes = off_t{1} << 40U;
  std::ifstream(get_control_path("capacity")) >> bytes;
  for (const auto& entry : fs::directory_iterator(get_directory()))
    bytes -= measure_allocated_bytes(entry);
  return std::max(bytes, off_t{0});
}

/// No file of a node has holes.
bool has_space(const std::string& name, off_t end) {
  if (name.empty() ||
      end <= measure_allocated_bytes(get_directory() / name) + measure_available_bytes()) {
    return true;
  }
  if (useconds_t delay = 0; std::ifstream(get_control_path("full_delay")) >> delay) ::usleep(delay);
  errno = ENOSPC;
  return false;
}

bool begin_write(int descriptor, off_t offset, std::size_t size) {
  const std::string name = get_file_name(descriptor);
  const off_t end = offset + static_cast<off_t>(size);
  if (!has_space(name, end)) return false;
  for (off_t block = offset / kBlockBytes; !name.empty() && block * kBlockBytes < end; ++block)
    get_dirty_blocks(name).insert(block);
  return true;
}

bool take_skipped_sync() {
  int count = 0;
  std::ifstream(get_control_path("skip_syncs")) >> count;
  if (count > 0) std::ofstream(get_control_path("skip_syncs")) << count - 1;
  return count > 0;
}

int sync_blocks(int descriptor) {
  const std::string name = get_file_name(descriptor);
  if (name.empty()) return 0;
  std::set<off_t> blocks;
  blocks.swap(get_dirty_blocks(name));
  if (fs::remove(get_control_path("unsynced") / name)) {
    const auto size = static_cast<off_t>(fs::file_size(get_directory() / name));
    for (off_t block = 0; block * kBlockBytes < size; ++block) blocks.insert(block);
  }
  std::string suffix;
  if (std::ifstream(get_control_path("fail_sync")) >> suffix &&
      (suffix == "*" || name.ends_with(suffix)) && !take_skipped_sync()) {
    if (fs::exists(get_control_path("kill"))) std::raise(SIGKILL);
    errno = EIO;
    return -1;
  }
  std::fstream durable(get_control_path("durable") / name);
  for (const off_t block : blocks) {
    std::array<char, kBlockBytes> bytes{};
    const ssize_t size = ::pread(descriptor, bytes.data(), bytes.size(), block * kBlockBytes);
    if (size > 0) durable.seekp(block * kBlockBytes).write(bytes.data(), size);
  }
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" {

ssize_t pwrite(int descriptor, const void* data, std::size_t size, off_t offset) {
  if (!begin_write(descriptor, offset, size)) return -1;
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pwrite64(int descriptor, const void* data, std::size_t size, off64_t offset) {
  return pwrite(descriptor, data, size, offset);
}

ssize_t write(int descriptor, const void* data, std::size_t size) {
  if (!begin_write(descriptor, ::lseek(descriptor, 0, SEEK_CUR), size)) return -1;
  return syscall(SYS_write, descriptor, data, size);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if (!has_space(get_file_name(descriptor), offset + size)) return -1;
  return static_cast<int>(syscall(SYS_fallocate, descriptor, mode, offset, size));
}

int fsync(int descriptor) { return sync_blocks(descriptor); }
int fdatasync(int descriptor) { return sync_blocks(descriptor); }

int unlink(const char* path) noexcept {
  std::string name;
  if (std::ifstream(get_control_path("fail_unlink")) >> name && path == get_directory() / name) {
    errno = EIO;
    return -1;
  }
  return ::unlinkat(AT_FDCWD, path, 0);
}

int statvfs(const char* /*path*/, struct statvfs* status) noexcept {
  *status = {};
  status->f_frsize = 1;
  status->f_blocks = status->f_bfree = status->f_bavail = measure_available_bytes();
  return 0;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
