#pragma once

#include <cstdint>

namespace fieldmesh {

/// Identifies this boot of the host. Without the kernel's id, each process counts as another boot.
std::uint64_t get_host_boot_id();

}  // namespace fieldmesh
