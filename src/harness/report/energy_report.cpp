#include "harness/report/energy_report.h"

#include "harness/charge_sampler.h"
#include "harness/report/field_report.h"

namespace fieldmesh::harness {
namespace {

constexpr double kEraseCyclesPerPage = 10'000;
/// The mesh is not yet in its steady state this long after a new key.
constexpr Duration kRotationConvergenceTime = 20s;
/// One segment would show no uncertainty.
constexpr std::size_t kMinSteadySegmentCount = 2;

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

/// By node, in mA. NaN for a pump, for a stolen node, and if nothing was measured.
std::vector<double> get_mean_currents(const Evidence& evidence, std::span<const NodeUsage> usage) {
  const double duration_s = to_seconds(evidence.run.get_scenario().duration);
  std::vector<double> currents(evidence.field.get_node_count(), std::nan(""));
  for (NodeIndex node = 0; node < usage.size(); ++node) {
    if (!is_measured_controller(evidence, node)) continue;
    currents[node] = usage[node].charge_millicoulombs / duration_s;
  }
  return currents;
}

/// The effect of any other step on the load may last for the rest of the run.
bool keeps_steady_state(const Step& step) {
  return (step.has_order() && step.pumps.empty()) || step.action == Action::kSnapshot ||
         (step.action == Action::kSteal && step.attacks.empty());
}

/// Returns the indices of the segments that no cold start, rotation or fault disturbs, or none if
/// they are too few.
std::vector<std::size_t> list_steady_segments(const Evidence& evidence,
                                              std::span<const NodeUsage> usage) {
  const Scenario& scenario = evidence.run.get_scenario();
  const auto& steps = evidence.run.get_steps();
  const auto first_fault = std::ranges::find_if_not(steps, keeps_steady_state);
  const auto has_new_key = [&](ScenarioTime from, ScenarioTime until) {
    const auto first = std::ranges::lower_bound(evidence.events, from, {}, &HistoryEvent::time);
    const auto last = std::ranges::lower_bound(evidence.events, until, {}, &HistoryEvent::time);
    return std::ranges::find(first, last, EventType::kEpoch, &HistoryEvent::type) != last;
  };
  std::vector<std::size_t> indices;
  ScenarioTime end{};
  for (std::size_t index = 0; !usage.empty() && index < usage[0].segment_charges.size(); ++index) {
    const ScenarioTime start = std::exchange(end, end + get_segment_duration(scenario));
    if (first_fault != steps.end() && first_fault->time < end) break;
    if (start < scenario.get_start_time() + kColdStartConvergenceTime) continue;
    if (!has_new_key(start - kRotationConvergenceTime, end)) indices.push_back(index);
  }
  if (indices.size() < kMinSteadySegmentCount) indices.clear();
  return indices;
}

/// The least charge with which a controller receives one reading and sends it on.
double compute_relay_charge_millicoulombs(const Scenario& scenario) {
  const RadioProfile& profile = scenario.mesh.profile;
  const std::size_t frame_bytes =
      kMaxAirFrameBytes - kMaxPayloadBytes + scenario.traffic.reading_bytes;
  const Duration exchange_time = profile.get_airtime(frame_bytes) +
                                 profile.get_airtime(kLinkAckBytes) + 2 * profile.turnaround;
  return radio::RadioUsage{.listen_time = exchange_time, .transmit_time = exchange_time}
      .get_charge_millicoulombs();
}

}  // namespace

double get_battery_life_years(double current_ma) {
  return std::floor(kBatteryCapacityMah / current_ma / kHoursPerYear * 100) / 100;
}

void CurrentRange::add_current(double current_ma) {
  ++count_;
  above_target_count_ += current_ma > kTargetCurrentMa;
  sum_ += current_ma;
  min_ = std::fmin(min_, current_ma);
  max_ = std::fmax(max_, current_ma);
}

Json CurrentRange::describe_battery(const FieldNode& node) const {
  Json site = describe_site(node);
  site.update(
      Json{{"mean_current_ma", round_to_digits(get_mean(), 4)},
           {"battery_life_years", get_battery_life_years(get_mean())},
           {"min_battery_life_years", get_battery_life_years(max_)},
           {"max_battery_life_years", get_battery_life_years(min_)},
           {"under_five_years_share", round_to_digits(double(above_target_count_) / count_, 2)}});
  return site;
}

std::vector<NodeIndex> rank_by_current(
    std::span<const CurrentRange> currents,
    const std::function<bool(const CurrentRange&)>& is_selected) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < currents.size(); ++node) {
    if (is_selected(currents[node])) nodes.push_back(node);
  }
  std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) { return -currents[node].get_mean(); });
  return nodes;
}

