#include "pump_store/inbox_pruning.h"

#include <fmt/format.h>

#include "pump_store/range_table.h"

namespace fieldmesh {

std::size_t delete_oldest_messages(Database& database, InboxCursor last, std::uint32_t max_count) {
  // The migrations derive the records that an older schema lacks from `inbox_pruning`.
  const int version = database.query_integer<int>("PRAGMA user_version");
  database.execute_statement(
      "UPDATE inbox_pruning SET last_pruned_cursor = min(?1, last_pruned_cursor + ?2) "
      "WHERE last_pruned_cursor < ?1",
      last, max_count);
  last = database.query_integer<InboxCursor>("SELECT last_pruned_cursor FROM inbox_pruning");

  std::map<NodeId, InboxCursor> last_reading_cursors;
  std::map<NodeId, PrunedPrefixes> prefixes;
  for (Query row = database.start_query(
           fmt::format("SELECT source, cursor, kind, stream, sequence, {} FROM inbox "
                       "WHERE cursor <= ? ORDER BY cursor",
                       version >= 2 ? "sent_at_ms" : "NULL"),
           last);
       row.fetch_row();) {
    const auto source = row.get_integer<NodeId>(0);
    if (row.get_integer<MessageKind>(2) != MessageKind::kValve)
      last_reading_cursors[source] = row.get_integer<InboxCursor>(1);
    PrunedPrefix& prefix = prefixes[source][get_series(row.get_integer<StreamId>(3))];
    if (const SequenceNumber end = row.get_integer<SequenceNumber>(4) + 1; end > prefix.end)
      prefix = {end, from_column_time(row.get_time(5))};
  }

  const std::size_t deleted_count =
      database.execute_statement("DELETE FROM inbox WHERE cursor <= ?", last);
  database.execute_statement(
      "DELETE FROM inbox_minutes WHERE first_cursor < "
      "(SELECT max(first_cursor) FROM inbox_minutes WHERE first_cursor <= ? + 1)",
      last);
  // On a full disk, the new rows need the pages that the deletions have freed.
  if (version == 6)  // Later versions have a trigger.
    database.execute_statement("DELETE FROM send_time_errors WHERE cursor <= ?", last);
  if (version >= 6) {
    for (const auto& [source, series] : prefixes) write_pruned_prefixes(database, source, series);
  }
  if (version >= 3) {
    for (const auto& [source, cursor] : last_reading_cursors)
      database.execute_statement("REPLACE INTO pruned_sources VALUES (?, ?)", source, cursor);
  }
  return deleted_count;
}

}  // namespace fieldmesh
