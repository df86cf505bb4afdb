// The nodes of a run and the ground truth of the undisturbed field.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "harness/scenario.h"

namespace fieldmesh::harness {

class Field {
 public:
  /// `nodes` has unique ids and at least one pump.
  Field(std::vector<FieldNode> nodes, double range_m, std::uint64_t seed);

  NodeIndex get_node_count() const { return static_cast<NodeIndex>(nodes_.size()); }
  /// In ascending order of id. A NodeIndex indexes this and the link table.
  const std::vector<FieldNode>& get_nodes() const { return nodes_; }
  const FieldNode& get_node(NodeIndex node) const { return nodes_[node]; }
  NodeId get_id(NodeIndex node) const {
    return has_consecutive_ids() ? NodeId{node + 1} : nodes_[node].id;
  }
  bool is_pump(NodeIndex node) const { return nodes_[node].is_pump(); }
  std::vector<NodeId> get_ids(std::span<const NodeIndex> nodes) const;
  std::optional<NodeIndex> find_index(NodeId id) const;
  const std::vector<NodeIndex>& get_pumps() const { return pump_list_; }
  /// A pump is its own pump.
  NodeIndex get_pump(NodeIndex node) const { return pumps_[node]; }

  const radio::LinkTable& get_links() const { return links_; }
  /// The nodes that have a usable link with `node`.
  std::span<const NodeIndex> get_neighbors(NodeIndex node) const { return neighbors_[node]; }
  /// True if usable links join `node` to its own pump.
  bool is_connected(NodeIndex node) const { return components_[node] == components_[pumps_[node]]; }
  bool reaches_any_pump(NodeIndex node) const;

 private:
  /// Ids from 1 without gaps, as in a generated field, save cache misses for every frame.
  bool has_consecutive_ids() const { return to_underlying(nodes_.back().id) == nodes_.size(); }

  std::vector<FieldNode> nodes_;
  radio::LinkTable links_;
  std::vector<NodeIndex> pump_list_;
  std::vector<NodeIndex> pumps_;
  std::vector<std::vector<NodeIndex>> neighbors_;
  std::vector<NodeIndex> components_;
};

double get_distance_m(Position first, Position second);

}  // namespace fieldmesh::harness
