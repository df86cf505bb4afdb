#include "station/controller_alarms.h"

#include "pump/clone_detector.h"
#include "pump/pump_store.h"
#include "pump/valve_position.h"
#include "pump_store/outcome_lists.h"
#include "pump_store/valve_events.h"
#include "station/device_list.h"

namespace fieldmesh::station {
namespace {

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

bool is_unconfirmed_close(const ValveCommandStatus& status, const IncidentPeriod& period) {
  if (status.command.action != ValveAction::kClose) return false;
  if (is_outcome_pending(status.outcome)) return true;
  return (status.outcome == ValveOutcome::kUnknown || status.outcome == ValveOutcome::kRefused) &&
         period.contains_time(status.updated_at);
}

}  // namespace

std::vector<NodeId> query_interrupted_ids(const Database& database, const IncidentPeriod& period) {
  static_assert(to_underlying(ValveOutcome::kInterrupted) == 5 &&
                    to_underlying(ValveOutcome::kLateInterrupted) == 17,
                "see the index interrupted_commands");
  std::set<NodeId> ids;
  // A command from before the restart that had no effect does not clear the alarm. The named
  // indexes keep the planner from scanning every command.
  for (Query row = database.start_query(
           fmt::format("SELECT destination, updated_at_ms "
                       "FROM commands AS last INDEXED BY interrupted_commands "
                       "WHERE valve_outcome IN (5, 17) AND updated_at_ms > ? AND NOT EXISTS ("
                       "  SELECT 1 FROM commands INDEXED BY commands_by_kind"
                       "  WHERE destination = last.destination AND kind = last.kind"
                       "  AND position > last.position"
                       "  AND (created_at_ms >= last.updated_at_ms OR valve_outcome NOT IN ({})))",
                       list_outcomes_without_effect()),
           period.get_earliest_time());
       row.fetch_row();) {
    if (period.contains_time(row.get_time(1))) ids.insert(row.get_integer<NodeId>(0));
  }
  return {ids.begin(), ids.end()};
}

std::vector<NodeId> query_unlisted_ids(const Database& database, const SiteIndex& sites) {
  if (sites.get_sites().empty()) return {};
  std::set<NodeId> ids;
  for (Query row =
           database.start_query("SELECT id FROM controllers UNION ALL "
                                "SELECT id FROM heard_devices WHERE reporter NOT IN (0, id)");
       row.fetch_row();) {
    if (const auto id = row.get_integer<NodeId>(0); sites.find_site(id) == nullptr) ids.insert(id);
  }
  return {ids.begin(), ids.end()};
}

std::optional<std::string> check_unlisted_controllers(std::vector<NodeId> ids,
                                                      const ControllerTable& table, WallTime now,
                                                      const SiteIndex& sites) {
  for (const auto& [id, entry] : table.entries) {
    const Site* site = sites.find_site(id);
    if (site != nullptr && site->id == id && site->is_spare &&
        std::chrono::abs(now - entry.last_seen_at.value_or(WallTime{})) <
            client::kRunningSpareWindow)
      ids.push_back(id);
  }
  std::erase_if(ids, [&table](NodeId id) { return table.revoked_ids.contains(id); });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} controller(s) are heard, but the site list lacks them or has them in storage ({}), so a "
      "block may miss them; update the roster, and copy the current sites.json to this pump",
      ids.size(), format_device_list(ids, sites));
}

