#include "core/routing/advert_set.h"

namespace fieldmesh {

bool AdvertSet::store_advert(NeighborIndex neighbor, const RouteAdvert& advert,
                             NeighborIndex next_hop) {
  const Cost previous_cost = get_cost(neighbor);
  const Distance previous_distance = get_distance(neighbor);
  store_retraction(neighbor, advert.distance.get_rank());
  if (advert.cost != kInfiniteCost) {
    if (const auto index = add_sequence(advert.distance.get_sequence(), neighbor, next_hop)) {
      const int margin =
          std::clamp<int>(advert.cost - advert.distance.get_rank(), 0, kMaxRankMargin);
      entries_[neighbor] = {advert.cost, static_cast<Cost>(margin & kMaxRankMargin),
                            static_cast<Cost>(*index & kSequenceIndexMask)};
    }
  }
  return get_cost(neighbor) != previous_cost || get_distance(neighbor) != previous_distance;
}

void AdvertSet::store_retraction(NeighborIndex neighbor, Cost rank) {
  const int margin = kMaxRankMargin - std::min(rank, kMaxRankMargin);
  entries_[neighbor] = {.rank_margin = static_cast<Cost>(margin & kMaxRankMargin)};
}

std::optional<std::size_t> AdvertSet::add_sequence(RouteSequence sequence, NeighborIndex neighbor,
                                                   NeighborIndex next_hop) {
  for (std::size_t index = 0; index < kSequenceCapacity; ++index) {
    if (get_sequence(index) == sequence) return index;
  }
  std::array<bool, kSequenceCapacity> is_used{};
  for (const Entry& entry : entries_) {
    if (entry.cost != kInfiniteCost) is_used[entry.sequence_index] = true;
  }
  std::size_t index = std::ranges::find(is_used, false) - is_used.begin();
  if (index == kSequenceCapacity) {
    const Entry& next_hop_entry = entries_[next_hop];
    for (std::size_t other = 0; other < kSequenceCapacity; ++other) {
      if (next_hop_entry.cost != kInfiniteCost && next_hop_entry.sequence_index == other) continue;
      if (index == kSequenceCapacity || get_sequence(other) < get_sequence(index)) index = other;
    }
    if (sequence < get_sequence(index) && neighbor != next_hop) return std::nullopt;
    for (Entry& entry : entries_) {
      if (entry.cost != kInfiniteCost && entry.sequence_index == index) entry = {};
    }
  }
  sequence_high_bits_[index] = static_cast<std::uint32_t>(to_underlying(sequence) >> 16U);
  sequence_low_bits_[index] = static_cast<std::uint16_t>(to_underlying(sequence));
  return index;
}

}  // namespace fieldmesh
