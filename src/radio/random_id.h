#pragma once

#include <cstdint>
#include <random>

namespace fieldmesh::radio {

/// Returns a nonzero session or attachment id from the system's entropy.
inline std::uint64_t generate_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(1)(entropy);
}

}  // namespace fieldmesh::radio
