// Deletes old commands that no longer decide anything.
#pragma once

#include "station/database.h"

namespace fieldmesh::station {

/// The commands at the positions from `first` on that one transaction examines.
inline constexpr std::uint64_t kCommandPageSize = 100;

struct CommandPage {
  std::uint64_t first = 0;
  /// Only commands that were last changed before this time are deleted.
  WallTime before;
};

/// Returns the first page from `page.first` on that has a command, unless that command is too new.
std::optional<CommandPage> find_command_page(const Database& database, CommandPage page);

/// Pruning keeps each controller's last 10 valve commands and last 10 messages, its last valve
/// command with an effect, and every command without an outcome or a plausible date.
std::size_t count_prunable_commands(const Database& database, const CommandPage& page);

/// Deletes those commands, but keeps their request ids in use. Returns their number.
std::size_t delete_commands(Database& database, const CommandPage& page);

}  // namespace fieldmesh::station
