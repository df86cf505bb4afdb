#pragma once

#include <bit>
#include <vector>

#include "harness/scenario.h"

namespace fieldmesh::harness {

/// One deadline per node, in a tournament tree. Nodes move their deadlines after almost every
/// frame; here that leaves no stale entries, and usually stops after a level or two.
class TimerTree {
 public:
  explicit TimerTree(std::size_t node_count)
      : leaf_count_(std::bit_ceil(node_count)), minimums_(2 * leaf_count_, kMaxTime) {}

  /// kMaxTime stops the timer.
  void set_deadline(NodeIndex node, ScenarioTime deadline) {
    for (std::size_t index = leaf_count_ + node; index > 0 && minimums_[index] != deadline;
         index /= 2) {
      minimums_[index] = deadline;
      deadline = std::min(deadline, minimums_[index ^ 1U]);
    }
  }

  ScenarioTime get_earliest_deadline() const { return minimums_[1]; }

  /// Of nodes with equal deadlines, returns the lowest index.
  NodeIndex find_earliest_node() const {
    std::size_t index = 1;
    while (index < leaf_count_) index = 2 * index + (minimums_[2 * index] == minimums_[1] ? 0 : 1);
    return static_cast<NodeIndex>(index - leaf_count_);
  }

 private:
  std::size_t leaf_count_;
  std::vector<ScenarioTime> minimums_;  // The children of index i are 2i and 2i + 1.
};

}  // namespace fieldmesh::harness
