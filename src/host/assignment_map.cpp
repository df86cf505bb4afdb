#include "host/assignment_map.h"

#include <nlohmann/json.hpp>

namespace fieldmesh {

NodeId resolve_pump(const AssignmentMap& table, NodeId controller, NodeId provisioned_pump) {
  return follow_assignments(controller, provisioned_pump, [&](NodeId id) {
    const auto entry = table.find(id);
    return entry == table.end() ? std::nullopt : std::optional(entry->second);
  });
}

std::vector<std::uint32_t> encode_table_words(const AssignmentMap& table) {
  std::map<NodeId, std::vector<std::uint32_t>> groups;
  for (const auto& [id, pump] : table) groups[pump].push_back(to_underlying(id));
  std::vector<std::uint32_t> words;
  for (const auto& [pump, ids] : groups) {
    words.push_back(to_underlying(pump));
    words.push_back(static_cast<std::uint32_t>(ids.size()));
    words.insert(words.end(), ids.begin(), ids.end());
  }
  return words;
}

AssignmentMap read_assignments(const StoredOrder& order) {
  AssignmentMap table;
  for (auto group = order.read_group(order.get_id_count()); group;
       group = order.read_group(group->end_index)) {
    for (std::size_t index = group->begin_index; index < group->end_index; ++index) {
      table.emplace(decode_id(order.read_id(index)), group->pump_id);
    }
  }
  return table;
}

nlohmann::ordered_json encode_assignments(const AssignmentMap& table) {
  auto json = nlohmann::ordered_json::array();
  for (const auto& [id, pump] : table) json.push_back({{"id", id}, {"pump", pump}});
  return json;
}

AssignmentMap parse_assignments(const nlohmann::ordered_json& json) {
  AssignmentMap table;
  for (const auto& entry : json) table[entry.at("id").get<NodeId>()] = entry.at("pump");
  return table;
}

}  // namespace fieldmesh
