// Deletes old commands that no longer decide anything.
#pragma once

#include "pump_store/database.h"

namespace fieldmesh {

/// As many consecutive commands as one short transaction can delete.
struct CommandPage {
  static constexpr std::uint64_t kSize = 50;

  std::uint64_t first_position = 0;
  /// Only commands that were last changed before this time are deleted.
  WallTime cutoff;
  /// Commands from this position on are kept.
  std::uint64_t end_position = INT64_MAX;
};

/// Returns the pages with commands that delete_commands() would delete, and the number of those.
/// It holds no read transaction for longer than one page.
std::vector<std::pair<CommandPage, std::size_t>> list_prunable_pages(const Database& database,
                                                                     WallTime cutoff, WallTime now);

/// Returns the number of commands that delete_commands() would delete.
std::size_t count_prunable_commands(const Database& database, const CommandPage& page);

/// Keeps each controller's last 10 valve commands and last 10 messages, its last valve command with
/// an effect, and every command without an outcome or a plausible date. The request ids of the
/// others stay in use. Returns the number deleted. Call it in a transaction.
std::size_t delete_commands(Database& database, const CommandPage& page);

}  // namespace fieldmesh
