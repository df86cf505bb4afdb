#include "client/valve_client.h"

#include <map>
#include <sstream>
#include <utility>

#include "client/request.h"
#include "client/revocations.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

/// Leaves room for a separator and a controller's id.
constexpr std::size_t kMaxGroupRequestIdBytes = 119;
/// No command has this id, so a status with it lists none.
constexpr const char* kUnusedMessageId = "0000000000000000-0";

struct RemainingPump {
  std::string site;
  std::set<NodeId> controllers;
};
using RemainingPumps = std::map<NodeId, RemainingPump>;

Json make_group_result(const Json& block, const RemainingPumps& remaining,
                       const std::set<NodeId>& unlisted_ids, bool has_site_list) {
  Json pumps = Json::array();
  for (const auto& [id, pump] : remaining) {
    pumps.push_back({{"pump", id}, {"site", pump.site}, {"controllers", pump.controllers}});
  }
  return {{"block", block},
          {"counts", nullptr},
          {"valves", Json::array()},
          {"remaining_pumps", pumps},
          {"unlisted_controllers", unlisted_ids},
          {"has_site_list", has_site_list && unlisted_ids.empty()}};
}

void count_valves(Json& result) {
  std::map<std::string, std::size_t> counts;
  for (const Json& valve : result.at("valves")) {
    if (valve.contains("error")) {
      ++counts["error"];
    } else {
      ++counts[valve.contains("command") ? valve["command"].at("state")
                                         : valve["valve_state"].at("position")];
    }
  }
  for (const Json& pump : result.value("remaining_pumps", Json::array())) {
    counts["remaining"] += pump.at("controllers").size();
  }
  if (const std::size_t count = result.value("unlisted_controllers", Json()).size(); count > 0)
    counts["unlisted"] = count;
  result["counts"] = counts;
}

/// Of two pumps' entries for one valve, the one with the higher rank describes it.
std::pair<bool, bool> rank_valve(const Json& valve) {
  const bool is_open =
      valve.contains("valve_state") && valve["valve_state"].at("position") == "open";
  return {is_applied(valve) || is_open, !valve.contains("assigned_pump")};
}

}  // namespace

bool contains_pump(const std::vector<Site>& sites, NodeId pump_id) {
  return std::ranges::any_of(sites, [pump_id](const Site& site) {
    return site.role == Role::kPump &&
           (site.id == pump_id || std::ranges::count(site.replaced_ids, pump_id) > 0);
  });
}

// The ASCII unit separator keeps these ids apart from those that clients give to single commands.
std::string make_member_request_id(std::string_view group_id, NodeId controller) {
  return fmt::format("{}\x1f{}", group_id, controller);
}

Json merge_group_results(const std::vector<Json>& results) {
  std::map<NodeId, const Json*> valves;
  std::set<NodeId> covered_ids;
  std::set<NodeId> unlisted_ids;
  std::vector<std::string> tokens;
  bool has_site_list = false;
  for (const Json& result : results) {
    if (const Json token = result.value("version_token", Json()); !token.is_null())
      tokens.push_back(token);
    unlisted_ids.merge(result.at("unlisted_controllers").get<std::set<NodeId>>());
    has_site_list = has_site_list || result.at("has_site_list").get<bool>();
    for (const Json& valve : result.at("valves")) {
      const NodeId id = valve.at("controller");
      const Json*& entry = valves[id];
      if (entry == nullptr || rank_valve(valve) > rank_valve(*entry)) entry = &valve;
      if (is_applied(valve) || !valve.contains("assigned_pump")) covered_ids.insert(id);
    }
  }
  RemainingPumps remaining;
  for (const Json& result : results) {
    for (const Json& pump : result.at("remaining_pumps")) {
      for (const NodeId id : pump.at("controllers").get<std::vector<NodeId>>()) {
        if (covered_ids.contains(id)) continue;
        RemainingPump& entry = remaining[pump.at("pump").get<NodeId>()];
        entry.site = pump.at("site");
        entry.controllers.insert(id);
      }
    }
  }
  Json merged =
      make_group_result(results.front().at("block"), remaining, unlisted_ids, has_site_list);
  for (const auto& [id, valve] : valves) merged["valves"].push_back(*valve);
  if (!tokens.empty()) merged["version_token"] = fmt::to_string(fmt::join(tokens, ","));
  count_valves(merged);
  return merged;
}

bool is_applied(const Json& valve) {
  return valve.contains("command") && valve["command"].at("state") == "applied";
}

bool is_pending(const Json& command) {
  return command.at("state") == "queued" || command.at("state") == "stored";
}

