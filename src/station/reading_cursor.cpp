#include "station/reading_cursor.h"

#include <random>

namespace fieldmesh::station {
namespace {

/// No pump stores messages as fast, and the Unix time fits in a spreadsheet's 15 digits.
using CursorTicks = std::chrono::duration<std::int64_t, std::ratio<1, 100'000>>;
constexpr CursorTicks kMaxClockCursor{900'000'000'000'000};
/// Without a usable clock, a random step separates two restores of one backup.
constexpr std::uint64_t kMinRandomStep = kMinCursorOffset;
constexpr std::uint64_t kMaxRandomStep = 1'000'000'000'000;

}  // namespace

// A range that starts at the present time follows those of every lost database too.
std::uint64_t choose_cursor_offset(std::uint64_t previous_offset, InboxCursor last_shared,
                                   WallTime now) {
  if (now >= kEarliestValidWallTime && now.time_since_epoch() < kMaxClockCursor) {
    const std::uint64_t first_cursor = CursorTicks(now.time_since_epoch()).count();
    if (first_cursor > previous_offset + to_underlying(last_shared))
      return first_cursor - to_underlying(last_shared);
  }
  std::random_device entropy;
  return previous_offset + std::uniform_int_distribution(kMinRandomStep, kMaxRandomStep)(entropy);
}

void insert_cursor_range(Database& database, InboxCursor last_shared, InboxCursor last_stored,
                         WallTime now) {
  const std::uint64_t offset = choose_cursor_offset(
      database.query_integer<std::uint64_t>("SELECT max(cursor_offset) FROM cursor_ranges"),
      last_shared, now);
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
