// The neighbours' adverts for one pump, in 4 bytes each.
#pragma once

#include "core/routing/route_messages.h"

namespace fieldmesh {

/// Neighbours share a few sequence numbers, so an advert stores an index into a table of them.
/// The set may drop an advert or raise its rank, but never improves one, so routes stay loop-free.
class AdvertSet {
 public:
  static constexpr std::size_t kSequenceCapacity = 6;
  /// A rank that is further below its cost is raised.
  static constexpr Cost kMaxRankMargin = (1U << 13U) - 1;

  /// kInfiniteCost if `neighbor` has no advert.
  Cost get_cost(NeighborIndex neighbor) const { return entries_[neighbor].cost; }
  /// Without an advert, it has sequence number 0 and the last rank, up to kMaxRankMargin.
  Distance get_distance(NeighborIndex neighbor) const {
    const Entry entry = entries_[neighbor];
    if (entry.cost == kInfiniteCost)
      return {RouteSequence{}, static_cast<Cost>(kMaxRankMargin - entry.rank_margin)};
    return {get_sequence(entry.sequence_index), static_cast<Cost>(entry.cost - entry.rank_margin)};
  }

  /// Beyond kSequenceCapacity distinct numbers, drops the adverts with the lowest number other
  /// than that of `next_hop`, which may be `advert` itself. Returns true if the set has changed.
  bool store_advert(NeighborIndex neighbor, const RouteAdvert& advert, NeighborIndex next_hop);
  void remove_advert(NeighborIndex neighbor) {
    store_retraction(neighbor, get_distance(neighbor).get_rank());
  }

 private:
  static constexpr unsigned kSequenceIndexMask = 7;
  static_assert(kSequenceCapacity <= kSequenceIndexMask + 1);

  struct Entry {
    Cost cost = kInfiniteCost;
    Cost rank_margin : 13 = 0;
    Cost sequence_index : 3 = 0;
  };

  RouteSequence get_sequence(std::size_t index) const {
    return RouteSequence{std::uint64_t{sequence_high_bits_[index]} << 16U |
                         sequence_low_bits_[index]};
  }
  void store_retraction(NeighborIndex neighbor, Cost rank);
  /// Returns the index of `sequence`, or nullopt if it is too low for a full table.
  std::optional<std::size_t> add_sequence(RouteSequence sequence, NeighborIndex neighbor,
                                          NeighborIndex next_hop);

  PerNeighbor<Entry> entries_{};
  std::array<std::uint32_t, kSequenceCapacity> sequence_high_bits_{};
  std::array<std::uint16_t, kSequenceCapacity> sequence_low_bits_{};
};

}  // namespace fieldmesh
