// The cursors that exports, the HTTP API and MQTT give to readings. A restored or new database
// reuses inbox cursors for other messages, so it adds a new random offset to those that follow.
#pragma once

#include <optional>

#include "core/message.h"
#include "station/database.h"

namespace fieldmesh::station {

/// Increases with the inbox cursor, and never names two different messages.
enum class ReadingCursor : std::uint64_t {};

/// Gives a new offset to the messages after `last_shared`.
void insert_cursor_range(Database& database, InboxCursor last_shared);

ReadingCursor to_reading_cursor(const Database& database, InboxCursor cursor);

struct CursorTranslation {
  /// A client that has every reading up to the translated cursor has every message up to this one.
  InboxCursor cursor;
  /// False if the translated cursor names a message that a restore has removed.
  bool is_exact;
};

/// Returns nullopt if `cursor` is in no range of this database. The result may exceed the last
/// cursor of the inbox.
std::optional<CursorTranslation> translate_reading_cursor(const Database& database,
                                                          ReadingCursor cursor);

}  // namespace fieldmesh::station
