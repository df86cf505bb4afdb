#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "harness/scenario.h"
#include "radio/prefetch.h"

namespace fieldmesh::harness {

/// One deadline per node, in a tournament tree. Nodes move their deadlines after almost every
/// frame; here that leaves no stale entries, and usually stops after a level or two.
class TimerTree {
 public:
  explicit TimerTree(std::size_t node_count)
      : first_leaf_(node_count / (kArity - 1)), groups_(first_leaf_ + 1) {}

  /// kMaxTime stops the timer.
  void set_deadline(NodeIndex node, ScenarioTime deadline) {
    Timer timer{deadline, node};
    for (std::size_t index = first_leaf_ + node;; index = get_parent(index)) {
      auto& siblings = groups_[index / kArity].timers;
      if (std::exchange(siblings[index % kArity], timer) == timer) return;
      timer = std::ranges::min(siblings);
      if (index < kArity) break;
    }
    earliest_ = timer;
  }

  ScenarioTime get_earliest_deadline() const { return earliest_.deadline; }
  /// Of nodes with equal deadlines, returns the lowest index.
  NodeIndex get_earliest_node() const { return earliest_.node; }

  /// Loads what set_deadline() will read into the cache.
  void prefetch_node(NodeIndex node) const {
    for (std::size_t index = first_leaf_ + node; index >= kCachedTimerCount;
         index = get_parent(index)) {
      prefetch_object(groups_[index / kArity], 1);
    }
  }

 private:
  static constexpr std::size_t kArity = 4;
  /// The top of the tree is used often enough to stay in the cache.
  static constexpr std::size_t kCachedTimerCount = 512;

  struct Timer {
    ScenarioTime deadline = kMaxTime;
    NodeIndex node = 0;

    auto operator<=>(const Timer&) const = default;
  };

  /// Group g holds the timers from index g * kArity, which are the children of timer g - 1.
  struct alignas(kCacheLineBytes) Group {
    std::array<Timer, kArity> timers;
  };

  static std::size_t get_parent(std::size_t index) { return index / kArity - 1; }

  std::size_t first_leaf_;
  std::vector<Group> groups_;
  Timer earliest_;
};

}  // namespace fieldmesh::harness
