#pragma once

#include "pump/pump_store.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// What an older copy of a database lacks, if it could repeat or omit a command.
struct CommandMark {
  /// These identify the newest command. Two copies that have diverged have different streams.
  std::uint64_t position = 0;
  StreamId stream{};
  std::uint64_t failed_count = 0;
  /// The lack of a controller's row counts as proof that its opens were never transmitted.
  std::uint64_t controller_count = 0;

  bool operator==(const CommandMark&) const = default;
};

CommandMark query_command_mark(const Database& database);
/// Returns `mark` with the counts that committing `batch` will give, in time proportional to it.
CommandMark add_batch_counts(const Database& database, CommandMark mark, const PumpBatch& batch);
/// Returns `mark` with the position and the stream of the newest command.
CommandMark update_newest_command(const Database& database, CommandMark mark);
/// True if `database` has had `mark`, now or earlier. A zero `mark.stream` matches any.
bool contains_command_mark(const Database& database, const CommandMark& mark);

}  // namespace fieldmesh
