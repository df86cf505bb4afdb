// The messages that pumps have acknowledged from a controller's other disks.
#pragma once

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"

namespace fieldmesh {

/// Stands for orphan ranges that no ledger lists, so a pump that lacks them cannot count them. No
/// DiskId has this value.
inline constexpr MessageRange kUncountedOrphans{{StreamId{1}, SequenceNumber{0}},
                                                SequenceNumber{1}};
/// As kUncountedOrphans, but no node knows whether such a disk has ever had a message.
inline constexpr MessageRange kUnverifiedOrphans{{StreamId{1}, SequenceNumber{2}},
                                                 SequenceNumber{3}};

/// True if `range` names no messages: it is one of the above, or from make_former_pump_marker().
constexpr bool is_orphan_marker(MessageRange range) {
  return range.first.stream == kUncountedOrphans.first.stream;
}
constexpr bool has_unknown_count(MessageRange range) {
  return range == kUncountedOrphans || range == kUnverifiedOrphans;
}

/// Tells a disk that the controller's earlier disks were assigned to `pump_id`, which may therefore
/// have orphan ranges. No two markers are adjacent, so a set of ranges does not merge them.
constexpr MessageRange make_former_pump_marker(NodeId pump_id) {
  const SequenceNumber begin{2 * to_underlying(pump_id) + 2};
  return {{kUncountedOrphans.first.stream, begin}, begin + 1};
}
/// Returns kNoNode unless `range` is from make_former_pump_marker().
constexpr NodeId parse_former_pump_marker(MessageRange range) {
  if (!is_orphan_marker(range) || has_unknown_count(range)) return kNoNode;
  return NodeId{to_underlying(range.first.sequence) / 2 - 1};
}

/// Each pump supplies its ranges, and gets them back in every audit. So it can count them after it
/// has lost its own disk. See BackfillQuery::is_orphan.
class OrphanLedger {
 public:
  struct Entry {
    MessageRange range;
    NodeId pump_id{};

    bool operator==(const Entry&) const = default;
  };

  explicit OrphanLedger(MessageStore& store);

  /// Oldest first.
  std::span<const Entry> get_entries() const { return entries_; }
  bool has_uncounted_entry(NodeId pump_id) const;
  /// Durably makes `entry.pump_id` the holder of `entry.range`. If the ledger is full,
  /// kUncountedOrphans replaces the oldest ranges. Returns the index of `entry`, or nullopt if the
  /// write fails.
  [[nodiscard]] std::optional<std::size_t> save_entry(const Entry& entry);
  /// Durably changes the holder of the entry at `index`.
  [[nodiscard]] bool assign_entry(std::size_t index, NodeId pump_id);

 private:
  using Entries = StaticVector<Entry, kMaxOrphanRangeCount>;

  /// Prefers a range of `pump_id`, so that the counts of the other pumps stay exact.
  static void evict_oldest_range(Entries& entries, NodeId pump_id);
  bool save_entries(const Entries& entries);

  MessageStore& store_;
  Entries entries_;
};

}  // namespace fieldmesh