std::vector<NodeId> query_overdue_ids(const PumpStore& store, const ControllerTable& table,
                                      WallTime now) {
  const HostClocks clocks = read_host_clocks(now);
  std::vector<NodeId> ids;
  for (const auto& [id, entry] : table.entries) {
    if (entry.state != ControllerState::kRevoked &&
        infer_valve_state(store, id, /*is_revoked=*/false, clocks).is_overdue)
      ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> query_unconfirmed_close_ids(const PumpStore& store,
                                                const ControllerTable& table,
                                                const IncidentPeriod& period) {
  std::vector<NodeId> ids;
  for (const auto* entries : {&table.entries, &table.former_entries}) {
    for (const auto& [id, entry] : *entries) {
      if (!entry.has_standby_role || entry.state == ControllerState::kRevoked) continue;
      const auto is_unconfirmed = [&period,
                                   is_on_standby = entry.is_on_standby](const Command& command) {
        const ValveCommandStatus status = make_valve_status(command);
        // query_overdue_ids() covers the wait for a controller that still reports here.
        return !(is_on_standby && is_outcome_pending(status.outcome)) &&
               is_unconfirmed_close(status, period);
      };
      if (std::ranges::any_of(list_relevant_commands(store, id), is_unconfirmed)) ids.push_back(id);
    }
  }
  return ids;
}

std::optional<std::string> check_unconfirmed_closes(const std::vector<NodeId>& ids,
                                                    const SiteIndex& sites) {
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} valve(s) have not confirmed a close that this pump accepted as their standby ({}); "
      "close them at their own pump, or check them",
      ids.size(), format_device_list(ids, sites));
}

std::optional<std::string> check_overdue_valves(const std::vector<NodeId>& ids,
                                                const SiteIndex& sites) {
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} valve(s) have not confirmed a command or the end of an opening ({}); check them",
      ids.size(), format_device_list(ids, sites));
}

std::optional<std::string> check_interruptions(const std::vector<NodeId>& ids,
                                               const SiteIndex& sites) {
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "a restart has closed the valve of {} controller(s) early ({}); open or close it to clear "
      "this",
      ids.size(), format_device_list(ids, sites));
}

std::optional<std::string> check_clones(const ControllerTable& table, const IncidentPeriod& period,
                                        const SiteIndex& sites) {
  const auto ids = find_unrevoked_ids(table, [&period](const ControllerEntry& entry) {
    static_assert(kCloneHoldTime == std::chrono::days(1), "see IncidentPeriod");
    const auto time = entry.diagnostics ? to_wall_time(entry.diagnostics->cloned_at) : std::nullopt;
    return time && period.contains_time(*time);
  });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "several devices run one identity ({}), so opens are refused and a close reaches only one; "
      "run `fieldmesh replace`",
      format_device_list(ids, sites));
}

std::optional<std::string> check_outboxes(const ControllerTable& table, WallTime now,
                                          const SiteIndex& sites) {
  const auto ids = find_unrevoked_ids(table, [now](const ControllerEntry& entry) {
    return now - entry.last_seen_at.value_or(now) > kAlarmSilence ||
           (entry.diagnostics && entry.diagnostics->report.outbox_percent >= kAlarmOutboxPercent);
  });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} controller(s) have been silent for {} hours or have filled {}% of their outbox ({}); a "
      "full outbox refuses new readings",
      ids.size(), kAlarmSilence.count(), kAlarmOutboxPercent, format_device_list(ids, sites));
}

std::optional<std::string> check_failover(const ControllerTable& table, const SiteIndex& sites) {
  const auto ids =
      find_unrevoked_ids(table, [](const ControllerEntry& entry) { return entry.is_on_standby; });
  if (ids.empty()) return std::nullopt;
  return fmt::format(
      "{} controller(s) cannot reach their own pump and report to this standby ({}); it can close "
      "their valves, but opens need `fieldmesh move`",
      ids.size(), format_device_list(ids, sites));
}

std::optional<std::string> check_key_suspects(const ControllerTable& table, NodeId own_suspect,
                                              const SiteIndex& sites) {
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
      entries.push_back(fmt::format("{} according to {} node(s)", format_device(id, sites), count));
  }
  return fmt::format(
      "{} device(s) keep offering other network keys ({}); revoke one that several nodes name, "
      "because a single report may be false",
      suspects.size(), fmt::join(entries, ", "));
}

}  // namespace fieldmesh::station
