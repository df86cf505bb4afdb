#include "host/standby_map.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "core/epoch/standbys.h"

namespace fieldmesh {

StandbyMap choose_standbys(const std::map<NodeId, std::optional<SitePosition>>& positions) {
  StandbyMap standbys;
  for (const auto& pump : positions) {
    std::vector<NodeId>& ids = standbys[pump.first];
    for (const auto& [id, position] : positions) {
      if (id != pump.first) ids.push_back(id);
    }
    std::ranges::stable_sort(ids, {}, [&](NodeId id) {
      const std::optional<SitePosition>& position = positions.at(id);
      const double distance_m =
          position && pump.second
              ? std::hypot(position->x_m - pump.second->x_m, position->y_m - pump.second->y_m)
              : INFINITY;
      return std::pair(distance_m,
                       std::abs(std::int64_t{to_underlying(id)} - to_underlying(pump.first)));
    });
    ids.resize(std::min(ids.size(), kMaxStandbyCount));
  }
  return standbys;
}

StandbyMap choose_standbys(const std::vector<Site>& sites, const std::set<NodeId>& revoked_ids) {
  std::map<NodeId, std::optional<SitePosition>> positions;
  for (const Site& site : sites) {
    if (site.role == Role::kPump && !site.is_spare && !revoked_ids.contains(site.id))
      positions.emplace(site.id, site.position);
  }
  return choose_standbys(positions);
}

Standbys to_standbys(std::span<const NodeId> ids) {
  return Standbys(ids.first(std::min(ids.size(), kMaxStandbyCount)));
}

std::vector<std::uint32_t> encode_table_words(const AssignmentMap& table,
                                              const StandbyMap& standbys) {
  std::vector<std::uint32_t> words = encode_table_words(table);
  if (standbys.empty()) return words;
  words.insert(words.end(), {to_underlying(kNoNode), 0, to_underlying(kStandbyGroupId),
                             static_cast<std::uint32_t>(standbys.size() * kStandbyEntryWordCount)});
  for (const auto& [pump_id, ids] : standbys) {
    words.push_back(to_underlying(pump_id));
    for (std::size_t index = 0; index < kMaxStandbyCount; ++index)
      words.push_back(to_underlying(index < ids.size() ? ids[index] : kNoNode));
  }
  return words;
}

StandbyMap read_standbys(const StoredOrder& order) {
  StandbyMap standbys;
  const AssignmentGroup group = find_standby_group(order);
  for (std::size_t index = group.begin_index; index < group.end_index;
       index += kStandbyEntryWordCount) {
    const StandbyEntry entry = read_standby_entry(order, index);
    standbys[entry.pump_id] = {entry.standbys.begin(), entry.standbys.end()};
  }
  return standbys;
}

nlohmann::ordered_json encode_standbys(const StandbyMap& standbys) {
  auto json = nlohmann::ordered_json::array();
  for (const auto& [pump_id, ids] : standbys)
    json.push_back({{"pump", pump_id}, {"standbys", ids}});
  return json;
}

StandbyMap parse_standbys(const nlohmann::ordered_json& json) {
  StandbyMap standbys;
  for (const auto& entry : json)
    standbys[entry.at("pump").get<NodeId>()] = entry.at("standbys").get<std::vector<NodeId>>();
  return standbys;
}

}  // namespace fieldmesh
