// The messages that pumps have acknowledged from a controller's other disks.
#pragma once

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"

namespace fieldmesh {

/// Stands for orphan ranges that no ledger lists, so a pump that lacks them cannot count them. No
/// DiskId has this value.
inline constexpr MessageRange kUncountedOrphans{{StreamId{1}, SequenceNumber{0}},
                                                SequenceNumber{1}};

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

  static void evict_oldest_range(Entries& entries);
  bool save_entries(const Entries& entries);

  MessageStore& store_;
  Entries entries_;
};

}  // namespace fieldmesh