std::vector<CurrentRange> get_steady_currents(const Evidence& evidence,
                                              std::span<const NodeUsage> usage) {
  const double segment_s = to_seconds(get_segment_duration(evidence.run.get_scenario()));
  std::vector<CurrentRange> currents(evidence.field.get_node_count());
  for (const std::size_t index : list_steady_segments(evidence, usage)) {
    for (NodeIndex node = 0; node < usage.size(); ++node) {
      if (!is_measured_controller(evidence, node) || evidence.field.get_node(node).is_solar)
        continue;
      currents[node].add_current(usage[node].segment_charges.at(index) / segment_s);
    }
  }
  return currents;
}

Json describe_pumps_with_few_neighbors(const ScenarioRun& run, double idle_current_ma) {
  const Field& field = run.get_field();
  Json pumps = Json::array();
  if (idle_current_ma >= kTargetCurrentMa) return pumps;  // No number of neighbours would help.
  const double current_per_sender_ma = compute_relay_charge_millicoulombs(run.get_scenario()) *
                                       run.get_scenario().traffic.get_readings_per_s();
  for (const NodeIndex pump : field.get_pumps()) {
    const std::span<const NodeIndex> neighbors = field.get_neighbors(pump);
    const auto is_solar = [&](NodeIndex node) { return field.get_node(node).is_solar; };
    if (std::ranges::any_of(neighbors, is_solar)) continue;
    double relay_current_ma = 0;
    for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
      const bool is_relayed = node != pump && field.get_pump(node) == pump &&
                              !std::ranges::binary_search(neighbors, node);
      if (is_relayed) relay_current_ma += current_per_sender_ma;
    }
    const auto required_count = static_cast<std::size_t>(
        std::ceil(relay_current_ma / (kTargetCurrentMa - idle_current_ma)));
    if (neighbors.size() >= required_count) continue;
    Json& entry = pumps.emplace_back(describe_site(field.get_node(pump)));
    entry.erase("pump_id");
    entry["neighbor_count"] = neighbors.size();
    entry["required_neighbor_count"] = required_count;
  }
  return pumps;
}

Json describe_energy(const Evidence& evidence, std::span<const NodeUsage> usage) {
  const std::vector<CurrentRange> steady_currents = get_steady_currents(evidence, usage);
  const auto exceeds_target = [](const CurrentRange& range) {
    return range.get_mean() > kTargetCurrentMa;
  };
  Json sites = Json::array();
  for (const NodeIndex node : rank_by_current(steady_currents, exceeds_target)) {
    sites.push_back(steady_currents[node].describe_battery(evidence.field.get_node(node)));
  }
  const double steady_s = double(list_steady_segments(evidence, usage).size()) *
                          to_seconds(get_segment_duration(evidence.run.get_scenario()));

  std::vector<double> currents = get_mean_currents(evidence, usage);
  const Json near_thief_currents = describe_currents_near_thieves(evidence, currents);
  std::erase_if(currents, [](double current) { return std::isnan(current); });
  const Json distribution = summarize_distribution(std::move(currents));
  // One rotation in a short run costs several times the idle current. Without a steady state, 0
  // still gives a lower bound of the neighbours.
  std::vector<double> steady_means;
  for (const CurrentRange& range : steady_currents) {
    if (!std::isnan(range.get_mean())) steady_means.push_back(range.get_mean());
  }
  const double idle_current_ma = summarize_distribution(std::move(steady_means)).at("p50");
  return {{"mean_current_ma", distribution},
          {"near_thief_current_ma", near_thief_currents},
          {"battery_capacity_mah", kBatteryCapacityMah},
          {"steady_duration_s", steady_s},
          {"under_five_years_count", steady_s > 0 ? Json(sites.size()) : Json()},
          {"under_five_years", sites},
          {"pumps_with_few_neighbors",
           describe_pumps_with_few_neighbors(evidence.run, idle_current_ma)}};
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
