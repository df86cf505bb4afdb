#include "harness/report/update_report.h"

#include <numeric>

#include "harness/charge_sampler.h"
#include "harness/report/radio_report.h"

namespace fieldmesh::harness {
namespace {

constexpr Duration kUpdateBaselineDuration = 30s;
constexpr Duration kMinUpdateBaselineDuration = 5s;
/// The last nodes to store an image go on to offer it.
constexpr Duration kUpdateTailDuration = 10s;

/// The controllers that end the run honest and in one component with a `via` node. If none of those
/// is active then, the pumps stand in for them.
std::vector<NodeIndex> list_eligible_controllers(const Evidence& evidence, const Step& step) {
  const Phase& phase = evidence.truth.get_phase(evidence.end_time);
  std::set<Component> components;
  for (const NodeIndex node : step.via) components.insert(phase.components[node]);
  components.erase(kInactive);
  if (components.empty()) {
    for (const NodeIndex pump : evidence.field.get_pumps())
      components.insert(phase.components[pump]);
  }
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < evidence.field.get_node_count(); ++node) {
    if (!evidence.field.is_pump(node) && phase.is_active(node) &&
        !evidence.truth.is_ever_stolen(node) && components.contains(phase.components[node]))
      nodes.push_back(node);
  }
  return nodes;
}

/// Each node's charge in the segments that overlap `interval`, less its mean in the others. Returns
/// null if there are no others.
Json describe_node_charges(const Evidence& evidence, std::span<const NodeUsage> usage,
                           std::span<const NodeIndex> nodes, TimeInterval interval) {
  const Duration segment = get_segment_duration(evidence.run.get_scenario());
  const std::ptrdiff_t begin = std::max(interval.from, ScenarioTime{}) / segment;
  const std::ptrdiff_t end = interval.until / segment + 1;
  std::vector<double> charges;
  for (const NodeIndex node : nodes) {
    if (node >= usage.size()) return nullptr;
    const std::vector<double>& segments = usage[node].segment_charges;
    if (std::ssize(segments) <= end) return nullptr;
    const double baseline = std::accumulate(segments.begin() + end, segments.end(), 0.0) /
                            static_cast<double>(std::ssize(segments) - end);
    charges.push_back(std::accumulate(segments.begin() + begin, segments.begin() + end, 0.0) -
                      baseline * static_cast<double>(end - begin));
  }
  return summarize_distribution(std::move(charges));
}

/// The cold start inflates the rate before an early event, so the rate afterwards counts too.
/// Returns null if the traffic lasts long enough on neither side of `interval`.
Json describe_mean_charge(const Evidence& evidence, const Measurements& measurements,
                          std::size_t node_count, TimeInterval interval) {
  const ScenarioTime traffic_end =
      std::min<ScenarioTime>(evidence.run.get_scenario().duration, evidence.end_time);
  const ScenarioTime from = std::max(interval.from - kUpdateBaselineDuration, ScenarioTime{});
  std::optional<double> charge;
  for (const TimeInterval baseline :
       {TimeInterval{from, interval.from}, TimeInterval{interval.until, traffic_end}}) {
    if (baseline.until - baseline.from < kMinUpdateBaselineDuration) continue;
    charge = std::max(
        charge.value_or(0),
        measure_rotation_cost(measurements.radio_samples, baseline, interval).charge_millicoulombs);
  }
  if (!charge || node_count == 0) return nullptr;
  return round_to_digits(*charge / static_cast<double>(node_count), 3);
}

Json describe_update(const Evidence& evidence, const Measurements& measurements, const Step& step) {
  std::vector<ScenarioTime> staged_times(evidence.field.get_node_count(), kMaxTime);
  for (const auto& [node, serial, time] : measurements.stored_images) {
    if (serial == step.update.manifest.serial)
      staged_times[node] = std::min(staged_times[node], time);
  }
  const std::vector<NodeIndex> nodes = list_eligible_controllers(evidence, step);
  std::vector<double> staged_s;
  std::size_t staged_count = 0;
  ScenarioTime last_time = step.time;
  for (const NodeIndex node : nodes) {
    staged_s.push_back(evidence.get_elapsed_s(step.time, staged_times[node]));
    staged_count += staged_times[node] != kMaxTime ? 1 : 0;
    last_time = std::max(last_time, std::min(staged_times[node], evidence.end_time));
  }
  const TimeInterval interval{step.time,
                              std::min(last_time + kUpdateTailDuration, evidence.end_time)};
  const auto last_node =
      std::ranges::max_element(nodes, {}, [&](NodeIndex node) { return staged_times[node]; });
  return {
      {"at_s", to_seconds(step.time)},
      {"size_kib", step.image_bytes / 1024},
      {"eligible_count", nodes.size()},
      {"staged_count", staged_count},
      {"last_node", last_node != nodes.end() ? Json(evidence.field.get_id(*last_node)) : Json()},
      {"staged_s", summarize_distribution(std::move(staged_s))},
      {"charge_mc_per_node", describe_mean_charge(evidence, measurements, nodes.size(), interval)},
      {"node_charge_mc", describe_node_charges(evidence, measurements.usage, nodes, interval)}};
}

}  // namespace

Json describe_updates(const Evidence& evidence, const Measurements& measurements) {
  Json updates = Json::array();
  for (const Step& step : evidence.run.get_steps()) {
    if (step.action == Action::kUpdate)
      updates.push_back(describe_update(evidence, measurements, step));
  }
  return updates;
}

}  // namespace fieldmesh::harness
