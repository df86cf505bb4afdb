#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <optional>

#include "core/limits.h"

namespace fieldmesh {

/// A position in the NeighborTable.
using NeighborIndex = std::uint8_t;

template <typename T>
using PerNeighbor = std::array<T, kNeighborCapacity>;

/// A set of neighbour indexes. A loop iterates over a snapshot, so its body may change the set.
class NeighborSet {
  static_assert(kNeighborCapacity == 32);

 public:
  struct Iterator {
    std::uint32_t mask;

    NeighborIndex operator*() const { return static_cast<NeighborIndex>(std::countr_zero(mask)); }
    void operator++() { mask &= mask - 1; }
    bool operator==(const Iterator&) const = default;
  };

  Iterator begin() const { return {mask_}; }
  static Iterator end() { return {0}; }
  bool empty() const { return mask_ == 0; }
  std::size_t size() const { return static_cast<std::size_t>(std::popcount(mask_)); }
  bool contains(NeighborIndex index) const { return (mask_ >> index & 1U) != 0; }
  void insert(NeighborIndex index) { mask_ |= 1U << index; }
  void erase(NeighborIndex index) { mask_ &= ~(1U << index); }
  void clear() { mask_ = 0; }
  friend NeighborSet operator|(NeighborSet left, NeighborSet right) {
    left.mask_ |= right.mask_;
    return left;
  }
  friend NeighborSet operator-(NeighborSet left, NeighborSet right) {
    left.mask_ &= ~right.mask_;
    return left;
  }

  /// Returns the member that follows `index` in cyclic order. The set must not be empty.
  NeighborIndex get_successor(NeighborIndex index) const {
    const int start = index + 1;
    return static_cast<NeighborIndex>((start + std::countr_zero(std::rotr(mask_, start))) % 32);
  }

  /// Returns the member with the lowest `get_key(index)`, or nullopt if the set is empty.
  template <typename GetKey>
  std::optional<NeighborIndex> find_minimum(GetKey get_key) const {
    std::optional<NeighborIndex> best;
    decltype(get_key(NeighborIndex{})) best_key{};
    for (const NeighborIndex index : *this) {
      if (const auto key = get_key(index); !best || key < best_key) {
        best = index;
        best_key = key;
      }
    }
    return best;
  }

 private:
  std::uint32_t mask_ = 0;
};

}  // namespace fieldmesh
