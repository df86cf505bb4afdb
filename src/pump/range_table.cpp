#include "pump/range_table.h"

#include <utility>

namespace fieldmesh {
namespace {

MessageId make_range_key(MessageId id) { return {get_series(id.stream), id.sequence}; }

bool is_continuation(const ReadingRange& left, const ReadingRange& right) {
  return is_same_series(left.first.stream, right.first.stream) &&
         left.end == right.first.sequence && left.state == right.state &&
         (left.is_stored() || left.holder == right.holder) &&
         measure_clock_step(left, right) == Duration{} &&
         // A step could hide behind an unknown origin.
         (left.last_origin == PumpTime{}) == (right.first_origin == PumpTime{});
}

ReadingRange join_ranges(ReadingRange left, const ReadingRange& right) {
  left.end = right.end;
  left.last_sent_at = right.last_sent_at;
  left.last_origin = right.last_origin;
  // A further loss raises the alarm again.
  if (!left.is_held()) left.detected_at = std::max(left.detected_at, right.detected_at);
  return left;
}

}  // namespace

ReadingRange clip_range(ReadingRange range, SequenceNumber begin, SequenceNumber end) {
  if (begin > range.first.sequence) {
    range.first.sequence = begin;
    range.first_sent_at = range.first_origin = {};
  }
  if (end < range.end) {
    range.end = end;
    range.last_sent_at = range.last_origin = {};
  }
  range.end = std::max(range.end, range.first.sequence);
  return range;
}

RangeTable::RangeTable(GroupCommit& writes, NodeId source, ReadingRange& open_range)
    : writes_(writes), open_range_(open_range) {
  std::vector<ReadingRange> ranges = writes.load_ranges(source);
  apply_open_range(open_range, ranges);
  // Only the row has the origins.
  const auto open_row = std::ranges::find_if(ranges, [&open_range](ReadingRange range) {
    range.first_origin = open_range.first_origin;
    range.last_origin = open_range.last_origin;
    return range == open_range;
  });
  open_range = open_row == ranges.end() ? ReadingRange{} : *open_row;
  for (const ReadingRange& range : ranges) {
    ranges_.emplace(make_range_key(range.first), range);
    ++counts_[range.state];
  }
}

std::vector<ReadingRange> RangeTable::list_ranges() const {
  std::vector<ReadingRange> ranges;
  ranges.reserve(ranges_.size());
  for (const auto& [key, range] : ranges_) ranges.push_back(range);
  return ranges;
}

std::vector<ReadingRange> RangeTable::list_parts(StreamId stream, SequenceNumber begin,
                                                 SequenceNumber end) const {
  std::vector<ReadingRange> parts;
  for (auto entry = seek_range({stream, begin});
       begin < end && entry != ranges_.end() && entry->first < make_range_key({stream, end});
       ++entry) {
    parts.push_back(clip_range(entry->second, begin, end));
  }
  return parts;
}

void RangeTable::assign_range(ReadingRange range) {
  if (range.get_count() == 0) return;
  erase_range(range.first.stream, range.first.sequence, range.end);
  if (const auto next = seek_range(range.first);
      next != ranges_.end() && is_continuation(range, next->second)) {
    range = join_ranges(range, next->second);
    delete_row(next->second);
  }
  if (const auto next = seek_range(range.first);
      next != ranges_.begin() && is_continuation(std::prev(next)->second, range)) {
    range = join_ranges(std::prev(next)->second, range);
  }
  insert_row(range);
}

void RangeTable::erase_range(StreamId stream, SequenceNumber begin, SequenceNumber end) {
  close_open_range();
  for (const ReadingRange& part : list_parts(stream, begin, end)) {
    const ReadingRange whole = seek_range(part.first)->second;
    if (whole.first.sequence < begin) {
      insert_row(clip_range(whole, {}, begin));
    } else {
      delete_row(whole);
    }
    if (whole.end > end) insert_row(clip_range(whole, end, kNoEnd));
  }
}

void RangeTable::append_message(const ReadingRange& message) {
  const auto next = seek_range(message.first);
  const bool is_last_of_series =
      next == ranges_.end() || next->first.stream != get_series(message.first.stream);
  const Duration lag = to_unix_time(message.last_origin) - to_unix_time(open_range_.last_origin);
  if (is_last_of_series && open_range_.get_count() > 0 && is_continuation(open_range_, message) &&
      std::chrono::abs(lag) <= kMaxOriginLag) {
    open_range_.end = message.end;
    open_range_.last_sent_at = message.last_sent_at;
    ranges_.at(make_range_key(open_range_.first)) = open_range_;
    return;
  }
  assign_range(message);
  open_range_ = seek_range(message.first)->second;
}

RangeTable::Ranges::const_iterator RangeTable::seek_range(MessageId id) const {
  const auto next = ranges_.upper_bound(make_range_key(id));
  if (next == ranges_.begin()) return next;
  const auto& [key, range] = *std::prev(next);
  return key.stream == get_series(id.stream) && range.end > id.sequence ? std::prev(next) : next;
}

void RangeTable::close_open_range() {
  if (open_range_.get_count() > 0) writes_.stage_range(std::exchange(open_range_, {}));
}

void RangeTable::insert_row(const ReadingRange& range) {
  const auto [entry, is_new] = ranges_.emplace(make_range_key(range.first), range);
  if (!is_new) --counts_[std::exchange(entry->second, range).state];
  ++counts_[range.state];
  writes_.stage_range(range);
}

void RangeTable::delete_row(ReadingRange range) {
  --counts_[range.state];
  ranges_.erase(make_range_key(range.first));
  range.end = range.first.sequence;
  writes_.stage_range(range);
}

}  // namespace fieldmesh
