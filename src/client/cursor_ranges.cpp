#include "client/cursor_ranges.h"

#include <algorithm>

namespace fieldmesh::client {
namespace {

/// Returns how far a lost database may have continued a range whose successor's offset is larger by
/// `offset_step`. Offsets follow the clock, so this is 1,000 messages a second.
std::uint64_t get_max_lost_count(std::uint64_t offset_step) {
  constexpr std::uint64_t kMinCount = 1000;
  constexpr std::uint64_t kMaxCount = 10'000'000'000;  // 3 years of a full pump's readings.
  return std::clamp(offset_step / 100, kMinCount, kMaxCount);
}

}  // namespace

Json encode_cursor_ranges(const CursorRanges& ranges) {
  Json items = Json::array();
  for (const CursorRange& range : ranges)
    items.push_back({{"after", range.after}, {"offset", range.offset}});
  return {{"ranges", items}};
}

CursorRanges decode_cursor_ranges(const Json& json) {
  CursorRanges ranges;
  for (const Json& range : json.at("ranges"))
    ranges.push_back({range.at("after"), range.at("offset")});
  return ranges;
}

ReadingCursor to_reading_cursor(const CursorRanges& ranges, InboxCursor cursor) {
  const auto next = std::ranges::lower_bound(ranges, cursor, {}, &CursorRange::after);
  return ReadingCursor{to_underlying(cursor) +
                       (next == ranges.begin() ? 0 : std::prev(next)->offset)};
}

std::optional<CursorTranslation> translate_reading_cursor(const CursorRanges& ranges,
                                                          ReadingCursor cursor) {
  const auto next = std::ranges::find_if(ranges, [cursor](const CursorRange& range) {
    return to_underlying(range.after) + range.offset >= to_underlying(cursor);
  });
  const std::uint64_t offset = next == ranges.begin() ? 0 : std::prev(next)->offset;
  const InboxCursor inbox_cursor{to_underlying(cursor) - offset};
  if (next == ranges.end() || inbox_cursor <= next->after) return CursorTranslation{inbox_cursor};
  const bool may_be_renumbered = inbox_cursor <= next->last_renumbered;
  const std::uint64_t lost_count = to_underlying(inbox_cursor) - to_underlying(next->after);
  if (!may_be_renumbered && lost_count > get_max_lost_count(next->offset - offset))
    return std::nullopt;
  return CursorTranslation{
      .cursor = next->after, .is_exact = false, .may_be_renumbered = may_be_renumbered};
}

}  // namespace fieldmesh::client
