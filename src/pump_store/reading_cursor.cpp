#include "pump_store/reading_cursor.h"

#include <random>

namespace fieldmesh {
namespace {

/// No pump stores messages as fast, and the Unix time fits in a spreadsheet's 15 digits.
using CursorTicks = std::chrono::duration<std::int64_t, std::ratio<1, 100'000>>;
constexpr CursorTicks kMaxClockCursor{900'000'000'000'000};
/// Without a usable clock, a random step passes 10 days of a lost disk's readings. A corrected
/// clock overtakes it within 3 hours.
constexpr std::uint64_t kMinRandomStep = 100'000'000;
constexpr std::uint64_t kMaxRandomStep = 1'000'000'000;

// A range that starts at the present time follows those of every lost database too.
std::uint64_t choose_cursor_offset(std::uint64_t previous_offset, InboxCursor last_shared,
                                   WallTime now) {
  if (now >= kEarliestValidWallTime && now.time_since_epoch() < kMaxClockCursor) {
    const std::uint64_t first_cursor = CursorTicks(now.time_since_epoch()).count();
    if (first_cursor > previous_offset + to_underlying(last_shared))
      return first_cursor - to_underlying(last_shared);
  }
  std::random_device entropy;
  return std::max(previous_offset, kMinCursorOffset) +
         std::uniform_int_distribution(kMinRandomStep, kMaxRandomStep)(entropy);
}

InboxCursor query_last_stored_cursor(const Database& database, NodeId source) {
  return std::max(
      database.query_integer<InboxCursor>("SELECT max(cursor) FROM inbox WHERE source = ?", source),
      database.query_integer<InboxCursor>(
          "SELECT max(last_cursor) FROM pruned_sources WHERE source IN (0, ?)", source));
}

}  // namespace

client::CursorRange choose_cursor_range(const client::CursorRanges& ranges, InboxCursor last_shared,
                                        WallTime now) {
  return {last_shared,
          choose_cursor_offset(ranges.empty() ? 0 : ranges.back().offset, last_shared, now)};
}

std::optional<client::CursorRange> choose_renumbering_range(const Database& database,
                                                            const client::CursorRanges& ranges,
                                                            const std::set<NodeId>& sources,
                                                            InboxCursor last_cursor, WallTime now) {
  if (ranges.empty()) return std::nullopt;
  // The disk was lost after the last stored message of each of them.
  InboxCursor last_shared{};
  for (const NodeId source : sources)
    last_shared = std::max(last_shared, query_last_stored_cursor(database, source));
  if (last_shared >= ranges.front().after) return std::nullopt;
  // The first new cursor must exceed the old cursor of `last_cursor`.
  const std::uint64_t message_count = to_underlying(last_cursor) - to_underlying(last_shared);
  return client::CursorRange{last_shared,
                             choose_cursor_range(ranges, last_cursor, now).offset + message_count,
                             last_cursor};
}

std::set<NodeId> list_earlier_losses(const Database& database, const std::set<NodeId>& sources,
                                     std::span<const ReadingRange> ranges) {
  std::set<NodeId> earlier_sources;
  for (const ReadingRange& range : ranges) {
    const std::optional<WallTime> sent_at = to_wall_time(range.first_sent_at);
    if (range.state == RangeState::kPending && sent_at && sources.contains(range.source) &&
        database.query_integer<bool>(
            "SELECT received_at_ms > ? FROM inbox WHERE cursor > ? ORDER BY cursor LIMIT 1",
            *sent_at, query_last_stored_cursor(database, range.source))) {
      earlier_sources.insert(range.source);
    }
  }
  return earlier_sources;
}

void append_cursor_range(client::CursorRanges& ranges, const client::CursorRange& range) {
  std::erase_if(ranges, [&](const auto& earlier) { return earlier.after >= range.after; });
  ranges.push_back(range);
}

void insert_cursor_range(Database& database, const client::CursorRange& range) {
  database.execute_statement("DELETE FROM cursor_ranges WHERE after_cursor >= ?", range.after);
  database.execute_statement("INSERT INTO cursor_ranges VALUES (?1, ?2, max(?1, ?3), NULL)",
                             range.after, range.offset, range.last_renumbered);
  // This also covers the rows of an older schema.
  database.execute_statement(
      "UPDATE cursor_ranges SET checksum = row_checksum(after_cursor, cursor_offset, "
      "last_renumbered_cursor) WHERE checksum IS NULL");
}

client::CursorRanges load_cursor_ranges(const Database& database) {
  database.verify_table("cursor_ranges");
  client::CursorRanges ranges;
  for (Query row = database.start_query("SELECT * FROM cursor_ranges ORDER BY after_cursor");
       row.fetch_row();) {
    row.verify_checksum(3, "cursor_ranges");
    ranges.push_back({row.get_integer<InboxCursor>(0), row.get_integer<std::uint64_t>(1),
                      row.get_integer<InboxCursor>(2)});
  }
  return ranges;
}

ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor) {
  return client::to_reading_cursor(load_cursor_ranges(database), cursor);
}

}  // namespace fieldmesh