Reply<void> ValveClient::check_controller(NodeId controller, const Json& request) {
  const auto site = std::ranges::find(sites_, controller, &Site::id);
  if (site != sites_.end() && site->pump_id == pump_id_) return {};
  const bool is_status = request.at("method") == "valve_status";
  if (is_status && sites_.empty()) return {};
  FIELDMESH_TRY_ASSIGN(const std::set<NodeId> own_ids,
                       list_own_controllers(/*has_standby_ids=*/true));
  if (own_ids.contains(controller) || (is_status && has_history(controller)) || is_retry(request))
    return {};
  return tl::unexpected(
      describe_foreign_controller(controller, site == sites_.end() ? nullptr : &*site));
}

Reply<void> ValveClient::add_default_version(Json& request) {
  if (request.at("method") != "valve_open" || request.contains("if_version")) return {};
  Json token;
  if (request.contains("controller")) {
    const Json query{{"method", "valve_status"},
                     {"controller", request.at("controller")},
                     {"message_id", kUnusedMessageId}};
    FIELDMESH_TRY_ASSIGN(Json status,
                         client_.call_method<Json>(timeout_, &NodeClient::send_request, query));
    token = status.at("valve_state")["version_token"];
  } else {
    FIELDMESH_TRY_ASSIGN(token, read_group_token());
  }
  if (!token.is_null()) request["if_version"] = token;
  return {};
}

// A group's token is a list of PUMP=TOKEN, with commas in between.
Reply<Json> ValveClient::read_group_token() {
  const auto reply = client_.call_method<Json>(timeout_, &NodeClient::send_request,
                                               Json{{"method", "version_token"}});
  if (!reply) return reply.error().code == kBadRequest ? Json() : reply;
  return Json(fmt::format("{}={}", pump_id_, reply->at("version_token").get<std::string>()));
}

Reply<Json> ValveClient::make_member_request(Json request) const {
  const auto reject_request = [](std::string message) {
    return tl::unexpected(RequestError{kBadRequest, std::move(message)});
  };
  if (const std::size_t size = request.value("request_id", "-").size();
      size == 0 || size > kMaxGroupRequestIdBytes) {
    return reject_request(
        fmt::format("the request id of a group must have 1 to {} bytes", kMaxGroupRequestIdBytes));
  }
  if (request.contains("message_id")) return reject_request("a group takes no message_id");
  if (request.at("method") == "valve_status") request["message_id"] = kUnusedMessageId;
  if (!request.contains("if_version")) return request;
  if (request.at("method") != "valve_open")
    return reject_request("a close of a group takes no if_version");
  const std::string prefix = fmt::format("{}=", pump_id_);
  std::istringstream entries(request.at("if_version").get<std::string>());
  for (std::string entry; std::getline(entries, entry, ',');) {
    if (!entry.starts_with(prefix)) continue;
    request["if_version"] = entry.substr(prefix.size());
    return request;
  }
  return reject_request(fmt::format(
      "if_version must be the version_token of a group's status that includes pump {}", pump_id_));
}

Reply<Json> ValveClient::send_to_group(const ValveGroup& group, const Json& request) {
  FIELDMESH_TRY_ASSIGN(const Json member_request, make_member_request(request));
  const std::string request_id = request.value("request_id", "");
  FIELDMESH_TRY_ASSIGN(Json result, select_valves(group, request.at("method") == "valve_open"));
  // The token precedes the states, so that it covers no command that they do not show.
  if (request.at("method") == "valve_status") {
    FIELDMESH_TRY_ASSIGN(result["version_token"], read_group_token());
  }
  Json valves = std::exchange(result.at("valves"), Json::array());
  std::vector<Json> requests;
  for (const Json& valve : valves) {
    const NodeId controller = valve.at("controller");
    requests.emplace_back(member_request)["controller"] = controller;
    if (!request_id.empty())
      requests.back()["request_id"] = make_member_request_id(request_id, controller);
  }

  std::vector<Reply<Json>> replies = client_.send_requests(timeout_, requests);
  const auto is_outdated = [](const Reply<Json>& reply) {
    return !reply && (reply.error().code == kSuperseded || reply.error().code == kVersionConflict);
  };
  if (!replies.empty() && std::ranges::all_of(replies, is_outdated)) return replies.front();
  auto next_reply = replies.begin();
  for (Json& valve : valves) {
    Reply<Json>& reply = *next_reply++;
    if (reply && reply->contains("valve_state")) {
      valve["valve_state"] = std::move(reply->at("valve_state"));
      if (reply->contains("duplicate")) valve["duplicate"] = true;
    } else if (reply) {
      valve["command"] = *std::move(reply);
    } else if (reply.error().code == "bad_request") {
      return reply;  // The parameters are the same for every valve.
    } else if (reply.error().code == "destination_revoked") {
      if (!group) continue;
      reply.error().message +=
          "; replace the device, or retire its site: delete its row, provision the roster and "
          "copy sites.json";
      valve["error"] = reply.error();
    } else {
      valve["error"] = reply.error();
    }
    result["valves"].push_back(std::move(valve));
  }
  count_valves(result);
  return result;
}

