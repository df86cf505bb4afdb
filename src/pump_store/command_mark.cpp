#include "pump_store/command_mark.h"

#include <map>
#include <set>

namespace fieldmesh {
namespace {

StreamId query_command_stream(const Database& database, std::uint64_t position) {
  return database.query_integer<StreamId>("SELECT max(stream) FROM commands WHERE position = ?",
                                          position);
}

}  // namespace

CommandMark query_command_mark(const Database& database) {
  return update_newest_command(
      database,
      {.failed_count = database.query_integer<std::uint64_t>(
           "SELECT pruned_failure_count + (SELECT count(*) FROM commands WHERE state = ?) "
           "FROM inbox_pruning",
           MessageState::kFailed),
       .controller_count =
           database.query_integer<std::uint64_t>("SELECT count(*) FROM controllers")});
}

CommandMark add_batch_counts(const Database& database, CommandMark mark, const PumpBatch& batch) {
  std::set<NodeId> controller_ids;
  for (const ControllerRow& row : batch.controllers) {
    if (controller_ids.insert(row.id).second &&
        !database.query_integer<bool>("SELECT 1 FROM controllers WHERE id = ?", row.id)) {
      ++mark.controller_count;
    }
  }
  std::map<std::pair<NodeId, MessageId>, MessageState> states;
  for (const Command& command : batch.commands)
    states[{command.destination, command.id}] = command.state;
  for (const auto& [key, state] : states) {
    if (state == MessageState::kFailed) ++mark.failed_count;
    mark.failed_count -= database.query_integer<std::uint64_t>(
        "SELECT state = ? FROM commands WHERE destination = ? AND stream = ? AND sequence = ?",
        MessageState::kFailed, key.first, key.second.stream, key.second.sequence);
  }
  return mark;
}

CommandMark update_newest_command(const Database& database, CommandMark mark) {
  mark.position = database.query_integer<std::uint64_t>("SELECT max(position) FROM commands");
  mark.stream = query_command_stream(database, mark.position);
  return mark;
}

bool contains_command_mark(const Database& database, const CommandMark& mark) {
  const CommandMark current = query_command_mark(database);
  return mark.position <= current.position && mark.failed_count <= current.failed_count &&
         mark.controller_count <= current.controller_count &&
         (mark.stream == StreamId{} ||
          mark.stream == query_command_stream(database, mark.position));
}

}  // namespace fieldmesh
