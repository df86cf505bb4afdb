#pragma once

#include <cstdint>
#include <filesystem>

namespace fieldmesh {

/// Identifies this boot of the host. Without the kernel's id, each process counts as another boot.
std::uint64_t get_host_boot_id();

/// Identifies the mounted file system that holds `path`, and this boot of the host. It is never 0.
/// On ext4, XFS and F2FS it is the same in each mount namespace. Otherwise it is not, and Linux
/// before 6.8 reuses the id of an earlier mount of the same boot.
std::uint32_t read_mount_id(const std::filesystem::path& path);

}  // namespace fieldmesh
