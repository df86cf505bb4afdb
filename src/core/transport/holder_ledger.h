// Which pump has acknowledged each of a controller's messages. It is only a hint: a wrong entry
// can cause a copy or put an alarm on another pump, but no pump's coverage depends on it.
#pragma once

#include "core/epoch/revocation_log.h"
#include "core/transport/inventory.h"
#include "core/transport/message_store.h"

namespace fieldmesh {

/// A pump, and whether it holds messages only as a standby. It takes 4 bytes.
class Holder {
 public:
  Holder() = default;
  explicit Holder(NodeId pump_id, bool is_standby = false)
      : bits_(to_underlying(pump_id) << 1U | std::uint32_t{is_standby}) {}

  NodeId get_pump_id() const { return NodeId{bits_ >> 1U}; }
  bool is_standby() const { return (bits_ & 1U) != 0; }
  bool operator==(const Holder&) const = default;

 private:
  std::uint32_t bits_ = 0;
};

/// It outlives the messages, so that a pump can tell its own losses from temporary assignments. A
/// change takes effect at once, and is durable after save_changes(). If its record is full, the
/// oldest entries are dropped, or spilled to the outbox if that still has their messages.
class HolderLedger {
 public:
  struct Interval {
    /// kNoNode if it is unknown.
    NodeId pump_id{};
    SequenceNumber end{};
    /// See InventoryEntry::is_standby.
    bool is_standby = false;

    Holder get_holder() const { return Holder(pump_id, is_standby); }
  };

  /// Adds the moves in the PumpHistory that the stored ledger lacks, because its newest record is
  /// corrupt or it has none.
  HolderLedger(MessageStore& store, const RevocationLog& revocations, NodeId provisioned_pump_id);

  /// True until a pump has answered this disk.
  bool empty() const { return entries_.empty(); }
  /// Returns the interval that contains `sequence`.
  Interval find_interval(SequenceNumber sequence) const;
  bool has_holder(NodeId pump_id) const {
    return std::ranges::count(entries_, pump_id, &Entry::get_pump_id) > 0 ||
           std::ranges::count(spilled_pump_ids_, pump_id) > 0;
  }
  /// Returns where the standbys' intervals at the end of the ledger begin, or kNoEnd.
  SequenceNumber find_failover_begin() const;
  /// True if the last interval of some pump has its end in [`low`, `high`].
  bool has_holder_ending_in(SequenceNumber low, SequenceNumber high) const;
  /// Returns the lowest id above `previous_id` among the pumps of all intervals, or kNoNode.
  NodeId find_next_holder(NodeId previous_id) const;

  void assign_range(SequenceNumber begin, SequenceNumber end, Holder holder);
  [[nodiscard]] bool save_changes();

 private:
  /// Lasts until the `begin` of the next one.
  struct Entry {
    SequenceNumber begin{};
    Holder holder;

    NodeId get_pump_id() const { return holder.get_pump_id(); }
  };

  /// The last one only ends its predecessor.
  using SpilledEntries = StaticVector<Entry, 25>;

  /// Returns nullopt if `entries` do not fit.
  std::optional<LedgerRecord> encode_record(std::span<const Entry> entries) const;
  void evict_oldest_entries();
  void add_spilled_pumps(const SpilledEntries& entries);
  void insert_entry(Entry entry);

  MessageStore& store_;
  const RevocationLog& revocations_;
  /// Ordered by `begin`. An encoded entry takes at least 2 bytes.
  StaticVector<Entry, LedgerRecord::capacity() / 2> entries_;
  /// A network has no more unrevoked pumps, so a full table has a revoked one to evict.
  StaticVector<NodeId, kMaxPumpCount> spilled_pump_ids_;
  bool has_changes_ = false;
};

}  // namespace fieldmesh
