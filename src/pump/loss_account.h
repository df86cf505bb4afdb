#pragma once

#include <set>
#include <vector>

#include "core/transport/orphan_ledger.h"
#include "pump/message_range_set.h"

namespace fieldmesh {

/// Counts each of a controller's messages that a pump has lost for good, once.
///
/// A controller no longer knows the stream of an evicted message. So the ranges are sequence
/// numbers, with the DiskId and the copy id in place of the stream: a restored copy reuses numbers.
struct LossAccount {
  /// True if `new_disk` has lost messages that its copy id names. It would reuse their numbers, so
  /// the controller must start a branch before record_disk().
  bool is_rolled_back(const DiskState& new_disk) const;
  /// True if the last copy of `new_disk` may or may not have been made from it. record_disk()
  /// assumes so.
  bool is_ancestry_unknown(const DiskState& new_disk) const;
  bool is_same_copy(const DiskState& other) const {
    return other.id == disk.id && other.copy_id == disk.copy_id;
  }
  /// Takes the disk that the controller now runs on. Returns the number of expected messages that
  /// were lost with its previous disk.
  [[nodiscard]] std::size_t record_disk(const DiskState& new_disk);
  /// True if the pump may have stored messages of that disk before the disk had its id.
  bool is_history_unknown(DiskId disk_id) const;
  /// Takes what the pump has stored or counted of `disk` before it had its id, and the pump's
  /// position.
  void inherit_history(const std::vector<MessageRange>& ranges, SequenceNumber position);
  /// Takes the position of a record that named no disk, after its first record_disk().
  void record_unnamed_disk(SequenceNumber position);
  /// Takes the streams of such a record, and makes those of other disks an orphan range of
  /// `pump_id`, unless `disk` has that pump's orphan ranges from a later record.
  void record_unnamed_orphans(std::vector<MessageRange> ranges, NodeId pump_id,
                              bool is_disk_informed);
  /// Takes a query from `disk`. Returns the number of messages that it shows to be lost.
  [[nodiscard]] std::size_t record_query(const BackfillQuery& query);
  /// True if `query` shows a loss that record_query() will not count.
  bool has_uncounted_loss(const BackfillQuery& query) const;
  /// Keeps record_query() from counting a revoked pump's messages from before this copy. Returns
  /// true if it would have counted any.
  [[nodiscard]] bool skip_foreign_loss(const BackfillQuery& query);
  /// Another pump may have got the `transferable` messages, so this one can no longer count them.
  /// Returns true if any were expected.
  bool release_transferable();
  /// Makes every later audit report a loss that no node can count.
  void record_uncounted_loss(MessageRange marker = kUncountedOrphans);
  void record_stored(SequenceNumber begin, SequenceNumber end);
  /// As record_stored(), for one stream that may continue on the disk that `disk` was copied from.
  void record_stream(SequenceNumber begin, SequenceNumber end);
  /// Returns the number of expected messages, which will never arrive.
  [[nodiscard]] std::size_t record_revocation();
  /// Takes a newly stored message. Returns true if it had been counted as lost.
  [[nodiscard]] bool recover_message(SequenceNumber sequence);
  bool is_expected(SequenceNumber sequence) const;
  /// The messages that the controller has yet to send again.
  std::size_t count_expected() const;
  bool awaits_audit() const { return is_restored || has_unstated_ranges || count_expected() > 0; }
  /// True if the pump is known to lack messages, so that `has_unstated_ranges` probably hides more.
  bool has_loss_evidence() const {
    return has_unaudited_loss || has_revoked_holder || count_expected() > 0;
  }

  DiskState disk;
  /// Stored, or counted as lost.
  MessageRangeSet accounted;
  /// Those of `accounted` that are counted as lost.
  MessageRangeSet lost;
  /// Settled messages for which the pump is responsible, and which `disk` holds.
  MessageRangeSet expected;
  /// Accounted messages of other disks, which `disk` has never had.
  MessageRangeSet orphans;
  /// The last of those, until `disk` has stated them in a query.
  MessageRangeSet unconfirmed_orphans;
  /// The pump's own messages before this one count as accounted. Version 0.1.0 kept no record of
  /// the messages before a skip.
  SequenceNumber inherited_end{};

