#include "harness/field.h"

#include <algorithm>

#include "harness/graph.h"
#include "host/parallel.h"

namespace fieldmesh::harness {
namespace {

std::vector<FieldNode> sort_by_id(std::vector<FieldNode> nodes) {
  std::ranges::sort(nodes, {}, &FieldNode::id);
  return nodes;
}

std::vector<Position> list_positions(const std::vector<FieldNode>& nodes) {
  std::vector<Position> positions(nodes.size());
  std::ranges::transform(nodes, positions.begin(), &FieldNode::position);
  return positions;
}

}  // namespace

double get_distance_m(Position first, Position second) {
  return std::hypot(first.x_m - second.x_m, first.y_m - second.y_m);
}

Field::Field(std::vector<FieldNode> nodes, double range_m, std::uint64_t seed)
    : nodes_(sort_by_id(std::move(nodes))), links_(list_positions(nodes_), range_m, seed) {
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    if (is_pump(node)) pump_list_.push_back(node);
  }
  neighbors_.resize(nodes_.size());
  run_in_parallel(nodes_.size(), [this](NodeIndex node) {
    neighbors_[node] = links_.find_usable_neighbors(node);
  });
  for (FieldNode& node : nodes_) {
    if (!node.is_pump() && node.pump_id == kNoNode) {
      node.pump_id = get_id(std::ranges::min(pump_list_, {}, [&](NodeIndex pump) {
        return get_distance_m(node.position, nodes_[pump].position);
      }));
    }
    pumps_.push_back(find_index(node.is_pump() ? node.id : node.pump_id).value());
  }
  components_ = label_components(*this, [](NodeIndex, NodeIndex) { return true; });
}

std::vector<NodeId> Field::get_ids(std::span<const NodeIndex> nodes) const {
  std::vector<NodeId> ids;
  for (const NodeIndex node : nodes) ids.push_back(get_id(node));
  return ids;
}

std::optional<NodeIndex> Field::find_index(NodeId id) const {
  if (has_consecutive_ids() && to_underlying(id) - 1 < nodes_.size()) return to_underlying(id) - 1;
  const auto match = std::ranges::lower_bound(nodes_, id, {}, &FieldNode::id);
  if (match == nodes_.end() || match->id != id) return std::nullopt;
  return static_cast<NodeIndex>(match - nodes_.begin());
}

bool Field::reaches_any_pump(NodeIndex node) const {
  return std::ranges::any_of(
      pump_list_, [&](NodeIndex pump) { return components_[pump] == components_[node]; });
}

}  // namespace fieldmesh::harness
