#pragma once

#include "core/base/types.h"
#include "radio/random.h"

namespace fieldmesh::harness {

/// The independent uses of a scenario's seed. The first value keeps them apart from the medium's.
enum class RandomStream : std::uint64_t {
  kLayout = 0x6861726E'00000000,
  kWorkload,
  kAuthority,
  kIdentity,
  kSelector,
  kScenario,
  kHardware,
  kAdversary,
  kPastRevocations,
  kNeighborNetwork,
  kImage,
};

inline radio::Random create_random(std::uint64_t seed, RandomStream stream) {
  return radio::Random(seed).derive_stream(to_underlying(stream));
}

/// The seed of Scenario::neighbor_network, and so of its layout and its authority.
inline std::uint64_t get_neighbor_seed(std::uint64_t seed) {
  return create_random(seed, RandomStream::kNeighborNetwork).draw_bits();
}

inline double draw_uniform(radio::Random& random, double min, double max) {
  return min + (max - min) * random.draw_fraction();
}

}  // namespace fieldmesh::harness
