#include "harness/check/topology.h"

#include <map>

namespace fieldmesh::harness {

Topology::Topology(const Field& field, double loss)
    : links_(field.get_links()), nodes_(field.get_node_count(), Node{.loss = loss}) {}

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
    nodes_[index].is_jammed = is_jammed(index);
}

bool Topology::is_jammed(NodeIndex node) const {
  radio::ChannelSet channels;
  for (const radio::Interference& interference : interferences_) {
    if (interference.contains_position(links_.get_position(node)))
      channels |= interference.channels;
  }
  // Each step shortens every run of adjacent channels by one.
  for (std::size_t count = 0; count < kMaxInterferedChannelCount; ++count)
    channels &= channels >> 1;
  return channels.any();
}

LinkFilter Topology::get_link_filter() const {
  return [this](NodeIndex first, NodeIndex second) { return is_link_open(first, second); };
}

bool Topology::is_link_open(NodeIndex first, NodeIndex second) const {
  const Node& left = nodes_[first];
  const Node& right = nodes_[second];
  const double loss = left.loss_version > right.loss_version ? left.loss : right.loss;
  return left.condition.is_active() && right.condition.is_active() && left.side == right.side &&
         loss < kCutLinkLoss && !left.is_jammed && !right.is_jammed &&
         !blocked_links_.contains({first, second}) && !blocked_links_.contains({second, first});
}

}  // namespace fieldmesh::harness
