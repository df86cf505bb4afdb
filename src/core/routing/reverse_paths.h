// The neighbour from which each controller's traffic last arrived. Commands and receipts follow
// these entries away from a pump.
#pragma once

#include <optional>
#include <span>

#include "core/base/types.h"
#include "core/link/neighbor_set.h"

namespace fieldmesh {

/// A set-associative cache. A full set evicts its least recently learned entry; the path then
/// reappears with that controller's next packet.
class ReversePaths {
 public:
  struct Entry {
    std::uint32_t id : 24 = 0;  // 0 in a free entry.
    std::uint32_t neighbor : 5 = 0;
    std::uint32_t age : 3 = 0;

    /// True for 60 to 90 s after the path is learned. An older entry has missed a keepalive, so
    /// the controller's packets now take another path.
    bool is_recent() const;
  };

  /// entries.size() is a multiple of kSetSize.
  explicit ReversePaths(std::span<Entry> entries) : entries_(entries) {}

  void learn_path(NodeId id, NeighborIndex neighbor);
  std::optional<NeighborIndex> find_path(NodeId id) const;
  void remove_paths(NeighborIndex neighbor);
  /// Drops the entries that have not been learned again for a few keepalive intervals.
  Instant run_timers(Instant now);
  std::span<const Entry> get_entries() const { return entries_; }

 private:
  static constexpr std::size_t kSetSize = 32;

  std::span<Entry> get_set(NodeId id) const;

  Instant age_at_{};
  std::span<Entry> entries_;
};

}  // namespace fieldmesh
