#include "harness/check/topology.h"

#include <cmath>
#include <map>

namespace fieldmesh::harness {

Topology::Topology(const Field& field, const Scenario& scenario)
    : links_(field.get_links()),
      frame_time_(scenario.mesh.profile.get_airtime(kMaxAirFrameBytes)),
      nodes_(field.get_node_count(), Node{.loss = scenario.loss}) {}

void Topology::apply_step(const Step& step) {
  ++step_count_;
  std::map<std::uint32_t, std::uint32_t> split_sides;
  for (const NodeIndex index : step.nodes) {
    Node& node = nodes_[index];
    node.condition.apply_step(step);
    if (step.move_to) links_.move_node(index, *step.move_to);
    if (step.action == Action::kPartition) {
      if (!split_sides.contains(node.side)) split_sides[node.side] = ++last_side_;
      node.side = split_sides[node.side];
    } else if (step.action == Action::kSetLoss) {
      node.loss = step.loss;
      node.loss_version = step_count_;
    }
  }
  if (step.action == Action::kBlockLinks) {
    blocked_links_.insert(step.links.begin(), step.links.end());
  } else if (step.action == Action::kHeal) {
    blocked_links_.clear();
    for (Node& node : nodes_) node.side = 0;
  } else if (step.action == Action::kInterfere) {
    interferences_.push_back(step.interference);
  } else if (step.action == Action::kStopInterference) {
    interferences_.clear();
  }
  if (interferences_.empty() && step.action != Action::kStopInterference) return;
  for (NodeIndex index = 0; index < nodes_.size(); ++index)
    nodes_[index].interference_db = find_interference_db(index);
}

std::optional<float> Topology::find_interference_db(NodeIndex node) const {
  std::array<double, kChannelCount> clear_probabilities{};
  clear_probabilities.fill(1);
  std::optional<float> level_db;
  for (const radio::Interference& interference : interferences_) {
    if (!interference.contains_position(links_.get_position(node))) continue;
    level_db = std::max(level_db, std::optional(interference.snr_db));
    const double burst_count =
        1 + to_seconds(frame_time_) / to_seconds(interference.burst_duration);
    for (std::size_t channel = 0; channel < kChannelCount; ++channel) {
      if (interference.channels[channel])
        clear_probabilities[channel] *= std::pow(1 - interference.duty, burst_count);
    }
  }
  std::size_t adjacent_count = 0;
  for (const double probability : clear_probabilities) {
    adjacent_count = probability <= 1 - kCutLinkLoss ? adjacent_count + 1 : 0;
    if (adjacent_count > kMaxInterferedChannelCount) return level_db;
  }
  return std::nullopt;
}

bool Topology::is_jammed(NodeIndex sender, NodeIndex receiver) const {
  const std::optional<float> level_db = nodes_[receiver].interference_db;
  if (!level_db) return false;
  const double noise_rise_db = 10 * std::log10(1 + std::pow(10, *level_db / 10));
  return *level_db >= radio::kUsableSnrDb ||
         links_.get_snr_db(sender, receiver) - noise_rise_db < radio::kUsableSnrDb;
}

LinkFilter Topology::get_link_filter() const {
  return [this](NodeIndex first, NodeIndex second) { return is_link_open(first, second); };
}

bool Topology::is_link_open(NodeIndex first, NodeIndex second) const {
  const Node& left = nodes_[first];
  const Node& right = nodes_[second];
  const double loss = left.loss_version > right.loss_version ? left.loss : right.loss;
  return left.condition.is_active() && right.condition.is_active() && left.side == right.side &&
         loss < kCutLinkLoss && !is_jammed(first, second) && !is_jammed(second, first) &&
         !blocked_links_.contains({first, second}) && !blocked_links_.contains({second, first});
}

}  // namespace fieldmesh::harness
