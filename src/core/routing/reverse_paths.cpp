#include "core/routing/reverse_paths.h"

#include <algorithm>

namespace fieldmesh {
namespace {

constexpr Duration kAgeInterval = 30s;
constexpr unsigned kMaxAge = 7;
constexpr unsigned kMaxRecentAge = 2;

}  // namespace

bool ReversePaths::Entry::is_recent() const { return id != 0 && age <= kMaxRecentAge; }

void ReversePaths::learn_path(NodeId id, NeighborIndex neighbor) {
  const std::span<Entry> set = get_set(id);
  // Entries are ordered by age, so the free ones come last.
  const auto replaced = std::find_if(set.begin(), set.end() - 1, [id](Entry entry) {
    return entry.id == to_underlying(id) || entry.id == 0;
  });
  std::move_backward(set.begin(), replaced, replaced + 1);
  set.front() = {.id = to_underlying(id) & kMaxNodeId, .neighbor = neighbor & 0x1FU};
}

std::optional<NeighborIndex> ReversePaths::find_path(NodeId id) const {
  for (const Entry entry : get_set(id)) {
    if (entry.id == 0) break;
    if (entry.id == to_underlying(id)) return static_cast<NeighborIndex>(entry.neighbor);
  }
  return std::nullopt;
}

void ReversePaths::remove_paths(NeighborIndex neighbor) {
  const auto is_removed = [neighbor](Entry entry) { return entry.neighbor == neighbor; };
  for (auto set = entries_.begin(); set != entries_.end(); set += kSetSize) {
    if (set->id == 0) continue;
    std::fill(std::remove_if(set, set + kSetSize, is_removed), set + kSetSize, Entry{});
  }
}

Instant ReversePaths::run_timers(Instant now) {
  if (now < age_at_) return age_at_;
  for (Entry& entry : entries_) {
    if (entry.id != 0 && entry.age++ == kMaxAge) entry = {};
  }
  return age_at_ = now + kAgeInterval;
}

std::span<ReversePaths::Entry> ReversePaths::get_set(NodeId id) const {
  // Fibonacci hashing spreads consecutive and strided ids evenly.
  const std::uint64_t hash = static_cast<std::uint32_t>(to_underlying(id) * 0x9E3779B1U);
  const auto set_index = static_cast<std::size_t>(hash * (entries_.size() / kSetSize) >> 32U);
  return entries_.subspan(set_index * kSetSize, kSetSize);
}

}  // namespace fieldmesh
