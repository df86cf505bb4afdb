#include "station/recovery_notice.h"

#include "host/time_text.h"
#include "station/device_list.h"

namespace fieldmesh::station {
namespace {

using PeriodMember = MessagePeriod SiteRecovery::*;

template <typename Predicate>
std::vector<NodeId> list_sites(const Recovery& recovery, Predicate is_match) {
  std::vector<NodeId> ids;
  for (const auto& [id, site] : recovery.sites) {
    if (is_match(site)) ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> list_unreported_sites(const Recovery& recovery) {
  return list_sites(
      recovery, [](const SiteRecovery& site) { return !site.has_reported && !site.is_revoked; });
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

std::string describe_bounds(const MessagePeriod& period) {
  return (period.from ? " from " + format_to_seconds(*period.from) : "") +
         (period.to ? " until " + format_to_seconds(*period.to) : "");
}

std::vector<NodeId> list_sites_with_new_log(const Recovery& recovery) {
  return list_sites(recovery, [](const SiteRecovery& site) { return site.unknown.has_value(); });
}

std::vector<NodeId> list_revoked_sites(const Recovery& recovery) {
  return list_sites(recovery, std::mem_fn(&SiteRecovery::is_revoked));
}

std::string describe_unknown_readings(const Recovery& recovery, const SiteIndex& sites) {
  std::vector<std::string> parts;
  if (const std::vector<NodeId> ids = list_unreported_sites(recovery); !ids.empty()) {
    parts.push_back(fmt::format("the readings of {} controller(s) that have not reported ({})",
                                ids.size(), format_device_list(ids, sites)));
  }
  if (const std::vector<NodeId> ids = list_revoked_sites(recovery); !ids.empty()) {
    parts.push_back(fmt::format(
        "the readings of {} revoked or replaced controller(s), which cannot send them again ({})",
        ids.size(), format_device_list(ids, sites)));
  }
  if (const std::vector<NodeId> ids = list_sites_with_new_log(recovery); !ids.empty()) {
    MessagePeriod total;
    for (const NodeId id : ids) {
      const MessagePeriod& period = *recovery.sites.at(id).unknown;
      total.add_period({1, period.from, period.to});
    }
    parts.push_back(fmt::format("the readings of {} controller(s) whose log is new or empty ({}){}",
                                ids.size(), format_device_list(ids, sites),
                                describe_bounds(total)));
  }
  parts.emplace_back(
      "any readings that only a retired controller, or a controller's earlier storage, had");
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string describe_messages(const Recovery& recovery, PeriodMember member,
                              const SiteIndex& sites) {
  const MessagePeriod total = sum_periods(recovery, member);
  if (total.message_count == 0) return "none";
  const std::vector<NodeId> ids = list_sites(
      recovery, [member](const SiteRecovery& site) { return (site.*member).message_count > 0; });
  return fmt::format("{} messages of {} controller(s) ({}){}", total.message_count, ids.size(),
                     format_device_list(ids, sites), describe_bounds(total));
}

std::string describe_next_step(const Recovery& recovery) {
  std::vector<std::string_view> steps{recovery.loss.is_empty
                                          ? "set any programs again, and copy any codecs.json back"
                                          : "check the programs and codecs.json",
                                      "send again the commands that are still needed"};
  if (!list_unreported_sites(recovery).empty())
    steps.emplace_back("check the controllers that have not reported, before their logs overflow");
  if (sum_periods(recovery, &SiteRecovery::lost).message_count > 0 ||
      !list_sites_with_new_log(recovery).empty() || !list_revoked_sites(recovery).empty()) {
    steps.emplace_back(
        "get any lost readings from a backup or the old disk, with `fieldmesh-station export -d "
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

Json encode_bounds(const MessagePeriod& period) {
  return {{"from_us", encode_bound(period.from)}, {"to_us", encode_bound(period.to)}};
}

Json encode_period(const MessagePeriod& period) {
  if (period.message_count == 0) return nullptr;
  Json json{{"message_count", period.message_count}};
  json.update(encode_bounds(period));
  return json;
}

}  // namespace

std::string describe_recovery(const Recovery& recovery, const SiteIndex& sites) {
  const DiskLoss& loss = recovery.loss;
  std::string text = fmt::format(
      "the pump started at {} with {} database{}. {}. Recovered: {}. Awaited: {}. "
      "Known to be lost: {}. Unknown: {}. ",
      format_to_seconds(loss.get_first_start_time()),
      loss.is_empty ? "an empty" : "a restored or copied",
      loss.last_kept_at ? " whose last message arrived at " + format_to_seconds(*loss.last_kept_at)
                        : "",
      loss.is_empty
          ? "Any programs and codecs of a lost disk are gone, and such a program no longer waters"
          : "Its programs and codecs may be outdated or missing",
      describe_messages(recovery, &SiteRecovery::recovered, sites),
      describe_messages(recovery, &SiteRecovery::awaited, sites),
      describe_messages(recovery, &SiteRecovery::lost, sites),
      describe_unknown_readings(recovery, sites));
  text +=
      fmt::format("The history of {} is gone, and the pump closes each valve that may be open",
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
                    {"revoked", site.is_revoked},
                    {"valve_closed", site.is_valve_closed},
                    {"recovered", encode_period(site.recovered)},
                    {"awaited", encode_period(site.awaited)},
                    {"lost", encode_period(site.lost)},
                    {"unknown", site.unknown ? encode_bounds(*site.unknown) : Json()}});
  }
  return {{"detected_us", client::to_microseconds(recovery.loss.get_first_start_time())},
          {"kind", recovery.loss.is_empty ? "empty" : "restored"},
          {"last_kept_us", encode_bound(recovery.loss.last_kept_at)},
          {"message", describe_recovery(recovery, sites)},
          {"next_step", describe_next_step(recovery)},
          {"recovered_count", sum_periods(recovery, &SiteRecovery::recovered).message_count},
          {"awaited_count", sum_periods(recovery, &SiteRecovery::awaited).message_count},
          {"lost_count", sum_periods(recovery, &SiteRecovery::lost).message_count},
          {"unreported_count", list_unreported_sites(recovery).size()},
          {"unknown_count", list_sites_with_new_log(recovery).size()},
          {"sites", std::move(rows)}};
}

}  // namespace fieldmesh::station
