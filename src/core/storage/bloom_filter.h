#pragma once

#include <bitset>

#include "core/base/types.h"

namespace fieldmesh {

/// A 1 KiB Bloom filter of node ids with two hash functions. The expected false positive rate is
/// 0.06% with 100 ids, 5% with 1,000 and 75% with 8,192.
class BloomFilter {
 public:
  void insert_id(NodeId id) {
    const auto [first, second] = compute_bit_indices(id);
    summary_[first % summary_.size()] = bits_[first] = bits_[second] = true;
  }
  bool may_contain_id(NodeId id) const {
    const auto [first, second] = compute_bit_indices(id);
    return summary_[first % summary_.size()] && bits_[first] && bits_[second];
  }
  bool operator==(const BloomFilter&) const = default;

 private:
  static constexpr unsigned kIndexBitCount = 13;
  static constexpr std::size_t kBitCount = std::size_t{1} << kIndexBitCount;

  /// Fibonacci hashing.
  static std::array<std::size_t, 2> compute_bit_indices(NodeId id) {
    const std::uint64_t product = to_underlying(id) * std::uint64_t{0x9E3779B97F4A7C15};
    const auto hash = static_cast<std::uint32_t>(product >> (64 - 2 * kIndexBitCount));
    return {hash / kBitCount, hash % kBitCount};
  }

  /// With few ids, this one word rejects most others without a cache miss in `bits_`.
  std::bitset<64> summary_;
  std::bitset<kBitCount> bits_;
};

}  // namespace fieldmesh
