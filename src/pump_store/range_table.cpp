#include "pump_store/range_table.h"

namespace fieldmesh {
namespace {

/// Returns the number of its messages that were lost.
std::int64_t delete_range(Database& database, const ReadingRange& range) {
  return database.query_integer<std::int64_t>(
      "DELETE FROM ranges WHERE source = ? AND stream = ? AND first_sequence = ? "
      "RETURNING (state = ? AND holder != 0) * (end_sequence - first_sequence)",
      range.source, range.first.stream, range.first.sequence, RangeState::kMissing);
}

}  // namespace

void write_ranges(Database& database, std::span<const ReadingRange> ranges) {
  std::map<NodeId, std::int64_t> lost_count_changes;
  for (const ReadingRange& range : ranges) {
    lost_count_changes[range.source] -= delete_range(database, range);
    if (range.get_count() == 0) continue;
    database.execute_statement(
        "INSERT INTO ranges VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, "
        "row_checksum(?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11))",
        range.source, range.first.stream, range.first.sequence, range.end, range.state,
        range.holder, to_column_time(range.first_sent_at), to_column_time(range.last_sent_at),
        to_column_time(range.detected_at), to_column_time(range.first_origin),
        to_column_time(range.last_origin));
    if (range.state == RangeState::kMissing && range.holder != kNoNode)
      lost_count_changes[range.source] += static_cast<std::int64_t>(range.get_count());
  }
  for (const auto& [source, change] : lost_count_changes) {
    if (change == 0) continue;
    database.execute_statement(
        "UPDATE loss_totals SET lost_count = lost_count + max(?1, 0), "
        "recovered_count = recovered_count + max(-?1, 0)",
        change);
  }
}

std::vector<ReadingRange> load_ranges(const Database& database, NodeId source) {
  std::vector<ReadingRange> ranges;
  for (Query row = database.start_query("SELECT * FROM ranges WHERE source = ?", source);
       row.fetch_row();) {
    row.verify_checksum(11, "ranges");
    ranges.push_back({.source = source,
                      .first = {row.get_integer<StreamId>(1), row.get_integer<SequenceNumber>(2)},
                      .end = row.get_integer<SequenceNumber>(3),
                      .state = row.get_integer<RangeState>(4),
                      .holder = row.get_integer<NodeId>(5),
                      .first_sent_at = from_column_time(row.get_time(6)),
                      .last_sent_at = from_column_time(row.get_time(7)),
                      .detected_at = from_column_time(row.get_time(8)),
                      // NULL in a row of an earlier version.
                      .first_origin = from_column_time(row.get_time(9)),
                      .last_origin = from_column_time(row.get_time(10))});
  }
  return ranges;
}

void write_pruned_prefixes(Database& database, NodeId source, const PrunedPrefixes& prefixes) {
  for (const auto& [series, prefix] : prefixes) {
    database.execute_statement(
        "INSERT INTO pruned_series VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE "
        "SET end_sequence = ?3, last_sent_ms = ?4 WHERE ?3 > end_sequence",
        source, series, prefix.end, to_column_time(prefix.last_sent_at));
  }
}

PrunedPrefixes load_pruned_prefixes(const Database& database, NodeId source) {
  PrunedPrefixes prefixes;
  for (Query row = database.start_query("SELECT * FROM pruned_series WHERE source = ?", source);
       row.fetch_row();) {
    prefixes[row.get_integer<StreamId>(1)] = {row.get_integer<SequenceNumber>(2),
                                              from_column_time(row.get_time(3))};
  }
  return prefixes;
}

}  // namespace fieldmesh
