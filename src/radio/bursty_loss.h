#pragma once

#include <span>
#include <vector>

#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

inline constexpr Duration kMeanBadStateDuration = 200ms;

/// The two-state loss process of every link; both directions of a link share one process.
///
/// The state is a pure function of the seed, the link, its loss and the time. It needs no memory
/// per link, and does not depend on the traffic.
class BurstyLoss {
 public:
  /// `table` must outlive the object.
  BurstyLoss(const LinkTable& table, double loss, Random random);

  void set_loss(double loss);
  /// A link takes the loss that was set last on either of its ends.
  void set_loss(double loss, std::span<const NodeIndex> nodes);

  bool is_bad(NodeIndex first, NodeIndex second, MediumTime time) const;

 private:
  const LinkTable& table_;
  Random random_;
  /// Every value that was set, oldest first, and the index into it for each node.
  std::vector<double> losses_;
  std::vector<std::uint32_t> loss_indices_;
};

}  // namespace fieldmesh::radio
