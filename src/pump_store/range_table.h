// The table `ranges`, and what pruning has deleted of its stored ranges.
#pragma once

#include <map>
#include <span>

#include "pump/reading_range.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// In a column, the time 0 is unknown.
inline WallTime to_column_time(PumpTime time) { return to_wall_time(time).value_or(WallTime{}); }
inline PumpTime from_column_time(WallTime time) { return to_pump_time(time.time_since_epoch()); }

/// As PumpBatch::ranges. Also updates the table `loss_totals`.
void write_ranges(Database& database, std::span<const ReadingRange> ranges);
std::vector<ReadingRange> load_ranges(const Database& database, NodeId source);

/// Pruning may have deleted the messages of one stream series before `end`, and no others.
struct PrunedPrefix {
  SequenceNumber end{};
  /// None of them was sent later; zero if unknown.
  PumpTime last_sent_at{};
};
/// By the first stream of the series.
using PrunedPrefixes = std::map<StreamId, PrunedPrefix>;

/// Extends the stored prefixes of `source`.
void write_pruned_prefixes(Database& database, NodeId source, const PrunedPrefixes& prefixes);
PrunedPrefixes load_pruned_prefixes(const Database& database, NodeId source);

}  // namespace fieldmesh
