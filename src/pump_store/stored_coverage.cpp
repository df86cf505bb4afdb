#include "pump_store/stored_coverage.h"

#include "pump/controller_record.h"
#include "pump_store/clock_spans.h"
#include "pump_store/controller_rows.h"
#include "pump_store/range_table.h"

namespace fieldmesh {
namespace {

void append_split_interval(CoverageInterval interval, const PrunedPrefixes& prefixes,
                           std::span<const ReadingRange> ranges, const ClockStepQuery& query_steps,
                           std::vector<StoredInterval>& intervals) {
  const auto entry = prefixes.find(get_series(interval.first.stream));
  if (!interval.is_held() || entry == prefixes.end() ||
      entry->second.end <= interval.first.sequence) {
    intervals.push_back({interval});
    return;
  }
  auto [pruned_end, last_pruned_at] = entry->second;
  StoredInterval& pruned = intervals.emplace_back(StoredInterval{interval, true});
  if (pruned_end >= interval.end) return;
  pruned.end = interval.first.sequence = pruned_end;
  // A step of the clock may have narrowed the interval, which the split must not undo.
  if (interval.to == PumpTime{} && interval.from == PumpTime{})
    return intervals.push_back({interval});
  if (last_pruned_at != PumpTime{}) {
    const MessageId last_pruned{interval.first.stream,
                                SequenceNumber{to_underlying(pruned_end) - 1}};
    const Duration correction = find_clock_correction(ranges, last_pruned, query_steps);
    last_pruned_at = to_pump_time(to_unix_time(last_pruned_at) + std::max(correction, Duration{}));
  }
  pruned.to =
      last_pruned_at == PumpTime{} ? last_pruned_at : std::max(last_pruned_at, interval.from);
  interval.from = pruned.to;
  // Send times are whole seconds apart, and the rest must not claim that of a pruned message.
  if (last_pruned_at != PumpTime{}) interval.from = to_pump_time(to_unix_time(pruned.to) + 1s);
  if (interval.to != PumpTime{}) interval.from = std::min(interval.from, interval.to);
  intervals.push_back({interval});
}

}  // namespace

std::vector<StoredInterval> load_coverage(const Database& database, NodeId source) {
  const ReadSnapshot snapshot(database);
  std::vector<ReadingRange> ranges = load_ranges(database, source);
  const auto row = find_controller_row(database, source);
  const ReadingState state = row ? parse_controller_row(*row).readings : ReadingState{};
  apply_open_range(state.open_range, ranges);
  const PrunedPrefixes prefixes = load_pruned_prefixes(database, source);
  std::vector<StoredInterval> intervals;
  const ClockSteps steps(database);
  std::optional<HostBoot> last_boot;
  try_store_access([&] {
    last_boot = find_receiving_boot(database, find_last_source_cursor(database, source));
  });
  const ClockStepQuery query_steps = [&](const ReadingRange& range) {
    return steps.sum_steps_since(
        to_column_time(std::max(range.last_sent_at, range.detected_at)),
        is_same_series(range.first.stream, state.clock_series) ? last_boot : std::nullopt);
  };
  for (const CoverageInterval& interval : compute_coverage(ranges, query_steps))
    append_split_interval(interval, prefixes, ranges, query_steps, intervals);
  return intervals;
}

std::vector<NodeId> list_range_sources(const Database& database, NodeId after,
                                       std::size_t max_count) {
  std::vector<NodeId> sources;
  while (sources.size() < max_count) {
    after =
        database.query_integer<NodeId>("SELECT min(source) FROM ranges WHERE source > ?", after);
    if (after == kNoNode) break;
    sources.push_back(after);
  }
  return sources;
}

std::vector<NodeId> list_alarm_candidates(const Database& database, WallTime time) {
  // A range has no alarm if it is not missing, and continues its own series or the end of another
  // that no other range continues.
  Query row = database.start_query(
      "SELECT DISTINCT source FROM ranges AS range INDEXED BY ranges_by_time "
      "WHERE detected_at_ms > ?1 AND (state = ?2 OR EXISTS ("
      "  SELECT 1 FROM ranges INDEXED BY ranges_by_end"
      "  WHERE source = range.source AND end_sequence > range.first_sequence"
      "  AND first_sequence = range.first_sequence AND stream != range.stream) OR NOT EXISTS ("
      "  SELECT 1 FROM ranges AS previous INDEXED BY ranges_by_end"
      "  WHERE source = range.source AND end_sequence = range.first_sequence"
      "  AND (stream >> ?3 = range.stream >> ?3 OR NOT EXISTS ("
      "    SELECT 1 FROM ranges WHERE source = range.source"
      "    AND stream BETWEEN previous.stream >> ?3 << ?3 AND previous.stream | ((1 << ?3) - 1)"
      "    AND first_sequence = range.first_sequence)))) ORDER BY +source",
      time, RangeState::kMissing, kStreamIndexBitCount);
  std::vector<NodeId> sources;
  while (row.fetch_row()) sources.push_back(row.get_integer<NodeId>(0));
  return sources;
}

std::map<NodeId, std::size_t> count_pending_messages(const Database& database) {
  static_assert(to_underlying(RangeState::kPending) == 2, "see the index pending_ranges");
  std::map<NodeId, std::size_t> counts;
  for (Query row = database.start_query("SELECT source, end_sequence - first_sequence FROM ranges "
                                        "INDEXED BY pending_ranges WHERE state = 2");
       row.fetch_row();) {
    counts[row.get_integer<NodeId>(0)] += row.get_integer<std::size_t>(1);
  }
  return counts;
}

}  // namespace fieldmesh
