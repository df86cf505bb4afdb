#include "harness/lifetime/projection.h"

#include "harness/graph.h"
#include "harness/report/energy_report.h"

namespace fieldmesh::harness {
namespace {

/// No battery loses more than this share of its capacity between two measurements, so that routing
/// can react to the remaining charge.
constexpr double kMaxChargePerStep = 0.2;
constexpr std::size_t kLossPercent = 1;

/// Advances `years` by one step, and appends the nodes that the step depletes.
void extrapolate_charges(std::span<FieldNode> nodes, std::span<const double> currents_ma,
                         double& years, std::vector<Depletion>& depletions) {
  std::vector<double> rates(nodes.size());  // Shares of the capacity per year.
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    if (!nodes[node].has_battery() || nodes[node].remaining_charge_fraction == 0) continue;
    rates[node] = currents_ma[node] * kHoursPerYear / kBatteryCapacityMah;
  }
  const double max_rate = std::ranges::max(rates);
  const double step_years = max_rate > 0 ? kMaxChargePerStep / max_rate : INFINITY;
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    if (rates[node] == 0) continue;
    double& charge = nodes[node].remaining_charge_fraction;
    const double life_years = charge / rates[node];
    // A node stops relaying at the step boundary nearest to its depletion, so the errors cancel.
    const bool is_depleted = life_years < 1.5 * step_years;
    charge = is_depleted ? 0 : charge - rates[node] * step_years;
    if (is_depleted) depletions.push_back({years + life_years, node});
  }
  years += step_years;
  std::ranges::stable_sort(depletions, {}, &Depletion::years);
}

std::size_t count_connected_controllers(const Field& field, std::span<const Depletion> depletions) {
  std::vector<bool> is_depleted(field.get_node_count());
  for (const Depletion& depletion : depletions) is_depleted[depletion.node] = true;
  const std::vector<NodeIndex> components =
      label_components(field, [&](NodeIndex first, NodeIndex second) {
        return !is_depleted[first] && !is_depleted[second];
      });
  std::size_t count = 0;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    count += !field.is_pump(node) && components[node] == components[field.get_pump(node)];
  }
  return count;
}

std::optional<double> find_loss_years(const Field& field, std::span<const Depletion> depletions) {
  const std::size_t initial_count = count_connected_controllers(field, {});
  const auto loss = std::ranges::partition_point(depletions, [&](const Depletion& last) {
    const std::size_t lost_count =
        initial_count - count_connected_controllers(field, {depletions.data(), &last + 1});
    return lost_count * 100 < initial_count * kLossPercent;
  });
  return loss == depletions.end() ? std::nullopt : std::optional(loss->years);
}

}  // namespace

Projection project_lifetime(const Field& field, std::span<const NodeIndex> new_panels,
                            double horizon_years, const CurrentMeter& measure_currents) {
  std::vector<FieldNode> nodes = field.get_nodes();
  for (const NodeIndex node : new_panels) nodes[node].is_solar = true;
  Projection projection;
  double end_years = horizon_years;
  double years = 0;
  while (years < end_years) {
    extrapolate_charges(nodes, measure_currents(nodes, years), years, projection.depletions);
    ++projection.measurement_count;
    end_years =
        std::min(end_years, find_loss_years(field, projection.depletions).value_or(end_years));
  }
  if (end_years < horizon_years) projection.loss_years = end_years;
  std::erase_if(projection.depletions,
                [&](const Depletion& entry) { return entry.years > end_years; });
  return projection;
}

}  // namespace fieldmesh::harness
