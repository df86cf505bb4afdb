// The frames with which a thief attacks the protocol. docs/simulator.md lists each attack's
// tactics.
#pragma once

#include "harness/adversary/attack_context.h"

namespace fieldmesh::harness {

/// Returns a frame of a random tactic of `attack` against a random neighbour, or nullopt if the
/// thief lacks the neighbour, session or recording that the tactic needs.
std::optional<FrameBuffer> build_attack_frame(AttackContext& context, Attack attack);

}  // namespace fieldmesh::harness
