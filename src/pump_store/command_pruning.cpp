#include "pump_store/command_pruning.h"

#include <fmt/format.h>

#include "host/text.h"
#include "pump_store/outcome_lists.h"

namespace fieldmesh {
namespace {

/// Takes the first and the end position, and the bounds of the time.
std::string format_prunable_clauses() {
  return fmt::format(
      "FROM commands AS old WHERE position >= ?1 AND position < ?2"
      " AND created_at_ms >= ?3 AND max(created_at_ms, updated_at_ms) < ?4 AND +state != {0}"
      " AND position < (SELECT position FROM commands INDEXED BY commands_by_kind"
      "   WHERE destination = old.destination AND kind = old.kind"
      "   ORDER BY position DESC LIMIT 1 OFFSET 9)"
      " AND (kind != {1} OR valve_outcome IN ({2}) OR (valve_outcome NOT IN ({3}) AND EXISTS ("
      "   SELECT 1 FROM commands INDEXED BY commands_by_kind"
      "   WHERE destination = old.destination AND kind = old.kind AND position > old.position"
      "   AND valve_outcome NOT IN ({2}, {3}))))",
      to_underlying(MessageState::kQueued), to_underlying(MessageKind::kValve),
      list_outcomes_without_effect(), list_outcomes(is_outcome_pending));
}

Query start_page_query(const Database& database, std::string_view columns,
                       const CommandPage& page) {
  static const std::string clauses = format_prunable_clauses();
  const std::uint64_t end = std::min(page.first_position + CommandPage::kSize, page.end_position);
  return database.start_query(fmt::format("SELECT {} {}", columns, clauses), page.first_position,
                              end, kEarliestValidWallTime, page.cutoff);
}

/// Returns the position of the first command from `position` on, unless a whole page of commands
/// from there is newer than `cutoff`.
std::optional<std::uint64_t> find_old_page(const Database& database, std::uint64_t position,
                                           WallTime cutoff, WallTime now) {
  // A date in the future says nothing about the commands that follow.
  Query row = database.start_query(
      "SELECT min(position), max(created_at_ms NOT BETWEEN ? AND ?) FROM "
      "(SELECT position, created_at_ms FROM commands WHERE position >= ? ORDER BY position LIMIT "
      "?)",
      cutoff, now, position, CommandPage::kSize);
  if (!row.fetch_row() || !row.get_integer<bool>(1)) return std::nullopt;
  return row.get_integer<std::uint64_t>(0);
}

}  // namespace

std::vector<std::pair<CommandPage, std::size_t>> list_prunable_pages(const Database& database,
                                                                     WallTime cutoff,
                                                                     WallTime now) {
  std::vector<std::pair<CommandPage, std::size_t>> pages;
  for (auto position = find_old_page(database, 0, cutoff, now); position;
       position = find_old_page(database, *position + CommandPage::kSize, cutoff, now)) {
    const CommandPage page{*position, cutoff};
    if (const std::size_t count = count_prunable_commands(database, page); count > 0)
      pages.emplace_back(page, count);
  }
  return pages;
}

std::size_t count_prunable_commands(const Database& database, const CommandPage& page) {
  Query row = start_page_query(database, "count(*)", page);
  return row.fetch_row() ? row.get_integer<std::size_t>(0) : 0;
}

std::size_t delete_commands(Database& database, const CommandPage& page) {
  std::vector<std::uint64_t> positions;
  std::vector<ByteVector> request_ids;
  std::size_t failed_count = 0;
  for (Query row = start_page_query(database, "position, state, request_id", page);
       row.fetch_row();) {
    positions.push_back(row.get_integer<std::uint64_t>(0));
    if (row.get_integer<MessageState>(1) == MessageState::kFailed) ++failed_count;
    if (const ByteView id = row.get_blob(2); !id.empty())
      request_ids.emplace_back(id.begin(), id.end());
  }
  for (const std::uint64_t position : positions)
    database.execute_statement("DELETE FROM commands WHERE position = ?", position);
  // The MQTT bridge starts after the pruned messages. The last serial stays, so that none is
  // reused.
  database.execute_statement(
      "DELETE FROM valve_changes WHERE serial IN (SELECT serial FROM valve_changes"
      "  WHERE after_cursor < (SELECT last_pruned_cursor FROM inbox_pruning)"
      "  AND +serial < (SELECT max(serial) FROM valve_changes) ORDER BY after_cursor LIMIT ?)",
      4 * CommandPage::kSize);
  // On a full disk, the new rows need the pages that the deletions have freed.
  for (const ByteVector& id : request_ids)
    database.execute_statement("REPLACE INTO cancel_requests VALUES (?, ?)", id, kNoNode);
  database.execute_statement(
      "UPDATE inbox_pruning SET pruned_failure_count = pruned_failure_count + ?", failed_count);
  return positions.size();
}

}  // namespace fieldmesh
