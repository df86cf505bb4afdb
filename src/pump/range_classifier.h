// Gives a state to each message that a pump knows of and does not have.
// See docs/transport.md#coverage.
#pragma once

#include <span>

#include "pump/pump_context.h"
#include "pump/range_table.h"

namespace fieldmesh {

/// An InventoryEntry with its first message.
struct ListedRange : InventoryEntry {
  SequenceNumber begin{};
  PumpTime first_sent_at{};
};

/// One update of `table`. It never changes a stored range.
class RangeClassifier {
 public:
  /// `is_owner` is true if the controller is assigned to this pump.
  RangeClassifier(const PumpContext& context, RangeTable& table, NodeId source, bool is_owner)
      : context_(context), table_(table), source_(source), is_owner_(is_owner) {}

  /// The owner also answers for the messages of a revoked or unknown `holder`.
  bool is_responsible(NodeId holder) const;
  /// Also true for the owner while it can still fetch what a standby holds.
  bool is_responsible(const InventoryEntry& entry) const {
    return is_responsible(entry.holder) ||
           (is_owner_ && entry.is_standby && entry.stream != kUnknownStream);
  }
  /// Takes the entries of `page`. Returns true if the table has newly lacked a message that this
  /// pump has acknowledged.
  bool apply_page(const InventoryPage& page, std::span<const ListedRange> entries);
  /// Takes a change of the revocation state. Returns true if a range has become pending.
  bool apply_state();

 private:
  /// Returns the absent range in [begin, end), which a log has if `is_listed`.
  ReadingRange make_absent_range(MessageId first, SequenceNumber end, NodeId holder,
                                 bool is_listed) const;
  /// Gives `range` the state and holder of `model`, unless it has them. Returns true if it did.
  bool reclassify_range(ReadingRange range, const ReadingRange& model);
  bool add_listed_range(const ListedRange& entry);
  /// Adds the numbers of `entry` that no range has. Any other may be the very same message.
  bool add_unlisted_range(const ListedRange& entry);
  /// `entry` is this pump's. Where only ranges that are kElsewhere have its numbers, they are
  /// missing.
  void override_hints(const ListedRange& entry, std::vector<ReadingRange> ranges);
  /// The series of `entry` has had every number between its previous range and `entry`.
  void fill_hole(const ListedRange& entry, std::span<const ListedRange> entries);
  /// Ends the wait for each part of the awaited `range` that `entries` do not list.
  void resolve_range(const ReadingRange& range, std::span<const ListedRange> entries);
  /// The log no longer has `part`, whose holder is `holder`.
  void resolve_part(const ReadingRange& part, NodeId holder);

  const PumpContext& context_;
  RangeTable& table_;
  NodeId source_;
  bool is_owner_;
};

}  // namespace fieldmesh
