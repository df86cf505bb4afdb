// Selects the messages to delete, from receive times that a wrong clock may have produced.
#pragma once

#include <variant>

#include "core/message.h"
#include "station/database.h"

namespace fieldmesh::station {

/// A time before which, or an age above which, messages are deleted.
using PruneCutoff = std::variant<WallTime, std::chrono::days>;

/// Returns the end of the longest prefix of the inbox that is certainly beyond `cutoff`.
InboxCursor find_last_prunable_cursor(const Database& database, const PruneCutoff& cutoff);

}  // namespace fieldmesh::station
