// Forged, altered, replayed and premature orders.
#include "core/epoch/order_messages.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

constexpr std::uint32_t kLargeForgeryIdCount = 1000;

/// An order broadcast has no tag, so even a revoked thief can name any source and epoch.
FrameBuffer build_order_broadcast(AttackContext& context, NodeId neighbor,
                                  const ExpectedChunk& position, ByteView chunk) {
  const std::array epochs{Epoch{0}, context.knowledge.public_orders.get_state().epoch,
                          Epoch{kMaxEpoch}};
  const Epoch epoch = context.draw_item(epochs);
  return encode_order_broadcast(context.draw_index(2) == 0 ? context.own_id : neighbor,
                                {epoch, position, chunk});
}

struct PublicChunk {
  ExpectedChunk position;
  OrderChunk bytes;
};

/// Returns any chunk of any order that the operator has signed.
std::optional<PublicChunk> draw_public_chunk(AttackContext& context) {
  if (context.knowledge.signed_orders.empty()) return std::nullopt;
  const ByteVector& order = context.draw_item(context.knowledge.signed_orders);
  const OrderHead head = parse_order(order).value();
  const std::size_t chunk_index = context.draw_index(head.chunk_count);
  return PublicChunk{{head.id, chunk_index},
                     OrderChunk(head.get_layout().get_chunk(order, chunk_index))};
}

/// Returns the first `chunk_count` chunks of `order`, or all if it has fewer.
AttackBurst broadcast_first_chunks(AttackContext& context, NodeId victim, ByteView order,
                                   std::size_t chunk_count) {
  const OrderHead head = parse_order(order).value();
  AttackBurst burst;
  for (std::size_t index = 0; index < std::min(chunk_count, head.chunk_count); ++index) {
    burst.add_frame(build_order_broadcast(context, victim, {head.id, index},
                                          head.get_layout().get_chunk(order, index)));
  }
  return burst;
}

/// Returns a well-formed order that differs from `genuine` in one byte of its head, so that it
/// passes every check that covers only the other bytes. Half also get an id of their own.
ByteVector alter_order(AttackContext& context, const ByteVector& genuine) {
  const std::size_t head_size = parse_order(genuine).value().bytes.size();
  const std::size_t signature_offset = head_size - sizeof(Signature);
  while (true) {
    ByteVector order = genuine;
    const std::size_t offset =
        context.draw_index(context.draw_index(2) == 0 ? signature_offset : head_size);
    order[offset] ^= static_cast<std::uint8_t>(1 + context.draw_index(UINT8_MAX));
    if (context.draw_index(2) == 0) {
      context.entropy.fill_random(
          MutableByteView(order).subspan(signature_offset, sizeof(OrderId)));
    }
    if (parse_order(order)) return order;
  }
}

/// Sends one variant of `genuine` with a key, the heads of several, or the first chunks of a large
/// forgery with its token.
AttackBurst send_order_variants(AttackContext& context, NodeId victim, const ByteVector& genuine) {
  if (context.draw_index(4) == 0) {
    const ByteVector forgery =
        forge_order(context, kLargeForgeryIdCount, parse_order(genuine).value().token);
    return broadcast_first_chunks(context, victim, forgery, kMaxBurstFrameCount);
  }
  if (parse_order(genuine).value().chunk_count == 1 && context.draw_index(2) == 0) {
    return offer_key_with_order(context, victim, alter_order(context, genuine));
  }
  AttackBurst burst;
  while (burst.frames.size() < kMaxBurstFrameCount) {
    burst.add_frame(
        broadcast_first_chunks(context, victim, alter_order(context, genuine), 1).frames[0]);
  }
  return burst;
}

/// Returns an order that has already passed the thief, compacted ones included, or null.
const ByteVector* draw_old_order(AttackContext& context) {
  if (context.overheard_order_count == 0 || context.knowledge.is_field_partitioned) return nullptr;
  return &context.knowledge.signed_orders[context.draw_index(context.overheard_order_count)];
}