Reply<void> ValveClient::update_outcomes(Json& result) {
  std::vector<Json*> commands;
  std::vector<Json> requests;
  for (Json& valve : result.at("valves")) {
    if (!valve.contains("command") || !is_pending(valve["command"])) continue;
    commands.push_back(&valve["command"]);
    requests.push_back({{"method", "valve_status"},
                        {"controller", valve.at("controller")},
                        {"message_id", commands.back()->at("message_id")}});
  }
  std::vector<Reply<Json>> replies = client_.send_requests(timeout_, requests);
  Reply<void> outcome;
  for (std::size_t index = 0; outcome && index < replies.size(); ++index) {
    // update() keeps the fields that only the first reply has, such as `duplicate`.
    outcome = replies[index].map(
        [&](const Json& status) { commands[index]->update(status.at("commands").at(0)); });
  }
  count_valves(result);
  return outcome;
}

NodeId ValveClient::find_pump(const Site& site) const {
  return site.role == Role::kPump ? kNoNode : resolve_pump(assignments_, site.id, site.pump_id);
}

Reply<std::set<NodeId>> ValveClient::list_own_controllers(bool has_standby_ids) {
  const auto send_request = [this](const Json& request) {
    return client_.call_method<Json>(timeout_, &NodeClient::send_request, request);
  };
  FIELDMESH_TRY_ASSIGN(const Json state, fetch_revocations(send_request));
  assignments_ = parse_assignments(state.at("assignments"));
  revoked_ids_ = state.at("revoked").get<std::set<NodeId>>();
  const Json request{{"method", "controllers"}, {"standby", has_standby_ids}};
  FIELDMESH_TRY_ASSIGN(std::set<NodeId> ids, read_controller_pages(request));
  for (const Site& site : sites_) {
    if (find_pump(site) == pump_id_ && !site.is_spare) ids.insert(site.id);
  }
  return ids;
}

Reply<std::map<NodeId, NodeId>> ValveClient::list_foreign_controllers() {
  std::map<NodeId, NodeId> pump_ids;
  for (Json first_id = 1; !first_id.is_null();) {
    const Json request{{"method", "heard_devices"}, {"first", first_id}};
    FIELDMESH_TRY_ASSIGN(const Json page,
                         client_.call_method<Json>(timeout_, &NodeClient::send_request, request));
    for (const Json& device : page.at("devices")) {
      if (!device.at(1).is_null() && device.at(1).get<NodeId>() != pump_id_)
        pump_ids.emplace(device.at(0), device.at(1));
    }
    first_id = page.at("next");
  }
  return pump_ids;
}

bool ValveClient::is_retry(const Json& request) {
  if (!request.contains("request_id")) return false;
  const Json query{{"method", "request_status"}, {"request_id", request.at("request_id")}};
  const auto status = client_.call_method<Json>(timeout_, &NodeClient::send_request, query);
  return status && status->at("stored");
}

bool ValveClient::has_history(NodeId controller) {
  if (revoked_ids_.contains(controller)) return true;
  const Json request{{"method", "valve_status"}, {"controller", controller}};
  const auto status = client_.call_method<Json>(timeout_, &NodeClient::send_request, request);
  return !status || !status->at("commands").empty();
}

