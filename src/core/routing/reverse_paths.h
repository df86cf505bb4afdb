// The neighbour from which each controller's newest packet first arrived. Commands and receipts
// follow these entries away from a pump.
//
// Each step along a path leads to an entry from a newer packet, or from an earlier hop of the same
// one. So paths have no loops if a packet turns back at a broken link, or a few others overtake it.
//
// See docs/routing.md#reverse-paths.
#pragma once

#include <optional>
#include <span>

#include "core/base/types.h"
#include "core/link/neighbor_table.h"

namespace fieldmesh {

/// A set-associative cache. A set that is full of paths in use gets a default neighbour, which
/// stands for every id without an entry. So the largest subtree of a relay needs no memory.
class ReversePaths {
 public:
  static constexpr std::uint32_t kSetCount = 128;

  struct Entry {
    /// The id divided by kSetCount. The remainder follows from the entry's set.
    std::uint32_t tag : 17 = 0;
    std::uint32_t neighbor : 5 = 0;
    std::uint32_t serial : 7 = 0;
    /// Counts down to 1. 0 in a free entry.
    std::uint32_t lifetime : 3 = 0;
  };

  /// storage.size() is a multiple of kSetCount. Its contents are ignored.
  ReversePaths(NeighborTable& neighbors, std::span<Entry> storage)
      : neighbors_(neighbors), storage_(storage) {
    grow_sets();
  }

  /// `serial` is that of the packet from `id` that `neighbor` has sent.
  void learn_path(NodeId id, std::uint8_t serial, const Neighbor& neighbor);
  void remove_path(NodeId id);
  void remove_paths(NeighborIndex neighbor);
  /// Returns null unless the path leads to a live neighbour.
  Neighbor* find_path(NodeId id) const;
  void handle_link_change(const LinkEvent& event);
  /// Lets any serial replace each entry, because a revoked node may have forged the stored one.
  void handle_state_change();
  /// Ages the entries. None expires, so a pump reaches its controllers after any outage.
  Instant run_timers(Instant now);

 private:
  /// Doubles the size of the sets, as far as `storage_` allows.
  void grow_sets();
  std::span<Entry> get_set(std::size_t set_index) const;
  /// Returns the entry of `id`, or else the one that it would replace.
  Entry& find_entry(NodeId id) const;
  Entry find_entry_or_default(NodeId id) const;
  /// Returns the oldest entry of a full set that leads to its default neighbour, or null if only
  /// the path through `new_neighbor` does. If neither does, the most frequent one becomes the
  /// default.
  Entry* find_redundant_entry(std::size_t set_index, NeighborIndex new_neighbor);

  Instant age_at_{};
  NeighborTable& neighbors_;
  std::span<Entry> storage_;
  /// The prefix of `storage_` in use. Most nodes relay for few others.
  std::span<Entry> entries_;
  /// The node that each index means. Paths outlast a neighbour's restart, but not the reuse of its
  /// index.
  PerNeighbor<NodeId> neighbor_ids_{};
  std::array<Entry, kSetCount> default_entries_{};
};

}  // namespace fieldmesh
