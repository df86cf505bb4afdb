#include "harness/report/html_report.h"

#include <algorithm>

#include "harness/report/energy_report.h"

namespace fieldmesh::harness {
namespace {

constexpr std::string_view kDataPlaceholder = "{{data}}";
constexpr std::size_t kMaxNamedIdCount = 4;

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

/// An order may list thousands of ids.
Json summarize_ids(std::span<const NodeId> ids) {
  return {{"count", ids.size()}, {"first", ids.first(std::min(ids.size(), kMaxNamedIdCount))}};
}

/// The keys that the map tells apart. Two sides of a partition can share an epoch number.
class KeyClasses {
 public:
  explicit KeyClasses(const KeyTimeline& keys) : keys_(keys) { find_index({}, false); }

  /// A key is provisional if its node later replaces it with a better one for the same state.
  std::size_t find_index(const KeyEntry& entry, bool is_provisional) {
    const IdSetIndex revoked = keys_.get_key_state(entry.key_id).revoked;
    const auto [index, is_new] =
        indices_.try_emplace({entry.epoch, revoked, is_provisional}, indices_.size());
    if (is_new) {
      classes_.push_back({{"epoch", entry.epoch},
                          {"state", revoked},
                          {"revoked", summarize_ids(keys_.get_ids(revoked))},
                          {"is_provisional", is_provisional}});
    }
    return index->second;
  }
  const Json& get_classes() const { return classes_; }

 private:
  const KeyTimeline& keys_;
  std::map<std::tuple<std::uint32_t, IdSetIndex, bool>, std::size_t> indices_;
  Json classes_;
};

Json list_key_changes(const KeyTimeline& keys, KeyClasses& classes, NodeIndex node,
                      const std::vector<const Step*>& power_steps) {
  const auto classify_key = [&](ScenarioTime time) {
    const std::span<const KeyEntry> entries = keys.get_entries(node, time);
    const KeyEntry& entry = entries.front();
    const auto next = std::ranges::find_if(
        entries, [&](const KeyEntry& later) { return later.key_id != entry.key_id; });
    return classes.find_index(
        entry, entry.epoch > 0 && next != entries.end() && next->epoch == entry.epoch);
  };
  std::map<ScenarioTime, Json> indices;
  for (const KeyEntry& entry : keys.get_entries(node))
    indices[entry.time] = classify_key(entry.time);
  for (const Step* step : power_steps) {
    indices[step->time] = step->action == Action::kKill ? Json() : Json(classify_key(step->time));
  }
  Json changes = Json::array();
  Json previous = 0;
  for (const auto& [time, index] : indices) {
    if (std::exchange(previous, index) == index) continue;
    changes.push_back({round_to_milliseconds(time), index});
  }
  return changes;
}

/// Adds to each of `rotations` which nodes it revokes, and which are handed its order.
void name_rotation_nodes(const Evidence& evidence, Json& rotations) {
  const auto summarize_nodes = [&](const std::vector<NodeIndex>& nodes) {
    std::vector<NodeId> ids;
    ids.reserve(nodes.size());
    for (const NodeIndex node : nodes) ids.push_back(evidence.field.get_node(node).id);
    return summarize_ids(ids);
  };
  std::size_t index = 0;
  for (const Step& step : evidence.run.get_steps()) {
    if (!step.has_order() && step.action != Action::kHeal) continue;
    Json& rotation = rotations.at(index++);
    rotation["revoked"] =
        step.action == Action::kRevoke ? summarize_nodes(step.nodes) : summarize_ids({});
    rotation["start_s"] = round_to_milliseconds(step.time);
    rotation["via"] = summarize_nodes(step.via);
  }
}

Json describe_nodes(const Evidence& evidence, const TrafficReport& traffic,
                    std::span<const NodeUsage> usage) {
  const std::vector<CurrentRange> currents = get_steady_currents(evidence, usage);
  const std::vector<double> latencies = traffic.get_max_latencies();
  const auto power_steps = list_power_steps(evidence);
  KeyClasses classes(evidence.keys);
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
         list_key_changes(evidence.keys, classes, index, power_steps[index])});
  }
  return {{"node_columns",
           {"id", "site", "x_m", "y_m", "pump_id", "is_connected", "battery_life_years",
            "max_latency_s", "stolen_at_s", "keys"}},
          {"key_classes", classes.get_classes()},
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
  name_rotation_nodes(evidence, report["rotations"]);
  report["seed"] = report["seed"].dump();  // A JavaScript number has only 53 bits.
  Json data = describe_nodes(evidence, traffic, usage);
  data["report"] = std::move(report);

  std::string page = kReportPageTemplate;
  page.replace(page.find(kDataPlaceholder), kDataPlaceholder.size(),
               escape_for_script(serialize_json(data)));
  return page;
}

}  // namespace fieldmesh::harness
