#include "harness/check/evidence.h"

namespace fieldmesh::harness {

Evidence::Evidence(const ScenarioRun& scenario_run, ScenarioTime end, Duration read_lag)
    : run(scenario_run),
      field(run.get_field()),
      events(run.get_history().get_events()),
      end_time(end),
      max_read_lag(read_lag),
      truth(run),
      keys(run),
      messages(build_message_table(field, run.get_history(), truth)) {}

ScenarioTime Evidence::find_hold_time(const Phase& phase, const SignedOrder& order,
                                      NodeIndex node) const {
  if (!phase.is_active(node)) return kMaxTime;
  const ScenarioTime time = keys.find_time(node, phase.start, [&](const KeyEntry& entry) {
    return entry.time > phase.end || keys.includes_order(entry.held, order);
  });
  return time < phase.end || time == phase.start ? time : kMaxTime;
}

std::vector<ScenarioTime> Evidence::find_hold_times(const Phase& phase,
                                                    const SignedOrder& order) const {
  std::vector<ScenarioTime> times(field.get_node_count(), kMaxTime);
  for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
    if (!phase.is_active(node)) continue;
    ScenarioTime& time = times[phase.components[node]];
    if (time > phase.start) time = std::min(time, find_hold_time(phase, order, node));
  }
  return times;
}

bool Evidence::may_see_move(const MessageRecord& command, ScenarioTime time) const {
  const ObservedState held = keys.get_entry(command.source, command.send_time).held;
  return std::ranges::any_of(run.get_steps(), [&](const Step& step) {
    return !step.pumps.empty() && step.table_increment >= held.table_increment &&
           step.time <= time && step.pumps[command.destination] != command.source;
  });
}

}  // namespace fieldmesh::harness
