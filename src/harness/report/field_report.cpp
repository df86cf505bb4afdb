#include "harness/report/field_report.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kFormedPercent = 99;

/// Returns when kFormedPercent of the connected controllers first have a route, or kMaxTime.
ScenarioTime find_formation_time(const Evidence& evidence, std::size_t controller_count) {
  const Field& field = evidence.field;
  if (controller_count == 0) return evidence.run.get_scenario().get_start_time();
  std::vector<std::uint32_t> has_route(field.get_node_count());
  std::size_t routed_count = 0;
  for (const HistoryEvent& event : evidence.events) {
    if (event.type != EventType::kRoute) continue;
    if (field.is_pump(event.node) || !field.is_connected(event.node)) continue;
    routed_count = routed_count + event.value - std::exchange(has_route[event.node], event.value);
    if (routed_count * 100 >= controller_count * kFormedPercent) return event.time;
  }
  return kMaxTime;
}

}  // namespace

Json describe_site(const FieldNode& node) {
  Json site{{"id", node.id},
            {"x_m", round_to_digits(node.position.x_m, 1)},
            {"y_m", round_to_digits(node.position.y_m, 1)},
            {"pump_id", node.pump_id}};
  if (!node.site_name.empty()) site["site"] = node.site_name;
  return site;
}

Json describe_field(const Evidence& evidence) {
  const Field& field = evidence.field;
  std::size_t connected_count = 0;
  std::size_t neighbor_count = 0;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    connected_count += field.is_connected(node);
    neighbor_count += field.get_neighbors(node).size();
  }
  const std::size_t pump_count = field.get_pumps().size();
  const ScenarioTime start_time = evidence.run.get_scenario().get_start_time();
  const ScenarioTime formation_time = find_formation_time(evidence, connected_count - pump_count);
  const double mean_neighbor_count = double(neighbor_count) / field.get_node_count();
  return {{"node_count", field.get_node_count()},
          {"pump_count", pump_count},
          {"connected_node_count", connected_count},
          {"mean_neighbor_count", round_to_digits(mean_neighbor_count, 2)},
          {"formation_s", evidence.get_elapsed_s(start_time, formation_time)},
          {"formed", formation_time != kMaxTime}};
}

Json describe_unreachable_sites(const Field& field) {
  Json sites = Json::array();
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (!field.is_connected(node)) sites.push_back(describe_site(field.get_node(node)));
  }
  return sites;
}

}  // namespace fieldmesh::harness
