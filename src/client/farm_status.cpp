#include "client/farm_status.h"

#include <set>
#include <unordered_map>

#include "client/firmware_progress.h"
#include "client/revocations.h"
#include "host/assignment_map.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

constexpr std::size_t kMaxSiteMatchCount = 50;
/// By this uptime, a pump has heard of every other that runs, even on the largest farm.
constexpr Uptime kPumpDiscoveryTime = 3min;

/// The name of each list of `pump_status`, and of the value in its entries.
constexpr std::array kStatusLists{
    std::pair("silent_controllers", "last_seen_us"), std::pair("open_valves", "closes_us"),
    std::pair("unknown_valves", ""), std::pair("low_batteries", "battery_percent")};

class SiteLookup {
 public:
  explicit SiteLookup(const std::vector<Site>& sites) {
    for (const Site& site : sites) sites_.emplace(site.id, &site);
  }

  Json encode_device(NodeId id) const {
    const auto entry = sites_.find(id);
    const bool is_listed = entry != sites_.end();
    return {{"id", id},
            {"site", is_listed ? entry->second->name : ""},
            {"out_of_service", is_listed && entry->second->is_out_of_service}};
  }

 private:
  std::unordered_map<NodeId, const Site*> sites_;
};

Json encode_optional_time(std::optional<Timestamp> time) {
  return time ? Json(to_microseconds(*time)) : Json();
}

/// Adds the silent controllers to `unknown_valves`. A pump transmits each of them only once.
void add_silent_valves(const SiteLookup& lookup, Json& result) {
  if (result.at("silent_controllers").empty()) return;
  std::set<NodeId> ids;
  for (const char* name : {"silent_controllers", "unknown_valves"}) {
    for (const Json& device : result.at(name)) ids.insert(device.at("id").get<NodeId>());
  }
  for (const Json& device : result.at("open_valves")) ids.erase(device.at("id").get<NodeId>());
  Json& valves = result.at("unknown_valves") = Json::array();
  for (const NodeId id : ids) valves.push_back(lookup.encode_device(id));
}

/// Sets the members of `result` that come from the method `pump_status`.
Result<> add_pump_status(const RequestSender& send_request, const PumpSummaries& summaries,
                         const SiteLookup& lookup, Json& result) {
  for (Json first_id = 1; !first_id.is_null();) {
    const Json request{{"method", "pump_status"}, {"pump", result.at("id")}, {"first", first_id}};
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    first_id = page.at("next");
    if (!page.contains("controller_count")) break;
    if (const Json& time = page.at("status_ms");
        !time.is_null() && result.at("status_us").is_null()) {
      result.at("status_us") = encode_optional_time(
          summaries.to_timestamp(std::min(Uptime{time.get<std::int64_t>()}, summaries.uptime)));
    }
    for (const char* name : {"site_list_revision", "alarms", "controller_count"})
      result.at(name) = page.at(name);
    result.at("firmware") = page.value("firmware", Json());
    for (const auto& [name, value_name] : kStatusLists) {
      if (result.at(name).is_null()) result.at(name) = Json::array();
      for (const Json& entry : page.at(name)) {
        Json device = lookup.encode_device(entry.at(0));
        if (!std::string_view(value_name).empty()) device[value_name] = entry.at(1);
        result.at(name).push_back(std::move(device));
      }
    }
  }
  add_silent_valves(lookup, result);
  return {};
}

/// `pump` is null if the asked pump has never heard of `id`.
Json encode_pump_contact(const PumpSummaries& summaries, const SiteLookup& lookup, NodeId id,
                         const PumpSummary* pump) {
  Json result = lookup.encode_device(id);
  result["state"] = pump == nullptr           ? "never_seen"
                    : pump->unreachable_since ? "unreachable"
                    : pump->heard_at          ? "reachable"
                                              : "unknown";
  result["heard_us"] =
      encode_optional_time(pump != nullptr ? summaries.to_timestamp(pump->heard_at) : std::nullopt);
  result["has_current_key"] = pump != nullptr && pump->has_summary ? Json(pump->has_state) : Json();
  for (const char* name :
       {"status_us", "site_list_revision", "alarms", "controller_count", "firmware"})
    result[name] = nullptr;
  for (const auto& [name, value_name] : kStatusLists) result[name] = nullptr;
  return result;
}

}  // namespace

