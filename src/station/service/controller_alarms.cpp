#include "station/service/controller_alarms.h"
#include "pump/clone_detector.h"
#include "pump/pump_store.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxListedIdCount = 10;
/// Long enough for an operator to look for a later backup.
constexpr std::chrono::days kLossAlarmDuration{7};
constexpr std::chrono::days kIncidentAlarmDuration{1};
/// Either leaves 8 of an outbox's 10 hours, at a reading every 30 s.
constexpr std::chrono::hours kAlarmSilence{2};
constexpr int kAlarmOutboxPercent = 20;

template <typename Predicate>
std::vector<NodeId> find_unrevoked_ids(const ControllerTable& table, Predicate is_match) {
  std::vector<NodeId> ids;
  for (const auto& [id, entry] : table.entries) {
    if (entry.state != ControllerState::kRevoked && is_match(entry)) ids.push_back(id);
  }
  return ids;
}

std::size_t get_refill_count(const ControllerEntry& entry) {
  return entry.diagnostics && entry.state != ControllerState::kRevoked
             ? entry.diagnostics->refill_count
             : 0;
}

}  // namespace

Incidents load_incidents(const Database& database, WallTime now) {
  Incidents incidents;
  if (Query sums = database.start_query("SELECT sum(message_count), (SELECT sum(message_count) "
                                        "FROM recovered_messages) FROM gaps");
      sums.fetch_row()) {
    incidents.lost_count = sums.get_integer<std::size_t>(0);
    incidents.recovered_count = sums.get_integer<std::size_t>(1);
  }
  for (Query row = database.start_query(
           "SELECT source, sum(message_count), max(message_count = 0 AND sequence != ?1), "
           "max(message_count = 0 AND sequence = ?1) FROM gaps WHERE detected_at_ms > ?2 "
           "GROUP BY source",
           kUnverifiedGapSequence, now - kLossAlarmDuration);
       row.fetch_row();) {
    const auto id = row.get_integer<NodeId>(0);
    const auto count = row.get_integer<std::size_t>(1);
    incidents.recently_lost_count += count;
    if (count > 0) incidents.ids_with_recent_loss.push_back(id);
    if (row.get_integer<bool>(2)) incidents.ids_with_uncounted_loss.push_back(id);
    if (row.get_integer<bool>(3)) incidents.ids_with_unverified_gap.push_back(id);
  }
  static_assert(to_underlying(ValveOutcome::kInterrupted) == 5,
                "see the index interrupted_commands");
  // A command from before the restart that had no effect does not clear the alarm.
  for (Query row = database.start_query(
           "SELECT DISTINCT destination FROM commands AS last "
           "WHERE valve_outcome = 5 AND updated_at_ms > ? AND NOT EXISTS ("
           "  SELECT 1 FROM commands WHERE destination = last.destination AND kind = last.kind"
           "  AND position > last.position"
           "  AND (created_at_ms >= last.updated_at_ms OR valve_outcome NOT IN (?, ?, ?, ?)))",
           now - kIncidentAlarmDuration, ValveOutcome::kExpired, ValveOutcome::kRefused,
           ValveOutcome::kCancelled, ValveOutcome::kDuplicate);
       row.fetch_row();) {
    incidents.interrupted_ids.push_back(row.get_integer<NodeId>(0));
  }
  return incidents;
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

std::string format_id_list(std::vector<NodeId> ids) {
  const char* ellipsis = ids.size() > kMaxListedIdCount ? ", ..." : "";
  ids.resize(std::min(ids.size(), kMaxListedIdCount));
  return fmt::format("{}{}", fmt::join(ids, ", "), ellipsis);
}

std::optional<std::string> check_lost_readings(const Incidents& incidents) {
  std::vector<std::string> losses;
  if (const auto& ids = incidents.ids_with_recent_loss; !ids.empty()) {
    losses.push_back(fmt::format("lacks {} messages that {} controller(s) no longer hold ({})",
                                 incidents.recently_lost_count, ids.size(), format_id_list(ids)));
  }
  if (const auto& ids = incidents.ids_with_uncounted_loss; !ids.empty()) {
    losses.push_back(fmt::format("may lack an unknown number of messages of {} controller(s) ({})",
                                 ids.size(), format_id_list(ids)));
  }
  if (losses.empty()) return std::nullopt;
  return fmt::format("the database {}; see /api/v1/gaps", fmt::join(losses, ", and "));
}

std::optional<std::string> check_unverified_gaps(const Incidents& incidents) {
  const std::vector<NodeId>& ids = incidents.ids_with_unverified_gap;
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "it is unknown whether {} controller(s) have sent readings that a lost disk or a revoked "
      "pump had ({}); see /api/v1/gaps",
      ids.size(), format_id_list(ids));
}

std::optional<std::string> check_interruptions(const Incidents& incidents) {
  const std::vector<NodeId>& ids = incidents.interrupted_ids;
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "a restart has closed the valve of {} controller(s) early ({}); open or close it to clear "
      "this",
      ids.size(), format_id_list(ids));
}

std::optional<std::string> check_clones(const ControllerTable& table, WallTime now) {
  const auto ids = find_unrevoked_ids(table, [now](const ControllerEntry& entry) {
    return entry.diagnostics && to_wall_time(entry.diagnostics->cloned_at) > now - kCloneHoldTime;
  });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "several devices run one identity ({}), so opens are refused and a close reaches only one; "
      "run "
      "`fieldmesh replace`",
      format_id_list(ids));
}

std::optional<std::string> check_outboxes(const ControllerTable& table, WallTime now) {
  const auto ids = find_unrevoked_ids(table, [now](const ControllerEntry& entry) {
    return now - entry.last_seen_at.value_or(now) > kAlarmSilence ||
           (entry.diagnostics && entry.diagnostics->report.outbox_percent >= kAlarmOutboxPercent);
  });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} controller(s) have been silent for {} hours or have filled {}% of their outbox ({}); a "
      "full outbox refuses new readings",
      ids.size(), kAlarmSilence.count(), kAlarmOutboxPercent, format_id_list(ids));
}

std::optional<std::string> check_key_suspects(const ControllerTable& table, NodeId own_suspect) {
  std::map<NodeId, int> report_counts{{own_suspect, 1}};
  for (const auto& [id, entry] : table.entries) {
    // A suspicion ends with the state in which it arose.
    if (entry.state == ControllerState::kCurrent && entry.diagnostics)
      ++report_counts[entry.diagnostics->report.key_suspect];
  }
  std::multimap<int, NodeId, std::greater<>> suspects;
  for (const auto& [id, count] : report_counts) {
    if (id != kNoNode && !table.revoked_ids.contains(id)) suspects.emplace(count, id);
  }
  if (suspects.empty()) return std::nullopt;
  constexpr std::size_t kMaxListedCount = 5;
  std::vector<std::string> entries;
  for (const auto& [count, id] : suspects) {
    if (entries.size() < kMaxListedCount)
      entries.push_back(fmt::format("{} according to {} node(s)", id, count));
  }
  return fmt::format(
      "{} device(s) keep offering other network keys ({}); revoke one that several nodes name, "
      "because a single report may be false",
      suspects.size(), fmt::join(entries, ", "));
}

std::optional<std::string> check_refill(const ControllerTable& table) {
  const auto ids = find_unrevoked_ids(table, get_refill_count);
  if (ids.empty()) return std::nullopt;
  return fmt::format("{} messages remain to be refilled from {} controller(s) ({})",
                     count_refill_backlog(table), ids.size(), format_id_list(ids));
}

}  // namespace fieldmesh::station
