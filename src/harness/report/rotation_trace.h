// Which nodes one revocation, rotation or heal had to reach, and when it reached them.
#pragma once

#include "harness/check/evidence.h"

namespace fieldmesh::harness {

/// A time is kMaxTime if the event never happened.
struct NodeRotation {
  NodeIndex node = 0;
  /// Of any key that covers the orders.
  ScenarioTime first_adoption_time = kMaxTime;
  /// Of the first key that the whole component adopts, or of a later epoch's.
  ScenarioTime first_agreement_time = kMaxTime;
  /// Of the key on which the component finally agrees, or of a later epoch's.
  ScenarioTime adoption_time = kMaxTime;
  ScenarioTime retirement_time = kMaxTime;
};

struct RotationTrace {
  const Step* step = nullptr;
  /// A node that stops, or is cut off, before it adopts and before its deadline is not eligible.
  std::vector<NodeRotation> eligible_nodes;
  std::uint32_t max_hop_count = 0;
};

std::vector<RotationTrace> trace_rotations(const Evidence& evidence);

}  // namespace fieldmesh::harness
