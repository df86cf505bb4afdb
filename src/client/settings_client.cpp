#include "client/settings_client.h"

#include "host/text.h"

namespace fieldmesh::client {

Json encode_setting_values(const Settings& settings) {
  Json values = Json::object();
  for (const Setting& entry : settings.entries) {
    if (entry.value) values[std::string(entry.get_name())] = *entry.value;
  }
  return values;
}

Result<Json> request_settings(const RequestSender& send_request, const Json& selection,
                              const std::optional<std::string>& changes) {
  Json request{{"method", changes ? "config_set" : "config_show"}};
  if (changes) request["settings"] = *changes;
  const Json& members = selection.at("valves");
  Json controllers = Json::array();
  std::map<std::string, std::size_t> counts;
  while (controllers.size() < members.size()) {
    std::vector<NodeId> ids;
    for (std::size_t index = controllers.size();
         index < members.size() && ids.size() < kMaxConfigControllerCount; ++index)
      ids.push_back(members[index].at("controller"));
    request["controllers"] = fmt::to_string(fmt::join(ids, ","));
    FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
    for (const Json& status : page.at("controllers")) {
      controllers.push_back(members.at(controllers.size()));
      controllers.back().update(status);
      ++counts[status.at("state")];
    }
  }
  Json result = selection;
  result.erase("valves");
  result["counts"] = counts;
  result["controllers"] = std::move(controllers);
  return result;
}

Reply<Json> select_one_controller(ValveClient& valves, NodeId controller) {
  return valves.check_controller(controller, {{"method", "config_set"}}).map([controller] {
    return Json{{"valves", Json::array({{{"controller", controller}}})}};
  });
}

}  // namespace fieldmesh::client
