#include "station/reading_cursor.h"

namespace fieldmesh::station {
namespace {

/// How far a lost database may have continued a closed range: 3 years of a full pump's readings.
constexpr std::uint64_t kMaxLostCount = 10'000'000'000;
/// Separates two restores of one backup. About 2,000 ranges fit in a spreadsheet's 15 digits.
constexpr std::uint64_t kRandomOffsetCount = 1'000'000'000'000;

}  // namespace

void insert_cursor_range(Database& database, InboxCursor last_shared) {
  database.execute_statement("DELETE FROM cursor_ranges WHERE after_cursor >= ?", last_shared);
  database.execute_statement(
      "INSERT INTO cursor_ranges "
      "SELECT ?, coalesce(max(cursor_offset), 0) + ? + abs(random() % ?) FROM cursor_ranges",
      last_shared, kMaxLostCount, kRandomOffsetCount);
}

ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor) {
  return database.query_integer<ReadingCursor>(
      "SELECT ?1 + coalesce(max(cursor_offset), 0) FROM cursor_ranges WHERE after_cursor < ?1",
      cursor);
}

std::optional<CursorTranslation> translate_reading_cursor(const Database& database,
                                                          ReadingCursor cursor) {
  const auto offset = database.query_integer<std::uint64_t>(
      "SELECT max(cursor_offset) FROM cursor_ranges WHERE after_cursor + cursor_offset < ?",
      cursor);
  const InboxCursor inbox_cursor{to_underlying(cursor) - offset};
  Query next_range = database.start_query(
      "SELECT after_cursor FROM cursor_ranges WHERE cursor_offset > ? ORDER BY after_cursor",
      offset);
  if (!next_range.fetch_row()) return CursorTranslation{inbox_cursor, true};
  const auto last = next_range.get_integer<InboxCursor>(0);
  if (inbox_cursor <= last) return CursorTranslation{inbox_cursor, true};
  if (to_underlying(inbox_cursor) - to_underlying(last) > kMaxLostCount) return std::nullopt;
  return CursorTranslation{last, false};
}

}  // namespace fieldmesh::station
