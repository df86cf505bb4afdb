#include "station/reading_alarms.h"

#include "pump_store/clock_spans.h"
#include "pump_store/stored_coverage.h"
#include "station/device_list.h"

namespace fieldmesh::station {
namespace {

void add_legacy_gaps(const Database& database, const RecentTimes& recent, ReadingLosses& losses) {
  for (Query row =
           database.start_query("SELECT source, message_count, sequence, detected_at_ms FROM gaps "
                                "WHERE detected_at_ms > ?",
                                recent.get_earliest_time());
       row.fetch_row();) {
    if (!recent.contains_time(row.get_time(3))) continue;
    const auto id = row.get_integer<NodeId>(0);
    const auto count = row.get_integer<std::size_t>(1);
    losses.recently_lost_count += count;
    if (count > 0) {
      losses.ids_with_loss.insert(id);
    } else if (row.get_integer<SequenceNumber>(2) == kLegacyUnverifiedSequence) {
      losses.ids_with_unverified_gap.insert(id);
    } else {
      losses.ids_with_uncounted_loss.insert(id);
    }
  }
}

}  // namespace

ReadingLosses load_reading_losses(const Database& database, WallTime now) {
  ReadingLosses losses{.refill_counts = count_pending_messages(database)};
  if (Query totals = database.start_query("SELECT lost_count, recovered_count FROM loss_totals");
      totals.fetch_row()) {
    losses.lost_count = totals.get_integer<std::size_t>(0);
    losses.recovered_count = totals.get_integer<std::size_t>(1);
  }
  if (const auto loss = load_disk_loss(database)) losses.last_kept_cursor = loss->last_kept_cursor;
  const RecentTimes recent(database, now, kLossAlarmDuration);
  add_legacy_gaps(database, recent, losses);
  for (const NodeId id : list_alarm_candidates(database, recent.get_earliest_time())) {
    for (const StoredInterval& interval : load_coverage(database, id)) {
      const std::optional<WallTime> detected_at = to_wall_time(interval.detected_at);
      if (!detected_at || !recent.contains_time(*detected_at)) continue;
      if (interval.alarm == CoverageAlarm::kReadingsUnverified)
        losses.ids_with_unverified_gap.insert(id);
      if (interval.alarm != CoverageAlarm::kReadingsLost) continue;
      losses.ids_with_loss.insert(id);
      losses.recently_lost_count += interval.get_count();
    }
  }
  return losses;
}

std::size_t count_refill_backlog(const ReadingLosses& losses) {
  std::size_t total_count = 0;
  for (const auto& [id, count] : losses.refill_counts) total_count += count;
  return total_count;
}

std::optional<std::string> check_lost_readings(const ReadingLosses& losses,
                                               const SiteIndex& sites) {
  std::vector<std::string> parts;
  if (const auto& ids = losses.ids_with_loss; !ids.empty()) {
    parts.push_back(fmt::format("lacks {} messages that {} controller(s) no longer hold ({})",
                                losses.recently_lost_count, ids.size(),
                                format_device_list({ids.begin(), ids.end()}, sites)));
  }
  if (const auto& ids = losses.ids_with_uncounted_loss; !ids.empty()) {
    parts.push_back(fmt::format("may lack an unknown number of messages of {} controller(s) ({})",
                                ids.size(), format_device_list({ids.begin(), ids.end()}, sites)));
  }
  if (parts.empty()) return std::nullopt;
  return fmt::format("the database {}; see /api/v1/gaps", fmt::join(parts, ", and "));
}

std::optional<std::string> check_unverified_gaps(const ReadingLosses& losses,
                                                 const SiteIndex& sites) {
  const std::set<NodeId>& ids = losses.ids_with_unverified_gap;
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "it is unknown whether {} controller(s) have taken readings that no pump has ({}); see "
      "/api/v1/gaps",
      ids.size(), format_device_list({ids.begin(), ids.end()}, sites));
}

std::optional<std::string> check_refill(const ReadingLosses& losses, const SiteIndex& sites) {
  std::vector<NodeId> ids;
  for (const auto& [id, count] : losses.refill_counts) ids.push_back(id);
  if (ids.empty()) return std::nullopt;
  return fmt::format("{} messages remain to be refilled from {} controller(s) ({})",
                     count_refill_backlog(losses), ids.size(), format_device_list(ids, sites));
}

}  // namespace fieldmesh::station
