#include "client/valve_client.h"

#include <map>
#include <utility>
#include "client/revocations.h"

#include "host/text.h"

namespace fieldmesh::client {
namespace {

/// Leaves room for a slash and a controller's id.
constexpr std::size_t kMaxGroupRequestIdBytes = 119;
constexpr std::size_t kMaxSuggestedBlockCount = 20;

RequestError describe_unknown_block(const std::string& block, const std::vector<Site>& sites) {
  std::set<std::string> names;
  for (const Site& site : sites) {
    if (!site.block.empty() && names.size() < kMaxSuggestedBlockCount) names.insert(site.block);
  }
  return {"unknown_block",
          fmt::format("the site list has no block {:?}; {}", block,
                      names.empty()
                          ? "add a block column to the roster, provision it and copy sites.json"
                          : fmt::format("its blocks include {}", fmt::join(names, ", ")))};
}

struct RemainingPump {
  std::string site;
  std::set<NodeId> controllers;
};
using RemainingPumps = std::map<NodeId, RemainingPump>;

Json make_group_result(const Json& block, const RemainingPumps& remaining) {
  Json pumps = Json::array();
  for (const auto& [id, pump] : remaining) {
    pumps.push_back({{"pump", id}, {"site", pump.site}, {"controllers", pump.controllers}});
  }
  return {
      {"block", block}, {"counts", nullptr}, {"valves", Json::array()}, {"remaining_pumps", pumps}};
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
  result["counts"] = counts;
}

}  // namespace

Json merge_group_results(const std::vector<Json>& results) {
  std::multimap<NodeId, const Json*> valves;
  for (const Json& result : results) {
    for (const Json& valve : result.at("valves")) {
      valves.emplace(valve.at("controller").get<NodeId>(), &valve);
    }
  }
  RemainingPumps remaining;
  for (const Json& result : results) {
    for (const Json& pump : result.at("remaining_pumps")) {
      for (const NodeId id : pump.at("controllers").get<std::vector<NodeId>>()) {
        if (valves.contains(id)) continue;
        RemainingPump& entry = remaining[pump.at("pump").get<NodeId>()];
        entry.site = pump.at("site");
        entry.controllers.insert(id);
      }
    }
  }
  Json merged = make_group_result(results.front().at("block"), remaining);
  for (const auto& [id, valve] : valves) merged["valves"].push_back(*valve);
  count_valves(merged);
  return merged;
}

bool is_pending(const Json& command) {
  return command.at("state") == "queued" || command.at("state") == "stored";
}

Reply<void> ValveClient::check_controller(NodeId controller, const Json& request) {
  const auto site = std::ranges::find(sites_, controller, &Site::id);
  if (site != sites_.end() && site->pump_id == pump_id_) return {};
  if (site == sites_.end() && request.at("method") == "valve_status") return {};
  FIELDMESH_TRY_ASSIGN(const std::set<NodeId> own_ids, list_own_controllers());
  if (own_ids.contains(controller)) return {};
  return tl::unexpected(
      describe_foreign_controller(controller, site == sites_.end() ? nullptr : &*site));
}

Reply<Json> ValveClient::send_to_group(const ValveGroup& group, const Json& request) {
  const std::string request_id = request.value("request_id", "");
  if (request.contains("request_id") &&
      (request_id.empty() || request_id.size() > kMaxGroupRequestIdBytes)) {
    return tl::unexpected(RequestError{
        "bad_request",
        fmt::format("the request id of a group must have 1 to {} bytes", kMaxGroupRequestIdBytes)});
  }
  FIELDMESH_TRY_ASSIGN(Json result, select_valves(group));
  Json valves = std::exchange(result.at("valves"), Json::array());
  std::vector<Json> requests;
  for (const Json& valve : valves) {
    const NodeId controller = valve.at("controller");
    requests.emplace_back(request)["controller"] = controller;
    if (!request_id.empty())
      requests.back()["request_id"] = fmt::format("{}/{}", request_id, controller);
  }

  std::vector<Reply<Json>> replies = client_.send_requests(timeout_, requests);
  auto next_reply = replies.begin();
  for (Json& valve : valves) {
    Reply<Json>& reply = *next_reply++;
    if (reply && reply->contains("valve_state")) {
      valve["valve_state"] = std::move(reply->at("valve_state"));
    } else if (reply) {
      valve["command"] = *std::move(reply);
    } else if (reply.error().code == "bad_request") {
      return reply;  // The parameters are the same for every valve.
    } else if (!group && reply.error().code == "destination_revoked") {
      continue;
    } else {
      valve["error"] = reply.error();
    }
    result["valves"].push_back(std::move(valve));
  }
  count_valves(result);
  return result;
}

Reply<std::size_t> ValveClient::update_outcomes(Json& result) {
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
  Reply<std::size_t> pending_count = 0;
  for (std::size_t index = 0; pending_count && index < replies.size(); ++index) {
    pending_count = replies[index].map([&](const Json& status) {
      *commands[index] = status.at("commands").at(0);
      return *pending_count + (is_pending(*commands[index]) ? 1 : 0);
    });
  }
  count_valves(result);
  return pending_count;
}

NodeId ValveClient::find_pump(const Site& site) const {
  return site.role == Role::kPump ? kNoNode : resolve_pump(assignments_, site.id, site.pump_id);
}

Reply<std::set<NodeId>> ValveClient::list_own_controllers() {
  const auto send_request = [this](const Json& request) {
    return client_.call_method<Json>(timeout_, &NodeClient::send_request, request);
  };
  FIELDMESH_TRY_ASSIGN(const Json state, fetch_revocations(send_request));
  assignments_ = parse_assignments(state.at("assignments"));
  revoked_ids_ = state.at("revoked").get<std::set<NodeId>>();
  std::set<NodeId> ids;
  for (Json request{{"method", "controllers"}};; request["after"] = *ids.rbegin()) {
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    if (page.at("controllers").empty()) break;
    ids.merge(page.at("controllers").get<std::set<NodeId>>());
  }
  for (const Site& site : sites_) {
    if (find_pump(site) == pump_id_ && !site.is_spare) ids.insert(site.id);
  }
  return ids;
}

Reply<Json> ValveClient::select_valves(const ValveGroup& group) {
  FIELDMESH_TRY_ASSIGN(const std::set<NodeId> own_ids, list_own_controllers());
  std::map<NodeId, const Site*> members;
  if (!group) {
    for (const NodeId id : own_ids) members[id] = nullptr;
  }
  const auto block_key = fold_name(group.value_or(""));
  RemainingPumps remaining;
  bool is_known_block = false;
  for (const Site& site : sites_) {
    if (site.role != Role::kController) continue;
    if (group && (site.block.empty() || fold_name(site.block) != block_key)) continue;
    is_known_block = true;
    if (own_ids.contains(site.id)) {
      members[site.id] = &site;
    } else if (!site.is_spare && !revoked_ids_.contains(site.id)) {
      remaining[find_pump(site)].controllers.insert(site.id);
    }
  }
  if (group && !is_known_block) return tl::unexpected(describe_unknown_block(*group, sites_));
  for (auto& [id, pump] : remaining) {
    const auto site = std::ranges::find(sites_, id, &Site::id);
    if (site != sites_.end()) pump.site = site->name;
  }

  Json result = make_group_result(group ? Json(*group) : Json(), remaining);
  for (const auto& [id, site] : members) {
    result["valves"].push_back({{"controller", id}, {"site", site ? site->name : ""}});
  }
  return result;
}

RequestError ValveClient::describe_foreign_controller(NodeId controller, const Site* site) const {
  return {
      "unknown_controller",
      site != nullptr && site->role == Role::kController
          ? fmt::format("controller {} belongs to pump {}, not to pump {}; if that pump is dead, "
                        "see `fieldmesh move`",
                        controller, find_pump(*site), pump_id_)
          : fmt::format("pump {} has never heard from controller {}, and no sites.json assigns it",
                        pump_id_, controller)};
}

}  // namespace fieldmesh::client
