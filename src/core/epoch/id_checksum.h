// A checksum of a set of ids that can be verified against a superset. It is the XOR of the ids'
// hashes, so it lies in the span over GF(2) of any superset's hashes. The hashes of n ids that lack
// one of the set span it with probability 2^(n - 64).
#pragma once

#include <array>
#include <bit>

#include "core/base/mix_bits.h"
#include "core/base/types.h"

namespace fieldmesh {

template <std::size_t BucketCount>
struct BasicIdChecksum {
  static constexpr std::size_t kBucketCount = BucketCount;

  /// A second hash, because a roster's ids may all have one remainder.
  static std::size_t get_bucket_of_hash(std::uint64_t hash) {
    return mix_bits(hash) % kBucketCount;
  }
  static std::size_t get_bucket(NodeId id) {
    return get_bucket_of_hash(mix_bits(to_underlying(id)));
  }
  void add_id(NodeId id) { sums[get_bucket(id)] ^= mix_bits(to_underlying(id)); }
  std::uint64_t get_sum(NodeId id) const { return sums[get_bucket(id)]; }
  /// Returns the id whose hash is `sum`, or kNoNode. Any other sum passes with probability 2^-40.
  static NodeId decode_sum(std::uint64_t sum) {
    const std::uint64_t value = unmix_bits(sum);
    return value <= kMaxNodeId ? static_cast<NodeId>(value) : kNoNode;
  }

  std::array<std::uint64_t, kBucketCount> sums{};
};

/// Small enough to be written with each key. It discriminates among up to about 190 ids.
using IdChecksum = BasicIdChecksum<4>;
/// Its changes are written with each order.
using WideIdChecksum = BasicIdChecksum<256>;

/// The sums of all subsets of the ids of one bucket, by Gaussian elimination.
class IdSpan {
 public:
  static constexpr std::size_t kMaxRank = 64;

  /// Returns false if the span already contains the hash of `id`.
  bool add_id(NodeId id) { return add_sum(mix_bits(to_underlying(id))); }
  bool add_sum(std::uint64_t sum) {
    const std::uint64_t remainder = reduce_vector(sum);
    if (remainder != 0) basis_[std::countr_zero(remainder)] = remainder;
    return remainder != 0;
  }
  bool contains_sum(std::uint64_t sum) const { return reduce_vector(sum) == 0; }

 private:
  std::uint64_t reduce_vector(std::uint64_t vector) const {
    while (vector != 0 && basis_[std::countr_zero(vector)] != 0) {
      vector ^= basis_[std::countr_zero(vector)];
    }
    return vector;
  }

  /// Indexed by the lowest set bit.
  std::array<std::uint64_t, kMaxRank> basis_{};
};

}  // namespace fieldmesh
