// The thief poses as a source of orders, and then answers without ever completing one.
#include "core/epoch/order_messages.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// A stall needs a steady series of frames, so most go to the node that asked the thief last.
NodeId select_fetching_victim(AttackContext& context, NodeId victim) {
  return context.draw_index(4) == 0 ? victim : context.last_requester.value_or(victim);
}

/// Returns the id of any signed order, or a random one.
OrderId draw_order_id(AttackContext& context) {
  const std::vector<ByteVector>& orders = context.knowledge.signed_orders;
  if (orders.empty() || context.draw_index(4) == 0)
    return context.entropy.generate_array<OrderId>();
  return parse_order(context.draw_item(orders)).value().id;
}

/// Claims to have a key for the newest public state or for a later one.
AttackFrame claim_newer_state(AttackContext& context, NodeId victim) {
  RevocationState state = context.knowledge.public_orders.get_state();
  if (const std::uint32_t lead = context.draw_index(4); lead > 0) {
    state = {Epoch{to_underlying(state.epoch) + lead},
             context.entropy.generate_array<StateDigest>()};
  }
  StatusMessage status = build_status(context, state);
  status.is_query = false;
  status.key = {context.entropy.generate_array<KeyCommitment>(), KeyWrap{}};
  return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
}

/// Each of the two frames may restart the timers that the other started.
AttackBurst alternate_chunk_and_status(AttackContext& context, NodeId neighbor) {
  const NodeId victim = select_fetching_victim(context, neighbor);
  const OrderChunkMessage message{Epoch{kMaxEpoch}, {draw_order_id(context), 1}, {}};
  AttackBurst burst =
      context.seal_frame(FrameType::kOrderChunk, victim, encode_order_chunk_message(message));
  burst.add_frame(claim_newer_state(context, victim));
  return burst;
}

/// Makes progress with any chunk of the newest order but its last.
AttackBurst serve_incomplete_order(AttackContext& context, NodeId neighbor) {
  const NodeId victim = select_fetching_victim(context, neighbor);
  AttackBurst burst = claim_newer_state(context, victim);
  if (context.knowledge.signed_orders.empty()) return burst;
  const ByteVector& order = context.knowledge.signed_orders.back();
  const OrderHead head = parse_order(order).value();
  if (head.chunk_count == 1) return burst;
  const std::size_t index = context.draw_index(head.chunk_count - 1);
  const OrderChunkMessage message{
      Epoch{kMaxEpoch}, {head.id, index}, head.get_layout().get_chunk(order, index)};
  burst.add_frame(
      context.seal_frame(FrameType::kOrderChunk, victim, encode_order_chunk_message(message)));
  return burst;
}

}  // namespace

std::vector<Tactic> list_fetch_stalling_tactics() {
  return {alternate_chunk_and_status, serve_incomplete_order, broadcast_forged_order};
}

}  // namespace fieldmesh::harness
