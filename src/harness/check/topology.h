// Which nodes and links work after a sequence of steps.
#pragma once

#include <set>

#include "harness/graph.h"
#include "harness/node_condition.h"

namespace fieldmesh::harness {

/// A link with at least this much bursty loss counts as cut.
inline constexpr double kCutLinkLoss = 0.95;
/// Interference counts only if it hits that share of the full frames on more adjacent channels than
/// this. It then cuts the links that it makes unusable, and all those of a node that senses it.
inline constexpr std::size_t kMaxInterferedChannelCount = 4;

class Topology {
 public:
  Topology(const Field& field, const Scenario& scenario);

  void apply_step(const Step& step);
  const NodeCondition& get_condition(NodeIndex node) const { return nodes_[node].condition; }
  /// Selects the links between active nodes that no fault cuts. It refers to this object.
  LinkFilter get_link_filter() const;

 private:
  struct Node {
    NodeCondition condition;
    /// Equal for nodes on the same side of every partition.
    std::uint32_t side = 0;
    /// A link has the loss of the end that was set last.
    std::uint32_t loss_version = 0;
    double loss = 0;
    /// The level of the interference that counts.
    std::optional<float> interference_db;
  };

  std::optional<float> find_interference_db(NodeIndex node) const;
  bool is_jammed(NodeIndex sender, NodeIndex receiver) const;
  bool is_link_open(NodeIndex first, NodeIndex second) const;

  radio::LinkTable links_;
  Duration frame_time_;
  std::vector<Node> nodes_;
  std::set<DirectedLink> blocked_links_;
  std::vector<radio::Interference> interferences_;
  std::uint32_t last_side_ = 0;
  std::uint32_t step_count_ = 0;
};

}  // namespace fieldmesh::harness
