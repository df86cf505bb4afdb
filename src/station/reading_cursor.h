// Stores the ranges of reading cursors.
#pragma once

#include "client/cursor_ranges.h"
#include "station/database.h"

namespace fieldmesh::station {

using client::ReadingCursor;

/// No inbox cursor is as large.
inline constexpr std::uint64_t kMinCursorOffset = 10'000'000'000;

/// Returns an offset above `previous_offset` for the messages after `last_shared`.
std::uint64_t choose_cursor_offset(std::uint64_t previous_offset, InboxCursor last_shared,
                                   WallTime now);

/// Gives a new offset to the messages after `last_shared`, including those up to `last_stored`.
void insert_cursor_range(Database& database, InboxCursor last_shared, InboxCursor last_stored,
                         WallTime now);

client::CursorRanges load_cursor_ranges(const Database& database);
ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor);

}  // namespace fieldmesh::station
