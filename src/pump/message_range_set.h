#pragma once

#include <vector>

#include "core/transport/stream_control.h"

namespace fieldmesh {

/// A set of message ids, as at most kMaxStoredRangeCount ranges.
class MessageRangeSet {
 public:
  /// Merges `added` with the ranges that it touches. It may evict the least recently added one.
  void add_range(MessageRange added);
  /// Removes `first` and the later ids of its stream.
  void truncate_stream(MessageId first);
  void remove_range(MessageRange removed);
  void clear() { ranges_.clear(); }

  const std::vector<MessageRange>& get_ranges() const { return ranges_; }
  bool contains_message(MessageId id) const;
  bool contains_stream(StreamId stream) const;
  /// Returns the number of ids in `range` that are not in the set.
  std::size_t count_missing(MessageRange range) const;
  /// Returns the first sequence number at or after that of `id` that is not in the set.
  SequenceNumber find_end(MessageId id) const;
  /// Returns the first sequence number of a range after `id`, or the maximum if there is none.
  SequenceNumber find_next(MessageId id) const;

 private:
  std::vector<MessageRange> ranges_;
};

}  // namespace fieldmesh
