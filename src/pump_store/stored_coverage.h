// Reads coverage from the table `ranges`, on any connection to the database.
#pragma once

#include <map>

#include "pump/coverage.h"
#include "pump_store/database.h"

namespace fieldmesh {

struct StoredInterval : CoverageInterval {
  /// The state is kComplete, but pruning has since deleted some or all of its messages.
  bool is_pruned = false;
};

/// As compute_coverage(), with each complete interval split where pruning has ended.
std::vector<StoredInterval> load_coverage(const Database& database, NodeId source);

/// Returns, in ascending order, the first `max_count` sources after `after` that have a range.
std::vector<NodeId> list_range_sources(const Database& database, NodeId after,
                                       std::size_t max_count);

/// Returns every source with an interval that has an alarm and was detected after `time`, and
/// possibly others. It reads no range that is older, unless its numbers are higher.
std::vector<NodeId> list_alarm_candidates(const Database& database, WallTime time);

/// Returns the messages in state kPending, by source.
std::map<NodeId, std::size_t> count_pending_messages(const Database& database);

}  // namespace fieldmesh
