#pragma once

#include <unordered_map>
#include <vector>

#include "harness/step.h"

namespace fieldmesh::harness {

/// What the history proves to be on each node's disk, through snapshots and replaced disks.
/// Nothing is assumed to survive on a corrupt disk, or to be in the snapshot from the history.
template <typename Contents>
class DiskModel {
 public:
  explicit DiskModel(std::size_t node_count) : disks_(node_count) {}

  Contents& operator[](NodeIndex node) { return disks_[node]; }

  void apply_step(const Step& step) {
    for (const NodeIndex node : step.nodes) {
      if (step.action == Action::kSnapshot) snapshots_[node] = disks_[node];
      if (!step.loses_disk()) continue;
      disks_[node] = step.disk == DiskMode::kSnapshot ? snapshots_[node] : Contents{};
    }
  }

 private:
  std::vector<Contents> disks_;
  std::unordered_map<NodeIndex, Contents> snapshots_;
};

}  // namespace fieldmesh::harness
