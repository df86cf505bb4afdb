#include "station/service/reading_alarms.h"

#include "station/service/device_list.h"

namespace fieldmesh::station {
namespace {

/// Long enough for an operator to look for a later backup.
constexpr std::chrono::days kLossAlarmDuration{7};

std::size_t get_refill_count(const ControllerEntry& entry) {
  return entry.diagnostics && entry.state != ControllerState::kRevoked
             ? entry.diagnostics->refill_count
             : 0;
}

}  // namespace

ReadingLosses load_reading_losses(const Database& database, WallTime now) {
  ReadingLosses losses;
  if (Query sums = database.start_query("SELECT sum(message_count), (SELECT sum(message_count) "
                                        "FROM recovered_messages) FROM gaps");
      sums.fetch_row()) {
    losses.lost_count = sums.get_integer<std::size_t>(0);
    losses.recovered_count = sums.get_integer<std::size_t>(1);
  }
  for (Query row = database.start_query(
           "SELECT source, sum(message_count), max(message_count = 0 AND sequence != ?1), "
           "max(message_count = 0 AND sequence = ?1) FROM gaps WHERE detected_at_ms > ?2 "
           "GROUP BY source",
           kUnverifiedGapSequence, now - kLossAlarmDuration);
       row.fetch_row();) {
    const auto id = row.get_integer<NodeId>(0);
    const auto count = row.get_integer<std::size_t>(1);
    losses.recently_lost_count += count;
    if (count > 0) losses.ids_with_recent_loss.push_back(id);
    if (row.get_integer<bool>(2)) losses.ids_with_uncounted_loss.push_back(id);
    if (row.get_integer<bool>(3)) losses.ids_with_unverified_gap.push_back(id);
  }
  return losses;
}

Json encode_gaps(const Database& database, const SiteIndex& sites) {
  Json gaps = Json::array();
  Json uncounted_gaps = Json::array();
  for (Query row = database.start_query("SELECT * FROM gaps ORDER BY rowid"); row.fetch_row();) {
    const auto controller = row.get_integer<NodeId>(0);
    Json gap{{"controller", controller},
             {"site", sites.get_site_name(controller, row.get_time(4))},
             {"detected_us", client::to_microseconds(row.get_time(4))}};
    const auto message_count = row.get_integer<std::size_t>(3);
    if (message_count > 0) {
      gap["message_count"] = message_count;
      gap["next_message_id"] = client::format_message_id(
          {row.get_integer<StreamId>(1), row.get_integer<SequenceNumber>(2)});
    } else {
      gap["unverified"] = row.get_integer<SequenceNumber>(2) == kUnverifiedGapSequence;
    }
    (message_count > 0 ? gaps : uncounted_gaps).push_back(std::move(gap));
  }
  return {{"gaps", std::move(gaps)}, {"uncounted_gaps", std::move(uncounted_gaps)}};
}

std::size_t count_refill_backlog(const ControllerTable& table) {
  std::size_t count = 0;
  for (const auto& [id, entry] : table.entries) count += get_refill_count(entry);
  return count;
}

std::optional<std::string> check_lost_readings(const ReadingLosses& losses,
                                               const SiteIndex& sites) {
  std::vector<std::string> parts;
  if (const auto& ids = losses.ids_with_recent_loss; !ids.empty()) {
    parts.push_back(fmt::format("lacks {} messages that {} controller(s) no longer hold ({})",
                                losses.recently_lost_count, ids.size(),
                                format_device_list(ids, sites)));
  }
  if (const auto& ids = losses.ids_with_uncounted_loss; !ids.empty()) {
    parts.push_back(fmt::format("may lack an unknown number of messages of {} controller(s) ({})",
                                ids.size(), format_device_list(ids, sites)));
  }
  if (parts.empty()) return std::nullopt;
  return fmt::format("the database {}; see /api/v1/gaps", fmt::join(parts, ", and "));
}

std::optional<std::string> check_unverified_gaps(const ReadingLosses& losses,
                                                 const SiteIndex& sites) {
  const std::vector<NodeId>& ids = losses.ids_with_unverified_gap;
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "it is unknown whether {} controller(s) have sent readings that a lost disk or a revoked "
      "pump had ({}); see /api/v1/gaps",
      ids.size(), format_device_list(ids, sites));
}

std::optional<std::string> check_refill(const ControllerTable& table, const SiteIndex& sites) {
  std::vector<NodeId> ids;
  for (const auto& [id, entry] : table.entries) {
    if (get_refill_count(entry) > 0) ids.push_back(id);
  }
  if (ids.empty()) return std::nullopt;
  return fmt::format("{} messages remain to be refilled from {} controller(s) ({})",
                     count_refill_backlog(table), ids.size(), format_device_list(ids, sites));
}

}  // namespace fieldmesh::station
