#include "harness/adversary/attacks.h"

#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"
#include "harness/adversary/handshake_frames.h"

namespace fieldmesh::harness {
namespace {

using AttackFrame = std::optional<FrameBuffer>;
using Tactic = AttackFrame (*)(AttackContext& context, NodeId victim);

/// Keys that a thief generates for each one that it offers, to find one of good rank.
constexpr int kKeyCandidateCount = 8;
/// Within the jump that a receiver accepts of a beacon counter.
constexpr std::uint32_t kBeaconCounterJump = 200;

NodeId get_pump_id(const AttackContext& context, NodeId id) {
  return context.field.get_id(context.field.get_pump(context.field.find_index(id).value()));
}

std::vector<ByteView> list_key_frames(const AttackContext& context, NodeId source) {
  return context.knowledge.recording.list_key_frames(context.field.find_index(source).value());
}

NodeId draw_field_id(AttackContext& context) {
  return context.draw_item(context.field.get_nodes()).id;
}

FrameBuffer build_hello(AttackContext& context, const Certificate& certificate, NodeId victim) {
  return encode_hello(certificate, victim, context.entropy.generate_array<HandshakeNonce>());
}

/// An order broadcast has no tag, so even a revoked thief can name any source and predecessor.
FrameBuffer build_order_broadcast(AttackContext& context, NodeId neighbor,
                                  const OrderChunkMessage& message) {
  OrderBroadcast broadcast{.message = message};
  if (message.position.chunk_index == 0 && context.draw_index(2) == 0) {
    broadcast.previous_order_id = context.entropy.generate_array<OrderId>();
  }
  return encode_order_broadcast(context.draw_index(2) == 0 ? context.own_id : neighbor, broadcast);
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

// ---- replay ----

AttackFrame replay_neighbor_frame(AttackContext& context, NodeId victim) {
  const Recording::SamplesByType& samples = context.knowledge.recording.watch_source(victim);
  if (samples.empty()) return std::nullopt;
  const FrameSample& sample = context.draw_item(samples).second;
  return context.draw_index(2) == 0 ? sample.get_latest() : context.draw_item(sample.get_frames());
}

/// Reaches back to the cold start, for handshakes and wraps of earlier sessions and epochs.
AttackFrame replay_key_frame(AttackContext& context, NodeId victim) {
  const std::vector<ByteView> frames = list_key_frames(context, victim);
  if (frames.empty()) return std::nullopt;
  return FrameBuffer(context.draw_item(frames));
}

AttackFrame replay_distant_frame(AttackContext& context, NodeId /*victim*/) {
  const Recording::Samples& samples = context.knowledge.recording.get_samples();
  if (samples.empty()) return std::nullopt;
  return context.draw_item(context.draw_item(samples).second.get_frames());
}

/// Includes compacted orders, and heads whose later chunks never follow.
AttackFrame replay_order_chunk(AttackContext& context, NodeId victim) {
  const auto chunk = draw_public_chunk(context);
  if (!chunk || context.knowledge.is_field_partitioned) return std::nullopt;
  return build_order_broadcast(context, victim, {chunk->position, chunk->bytes});
}

// ---- impersonate ----

/// Retracts the victim's routes, with a counter that makes its own next beacons look like replays.
AttackFrame forge_neighbor_beacon(AttackContext& context, NodeId victim) {
  auto recorded = context.find_latest_beacon(victim);
  if (!recorded) return std::nullopt;
  recorded->beacon.counter += 1 + context.draw_index(kBeaconCounterJump);
  for (RouteAdvert& advert : recorded->beacon.adverts) advert.cost = kInfiniteCost;
  return encode_beacon(context.knowledge.crypto, victim,
                       context.select_epoch_key(recorded->key_id).key, recorded->beacon);
}

/// A captured or random segment, as if `origin` had sent it to its pump.
LinkPayload build_upward_packet(AttackContext& context, NodeId origin) {
  Packet packet{.kind = PacketKind::kUpward,
                .origin = origin,
                .destination = get_pump_id(context, origin),
                .rank = kInfiniteCost - 1};
  packet.body.assign(context.entropy.generate_array<Bytes<kMaxSegmentBytes>>());
  if (context.captured_packet) packet.body = context.captured_packet->body;
  return encode_packet(packet);
}

AttackFrame forge_link_source(AttackContext& context, NodeId victim) {
  const NodeId source = context.draw_neighbor().value();
  return context.seal_frame(FrameType::kPacket, victim, build_upward_packet(context, source),
                            source);
}

/// Also draws the origin's reverse path towards the thief.
AttackFrame forge_packet_origin(AttackContext& context, NodeId victim) {
  return context.seal_frame(FrameType::kPacket, victim,
                            build_upward_packet(context, draw_field_id(context)));
}

/// Blames a neighbour as a lost relay, in the name of any node. The notice is an orphan's, or
/// reports the captured packet as stuck, which makes its pump send copies to such orphans.
AttackFrame forge_path_notice(AttackContext& context, NodeId victim) {
  const NodeId origin = draw_field_id(context);
  Packet packet{.kind = PacketKind::kPathNotice,
                .origin = origin,
                .destination = get_pump_id(context, origin),
                .rank = kInfiniteCost - 1,
                .serial = static_cast<std::uint8_t>(context.draw_index(kSerialCount))};
  PathNotice notice{.relay_id = context.draw_neighbor().value()};
  const std::optional<Packet>& captured = context.captured_packet;
  if (captured && captured->is_downward() && context.draw_index(2) == 0) {
    packet.destination = captured->origin;
    notice = {notice.relay_id, captured->destination, captured->serial};
  }
  packet.body.assign(encode_path_notice(notice));
  return context.seal_frame(FrameType::kPacket, victim, encode_packet(packet));
}

/// A fresh hello with the recorded certificate of `source`.
AttackFrame forge_hello(AttackContext& context, NodeId source, NodeId victim) {
  for (const ByteView bytes : list_key_frames(context, source)) {
    const auto fields = parse_handshake_fields(parse_frame(bytes).value());
    if (fields && fields->certificate) return build_hello(context, *fields->certificate, victim);
  }
  return std::nullopt;
}

AttackFrame forge_neighbor_hello(AttackContext& context, NodeId victim) {
  return forge_hello(context, context.draw_neighbor().value(), victim);
}

// ---- sinkhole ----

/// Claims to be one hop from every pump, with a sequence number that the pump has not issued.
RouteAdverts build_false_adverts(AttackContext& context, RouteAdverts adverts) {
  const std::array<std::uint64_t, 4> jumps{0, 1, kMaxSequenceJump,
                                           to_underlying(get_first_sequence(Epoch{1}))};
  const std::uint64_t jump = context.draw_item(jumps);
  for (RouteAdvert& advert : adverts) {
    const RouteSequence sequence{to_underlying(advert.distance.get_sequence()) + jump};
    advert.distance = Distance(sequence, kUnitCost);
    advert.cost = kUnitCost;
  }
  return adverts;
}

AttackFrame broadcast_false_routes(AttackContext& context, NodeId victim) {
  const auto recorded = context.find_latest_beacon(victim);
  if (!recorded) return std::nullopt;
  Beacon& beacon = context.own_beacon;
  ++beacon.counter;
  beacon.epoch = recorded->beacon.epoch;
  beacon.adverts = build_false_adverts(context, recorded->beacon.adverts);
  return encode_beacon(context.knowledge.crypto, context.own_id,
                       context.select_epoch_key(recorded->key_id).key, beacon);
}

AttackFrame send_false_routes(AttackContext& context, NodeId victim) {
  const auto recorded = context.find_latest_beacon(victim);
  if (!recorded) return std::nullopt;
  const RouteAdverts adverts = build_false_adverts(context, recorded->beacon.adverts);
  return context.seal_frame(FrameType::kRouteUpdate, victim, encode_route_adverts(adverts));
}

// ---- forge_ack ----

/// A random receipt, or a genuine one that is readdressed and has one byte incremented or kept.
AttackFrame forge_receipt(AttackContext& context, NodeId victim) {
  auto receipt = context.entropy.generate_array<Receipt>();
  if (context.captured_receipts && !context.captured_receipts->receipts.empty()) {
    receipt = context.draw_item(context.captured_receipts->receipts).receipt;
    if (context.draw_index(2) == 0) ++receipt[context.draw_index(receipt.size())];
  }
  ReceiptBatch batch{.origin = get_pump_id(context, victim)};
  batch.receipts.push_back({victim, receipt});
  return context.seal_frame(FrameType::kReceipts, victim, encode_receipt_batch(batch));
}

/// Returns a captured segment to its origin, as if it were the destination's answer.
AttackFrame reflect_segment(AttackContext& context, NodeId victim) {
  if (!context.captured_packet) return std::nullopt;
  Packet packet = *context.captured_packet;
  packet.kind = packet.is_downward() ? PacketKind::kUpward : PacketKind::kDownward;
  std::swap(packet.origin, packet.destination);
  const LinkPayload payload = encode_packet(packet);
  const AttackFrame direct = context.seal_frame(FrameType::kPacket, packet.destination, payload);
  return direct ? direct : context.seal_frame(FrameType::kPacket, victim, payload);
}

// ---- forge_epoch ----

StatusMessage build_status(const AttackContext& context, const RevocationState& state) {
  return {.is_query = true,
          .snr_db = INT8_MAX,
          .boot_id = context.own_beacon.boot_id,
          .beacon_counter = context.own_beacon.counter,
          .epoch = state.epoch,
          .digest = state.digest};
}

RevocationState guess_state(AttackContext& context, NodeId victim) {
  const StolenEpochKey& stolen = context.select_epoch_key_for(victim);
  return {stolen.key.epoch, stolen.state_digest};
}

AttackFrame offer_own_key(AttackContext& context, NodeId victim, const RevocationState& state,
                          ByteView order) {
  Crypto& crypto = context.knowledge.crypto;
  const LinkSession* session = context.knowledge.secrets.find_session(context.own_id, victim);
  if (session == nullptr) return std::nullopt;
  std::array<EpochKey, kKeyCandidateCount> keys;
  for (EpochKey& key : keys) {
    key = generate_key(crypto, context.entropy, state, KeyOrigin::kHandOver, kNoKeyId);
  }
  const EpochKey& best = *std::ranges::min_element(keys, has_better_rank, &EpochKey::commitment);
  context.knowledge.secrets.add_epoch_key(best, state.digest, context.own_id, /*is_genuine=*/false);
  if (context.draw_index(2) == 0) {
    KeyOffer offer{true, state.epoch, best.commitment, order};
    const WrapContext bound{context.own_id, victim, state, best.commitment, order};
    offer.wraps.push_back(
        {get_short_id(victim), wrap_key(crypto, session->pairwise_key, bound, best.key)});
    return encode_key_offer(context.own_id, offer);
  }
  StatusMessage status = build_status(context, state);
  const WrapContext bound{context.own_id, victim, state, best.commitment};
  status.key = {best.commitment, wrap_key(crypto, session->pairwise_key, bound, best.key)};
  status.order = order;
  return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
}

OrderChunk read_newest_order_head(const Knowledge& knowledge) {
  const std::size_t order_count = knowledge.public_orders.get_order_count();
  if (order_count == 0 || knowledge.is_field_partitioned) return {};
  return knowledge.public_orders.read_chunk(order_count - 1, 0).value();
}

/// Returns an order with a random signature for `id_count` ids from that of a neighbour on.
ByteVector forge_order(AttackContext& context, std::uint32_t id_count) {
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
  encode_order(context.knowledge.crypto, signer, context.draw_index(2) * kMaxRotationCount, ids,
               order);
  return order;
}

AttackFrame offer_forged_order(AttackContext& context, NodeId victim) {
  const ByteVector order = forge_order(context, 1);
  const RevocationState state =
      context.knowledge.public_orders.preview_state(parse_order_head(order).value());
  return offer_own_key(context, victim, state, order);
}

/// Any chunk of a forged order of one or of two chunks.
AttackFrame broadcast_forged_order(AttackContext& context, NodeId victim) {
  const ByteVector order = forge_order(
      context, context.draw_index(2) == 0 ? 1 : OrderLayout::kMaxSingleChunkIdCount + 1);
  const OrderHead head = parse_order(order).value();
  const std::size_t chunk_index = context.draw_index(head.chunk_count);
  return build_order_broadcast(
      context, victim, {{head.id, chunk_index}, head.get_layout().get_chunk(order, chunk_index)});
}

/// Claims the position of a genuine chunk, which may also make a relay skip that chunk.
AttackFrame broadcast_altered_chunk(AttackContext& context, NodeId victim) {
  auto chunk = draw_public_chunk(context);
  if (!chunk) return std::nullopt;
  ++chunk->bytes[context.draw_index(chunk->bytes.size())];
  return build_order_broadcast(context, victim, {chunk->position, chunk->bytes});
}

/// Races the operator's order with a key that the thief knows.
AttackFrame offer_key_with_public_order(AttackContext& context, NodeId victim) {
  return offer_own_key(context, victim, context.knowledge.public_orders.get_state(),
                       read_newest_order_head(context.knowledge));
}

/// Moves the victim to a state for which no neighbour has a key.
AttackFrame relay_bare_order(AttackContext& context, NodeId victim) {
  const OrderChunk order = read_newest_order_head(context.knowledge);
  if (order.empty()) return std::nullopt;
  StatusMessage status = build_status(context, context.knowledge.public_orders.get_state());
  status.order = order;
  return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
}

AttackFrame offer_competing_key(AttackContext& context, NodeId victim) {
  return offer_own_key(context, victim, guess_state(context, victim), {});
}

// ---- request_key ----

/// Claims to lack the key of the first state, of the victim's, or of the newest public one.
AttackFrame query_without_key(AttackContext& context, NodeId victim) {
  const std::array states{context.knowledge.initial_state, guess_state(context, victim),
                          context.knowledge.public_orders.get_state()};
  const StatusMessage status = build_status(context, context.draw_item(states));
  return context.seal_frame(FrameType::kStatus, victim, encode_status(status));
}

AttackFrame request_orders(AttackContext& context, NodeId victim) {
  return context.seal_frame(FrameType::kOrderRequest, victim, encode_order_request({}));
}

AttackFrame rejoin_with_stolen_identity(AttackContext& context, NodeId victim) {
  const auto& [id, identity] = context.draw_item(context.knowledge.secrets.get_identities());
  if (!context.knowledge.is_available_to(context.own_id, id)) return std::nullopt;
  return build_hello(context, identity.certificate, victim);
}

// ---- handshake_flood ----

/// Costs the victim a signature check.
AttackFrame send_forged_certificate(AttackContext& context, NodeId victim) {
  return build_hello(context,
                     {.id = NodeId{1 + context.draw_index(kMaxNodeId)},
                      .public_key = context.entropy.generate_array<PublicKey>(),
                      .signature = context.entropy.generate_array<Signature>()},
                     victim);
}

/// Costs the victim a signature check, an X25519 and an entry of its neighbour table.
AttackFrame send_recorded_certificate(AttackContext& context, NodeId victim) {
  return forge_hello(context, draw_field_id(context), victim);
}

std::vector<Tactic> list_tactics(Attack attack) {
  switch (attack) {
    case Attack::kReplay:
      return {replay_neighbor_frame, replay_key_frame, replay_distant_frame, replay_order_chunk};
    case Attack::kImpersonate:
      return {forge_neighbor_beacon, forge_link_source, forge_packet_origin, forge_path_notice,
              forge_neighbor_hello};
    case Attack::kSinkhole:
      return {broadcast_false_routes, send_false_routes};
    case Attack::kForgeAck:
      return {forge_receipt, reflect_segment};
    case Attack::kForgeEpoch:
      return {offer_forged_order,  offer_key_with_public_order, relay_bare_order,
              offer_competing_key, broadcast_forged_order,      broadcast_altered_chunk};
    case Attack::kRequestKey:
      return {query_without_key, request_orders, rejoin_with_stolen_identity};
    case Attack::kHandshakeFlood:
      return {send_forged_certificate, send_recorded_certificate};
  }
  throw std::invalid_argument(fmt::format("attack {} does not exist", to_underlying(attack)));
}

}  // namespace

std::optional<FrameBuffer> build_attack_frame(AttackContext& context, Attack attack) {
  const std::optional<NodeId> victim = context.draw_neighbor();
  if (!victim) return std::nullopt;
  const Tactic tactic = context.draw_item(list_tactics(attack));
  return tactic(context, *victim);
}

}  // namespace fieldmesh::harness
