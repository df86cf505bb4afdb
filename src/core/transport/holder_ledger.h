// Which pump is responsible for each of a controller's settled messages.
#pragma once

#include "core/transport/message_store.h"
#include "core/transport/stream_control.h"

namespace fieldmesh {

/// It outlives the messages, so that a pump can count those that it has lost for good. A change
/// takes effect at once, and is durable after save_changes(). If its record is full, the oldest
/// entries are dropped, or spilled to the outbox if that still has their messages.
class HolderLedger {
 public:
  static constexpr SequenceNumber kNoEnd{UINT32_MAX};

  struct Interval {
    /// kNoNode if the entry has been dropped.
    NodeId pump_id{};
    SequenceNumber end{};
  };

  /// If `store` has no ledger, the DiskId is made from `random_bits`, and the messages belong to
  /// the pumps of the PumpHistory, or else to `provisioned_pump_id`.
  HolderLedger(MessageStore& store, std::uint32_t random_bits, NodeId provisioned_pump_id);

  DiskId get_disk_id() const { return disk_id_; }
  /// Returns the interval that contains `sequence`.
  Interval find_interval(SequenceNumber sequence) const;
  /// True if `is_match` returns true for the pump of any interval.
  bool has_holder(auto is_match) const {
    return std::ranges::any_of(entries_, is_match, &Entry::pump_id) ||
           std::ranges::any_of(spilled_pump_ids_, is_match);
  }
  /// Calls `visitor` with the pump of each interval.
  void visit_holders(auto visitor) const {
    for (const NodeId pump_id : spilled_pump_ids_) visitor(pump_id);
    for (const Entry& entry : entries_) visitor(entry.pump_id);
  }
  /// True if this disk has ever had a second holder or sent a message outside the open stream.
  /// A pump's position then no longer shows everything that it holds.
  bool needs_audits() const { return needs_audits_; }

  void require_audits();
  void assign_range(SequenceNumber begin, SequenceNumber end, NodeId pump_id);
  [[nodiscard]] bool save_changes();

 private:
  /// Lasts until the `begin` of the next one.
  struct Entry {
    SequenceNumber begin{};
    NodeId pump_id{};
  };

  /// The last one only ends its predecessor.
  using SpilledEntries = StaticVector<Entry, 25>;

  /// Returns nullopt if `entries` do not fit.
  std::optional<LedgerRecord> encode_record(std::span<const Entry> entries) const;
  void evict_oldest_entries();
  void add_spilled_pumps(const SpilledEntries& entries);
  void insert_entry(Entry entry);

  MessageStore& store_;
  DiskId disk_id_{};
  /// Ordered by `begin`. An encoded entry takes at least 2 bytes.
  StaticVector<Entry, LedgerRecord::capacity() / 2> entries_;
  StaticVector<NodeId, kMaxPumpCount> spilled_pump_ids_;
  bool needs_audits_ = false;
  bool has_changes_ = false;
};

}  // namespace fieldmesh
