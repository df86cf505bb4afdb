#include "station/reading_cursor.h"

namespace fieldmesh::station {
namespace {

/// No pump stores messages as fast, and the Unix time fits in a spreadsheet's 15 digits.
using CursorTicks = std::chrono::duration<std::int64_t, std::ratio<1, 100'000>>;
constexpr CursorTicks kMaxClockCursor{900'000'000'000'000};
/// Without a usable clock, a random step separates two restores of one backup.
constexpr std::int64_t kMinRandomStep = 10'000'000'000;
constexpr std::int64_t kRandomStepCount = 1'000'000'000'000;

/// A range that starts at the present time follows those of every lost database too.
std::int64_t choose_offset(const Database& database, InboxCursor last_shared, WallTime now) {
  const auto previous_offset =
      database.query_integer<std::int64_t>("SELECT max(cursor_offset) FROM cursor_ranges");
  if (now >= kEarliestValidWallTime && now.time_since_epoch() < kMaxClockCursor) {
    const std::int64_t offset =
        CursorTicks(now.time_since_epoch()).count() - static_cast<std::int64_t>(last_shared);
    if (offset > previous_offset) return offset;
  }
  return database.query_integer<std::int64_t>("SELECT ? + abs(random() % ?)",
                                              previous_offset + kMinRandomStep, kRandomStepCount);
}

}  // namespace

void insert_cursor_range(Database& database, InboxCursor last_shared, InboxCursor last_stored,
                         WallTime now) {
  const std::int64_t offset = choose_offset(database, last_shared, now);
  database.execute_statement("DELETE FROM cursor_ranges WHERE after_cursor >= ?", last_shared);
  database.execute_statement("INSERT INTO cursor_ranges VALUES (?, ?, ?)", last_shared, offset,
                             last_stored);
}

client::CursorRanges load_cursor_ranges(const Database& database) {
  client::CursorRanges ranges;
  for (Query row = database.start_query("SELECT * FROM cursor_ranges ORDER BY after_cursor");
       row.fetch_row();) {
    ranges.push_back({row.get_integer<InboxCursor>(0), row.get_integer<std::uint64_t>(1),
                      row.get_integer<InboxCursor>(2)});
  }
  return ranges;
}

ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor) {
  return client::to_reading_cursor(load_cursor_ranges(database), cursor);
}

}  // namespace fieldmesh::station
