// Which nodes and links work after a sequence of steps.
#pragma once

#include <set>

#include "harness/graph.h"
#include "harness/node_condition.h"

namespace fieldmesh::harness {

/// A link with at least this much bursty loss counts as cut.
inline constexpr double kCutLinkLoss = 0.95;
/// So does a link whose end has interference on more adjacent channels than this.
inline constexpr std::size_t kMaxInterferedChannelCount = 4;

class Topology {
 public:
  Topology(const Field& field, double loss);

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
    bool is_jammed = false;
  };

  bool is_jammed(NodeIndex node) const;
  bool is_link_open(NodeIndex first, NodeIndex second) const;

  radio::LinkTable links_;
  std::vector<Node> nodes_;
  std::set<DirectedLink> blocked_links_;
  std::vector<radio::Interference> interferences_;
  std::uint32_t last_side_ = 0;
  std::uint32_t step_count_ = 0;
};

}  // namespace fieldmesh::harness
