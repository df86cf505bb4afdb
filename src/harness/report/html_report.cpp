#include "harness/report/html_report.h"

#include <algorithm>

#include "harness/report/energy_report.h"

namespace fieldmesh::harness {
namespace {

constexpr std::string_view kDataPlaceholder = "{{data}}";

double round_to_milliseconds(ScenarioTime time) { return round_to_digits(to_seconds(time), 3); }

/// Returns, by node, the steps that kill or restart it.
std::vector<std::vector<const Step*>> list_power_steps(const Evidence& evidence) {
  std::vector<std::vector<const Step*>> steps(evidence.field.get_node_count());
  for (const Step& step : evidence.run.get_steps()) {
    if (step.action != Action::kKill && step.action != Action::kRestart) continue;
    for (const NodeIndex node : step.nodes) steps[node].push_back(&step);
  }
  return steps;
}

Json list_epoch_changes(const KeyTimeline& keys, NodeIndex node,
                        const std::vector<const Step*>& power_steps) {
  std::map<ScenarioTime, Json> epochs;
  for (const KeyEntry& entry : keys.get_entries(node)) epochs[entry.time] = entry.epoch;
  for (const Step* step : power_steps) {
    const bool is_kill = step->action == Action::kKill;
    epochs[step->time] = is_kill ? Json() : Json(keys.get_entry(node, step->time).epoch);
  }
  Json changes = Json::array();
  Json previous = 0;
  for (const auto& [time, epoch] : epochs) {
    if (std::exchange(previous, epoch) == epoch) continue;
    changes.push_back({round_to_milliseconds(time), epoch});
  }
  return changes;
}

Json describe_nodes(const Evidence& evidence, const TrafficReport& traffic,
                    std::span<const NodeUsage> usage) {
  const std::vector<CurrentRange> currents = get_steady_currents(evidence, usage);
  const std::vector<double> latencies = traffic.get_max_latencies();
  const auto power_steps = list_power_steps(evidence);
  Json rows = Json::array();
  for (NodeIndex index = 0; index < evidence.field.get_node_count(); ++index) {
    const FieldNode& node = evidence.field.get_node(index);
    const ScenarioTime steal_time = evidence.truth.get_steal_time(index);
    // NaN is serialized as null.
    rows.push_back(
        {node.id, node.site_name, std::lround(node.position.x_m), std::lround(node.position.y_m),
         node.pump_id, evidence.field.is_connected(index),
         get_battery_life_years(currents[index].get_mean()), round_to_digits(latencies[index], 3),
         steal_time == kMaxTime ? Json() : Json(round_to_milliseconds(steal_time)),
         list_epoch_changes(evidence.keys, index, power_steps[index])});
  }
  return {{"node_columns",
           {"id", "site", "x_m", "y_m", "pump_id", "is_connected", "battery_life_years",
            "max_latency_s", "stolen_at_s", "epochs"}},
          {"node_rows", std::move(rows)}};
}

/// Without '<', no string in the JSON text can end its script element or start a comment.
std::string escape_for_script(std::string_view json_text) {
  std::string escaped;
  for (const char character : json_text) {
    if (character == '<') {
      escaped += "\\u003c";
    } else {
      escaped += character;
    }
  }
  return escaped;
}

}  // namespace

std::string render_html_report(const Evidence& evidence, const TrafficReport& traffic,
                               std::span<const NodeUsage> usage, Json report) {
  // The page derives these lists from the nodes.
  report.erase("unreachable_sites");
  report["energy"].erase("under_five_years");
  report["seed"] = report["seed"].dump();  // A JavaScript number has only 53 bits.
  Json data = describe_nodes(evidence, traffic, usage);
  data["report"] = std::move(report);

  std::string page = kReportPageTemplate;
  page.replace(page.find(kDataPlaceholder), kDataPlaceholder.size(),
               escape_for_script(serialize_json(data)));
  return page;
}

}  // namespace fieldmesh::harness
