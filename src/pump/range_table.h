#pragma once

#include <map>
#include <vector>

#include "pump/group_commit.h"

namespace fieldmesh {

/// One controller's ranges, as they will be after the next commit. It stages each change, and
/// merges adjacent ranges of one series, state and holder, unless the wall clock has stepped
/// between them.
class RangeTable {
 public:
  /// Throws StoreError if the store cannot read the ranges. `open_range` is
  /// ReadingState::open_range, which must outlive the table.
  RangeTable(GroupCommit& writes, NodeId source, ReadingRange& open_range);

  std::vector<ReadingRange> list_ranges() const;
  /// Returns the parts in [begin, end) of the ranges of the series of `stream`, in order.
  std::vector<ReadingRange> list_parts(StreamId stream, SequenceNumber begin,
                                       SequenceNumber end) const;
  /// True if any range is ReadingRange::is_awaited().
  bool has_awaited_range() const {
    return count_ranges(RangeState::kPending) + count_ranges(RangeState::kQueued) > 0;
  }
  /// True if a revocation or a move can change the state of a range.
  bool depends_on_state() const {
    return has_awaited_range() || count_ranges(RangeState::kElsewhere) > 0;
  }

  /// Replaces what the series of `range` has at its sequence numbers.
  void assign_range(ReadingRange range);
  void erase_range(StreamId stream, SequenceNumber begin, SequenceNumber end);
  /// As assign_range() for one stored message. If that only extends the open range, nothing is
  /// staged, so the caller must stage the controller's record.
  void append_message(const ReadingRange& message);

 private:
  /// The series and the first sequence number.
  using Key = MessageId;
  using Ranges = std::map<Key, ReadingRange>;

  std::size_t count_ranges(RangeState state) const {
    return counts_.contains(state) ? counts_.at(state) : 0;
  }
  /// Returns the first range of the series of `id` that ends after it, or else a later range.
  Ranges::const_iterator seek_range(MessageId id) const;
  /// Stages the open range, which then no longer differs from its row.
  void close_open_range();
  void insert_row(const ReadingRange& range);
  void delete_row(ReadingRange range);

  GroupCommit& writes_;
  ReadingRange& open_range_;
  Ranges ranges_;
  std::map<RangeState, std::size_t> counts_;
};

/// Returns the part of `range` in [begin, end), without the send times of the ends that it lacks.
ReadingRange clip_range(ReadingRange range, SequenceNumber begin, SequenceNumber end);

}  // namespace fieldmesh
