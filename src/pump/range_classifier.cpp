#include "pump/range_classifier.h"

#include <algorithm>

namespace fieldmesh {
namespace {

struct NumberSpan {
  SequenceNumber begin;
  SequenceNumber end;
};

/// Returns the numbers in [begin, end) that none of `ranges` has.
std::vector<NumberSpan> subtract_ranges(SequenceNumber begin, SequenceNumber end,
                                        std::vector<ReadingRange> ranges) {
  std::ranges::sort(ranges, {}, [](const ReadingRange& range) { return range.first.sequence; });
  std::vector<NumberSpan> spans;
  for (const ReadingRange& range : ranges) {
    const SequenceNumber span_end = std::min(range.first.sequence, end);
    if (begin < span_end) spans.push_back({begin, span_end});
    begin = std::max(begin, range.end);
  }
  if (begin < end) spans.push_back({begin, end});
  return spans;
}

}  // namespace

bool RangeClassifier::is_responsible(NodeId holder) const {
  return holder == context_.identity.get_id() ||
         (is_owner_ && (holder == kNoNode || context_.revocations.is_revoked(holder)));
}

bool RangeClassifier::apply_page(const InventoryPage& page, std::span<const ListedRange> entries) {
  const bool is_table_empty = table_.list_ranges().empty();
  for (const ReadingRange& range : table_.list_ranges()) {
    if (range.is_awaited())
      resolve_range(clip_range(range, page.begin, page.is_last ? kNoEnd : page.get_end()), entries);
  }
  bool has_lost_message = false;
  for (const ListedRange& entry : entries) {
    const bool is_listed = entry.stream != kUnknownStream;
    if (is_listed) fill_hole(entry, entries);
    const bool has_added = is_listed ? add_listed_range(entry) : add_unlisted_range(entry);
    // A message that was corrupt before it was sent has this holder too.
    has_lost_message |= has_added && !entry.is_queued && (is_listed || is_table_empty) &&
                        entry.holder == context_.identity.get_id() && page.has_earlier_session;
  }
  return has_lost_message;
}

bool RangeClassifier::apply_state() {
  const bool is_source_revoked = context_.revocations.is_revoked(source_);
  bool has_new_pending_range = false;
  for (const ReadingRange& range : table_.list_ranges()) {
    if (!range.is_awaited() && range.state != RangeState::kElsewhere) continue;
    if (range.state == RangeState::kQueued && is_owner_ && !is_source_revoked) continue;
    // A backlog follows the controller, and this pump does not learn which pump gets it.
    const NodeId holder = range.state == RangeState::kQueued && !is_owner_ ? kNoNode : range.holder;
    const ReadingRange model =
        make_absent_range(range.first, range.end, holder, !is_source_revoked);
    has_new_pending_range |= reclassify_range(range, model) && model.is_awaited();
  }
  return has_new_pending_range;
}

ReadingRange RangeClassifier::make_absent_range(MessageId first, SequenceNumber end, NodeId holder,
                                                bool is_listed) const {
  const RangeState own_state = is_listed ? RangeState::kPending : RangeState::kMissing;
  return {.source = source_,
          .first = first,
          .end = end,
          .state = is_responsible(holder) ? own_state : RangeState::kElsewhere,
          .holder = holder,
          .detected_at = context_.get_pump_time()};
}

bool RangeClassifier::reclassify_range(ReadingRange range, const ReadingRange& model) {
  if (range.state == model.state && range.holder == model.holder) return false;
  range.state = model.state;
  range.holder = model.holder;
  range.detected_at = model.detected_at;
  table_.assign_range(range);
  return true;
}

bool RangeClassifier::add_listed_range(const ListedRange& entry) {
  ReadingRange listed =
      make_absent_range({entry.stream, entry.begin}, entry.end, entry.holder, true);
  if (entry.is_queued || (is_owner_ && entry.is_standby)) listed.state = RangeState::kQueued;
  listed.first_sent_at = entry.first_sent_at;
  const std::vector<ReadingRange> known = table_.list_parts(entry.stream, entry.begin, entry.end);
  bool has_added = false;
  for (const ReadingRange& part : known) {
    if (!part.is_held()) has_added |= reclassify_range(part, listed);
  }
  for (const auto [begin, end] : subtract_ranges(entry.begin, entry.end, known)) {
    // A message of the running boot is none that an earlier inventory has called evicted.
    if (!entry.is_running_boot) table_.erase_range(kUnknownStream, begin, end);
    table_.assign_range(clip_range(listed, begin, end));
    has_added = true;
  }
  return has_added;
}

bool RangeClassifier::add_unlisted_range(const ListedRange& entry) {
  // An earlier release has not accounted for a temporary assignment, which the revocation of its
  // holder can lose.
  if (entry.holder != kNoNode && entry.holder != context_.identity.get_id() &&
      !context_.revocations.is_revoked(entry.holder)) {
    for (const ReadingRange& part : table_.list_parts(kUnknownStream, entry.begin, entry.end)) {
      if (part.state == RangeState::kMigrated)
        table_.erase_range(kUnknownStream, part.first.sequence, part.end);
    }
  }
  const std::vector<ReadingRange> ranges = table_.list_ranges();
  if (entry.holder == context_.identity.get_id()) override_hints(entry, ranges);
  const auto spans = subtract_ranges(entry.begin, entry.end, ranges);
  for (const auto [begin, end] : spans)
    table_.assign_range(make_absent_range({kUnknownStream, begin}, end, entry.holder, false));
  return !spans.empty();
}

void RangeClassifier::override_hints(const ListedRange& entry, std::vector<ReadingRange> ranges) {
  std::vector<ReadingRange> hints;
  std::erase_if(ranges, [&hints](const ReadingRange& range) {
    if (range.state == RangeState::kElsewhere) hints.push_back(range);
    return range.state == RangeState::kElsewhere;
  });
  for (const auto [begin, end] : subtract_ranges(entry.begin, entry.end, ranges)) {
    for (const ReadingRange& hint : hints) resolve_part(clip_range(hint, begin, end), entry.holder);
  }
}

void RangeClassifier::fill_hole(const ListedRange& entry, std::span<const ListedRange> entries) {
  const std::vector<ReadingRange> earlier = table_.list_parts(entry.stream, {}, entry.begin);
  if (earlier.empty()) return;
  const MessageId first{entry.stream, earlier.back().end};
  const SequenceNumber end = entry.begin;
  const std::vector<ReadingRange> unnamed = table_.list_parts(kUnknownStream, first.sequence, end);
  for (ReadingRange part : unnamed) {
    if (part.state == RangeState::kMigrated) continue;
    table_.erase_range(kUnknownStream, part.first.sequence, part.end);
    part.first.stream = first.stream;
    table_.assign_range(part);
  }
  for (const auto [begin, span_end] : subtract_ranges(first.sequence, end, unnamed)) {
    const ReadingRange hole = make_absent_range({first.stream, begin}, span_end, kNoNode, true);
    table_.assign_range(hole);
    resolve_range(hole, entries);
  }
}

void RangeClassifier::resolve_range(const ReadingRange& range,
                                    std::span<const ListedRange> entries) {
  if (range.get_count() == 0) return;
  for (const ListedRange& entry : entries) {
    const ReadingRange part = clip_range(range, entry.begin, entry.end);
    if (entry.stream != kUnknownStream) {
      if (!is_same_series(entry.stream, range.first.stream)) resolve_part(part, range.holder);
    } else {
      // The log may be another disk's, so its holder does not excuse this pump's own messages.
      const bool is_own =
          range.state == RangeState::kPending && range.holder == context_.identity.get_id();
      resolve_part(part, is_own ? range.holder : entry.holder);
    }
  }
  const SequenceNumber begin = entries.empty() ? kNoEnd : entries.front().begin;
  resolve_part(clip_range(range, {}, begin), range.holder);
  if (!entries.empty()) resolve_part(clip_range(range, entries.back().end, kNoEnd), range.holder);
}

void RangeClassifier::resolve_part(const ReadingRange& part, NodeId holder) {
  if (part.get_count() > 0)
    reclassify_range(part, make_absent_range(part.first, part.end, holder, false));
}

}  // namespace fieldmesh
