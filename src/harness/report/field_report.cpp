#include "harness/report/field_report.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

constexpr double kBatteryCapacityMah = 19'000;
constexpr double kTargetBatteryLifeYears = 5;
constexpr double kEraseCyclesPerPage = 10'000;
constexpr double kHoursPerYear = 8766;
constexpr std::size_t kFormedPercent = 99;

Json describe_site(const FieldNode& node) {
  Json site{{"id", node.id},
            {"x_m", round_to_digits(node.position.x_m, 1)},
            {"y_m", round_to_digits(node.position.y_m, 1)},
            {"pump_id", node.pump_id}};
  if (!node.site_name.empty()) site["site"] = node.site_name;
  return site;
}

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

bool is_measured_controller(const Evidence& evidence, NodeIndex node) {
  return !evidence.field.is_pump(node) && !evidence.truth.is_ever_stolen(node) &&
         evidence.run.get_scenario().duration > 0s;
}

/// Summarizes `currents` by the distance from the nearest stolen node in the undisturbed field.
Json describe_currents_near_thieves(const Evidence& evidence, const std::vector<double>& currents) {
  std::vector<NodeIndex> thieves;
  for (NodeIndex node = 0; node < currents.size(); ++node) {
    if (evidence.truth.is_ever_stolen(node)) thieves.push_back(node);
  }
  const std::vector<std::uint32_t> hop_counts = count_hops(
      evidence.field, [](NodeIndex, NodeIndex) { return true; }, thieves);
  const auto summarize_at_distance = [&](std::uint32_t min_hop_count, std::uint32_t max_hop_count) {
    std::vector<double> selected;
    for (NodeIndex node = 0; node < currents.size(); ++node) {
      if (hop_counts[node] < min_hop_count || hop_counts[node] > max_hop_count) continue;
      if (!std::isnan(currents[node])) selected.push_back(currents[node]);
    }
    return summarize_distribution(std::move(selected));
  };
  return {{"one_hop", summarize_at_distance(1, 1)},
          {"two_hops", summarize_at_distance(2, 2)},
          {"three_hops", summarize_at_distance(3, 3)},
          {"beyond_three_hops", summarize_at_distance(4, kUnreached - 1)}};
}

}  // namespace

double get_battery_life_years(double current_ma) {
  return std::floor(kBatteryCapacityMah / current_ma / kHoursPerYear * 100) / 100;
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

std::vector<double> get_mean_currents(const Evidence& evidence, std::span<const NodeUsage> usage) {
  const double duration_s = to_seconds(evidence.run.get_scenario().duration);
  std::vector<double> currents(evidence.field.get_node_count(), std::nan(""));
  for (NodeIndex node = 0; node < usage.size(); ++node) {
    if (!is_measured_controller(evidence, node)) continue;
    currents[node] = usage[node].charge_millicoulombs / duration_s;
  }
  return currents;
}

Json describe_energy(const Evidence& evidence, std::span<const NodeUsage> usage) {
  std::vector<double> currents = get_mean_currents(evidence, usage);
  std::vector<NodeIndex> short_lived;
  for (NodeIndex node = 0; node < currents.size(); ++node) {
    const double life_years = get_battery_life_years(currents[node]);
    if (life_years < kTargetBatteryLifeYears) short_lived.push_back(node);
  }
  std::ranges::stable_sort(short_lived, {}, [&](NodeIndex node) { return -currents[node]; });
  Json sites = Json::array();
  for (const NodeIndex node : short_lived) {
    Json& site = sites.emplace_back(describe_site(evidence.field.get_node(node)));
    site["mean_current_ma"] = round_to_digits(currents[node], 4);
    site["battery_life_years"] = get_battery_life_years(currents[node]);
  }
  Json near_thief_currents = describe_currents_near_thieves(evidence, currents);
  std::erase_if(currents, [](double current) { return std::isnan(current); });
  return {{"mean_current_ma", summarize_distribution(std::move(currents))},
          {"near_thief_current_ma", std::move(near_thief_currents)},
          {"battery_capacity_mah", kBatteryCapacityMah},
          {"under_five_years_count", short_lived.size()},
          {"under_five_years", std::move(sites)}};
}

Json describe_flash_wear(const Evidence& evidence, std::span<const NodeUsage> usage) {
  const double years = to_seconds(evidence.run.get_scenario().duration) / 3600 / kHoursPerYear;
  std::vector<double> rates;
  for (NodeIndex node = 0; node < usage.size(); ++node) {
    if (!is_measured_controller(evidence, node) || !usage[node].erases_per_page) continue;
    rates.push_back(*usage[node].erases_per_page / years);
  }
  if (rates.empty()) return nullptr;
  // JSON has null for the infinite life of a flash that is never erased.
  return {{"erases_per_page_per_year", summarize_distribution(rates)},
          {"min_life_years", round_to_digits(kEraseCyclesPerPage / std::ranges::max(rates), 1)}};
}

}  // namespace fieldmesh::harness
