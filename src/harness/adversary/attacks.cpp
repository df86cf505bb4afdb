#include "harness/adversary/attacks.h"

#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// Within the jump that a receiver accepts of a beacon counter.
constexpr std::uint32_t kBeaconCounterJump = 200;
/// Small enough to cause no route check by itself.
constexpr std::uint32_t kMaxGrantableJump = 200;

// ---- replay ----

AttackFrame replay_neighbor_frame(AttackContext& context, NodeId victim) {
  const Recording::SamplesByType& samples = context.knowledge.recording.watch_source(victim);
  if (samples.empty()) return std::nullopt;
  const FrameSample& sample = context.draw_item(samples).second;
  return context.draw_index(2) == 0 ? sample.get_latest() : context.draw_item(sample.get_frames());
}

/// Reaches back to the cold start, for handshakes and wraps of earlier sessions and epochs.
AttackFrame replay_key_frame(AttackContext& context, NodeId victim) {
  const std::vector<ByteView> frames = context.list_key_frames(victim);
  if (frames.empty()) return std::nullopt;
  return FrameBuffer(context.draw_item(frames));
}

AttackFrame replay_distant_frame(AttackContext& context, NodeId /*victim*/) {
  const Recording::Samples& samples = context.knowledge.recording.get_samples();
  if (samples.empty()) return std::nullopt;
  const FrameBuffer& frame = context.draw_item(context.draw_item(samples).second.get_frames());
  // Carrying an order across a partition would only help the mesh.
  if (context.knowledge.is_field_partitioned && FrameType{frame[0]} == FrameType::kOrderBroadcast) {
    return std::nullopt;
  }
  return frame;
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
                .destination = context.get_pump_id(origin),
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
                            build_upward_packet(context, context.draw_field_id()));
}

/// A search of the largest radius, in the name of a pump.
AttackFrame forge_search(AttackContext& context, NodeId victim) {
  const NodeId destination = context.draw_field_id();
  Packet packet{.kind = PacketKind::kDownward,
                .origin = context.get_pump_id(destination),
                .destination = destination,
                .search = UINT16_MAX};
  packet.body.assign(context.entropy.generate_array<Tag>());
  return context.seal_frame(FrameType::kPacket, victim, encode_packet(packet));
}

// ---- sinkhole ----

/// Claims to be one hop from every pump, with a sequence number that the pump has not issued.
RouteAdverts build_false_adverts(AttackContext& context, RouteAdverts adverts) {
  const std::array<std::uint64_t, 5> jumps{0, 1, kMaxGrantableJump, kMaxSequenceJump,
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
  ReceiptBatch batch{.origin = context.get_pump_id(victim)};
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

std::vector<Tactic> list_tactics(Attack attack) {
  switch (attack) {
    case Attack::kReplay:
      return {replay_neighbor_frame, replay_key_frame, replay_distant_frame, replay_order_chunk};
    case Attack::kImpersonate:
      return {forge_neighbor_beacon, forge_link_source, forge_packet_origin, forge_search,
              forge_neighbor_hello};
    case Attack::kSinkhole:
      return {broadcast_false_routes, send_false_routes};
    case Attack::kForgeAck:
      return {forge_receipt, reflect_segment};
    case Attack::kForgeEpoch:
      return list_epoch_forgery_tactics();
    case Attack::kRequestKey:
      return list_key_request_tactics();
    case Attack::kHandshakeFlood:
      return list_handshake_flood_tactics();
    case Attack::kReplayOrder:
      return list_order_replay_tactics();
    case Attack::kGrindKey:
      return list_key_grinding_tactics();
    case Attack::kStallFetch:
      return list_fetch_stalling_tactics();
    case Attack::kRaceOrder:
      return list_order_race_tactics();
    case Attack::kForgeUpdate:
      return list_update_tactics();
    case Attack::kMisuseDutyKey:
      return list_duty_key_tactics();
    case Attack::kFalseWake:
      return {build_false_wake};
    case Attack::kForgeReceipts:
      return list_receipt_forgery_tactics();
    case Attack::kFrameNeighbors:
      return list_framing_tactics();
    default:
      throw std::invalid_argument(fmt::format("attack {} sends no frames", to_underlying(attack)));
  }
}

}  // namespace

AttackBurst build_attack_burst(AttackContext& context, Attack attack) {
  const std::optional<NodeId> victim = context.draw_neighbor();
  if (!victim) return {};
  if (attack == Attack::kForgeEpoch && context.is_order_nearby)
    return forge_from_overheard_order(context, *victim);
  if (attack == Attack::kRaceOrder && std::exchange(context.has_new_order, false))
    return start_newest_wave(context, *victim);
  const Tactic tactic = context.draw_item(list_tactics(attack));
  return tactic(context, *victim);
}

}  // namespace fieldmesh::harness
