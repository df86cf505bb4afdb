#pragma once

#include <algorithm>
#include <bit>

#include "core/base/mix_bits.h"
#include "core/base/types.h"

namespace fieldmesh {

/// A Bloom filter of node ids. With 12 members, 1 other id in 1,400 matches.
class NeighborFilter : public Bytes<24> {
 public:
  NeighborFilter() : Bytes<24>{} {}

  void insert(NodeId id) {
    for (const unsigned bit : get_bits(id))
      (*this)[bit / 8] |= static_cast<std::uint8_t>(1U << bit % 8);
  }
  bool contains(NodeId id) const {
    return std::ranges::all_of(
        get_bits(id), [this](unsigned bit) { return ((*this)[bit / 8] >> bit % 8 & 1U) != 0; });
  }
  /// Valid for about 12 members or fewer, each of which sets 6 new bits on average.
  unsigned estimate_size() const {
    unsigned bit_count = 0;
    for (const std::uint8_t byte : *this) bit_count += std::popcount(byte);
    return bit_count / 6;
  }

 private:
  static std::array<unsigned, 7> get_bits(NodeId id) {
    constexpr unsigned kBitCount = 8 * sizeof(NeighborFilter);
    std::uint64_t hash = mix_bits(to_underlying(id));
    std::array<unsigned, 7> bits{};
    for (unsigned& bit : bits) {
      bit = static_cast<unsigned>(hash % kBitCount);
      hash /= kBitCount;
    }
    return bits;
  }
};

}  // namespace fieldmesh