Result<Json> query_farm_status(const RequestSender& send_request, const std::vector<Site>& sites) {
  FIELDMESH_TRY_ASSIGN(const Json revocations, fetch_revocations(send_request));
  FIELDMESH_TRY_ASSIGN(const PumpSummaries summaries,
                       fetch_summaries(send_request, {{"cached", true}}));
  const std::set<NodeId> revoked_ids = revocations.at("revoked");
  std::map<NodeId, const PumpSummary*> pumps;
  for (const PumpSummary& pump : summaries.pumps) pumps[pump.id] = &pump;
  for (const Site& site : sites) {
    if (site.role == Role::kPump && !site.is_spare && !revoked_ids.contains(site.id))
      pumps.try_emplace(site.id);
  }
  const SiteLookup lookup(sites);
  Json entries = Json::array();
  for (const auto& [id, pump] : pumps) {
    Json entry = encode_pump_contact(summaries, lookup, id, pump);
    if (pump != nullptr) FIELDMESH_TRY(add_pump_status(send_request, summaries, lookup, entry));
    entries.push_back(std::move(entry));
  }
  return Json{{"time_us", to_microseconds(summaries.time)},
              {"pump", summaries.pumps.front().id},
              {"epoch", summaries.epoch},
              {"firmware", sum_firmware_counts(entries)},
              {"pumps", std::move(entries)}};
}

Result<Json> search_farm_sites(const RequestSender& send_request, const std::vector<Site>& sites,
                               std::string_view text) {
  const std::wstring query = fold_lookup_name(text);
  if (query.empty()) return make_input_error("the search text is empty");
  FIELDMESH_TRY_ASSIGN(const Json revocations, fetch_revocations(send_request));
  const AssignmentMap assignments = parse_assignments(revocations.at("assignments"));
  std::vector<const Site*> matches;
  std::vector<const Site*> partial_matches;
  for (const Site& site : sites) {
    const std::wstring name = fold_lookup_name(site.name);
    if (name == query || fmt::to_string(site.id) == text) {
      matches.push_back(&site);
    } else if (name.find(query) != std::wstring::npos) {
      partial_matches.push_back(&site);
    }
  }
  matches.insert(matches.end(), partial_matches.begin(), partial_matches.end());

  const SiteLookup lookup(sites);
  Json entries = Json::array();
  for (const Site* site : std::span(matches).first(std::min(matches.size(), kMaxSiteMatchCount))) {
    Json& entry = entries.emplace_back(lookup.encode_device(site->id));
    entry["pump"] = lookup.encode_device(
        site->role == Role::kPump ? site->id : resolve_pump(assignments, site->id, site->pump_id));
  }
  return Json{{"match_count", matches.size()}, {"sites", std::move(entries)}};
}

Result<PumpReachability> query_pump_reachability(const RequestSender& send_request,
                                                 const std::vector<Site>& sites) {
  FIELDMESH_TRY_ASSIGN(const PumpSummaries summaries,
                       fetch_summaries(send_request, {{"cached", true}}));
  std::set<NodeId> ids;
  for (const Site& site : sites) {
    if (site.role == Role::kPump && !site.is_spare) ids.insert(site.id);
  }
  for (const PumpSummary& pump : summaries.pumps) ids.erase(pump.id);
  if (!ids.empty()) {
    FIELDMESH_TRY_ASSIGN(const Json revocations, fetch_revocations(send_request));
    for (const Json& id : revocations.at("revoked")) ids.erase(id.get<NodeId>());
  }
  const bool is_discovered = summaries.uptime > kPumpDiscoveryTime;
  std::set<NodeId> unheard_ids = is_discovered ? std::set<NodeId>{} : std::exchange(ids, {});
  for (const PumpSummary& pump : std::span(summaries.pumps).subspan(1)) {
    if (pump.unreachable_since) {
      ids.insert(pump.id);
    } else if (!pump.heard_at) {
      unheard_ids.insert(pump.id);
    }
  }
  for (const Site& site : sites) {
    if (!site.is_out_of_service) continue;
    ids.erase(site.id);
    unheard_ids.erase(site.id);
  }
  return PumpReachability{
      {ids.begin(), ids.end()}, !unheard_ids.empty(), is_discovered || !sites.empty()};
}

}  // namespace fieldmesh::client
