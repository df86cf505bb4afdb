// Stores the ranges of reading cursors.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "client/cursor_ranges.h"
#include "pump/reading_range.h"
#include "pump_store/database.h"

namespace fieldmesh {

using client::ReadingCursor;

/// No inbox cursor is as large.
inline constexpr std::uint64_t kMinCursorOffset = 10'000'000'000;

/// Returns a range for the messages after `last_shared`, with an offset above all of `ranges`.
client::CursorRange choose_cursor_range(const client::CursorRanges& ranges, InboxCursor last_shared,
                                        WallTime now);

/// A released version began no range on an empty or rolled-back disk, so it reused cursors. If
/// `sources` have proven a loss, and have stored nothing since a message before the first of
/// `ranges`, returns a range that renumbers the later messages, through `last_cursor`.
std::optional<client::CursorRange> choose_renumbering_range(const Database& database,
                                                            const client::CursorRanges& ranges,
                                                            const std::set<NodeId>& sources,
                                                            InboxCursor last_cursor, WallTime now);

/// A recognised restore explains a refill, unless the backup comes from a disk that a released
/// version had started empty. Returns the sources whose lost `ranges` show that: they were sent
/// before the message that follows the source's last stored one arrived.
std::set<NodeId> list_earlier_losses(const Database& database, const std::set<NodeId>& sources,
                                     std::span<const ReadingRange> ranges);

/// Both replace the ranges that begin at or after `range`.
void append_cursor_range(client::CursorRanges& ranges, const client::CursorRange& range);
void insert_cursor_range(Database& database, const client::CursorRange& range);

client::CursorRanges load_cursor_ranges(const Database& database);
ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor);

}  // namespace fieldmesh
