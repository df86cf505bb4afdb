// The messages that pumps have acknowledged from a controller's other disks.
#pragma once

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"

namespace fieldmesh {

/// Each pump supplies its ranges, and gets them back in every audit. So it can count them after it
/// has lost its own disk. See BackfillQuery::is_orphan.
class OrphanLedger {
 public:
  struct Entry {
    MessageRange range;
    NodeId pump_id{};
  };

  explicit OrphanLedger(MessageStore& store);

  /// Oldest first.
  std::span<const Entry> get_entries() const { return entries_; }
  /// Durably makes `entry.pump_id` the holder of `entry.range`, which may evict the oldest entry.
  /// Returns the index of `entry`, or nullopt if the write fails.
  [[nodiscard]] std::optional<std::size_t> save_entry(const Entry& entry);

 private:
  using Entries = StaticVector<Entry, kMaxOrphanRangeCount>;

  MessageStore& store_;
  Entries entries_;
};

}  // namespace fieldmesh
