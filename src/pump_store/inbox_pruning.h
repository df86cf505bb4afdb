#pragma once

#include "core/message.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// Deletes at most `max_count` of the oldest messages up to and including `last`, and records what
/// it has deleted. Returns their number. Call it in a transaction; the schema may be an older one.
std::size_t delete_oldest_messages(Database& database, InboxCursor last, std::uint32_t max_count);

}  // namespace fieldmesh
