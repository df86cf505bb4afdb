#include "host/host_boot.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "core/base/mix_bits.h"

namespace fieldmesh {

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
  return static_cast<std::uint32_t>(mix_bits(mix_bits(get_host_boot_id()) + status.stx_mnt_id)) |
         1U;
}

}  // namespace fieldmesh
