// The frames with which a thief attacks the protocol. docs/simulator.md lists each attack's
// tactics.
#pragma once

#include "harness/adversary/attack_context.h"

namespace fieldmesh::harness {

/// The frames of one transmit request. They have one destination.
struct AttackBurst {
  AttackBurst() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): most tactics return at most one frame.
  AttackBurst(const std::optional<FrameBuffer>& frame) { add_frame(frame); }

  void add_frame(const std::optional<FrameBuffer>& frame) {
    if (frame) frames.push_back(*frame);
  }

  Burst frames;
  std::uint8_t attenuation_db = 0;
};

/// Returns the frames of a random tactic of `attack` against a random neighbour. There are none if
/// the thief lacks the neighbour, session or recording that the tactic needs.
AttackBurst build_attack_burst(AttackContext& context, Attack attack);
/// Returns what the thief's firmware gets instead of the received `frame`, or nullopt if `attack`
/// drops nothing of it.
std::optional<FrameBuffer> censor_frame(AttackContext& context, Attack attack, const Frame& frame);

}  // namespace fieldmesh::harness
