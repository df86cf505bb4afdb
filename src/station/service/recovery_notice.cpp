#include "station/service/recovery_notice.h"

#include "host/time_text.h"
#include "station/service/device_list.h"

namespace fieldmesh::station {
namespace {

/// A revoked controller that was silent for this long before a backup is not waited for.
constexpr auto kMaxContactInterval = 1h;

using PeriodMember = MessagePeriod SiteRecovery::*;

/// Reads a count and two times from the columns 1 to 3.
MessagePeriod read_period(const Query& row) {
  MessagePeriod period{.message_count = row.get_integer<std::size_t>(1)};
  if (row.get_time(2) != WallTime{}) period.from = row.get_time(2);
  if (row.get_time(3) != WallTime{}) period.to = row.get_time(3);
  return period;
}

/// Adds the ranges that this pump had acknowledged, and still lacks. Where a range has no send
/// time, its neighbour or the loss itself gives a bound.
void add_absent_ranges(const Database& database, NodeId pump_id, Recovery& recovery) {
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
           "WHERE detected_at_ms BETWEEN ?1 - 1000 AND ?2 AND state IN (?3, ?4) AND holder = ?5",
           started_at, recovery.loss.updated_at + kLossAlarmDuration, RangeState::kPending,
           RangeState::kMissing, pump_id);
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

template <typename Predicate>
std::vector<NodeId> list_sites(const Recovery& recovery, Predicate is_match) {
  std::vector<NodeId> ids;
  for (const auto& [id, site] : recovery.sites) {
    if (is_match(site)) ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> list_unreported_sites(const Recovery& recovery) {
  return list_sites(recovery, [](const SiteRecovery& site) { return !site.has_reported; });
}

MessagePeriod sum_periods(const Recovery& recovery, PeriodMember member) {
  MessagePeriod total;
  for (const auto& [id, site] : recovery.sites) total.add_period(site.*member);
  return total;
}

std::string format_to_seconds(WallTime time) {
  std::string text = format_time(time);
  return text.erase(text.rfind('.'), 4);
}

std::string describe_messages(const Recovery& recovery, PeriodMember member,
                              const SiteIndex& sites) {
  const auto [message_count, from, to] = sum_periods(recovery, member);
  if (message_count == 0) return "none";
  const std::vector<NodeId> ids = list_sites(
      recovery, [member](const SiteRecovery& site) { return (site.*member).message_count > 0; });
  return fmt::format("{} messages of {} controller(s) ({}){}{}", message_count, ids.size(),
                     format_device_list(ids, sites),
                     from ? " from " + format_to_seconds(*from) : "",
                     to ? " until " + format_to_seconds(*to) : "");
}

std::string describe_next_step(const Recovery& recovery) {
  std::vector<std::string_view> steps{"send again the commands that are still needed"};
  if (!list_unreported_sites(recovery).empty())
    steps.emplace_back("check the controllers that have not reported, before their logs overflow");
  if (sum_periods(recovery, &SiteRecovery::lost).message_count > 0) {
    steps.emplace_back(
        "get the lost readings from a backup or the old disk, with `fieldmesh-station export -d "
        "DIR BACKUP`");
  }
  steps.emplace_back(sum_periods(recovery, &SiteRecovery::awaited).message_count > 0
                         ? "keep the pump running until nothing is awaited, and then make a backup"
                         : "make a backup");
  return fmt::format("{}", fmt::join(steps, "; "));
}

Json encode_bound(const std::optional<WallTime>& time) {
  return time ? Json(client::to_microseconds(*time)) : Json();
}

Json encode_period(const MessagePeriod& period) {
  if (period.message_count == 0) return nullptr;
  return {{"message_count", period.message_count},
          {"from_us", encode_bound(period.from)},
          {"to_us", encode_bound(period.to)}};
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
  for (const auto& [id, entry] : table.entries) {
    const bool was_revoked_before = entry.state == ControllerState::kRevoked &&
                                    entry.last_seen_at &&
                                    *entry.last_seen_at + kMaxContactInterval < loss.last_kept_at;
    const bool has_reported = entry.has_inventory && entry.last_seen_at >= loss.started_at;
    if (!has_reported && !was_revoked_before && !entry.is_stored_spare)
      sites[id].has_reported = false;
  }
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
  add_absent_ranges(database, pump_id, recovery);
  return recovery;
}

std::optional<Recovery> load_current_recovery(const Database& database,
                                              const PumpDirectory& directory, WallTime now) {
  const std::optional<DiskLoss> loss = load_disk_loss(database);
  if (!loss || !loss->is_recent(now)) return std::nullopt;
  const Result<NodeId> pump_id = directory.read_pump_id();
  if (!pump_id) throw StoreError(pump_id.error().message);
  return load_recovery(database, *loss, *pump_id);
}

std::string describe_recovery(const Recovery& recovery, const SiteIndex& sites) {
  const DiskLoss& loss = recovery.loss;
  std::string text = fmt::format(
      "the pump started at {} with {} database{}. Recovered: {}. Awaited: {}. Lost: {}. ",
      format_to_seconds(loss.started_at), loss.is_empty ? "an empty" : "a restored or copied",
      loss.last_kept_at ? " whose last message arrived at " + format_to_seconds(*loss.last_kept_at)
                        : "",
      describe_messages(recovery, &SiteRecovery::recovered, sites),
      describe_messages(recovery, &SiteRecovery::awaited, sites),
      describe_messages(recovery, &SiteRecovery::lost, sites));
  if (const std::vector<NodeId> ids = list_unreported_sites(recovery); !ids.empty()) {
    text += fmt::format("Unknown: the readings of {} controller(s) that have not reported ({}). ",
                        ids.size(), format_device_list(ids, sites));
  }
  text += fmt::format(
      "The history of {} is gone, and the pump closes any valve that one of them has opened",
      loss.is_empty ? "all earlier commands" : "the commands after that copy was made");
  if (const auto ids = list_sites(recovery, std::mem_fn(&SiteRecovery::is_valve_closed));
      !ids.empty()) {
    text += fmt::format(": so far {} ({})", ids.size(), format_device_list(ids, sites));
  }
  return fmt::format("{}. Next: {}. See /api/v1/recovery for each site", text,
                     describe_next_step(recovery));
}

Json encode_recovery(const Recovery& recovery, const SiteIndex& sites) {
  Json rows = Json::array();
  for (const auto& [id, site] : recovery.sites) {
    rows.push_back({{"controller", id},
                    {"site", sites.get_site_name(id, recovery.loss.started_at)},
                    {"has_reported", site.has_reported},
                    {"valve_closed", site.is_valve_closed},
                    {"recovered", encode_period(site.recovered)},
                    {"awaited", encode_period(site.awaited)},
                    {"lost", encode_period(site.lost)}});
  }
  return {{"detected_us", client::to_microseconds(recovery.loss.started_at)},
          {"kind", recovery.loss.is_empty ? "empty" : "restored"},
          {"last_kept_us", encode_bound(recovery.loss.last_kept_at)},
          {"message", describe_recovery(recovery, sites)},
          {"next_step", describe_next_step(recovery)},
          {"recovered_count", sum_periods(recovery, &SiteRecovery::recovered).message_count},
          {"awaited_count", sum_periods(recovery, &SiteRecovery::awaited).message_count},
          {"lost_count", sum_periods(recovery, &SiteRecovery::lost).message_count},
          {"unreported_count", list_unreported_sites(recovery).size()},
          {"sites", std::move(rows)}};
}

}  // namespace fieldmesh::station
