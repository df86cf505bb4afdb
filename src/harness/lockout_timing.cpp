#include "harness/lockout_timing.h"

namespace fieldmesh::harness {
namespace {

/// Returns when `pump` was stolen, or stopped for the rest of the run, or else kMaxTime.
ScenarioTime find_pump_end_time(const ScenarioRun& run, NodeIndex pump) {
  ScenarioTime end_time = kMaxTime;
  for (const Step& step : run.get_steps()) {
    if (!std::ranges::binary_search(step.nodes, pump)) continue;
    if (step.action == Action::kSteal) return std::min(end_time, step.time);
    if (step.action == Action::kKill) end_time = std::min(end_time, step.time);
    if (step.action == Action::kRestart) end_time = kMaxTime;
  }
  return end_time;
}

}  // namespace

bool starts_lockout_query(const Step& step) {
  return step.has_order() || step.action == Action::kHeal;
}

std::vector<Site> list_field_sites(const Field& field) {
  std::vector<Site> sites(field.get_node_count());
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    sites[node].id = field.get_id(node);
    if (field.is_pump(node)) {
      sites[node].role = Role::kPump;
    } else {
      sites[node].pump_id = field.get_id(field.get_pump(node));
    }
  }
  return sites;
}

std::map<NodeId, NodeId> list_field_pumps(const Field& field) {
  std::map<NodeId, NodeId> pump_ids;
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (!field.is_pump(node)) pump_ids[field.get_id(node)] = field.get_id(field.get_pump(node));
  }
  return pump_ids;
}

client::LockoutQuery make_lockout_query(const ScenarioRun& run) {
  std::set<NodeId> ids;
  // The steps count the history as rotations, and omit its ids.
  std::uint32_t rotation_count = run.get_past_revocations().get_epoch();
  std::uint32_t table_increment = 0;
  for (const Step& step : run.get_steps()) {
    if (step.via.empty()) continue;
    ids.insert(step.order.ids.begin(), step.order.ids.end());
    rotation_count = std::max(rotation_count, step.order.rotation_count);
    table_increment = std::max(table_increment, step.table_increment);
  }
  const auto revoked_count = static_cast<std::uint32_t>(ids.size());
  return {.min_epoch = Epoch{revoked_count + rotation_count + table_increment}};
}

Duration get_lockout_poll_interval(Duration query_age) {
  return std::max<Duration>(20ms, query_age / 100);
}

ScenarioTime find_lockout_time(const ScenarioRun& run, const Step& step,
                               std::span<const LockoutAnswer> answers) {
  ScenarioTime last_time = step.time;
  for (const NodeIndex pump : run.get_field().get_pumps()) {
    ScenarioTime time = find_pump_end_time(run, pump);
    for (const LockoutAnswer& answer : answers) {
      if (answer.step == &step && answer.pump == pump) time = std::min(time, answer.time);
    }
    last_time = std::max(last_time, time);
  }
  return last_time;
}

}  // namespace fieldmesh::harness
