#include "station/command_mark.h"

namespace fieldmesh::station {
namespace {

StreamId query_command_stream(const Database& database, std::uint64_t position) {
  return database.query_integer<StreamId>("SELECT max(stream) FROM commands WHERE position = ?",
                                          position);
}

}  // namespace

CommandMark query_command_mark(const Database& database) {
  const auto position = database.query_integer<std::uint64_t>("SELECT max(position) FROM commands");
  return {position, query_command_stream(database, position),
          database.query_integer<std::uint64_t>("SELECT pruned_failure_count + (SELECT count(*) "
                                                "FROM commands WHERE state = ?) FROM inbox_pruning",
                                                MessageState::kFailed),
          database.query_integer<std::uint64_t>("SELECT count(*) FROM controllers")};
}

bool contains_command_mark(const Database& database, const CommandMark& mark) {
  const CommandMark current = query_command_mark(database);
  return mark.position <= current.position && mark.failed_count <= current.failed_count &&
         mark.controller_count <= current.controller_count &&
         (mark.stream == StreamId{} ||
          mark.stream == query_command_stream(database, mark.position));
}

}  // namespace fieldmesh::station
