#pragma once

#include "core/platform/platform.h"
#include "core/wire/codec.h"

namespace fieldmesh::firmware {

/// Returns a nonzero session or attachment id.
inline std::uint64_t generate_random_id(Entropy& entropy) {
  return Reader(entropy.generate_array<Bytes<8>>()).read_u64() | 1U;
}

}  // namespace fieldmesh::firmware
