#include "pump/message_range_set.h"

#include <algorithm>

#include "pump/pump_limits.h"

namespace fieldmesh {

void MessageRangeSet::add_range(MessageRange added) {
  if (added.end <= added.first.sequence) return;
  std::erase_if(ranges_, [&added](const MessageRange& range) {
    if (range.first.stream != added.first.stream || range.end < added.first.sequence ||
        range.first.sequence > added.end) {
      return false;
    }
    added = {std::min(added.first, range.first), std::max(added.end, range.end)};
    return true;
  });
  if (ranges_.size() >= kMaxStoredRangeCount) ranges_.erase(ranges_.begin());
  ranges_.push_back(added);
}

void MessageRangeSet::truncate_stream(MessageId first) {
  for (MessageRange& range : ranges_) {
    if (range.first.stream == first.stream) range.end = std::min(range.end, first.sequence);
  }
  std::erase_if(ranges_,
                [](const MessageRange& range) { return range.end <= range.first.sequence; });
}

void MessageRangeSet::remove_range(MessageRange removed) {
  if (removed.end <= removed.first.sequence) return;
  for (const auto& [first, end] : std::vector(ranges_)) {
    if (first.stream != removed.first.stream || end <= removed.first.sequence ||
        first.sequence >= removed.end)
      continue;
    std::erase(ranges_, MessageRange{first, end});
    add_range({first, removed.first.sequence});
    add_range({{first.stream, removed.end}, end});
  }
}

bool MessageRangeSet::contains_message(MessageId id) const { return find_end(id) != id.sequence; }

bool MessageRangeSet::contains_stream(StreamId stream) const {
  return std::ranges::any_of(
      ranges_, [stream](const MessageRange& range) { return range.first.stream == stream; });
}

std::size_t MessageRangeSet::count_missing(MessageRange range) const {
  if (range.end <= range.first.sequence) return 0;
  std::size_t count = range.end - range.first.sequence;
  for (const auto& [first, end] : ranges_) {
    const SequenceNumber overlap_begin = std::max(first.sequence, range.first.sequence);
    const SequenceNumber overlap_end = std::min(end, range.end);
    if (first.stream == range.first.stream && overlap_begin < overlap_end)
      count -= overlap_end - overlap_begin;
  }
  return count;
}

SequenceNumber MessageRangeSet::find_end(MessageId id) const {
  const auto range = std::ranges::find_if(
      ranges_, [id](const MessageRange& candidate) { return candidate.contains_message(id); });
  return range == ranges_.end() ? id.sequence : range->end;
}

SequenceNumber MessageRangeSet::find_next(MessageId id) const {
  SequenceNumber next{UINT32_MAX};
  for (const MessageRange& range : ranges_) {
    if (range.first.stream == id.stream && range.first.sequence > id.sequence)
      next = std::min(next, range.first.sequence);
  }
  return next;
}

}  // namespace fieldmesh
