#include "harness/cluster/resource_monitor.h"

#include <numeric>

namespace fieldmesh::cluster {
namespace {

nlohmann::ordered_json summarize_values(const std::vector<double>& values) {
  if (values.empty()) return nullptr;
  return {{"mean", std::reduce(values.begin(), values.end()) / static_cast<double>(values.size())},
          {"max", *std::max_element(values.begin(), values.end())}};
}

}  // namespace

ResourceMonitor::ResourceMonitor(const harness::ScenarioRun& run, const NodeGroup& nodes)
    : field_(run.get_field()),
      nodes_(nodes),
      sample_times_{run.get_scenario().get_start_time() / 2, 0s, run.get_scenario().duration} {}

void ResourceMonitor::update_samples(ScenarioTime now) {
  const std::size_t sample_index = cpu_percentages_.size();
  if (sample_index == sample_times_.size() || now < sample_times_[sample_index]) return;
  const double elapsed_s = harness::to_seconds(now - std::exchange(last_sample_time_, now));
  std::vector<double>& percentages = cpu_percentages_.emplace_back();
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) {
    const std::optional<ProcessUsage> usage = sample_node(node);
    if (!usage || field_.is_pump(node)) continue;
    if (const auto last = last_cpu_times_.find(node); last != last_cpu_times_.end()) {
      percentages.push_back(100 * harness::to_seconds(usage->cpu_time - last->second) / elapsed_s);
    }
    last_cpu_times_[node] = usage->cpu_time;
  }
}

void ResourceMonitor::handle_step(const harness::Step& step) {
  if (step.action != harness::Action::kKill && step.action != harness::Action::kRestart) return;
  for (const NodeIndex node : step.nodes) {
    sample_node(node);
    last_cpu_times_.erase(node);
  }
}

nlohmann::ordered_json ResourceMonitor::create_report() {
  for (NodeIndex node = 0; node < field_.get_node_count(); ++node) sample_node(node);
  cpu_percentages_.resize(sample_times_.size());
  return {{"controller_peak_rss_mib", peak_rss_mib_[Role::kController]},
          {"pump_peak_rss_mib", peak_rss_mib_[Role::kPump]},
          {"controller_idle_cpu_percent", summarize_values(cpu_percentages_[1])},
          {"controller_traffic_cpu_percent", summarize_values(cpu_percentages_[2])}};
}

std::optional<ProcessUsage> ResourceMonitor::sample_node(NodeIndex node) {
  const std::optional<ProcessUsage> usage = nodes_.measure_usage(node);
  double& peak_rss_mib = peak_rss_mib_[field_.get_node(node).role];
  if (usage) peak_rss_mib = std::max(peak_rss_mib, usage->peak_rss_mib);
  return usage;
}

}  // namespace fieldmesh::cluster
