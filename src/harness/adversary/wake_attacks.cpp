// Imitations of what wakes a sleeping node.
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

AttackFrame announce_recorded_broadcast(AttackContext& context, NodeId victim) {
  for (const ByteView bytes : context.list_key_frames(victim)) {
    if (is_broadcast(parse_frame(bytes).value().header.type)) return FrameBuffer(bytes);
  }
  return broadcast_forged_order(context, victim);
}

}  // namespace

std::vector<Tactic> list_false_wake_tactics() { return {announce_recorded_broadcast}; }

}  // namespace fieldmesh::harness
