// Selects the messages to delete, from receive times that a wrong clock may have produced.
#pragma once

#include <optional>
#include <variant>

#include "pump_store/clock_runs.h"

namespace fieldmesh::station {

/// A time before which, or an age above which, messages are deleted.
using PruneCutoff = std::variant<WallTime, std::chrono::days>;

/// Returns the end of the longest prefix of the inbox whose receive times are beyond `cutoff`. A
/// message that is dated after `now` is beyond a time if a later message is.
InboxCursor find_last_prunable_cursor(const Database& database, const PruneCutoff& cutoff,
                                      WallTime now);

/// Returns the first message that may have arrived at or after `cutoff` if the clock was behind
/// then and reads `now` correctly. Neither a step nor the time between two boots counts as age.
/// A message that is dated after `now` is doubtful too, unless a later one is old without doubt.
std::optional<InboxCursor> find_first_doubtful_cursor(const Database& database, WallTime cutoff,
                                                      const HostBoot& boot, WallTime now);

/// Returns the position of the first command that may have been created at or after `cutoff`, by
/// the same rules, or the position after the last. Every later command is newer, whatever its date.
std::uint64_t find_first_doubtful_command(const Database& database, WallTime cutoff,
                                          const HostBoot& boot, WallTime now);

}  // namespace fieldmesh::station