/// The head alone leaves its receivers waiting for the rest.
AttackBurst broadcast_old_order(AttackContext& context, NodeId victim) {
  const ByteVector* order = draw_old_order(context);
  if (order == nullptr) return {};
  return broadcast_first_chunks(context, victim, *order,
                                context.draw_index(2) == 0 ? 1 : kMaxBurstFrameCount);
}

AttackBurst offer_old_order(AttackContext& context, NodeId victim) {
  const ByteVector* order = draw_old_order(context);
  if (order == nullptr) return {};
  if (parse_order(*order).value().chunk_count > 1)
    return broadcast_first_chunks(context, victim, *order, 1);
  return offer_key_with_order(context, victim, *order);
}

AttackBurst forge_from_newest_order(AttackContext& context, NodeId victim) {
  if (context.knowledge.signed_orders.empty()) return {};
  return send_order_variants(context, victim, context.knowledge.signed_orders.back());
}

/// Moves nodes to the new state ahead of its key.
AttackBurst broadcast_newest_order(AttackContext& context, NodeId victim) {
  if (context.knowledge.signed_orders.empty() || context.knowledge.is_field_partitioned) return {};
  return broadcast_first_chunks(context, victim, context.knowledge.signed_orders.back(),
                                kMaxBurstFrameCount);
}

}  // namespace

ByteVector forge_order(AttackContext& context, std::uint32_t id_count,
                       const std::optional<OrderToken>& token) {
  struct RandomSigner final : RootSigner {
    Signature signature{};
    Signature sign_message(ByteView /*message*/) const override { return signature; }
  } signer;
  context.entropy.fill_random(signer.signature);
  const std::uint32_t first_id =
      std::min(to_underlying(context.draw_neighbor().value()), kMaxNodeId + 1 - id_count);
  std::vector<NodeId> ids;
  for (std::uint32_t index = 0; index < id_count; ++index) ids.push_back(NodeId{first_id + index});
  ByteVector order(OrderLayout(id_count).get_total_size());
  encode_order(
      context.knowledge.crypto, signer,
      {.rotation_count = context.draw_index(2) * kMaxRotationCount, .ids = ids, .token = token},
      order);
  return order;
}

/// Includes compacted orders, and heads whose later chunks never follow.
AttackFrame replay_order_chunk(AttackContext& context, NodeId victim) {
  const auto chunk = draw_public_chunk(context);
  if (!chunk || context.knowledge.is_field_partitioned) return std::nullopt;
  return build_order_broadcast(context, victim, chunk->position, chunk->bytes);
}

/// Any chunk of a forged order of one or of two chunks.
AttackFrame broadcast_forged_order(AttackContext& context, NodeId victim) {
  const ByteVector order = forge_order(
      context, context.draw_index(2) == 0 ? 1 : OrderLayout::kMaxSingleChunkIdCount + 1);
  const OrderHead head = parse_order(order).value();
  const std::size_t chunk_index = context.draw_index(head.chunk_count);
  return build_order_broadcast(context, victim, {head.id, chunk_index},
                               head.get_layout().get_chunk(order, chunk_index));
}

/// Claims the position of a genuine chunk, which may also make a relay skip that chunk.
AttackFrame broadcast_altered_chunk(AttackContext& context, NodeId victim) {
  auto chunk = draw_public_chunk(context);
  if (!chunk) return std::nullopt;
  ++chunk->bytes[context.draw_index(chunk->bytes.size())];
  return build_order_broadcast(context, victim, chunk->position, chunk->bytes);
}

AttackBurst forge_from_overheard_order(AttackContext& context, NodeId victim) {
  if (context.overheard_order_count == 0) return broadcast_forged_order(context, victim);
  return send_order_variants(context, victim,
                             context.knowledge.signed_orders[context.overheard_order_count - 1]);
}

std::vector<Tactic> list_order_replay_tactics() { return {broadcast_old_order, offer_old_order}; }

std::vector<Tactic> list_order_race_tactics() {
  // The genuine order helps the mesh, so most bursts are forgeries.
  std::vector<Tactic> tactics(13, forge_from_newest_order);
  tactics.insert(tactics.end(),
                 {start_newest_wave, broadcast_newest_order, offer_key_with_public_order});
  return tactics;
}

}  // namespace fieldmesh::harness