Reply<Json> ValveClient::select_valves(const ValveGroup& group, bool is_open) {
  FIELDMESH_TRY_ASSIGN(const auto group_sites, select_group_sites(group, sites_));
  FIELDMESH_TRY_ASSIGN(const std::set<NodeId> own_ids,
                       list_own_controllers(/*has_standby_ids=*/!is_open));
  // These cover an installed spare and an outdated site list. A failure must not prevent a close.
  auto foreign_ids = list_foreign_controllers().value_or(std::map<NodeId, NodeId>{});
  std::set<NodeId> unlisted_ids;
  std::map<NodeId, Json> members;
  if (group) {
    unlisted_ids = find_unlisted_ids(own_ids, foreign_ids);
    unlisted_ids.merge(find_running_spares(own_ids));
    for (const Site* site : group_sites) unlisted_ids.erase(site->id);
  } else {
    for (const NodeId id : own_ids) members[id] = {{"controller", id}, {"site", ""}};
  }
  RemainingPumps remaining;
  for (const Site* site : group_sites) {
    for (const NodeId id : site->replaced_ids) {
      if (is_open || revoked_ids_.contains(id)) continue;
      if (own_ids.contains(id)) {
        members[id] = {{"controller", id}, {"site", site->name}};
      } else if (const auto foreign = foreign_ids.find(id); foreign != foreign_ids.end()) {
        remaining[foreign->second].controllers.insert(id);
      }
    }
    if (is_retired(*site)) continue;
    const bool is_own = own_ids.contains(site->id);
    if (is_own) members[site->id] = {{"controller", site->id}, {"site", site->name}};
    const auto foreign = foreign_ids.extract(site->id);
    // A block's site with a revoked device gets no water, which its own pump reports as an error.
    if (revoked_ids_.contains(site->id) && (!group || site->is_spare)) continue;
    if (site->is_spare) {
      if (foreign && !is_own) remaining[foreign.mapped()].controllers.insert(site->id);
    } else if (const NodeId pump_id = find_pump(*site); pump_id != pump_id_) {
      remaining[pump_id].controllers.insert(site->id);
      if (is_own) members[site->id]["assigned_pump"] = pump_id;
    }
  }
  for (const auto& [id, pump_id] : foreign_ids) {
    if (!group && !own_ids.contains(id) && !revoked_ids_.contains(id))
      remaining[pump_id].controllers.insert(id);
  }
  if (!group && is_open)
    std::erase_if(members,
                  [this](const auto& entry) { return revoked_ids_.contains(entry.first); });
  for (auto& [id, pump] : remaining) {
    const auto site = std::ranges::find(sites_, id, &Site::id);
    if (site != sites_.end()) pump.site = site->name;
  }

  Json result = make_group_result(group ? Json(*group) : Json(), remaining, unlisted_ids,
                                  contains_pump(sites_, pump_id_));
  for (auto& [id, member] : members) result["valves"].push_back(std::move(member));
  return result;
}

Reply<std::set<NodeId>> ValveClient::list_openable_ids() {
  FIELDMESH_TRY_ASSIGN(std::set<NodeId> ids, list_own_controllers(/*has_standby_ids=*/false));
  for (const Site& site : sites_) {
    if (is_retired(site)) ids.erase(site.id);
  }
  return ids;
}

std::set<NodeId> ValveClient::find_unlisted_ids(std::set<NodeId> ids,
                                                const std::map<NodeId, NodeId>& foreign_ids) const {
  for (const auto& [id, pump_id] : foreign_ids) ids.insert(id);
  for (const Site& site : sites_) {
    ids.erase(site.id);
    for (const NodeId id : site.replaced_ids) ids.erase(id);
  }
  for (const NodeId id : revoked_ids_) ids.erase(id);
  return ids;
}

std::set<NodeId> ValveClient::find_running_spares(const std::set<NodeId>& own_ids) {
  std::set<NodeId> ids;
  for (const Site& site : sites_) {
    if (site.is_spare && own_ids.contains(site.id) && !revoked_ids_.contains(site.id))
      ids.insert(site.id);
  }
  if (ids.empty()) return ids;
  // A failure must not prevent a close, so each spare then counts as running.
  if (const auto heard_ids = read_controller_pages(
          {{"method", "controllers"}, {"heard_within_s", kRunningSpareWindow.count()}})) {
    std::erase_if(ids, [&](NodeId id) { return !heard_ids->contains(id); });
  }
  return ids;
}

Reply<std::set<NodeId>> ValveClient::read_controller_pages(Json request) {
  for (std::set<NodeId> ids;; request["after"] = *ids.rbegin()) {
    FIELDMESH_TRY_ASSIGN(const Json page,
                         client_.call_method<Json>(timeout_, &NodeClient::send_request, request));
    if (page.at("controllers").empty()) return ids;
    ids.merge(page.at("controllers").get<std::set<NodeId>>());
  }
}

RequestError ValveClient::describe_foreign_controller(NodeId controller, const Site* site) const {
  return {
      "unknown_controller",
      site != nullptr && site->role == Role::kController
          ? fmt::format(
                "controller {} belongs to pump {}, not to pump {}; if that pump is dead, "
                "the controller chooses one of its standbys after about a minute, and only that "
                "one can close its valve, so try the other standby too; for other commands, "
                "see `fieldmesh move`",
                controller, find_pump(*site), pump_id_)
          : fmt::format("pump {} has never heard from controller {}, and no sites.json assigns it",
                        pump_id_, controller)};
}

}  // namespace fieldmesh::client
