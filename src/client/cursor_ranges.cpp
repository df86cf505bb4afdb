#include "client/cursor_ranges.h"

#include <algorithm>

namespace fieldmesh::client {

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

CursorTranslation translate_reading_cursor(const CursorRanges& ranges, ReadingCursor cursor) {
  const auto next = std::ranges::find_if(ranges, [cursor](const CursorRange& range) {
    return to_underlying(range.after) + range.offset >= to_underlying(cursor);
  });
  const std::uint64_t offset = next == ranges.begin() ? 0 : std::prev(next)->offset;
  const InboxCursor inbox_cursor{to_underlying(cursor) - offset};
  if (next == ranges.end() || inbox_cursor <= next->after) return CursorTranslation{inbox_cursor};
  return {.cursor = next->after,
          .is_exact = false,
          .may_be_renumbered = inbox_cursor <= next->last_renumbered};
}

}  // namespace fieldmesh::client
