// The cursors that the command line, exports, the HTTP API and MQTT give to a node's messages. A
// restored or new inbox reuses inbox cursors, so every start adds a new offset to those that
// follow.
#pragma once

#include <vector>

#include "client/protocol_json.h"
#include "core/message.h"

namespace fieldmesh::client {

/// Increases with the inbox cursor, and never names two different messages.
enum class ReadingCursor : std::uint64_t {};

struct CursorRange {
  /// The range has the messages after this one, up to the next range.
  InboxCursor after{};
  std::uint64_t offset = 0;
  /// The messages of the range up to this one had a lower offset until a refill.
  InboxCursor last_renumbered{};
};

/// Ascending. The messages before the first range have the offset 0.
using CursorRanges = std::vector<CursorRange>;

/// The result of the local socket's `cursor_ranges`, which has no `last_renumbered`.
Json encode_cursor_ranges(const CursorRanges& ranges);
CursorRanges decode_cursor_ranges(const Json& json);

ReadingCursor to_reading_cursor(const CursorRanges& ranges, InboxCursor cursor);

struct CursorTranslation {
  /// A client that has every reading up to the translated cursor has every message up to this one.
  InboxCursor cursor{};
  /// False if the translated cursor names a message that a restore has removed.
  bool is_exact = true;
  /// It may instead name a message that now has another cursor.
  bool may_be_renumbered = false;
};

/// Offsets follow the clock, so the messages with a lower reading cursor were stored before the one
/// that `cursor` names, even on a lost disk. The result may exceed the last cursor of the inbox.
CursorTranslation translate_reading_cursor(const CursorRanges& ranges, ReadingCursor cursor);

}  // namespace fieldmesh::client
