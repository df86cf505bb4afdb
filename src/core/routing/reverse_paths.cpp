#include "core/routing/reverse_paths.h"

#include <algorithm>
#include <utility>

#include "core/base/mix_bits.h"
#include "core/routing/packet.h"

namespace fieldmesh {
namespace {

using Entry = ReversePaths::Entry;

constexpr Duration kAgeInterval = 30s;
constexpr unsigned kMaxLifetime = 7;
constexpr unsigned kMinRecentLifetime = 5;
/// A serial that is further behind is taken as new. A restarted controller's random serial, or a
/// forged one, can make this many packets look outdated, and each loses its answer.
constexpr unsigned kMaxOvertakenCount = 3;

std::uint32_t get_tag(NodeId id) { return to_underlying(id) / ReversePaths::kSetCount; }

/// The offset by the tag's hash spreads strided ids evenly.
std::size_t get_set_index(NodeId id) {
  return (to_underlying(id) + mix_bits(get_tag(id))) % ReversePaths::kSetCount;
}

bool is_entry_of(Entry entry, NodeId id) { return entry.lifetime > 0 && entry.tag == get_tag(id); }

/// Keeps the other entries in order of age, ahead of the free ones.
void remove_entries_if(std::span<Entry> set, auto predicate) {
  std::fill(std::remove_if(set.begin(), set.end(), predicate), set.end(), Entry{});
}

}  // namespace

void ReversePaths::learn_path(NodeId id, std::uint8_t serial, const Neighbor& neighbor) {
  if (const Entry last = find_entry(id); last.lifetime > 0 && !is_entry_of(last, id)) grow_sets();
  Entry& entry = find_entry(id);
  const bool is_outdated = is_entry_of(entry, id) && entry.lifetime >= kMinRecentLifetime &&
                           (unsigned{entry.serial} - serial) % kSerialCount <= kMaxOvertakenCount;
  if (is_outdated && neighbors_[entry.neighbor].has_session()) {
    // The stored serial may be forged or from an earlier boot, so each conflict ages the entry.
    if (serial != entry.serial) --entry.lifetime;
    return;
  }
  const std::size_t set_index = get_set_index(id);
  const bool overflows = !is_entry_of(entry, id) && entry.lifetime > 1;
  Entry* const victim = overflows ? find_redundant_entry(set_index, neighbor.index) : &entry;
  if (victim == nullptr) return;
  Entry* const first = get_set(set_index).data();
  std::move_backward(first, victim, victim + 1);
  *first = {get_tag(id) & 0x1FFFFU, neighbor.index & 0x1FU, serial & 0x7FU, kMaxLifetime};
}

void ReversePaths::grow_sets() {
  const std::size_t old_size = entries_.size() / kSetCount;
  const std::size_t new_size =
      std::min<std::size_t>(std::max<std::size_t>(2 * old_size, 1), storage_.size() / kSetCount);
  if (new_size == old_size) return;
  entries_ = storage_.first(new_size * kSetCount);
  for (std::size_t set_index = kSetCount; set_index-- > 0;) {
    const std::span<Entry> old_set = entries_.subspan(set_index * old_size, old_size);
    const std::span<Entry> new_set = get_set(set_index);
    if (set_index > 0) std::ranges::copy_backward(old_set, new_set.first(old_size).end());
    std::ranges::fill(new_set.subspan(old_size), Entry{});
  }
}

Entry* ReversePaths::find_redundant_entry(std::size_t set_index, NeighborIndex new_neighbor) {
  const std::span<Entry> entries = get_set(set_index);
  const auto get_neighbor = [](Entry entry) -> unsigned { return entry.neighbor; };
  const auto count_siblings = [&](Entry entry) {
    return std::ranges::count(entries, get_neighbor(entry), get_neighbor);
  };
  Entry& fallback = default_entries_[set_index];
  if (fallback.lifetime == 0 ||
      (fallback.neighbor != new_neighbor && count_siblings(fallback) == 0))
    fallback = std::ranges::max(entries, {}, count_siblings);
  fallback.lifetime = kMaxLifetime;
  const auto oldest =
      std::ranges::find(entries.rbegin(), entries.rend(), get_neighbor(fallback), get_neighbor);
  return oldest != entries.rend() ? &*oldest : nullptr;
}

void ReversePaths::remove_path(NodeId id) {
  remove_entries_if(get_set(get_set_index(id)),
                    [id](Entry entry) { return is_entry_of(entry, id); });
}

Neighbor* ReversePaths::find_path(NodeId id) const {
  const Entry entry = find_entry_or_default(id);
  Neighbor& neighbor = neighbors_[entry.neighbor];
  return entry.lifetime > 0 && neighbor.is_alive() ? &neighbor : nullptr;
}

Entry ReversePaths::find_entry_or_default(NodeId id) const {
  const Entry entry = find_entry(id);
  return is_entry_of(entry, id) ? entry : default_entries_[get_set_index(id)];
}

void ReversePaths::handle_link_change(const LinkEvent& event) {
  const NodeId previous_id = std::exchange(neighbor_ids_[event.index], event.id);
  if (previous_id != event.id && previous_id != kNoNode) remove_paths(event.index);
}

void ReversePaths::remove_paths(NeighborIndex neighbor) {
  const auto is_removed = [neighbor](Entry entry) { return entry.neighbor == neighbor; };
  std::ranges::replace_if(default_entries_, is_removed, Entry{});
  for (std::size_t set_index = 0; set_index < kSetCount; ++set_index) {
    const std::span<Entry> set = get_set(set_index);
    if (set.front().lifetime == 0) continue;
    remove_entries_if(set, is_removed);
  }
}

void ReversePaths::handle_state_change() {
  for (Entry& entry : entries_) {
    if (entry.lifetime >= kMinRecentLifetime) entry.lifetime = kMinRecentLifetime - 1;
  }
}

Instant ReversePaths::run_timers(Instant now) {
  if (now < age_at_) return age_at_;
  for (std::size_t set_index = 0; set_index < kSetCount; ++set_index) {
    // A default expires if its set has traffic but no overflow, so it outlives an outage.
    Entry& fallback = default_entries_[set_index];
    if (fallback.lifetime > 0 && get_set(set_index).front().lifetime == kMaxLifetime)
      --fallback.lifetime;
  }
  for (Entry& entry : entries_) {
    if (entry.lifetime > 1) --entry.lifetime;
  }
  return age_at_ = now + kAgeInterval;
}

Entry& ReversePaths::find_entry(NodeId id) const {
  const std::span<Entry> set = get_set(get_set_index(id));
  // Entries are ordered by age, so the free ones come last.
  return *std::find_if(set.begin(), set.end() - 1, [id](Entry entry) {
    return entry.lifetime == 0 || entry.tag == get_tag(id);
  });
}

std::span<Entry> ReversePaths::get_set(std::size_t set_index) const {
  const std::size_t set_size = entries_.size() / kSetCount;
  return entries_.subspan(set_index * set_size, set_size);
}

}  // namespace fieldmesh
