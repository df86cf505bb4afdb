// Checks of the inbox's cursors against the other tables. Each throws CorruptDatabaseError.
#pragma once

#include "core/message.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// The first message must follow the last pruned one.
void check_inbox_start(const Database& database);
/// No message may be missing at the end. The next ones would get its cursor.
void check_inbox_end(const Database& database);

/// Returns the cursor of the last message of `source`, or of any source, without reading `inbox`.
/// The result is lower if that message has no checksum.
InboxCursor find_last_written_cursor(const Database& database, std::optional<NodeId> source);

/// A scan of the messages of `source`, or of all, has passed `cursor` without a row. That is no
/// damage only if the message is pruned, or is another source's.
void check_skipped_cursor(const Database& database, InboxCursor cursor,
                          std::optional<NodeId> source);

}  // namespace fieldmesh
