#pragma once

#include "harness/step.h"

namespace fieldmesh::harness {

/// What the steps so far have done to one node.
struct NodeCondition {
  bool is_stopped = false;
  bool is_paused = false;
  bool is_stolen = false;
  bool has_full_disk = false;
  bool has_snapshot = false;

  bool is_running() const { return !is_stopped && !is_paused; }
  /// The promises cover only active nodes. A node that cannot write cannot adopt a key.
  bool is_active() const { return is_running() && !is_stolen && !has_full_disk; }

  /// `step` selects this node.
  void apply_step(const Step& step);
};

}  // namespace fieldmesh::harness
