#include "station/recovery.h"

#include "pump_store/clock_spans.h"
#include "pump_store/stored_coverage.h"

namespace fieldmesh::station {
namespace {

/// A revoked or moved controller that was silent for this long before a backup had already left.
constexpr auto kMaxContactInterval = 1h;

/// Reads a count and two times from the columns 1 to 3.
MessagePeriod read_period(const Query& row) {
  MessagePeriod period{.message_count = row.get_integer<std::size_t>(1)};
  if (row.get_time(2) != WallTime{}) period.from = row.get_time(2);
  if (row.get_time(3) != WallTime{}) period.to = row.get_time(3);
  return period;
}

/// Returns the ReadingRange::detected_at of what was found since `loss`, also after a step back.
TimeRange find_detection_times(const Database& database, const DiskLoss& loss) {
  return {find_earliest_time_since(database, loss.started_at) - 1s,
          std::max(loss.started_at, loss.updated_at) + kLossAlarmDuration};
}

/// Adds the ranges that this pump had acknowledged, and still lacks. Where a range has no send
/// time, its neighbour or the loss itself gives a bound.
void add_absent_ranges(const Database& database, NodeId pump_id, TimeRange detection_times,
                       Recovery& recovery) {
  const WallTime started_at = recovery.loss.started_at;
  for (Query row = database.start_query(
           "SELECT source, end_sequence - first_sequence,"
           "  coalesce(nullif(range.first_sent_ms, 0), ("
           "    SELECT min(last_sent_ms) FROM ranges INDEXED BY ranges_by_end"
           "    WHERE source = range.source AND end_sequence = range.first_sequence)),"
           "  coalesce(nullif(range.last_sent_ms, 0), ("
           "    SELECT max(first_sent_ms) FROM (SELECT * FROM ranges INDEXED BY ranges_by_end"
           "      WHERE source = range.source AND end_sequence > range.end_sequence"
           "      ORDER BY end_sequence LIMIT 1)"
           "    WHERE first_sequence = range.end_sequence AND first_sent_ms BETWEEN 1 AND ?1), ?1),"
           "  state "
           "FROM ranges AS range INDEXED BY ranges_by_time "
           "WHERE detected_at_ms BETWEEN ?6 AND ?2 AND state IN (?3, ?4) AND holder = ?5",
           started_at, detection_times.end, RangeState::kPending, RangeState::kMissing, pump_id,
           detection_times.begin);
       row.fetch_row();) {
    MessagePeriod period = read_period(row);
    if (started_at < kEarliestValidWallTime) {
      if (period.to == started_at) period.to.reset();
    } else if (period.from > started_at) {
      continue;  // They were lost later, as by corruption at the controller.
    }
    SiteRecovery& site = recovery.sites[row.get_integer<NodeId>(0)];
    (row.get_integer<RangeState>(4) == RangeState::kPending ? site.awaited : site.lost)
        .add_period(period);
  }
}

/// Adds the interval before each log of `id` that continues no known range, if the lost database
/// may have had readings from it. No node can count those.
void add_unknown_periods(const Database& database, NodeId id, TimeRange detection_times,
                         Recovery& recovery) {
  const DiskLoss& loss = recovery.loss;
  const std::vector<StoredInterval> intervals = load_coverage(database, id);
  std::set<SequenceNumber> ends;
  for (const StoredInterval& interval : intervals) {
    if (interval.get_count() > 0) ends.insert(interval.end);
  }
  for (std::size_t index = 0; index + 1 < intervals.size(); ++index) {
    const StoredInterval& next = intervals[index + 1];
    const std::optional<WallTime> detected_at = to_wall_time(next.detected_at);
    const MessagePeriod period{.from = to_wall_time(intervals[index].from),
                               .to = to_wall_time(intervals[index].to)};
    if (intervals[index].state != CoverageState::kUnverified ||
        ends.contains(next.first.sequence) || detected_at < detection_times.begin ||
        detected_at > detection_times.end ||
        (period.from > loss.started_at && loss.started_at >= kEarliestValidWallTime)) {
      continue;
    }
    // The notice says once, for all controllers, that nothing is known before a log that predates
    // the loss.
    const auto site = recovery.sites.find(id);
    if (index == 0 && (next.state == CoverageState::kElsewhere ||
                       (site != recovery.sites.end() && site->second.has_messages()))) {
      continue;
    }
    std::optional<MessagePeriod>& unknown = recovery.sites[id].unknown;
    unknown = {.from = unknown ? unknown->from : period.from, .to = period.to};
  }
}

}  // namespace

void MessagePeriod::add_period(const MessagePeriod& other) {
  if (other.message_count == 0) return;
  if (message_count == 0) {
    *this = other;
    return;
  }
  message_count += other.message_count;
  from = std::min(from, other.from);  // An empty optional is the least.
  to = to && other.to ? std::max(to, other.to) : std::nullopt;
}

void Recovery::add_unreported_controllers(const ControllerTable& table) {
  const auto add_controller = [this](NodeId id, const ControllerEntry& entry, bool is_current) {
    const bool is_revoked = entry.state == ControllerState::kRevoked;
    // The times of `loss` are also what the clock showed then.
    std::optional<WallTime> seen_at = entry.last_seen_at;
    if (seen_at) *seen_at -= entry.clock_step;
    if (entry.has_inventory && seen_at >= loss.started_at) {
      if (is_current && !ids_with_ranges.contains(id)) sites[id].unknown.emplace();
      return;
    }
    const bool had_left = (is_revoked || !is_current) && seen_at &&
                          *seen_at + kMaxContactInterval < loss.last_kept_at;
    if (had_left || entry.is_stored_spare) return;
    sites[id].has_reported = false;
    sites[id].is_revoked = is_revoked;
  };
  for (const auto& [id, entry] : table.entries) add_controller(id, entry, /*is_current=*/true);
  for (const auto& [id, entry] : table.former_entries)
    add_controller(id, entry, /*is_current=*/false);
}

Recovery load_recovery(const Database& database, const DiskLoss& loss, NodeId pump_id) {
  Recovery recovery{loss};
  // While this query has a row, the others read the same snapshot.
  Query snapshot = database.start_query("SELECT count(*) FROM disk_loss");
  snapshot.fetch_row();
  for (Query row = database.start_query(
           "SELECT source, recovered_count, first_sent_ms, last_sent_ms, is_valve_closed "
           "FROM refills");
       row.fetch_row();) {
    recovery.sites[row.get_integer<NodeId>(0)] = {.is_valve_closed = row.get_integer<bool>(4),
                                                  .recovered = read_period(row)};
  }
  const TimeRange detection_times = find_detection_times(database, loss);
  add_absent_ranges(database, pump_id, detection_times, recovery);
  for (const NodeId id : list_alarm_candidates(database, detection_times.begin))
    add_unknown_periods(database, id, detection_times, recovery);
  const std::vector<NodeId> sources = list_range_sources(database, kNoNode, SIZE_MAX);
  recovery.ids_with_ranges.insert(sources.begin(), sources.end());
  return recovery;
}

std::optional<Recovery> load_current_recovery(const Database& database,
                                              const PumpDirectory& directory, WallTime now) {
  const std::optional<DiskLoss> loss = load_disk_loss(database);
  if (!loss || !is_recent_loss(database, *loss, now)) return std::nullopt;
  const Result<NodeId> pump_id = directory.read_pump_id();
  if (!pump_id) throw StoreError(pump_id.error().message);
  return load_recovery(database, *loss, *pump_id);
}

}  // namespace fieldmesh::station