  /// Those of `expected` that a revoked pump acknowledged, so that they follow the controller to
  /// its next pump. The stream is zero.
  MessageRangeSet transferable;
  /// The pump may lack messages that `expected` omits: the last query had a successor, or
  /// release_transferable() has returned true since.
  bool has_unstated_ranges = false;
  /// The pump's disk has been restored since the controller last stated its own.
  bool is_restored = false;
  /// record_revocation() has been called, so no later backup has more messages.
  bool is_revoked = false;
  /// The stored record is of version 3 or earlier, which lacks `is_revoked`. It is not stored.
  bool is_migrated = false;
  /// When this account began with OrphanCoverage::kUnknown, or zero. If the pump had lost its disk
  /// before, that may have held messages of the controller's earlier disks.
  PumpTime unverified_at{};
  /// `unverified_at` precedes a restore, so only the proof of a further loss concerns it.
  bool is_contact_restored = false;
  /// When the pump last learned that it has lost its disk, or zero.
  PumpTime disk_lost_at{};
  /// When the last gap without a count was stored, or zero.
  PumpTime uncounted_at{};
  /// The other pumps that the controller has been assigned to, until it knows of their revocation.
  /// kNoNode stands for those of the tables that this pump has missed.
  std::set<NodeId> other_pump_ids;
  /// Those that may hold messages of a revoked controller, or of its earlier disks. `disk` does not
  /// know them.
  std::set<NodeId> orphan_pump_ids;
  /// When the controller changed its disk or was revoked before it had sent anything to that boot
  /// of the pump, or zero. The pump may have been rolled back meanwhile.
  PumpTime unheard_change_at{};
  /// The pump is proven to be rolled back, and has not heard the controller's known disk since.
  bool may_be_rolled_back = false;
  /// Other controllers that a table may have lent to a lost disk of the pump. They have no record,
  /// so any one record stores them.
  std::set<NodeId> lost_loan_ids;

  /// The pump has lost its disk, had no record or lacked messages, and no audit has stated every
  /// range since.
  bool has_unaudited_loss = false;
  /// The last BackfillQuery::has_revoked_holder.
  bool has_revoked_holder = false;
  /// The controller has been assigned to another pump, and has stated no disk as this one's since.
  bool was_moved_away = false;
  /// The last copy of each disk other than `disk`, oldest first.
  std::vector<DiskState> previous_disks;

 private:
  /// Returns the copy of `disk_id` that the controller has last run on, or nullptr.
  const DiskState* find_last_copy(DiskId disk_id) const;
  /// True if `orphans` has messages before `end` from a third copy of the same disk.
  bool has_reused_numbers(const DiskState& last_copy, const DiskState& new_disk,
                          SequenceNumber end) const;
  void record_previous_disk(const DiskState& previous);
  /// Returns the number of messages in `query` that are newly counted as lost.
  std::size_t record_range(const BackfillQuery& query);
  /// `disk` is the first boot of a branch, which another pump has asked for.
  void move_boot_to_branch();
  /// Returns the part of `orphan` that the pump cannot have from another copy of its disk.
  MessageRangeSet find_missing_orphans(MessageRange orphan) const;
  /// Returns the sequence number before which `disk` has the same messages as `previous`.
  SequenceNumber find_shared_end(const DiskState& previous) const;
  /// `disk` has replaced `previous`, and shares the messages before `copied_end` with its copies.
  void update_orphans(const DiskState& previous, SequenceNumber copied_end);
  /// Returns the number of messages in `orphan` that are newly counted as lost.
  std::size_t record_orphan(MessageRange orphan);
  /// Gives `disk` the ranges of its other copies in `set` before `end`.
  void inherit_ranges(MessageRangeSet& set, SequenceNumber end) const;
  MessageRange make_range(SequenceNumber begin, SequenceNumber end) const;
  std::size_t count_as_lost(MessageRange range);
};

}  // namespace fieldmesh
