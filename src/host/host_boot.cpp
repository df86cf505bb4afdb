#include "host/host_boot.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <optional>
#include <random>

#include "core/base/mix_bits.h"

namespace fieldmesh {
namespace {

/// Returns the inode of /sys/fs/TYPE/DEVICE. The kernel creates that directory with the superblock,
/// which all mounts of a file system share, and does not reuse its inode.
std::optional<std::uint64_t> find_superblock_id(const struct statx& file) {
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", file.stx_dev_major, file.stx_dev_minor), error);
  if (error) return std::nullopt;
  for (const char* type_directory : {"/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs"}) {
    struct stat status {};
    if (::stat((type_directory / device.filename()).c_str(), &status) == 0) return status.st_ino;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t get_host_boot_id() {
  static const std::uint64_t id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text.empty() ? std::random_device()() : std::hash<std::string>()(text);
  }();
  return id;
}

std::uint32_t read_mount_id(const std::filesystem::path& path) {
  constexpr unsigned kUniqueMountId = 0x4000;  // STATX_MNT_ID_UNIQUE, which older headers lack.
  struct statx status {};
  ::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID | kUniqueMountId, &status);
  // The complement keeps a mount's id apart from every inode.
  const std::uint64_t id = find_superblock_id(status).value_or(~status.stx_mnt_id);
  return static_cast<std::uint32_t>(mix_bits(mix_bits(get_host_boot_id()) + id)) | 1U;
}

}  // namespace fieldmesh
