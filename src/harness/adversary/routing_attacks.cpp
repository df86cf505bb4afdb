// The attacks of a relay that keeps its links and routes, and of one that targets the route checks.
#include "core/routing/route_check.h"
#include "core/transport/segment.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// Returns true if `attack` drops `packet`, which the thief should relay.
bool is_packet_dropped(AttackContext& context, Attack attack, const Packet& packet) {
  if (attack == Attack::kBlackhole) return true;
  if (attack == Attack::kDropRandomly) return context.draw_index(2) == 0;
  // The selective attacks pass whatever a neighbour could test them with.
  if (get_route_check_type(packet.body) ||
      context.is_neighbor(packet.is_downward() ? packet.destination : packet.origin)) {
    return false;
  }
  const SegmentType type = get_segment_type(packet.body);
  if (attack == Attack::kDropReadings)
    return type == SegmentType::kUpApplication || type == SegmentType::kHello;
  return attack == Attack::kDropCommands &&
         (type == SegmentType::kDownApplication || type == SegmentType::kDownTaggedApplication ||
          type == SegmentType::kDownValve);
}

/// Returns the payload that makes the firmware drop what `attack` drops, or nullopt if that is
/// nothing. The firmware still confirms the frame, so its link shows no loss.
std::optional<LinkPayload> censor_payload(AttackContext& context, Attack attack, FrameType type,
                                          ByteView payload) {
  if (type == FrameType::kPacket) {
    auto packet = parse_packet(payload);
    if (!packet || packet->destination == context.own_id ||
        !is_packet_dropped(context, attack, *packet)) {
      return std::nullopt;
    }
    packet->hop_count = kMaxHopCount;
    return encode_packet(*packet);
  }
  auto batch = type == FrameType::kReceipts ? parse_receipt_batch(payload) : std::nullopt;
  const bool is_dropped = attack == Attack::kBlackhole || attack == Attack::kDropReceipts ||
                          (attack == Attack::kDropRandomly && context.draw_index(2) == 0);
  if (!batch || !is_dropped) return std::nullopt;
  batch->receipts.clear();
  return encode_receipt_batch(*batch);
}

// ---- forge_receipts ----

/// Answers the last upward packet as its pump would, with the pump's genuine certificate.
AttackFrame forge_answer(AttackContext& context, NodeId victim) {
  const std::optional<Packet>& packet = context.captured_packet;
  const bool has_packet = packet && !packet->is_downward();
  const NodeId origin = has_packet ? packet->origin : victim;
  const NodeId sender = has_packet ? context.captured_packet_sender : victim;
  const NodeId pump_id = has_packet ? packet->destination : context.get_pump_id(victim);
  const auto request = has_packet ? parse_route_check_request(packet->body) : std::nullopt;
  if (!request) {
    ReceiptBatch batch{.origin = pump_id};
    batch.receipts.push_back({origin, context.entropy.generate_array<Receipt>()});
    return context.seal_frame(FrameType::kReceipts, sender, encode_receipt_batch(batch));
  }
  const auto certificate = context.pump_certificates.find(pump_id);
  Packet reply{.kind = PacketKind::kDownward, .origin = pump_id, .destination = origin};
  reply.body = encode_route_check(
      context.knowledge.crypto, context.entropy.generate_array<SymmetricKey>(),
      RouteCheckReply{.nonce = request->nonce,
                      .sample = request->sample,
                      .certificate = certificate != context.pump_certificates.end()
                                         ? certificate->second
                                         : Certificate{.id = pump_id, .role = Role::kPump}});
  return context.seal_frame(FrameType::kPacket, sender, encode_packet(reply));
}

// ---- frame_neighbors ----

/// Makes the victim check its next hop with a packet that may never arrive.
AttackFrame send_unanswered_packet(AttackContext& context, NodeId victim) {
  const std::array<std::uint16_t, 3> hop_counts{0, kMaxHopCount / 2 - 1, kMaxHopCount - 2};
  Packet packet{.kind = PacketKind::kDiscardable,
                .hop_count = context.draw_item(hop_counts),
                .origin = context.own_id,
                .destination = context.draw_index(4) == 0 ? context.draw_field_id()
                                                          : context.get_pump_id(victim),
                .rank = kInfiniteCost - 1,
                .is_unanswered = true,
                .serial = static_cast<std::uint8_t>(context.draw_index(kSerialCount))};
  packet.body.assign(context.entropy.generate_array<Tag>());
  return context.seal_frame(FrameType::kPacket, victim, encode_packet(packet));
}

/// Claims in the victim's name that it is one hop from every pump.
AttackFrame forge_cheap_beacon(AttackContext& context, NodeId victim) {
  auto recorded = context.find_latest_beacon(victim);
  if (!recorded) return std::nullopt;
  ++recorded->beacon.counter;
  for (RouteAdvert& advert : recorded->beacon.adverts) {
    advert.distance = Distance(advert.distance.get_sequence(), kUnitCost);
    advert.cost = kUnitCost;
  }
  return encode_beacon(context.knowledge.crypto, victim,
                       context.select_epoch_key(recorded->key_id).key, recorded->beacon);
}

/// Reports the victim to its pump, with the thief's own certificate and, once known, a valid tag.
AttackFrame send_false_report(AttackContext& context, NodeId victim) {
  Crypto& crypto = context.knowledge.crypto;
  const Identity& identity = context.knowledge.secrets.get_identities().at(context.own_id);
  const NodeId pump_id = context.get_pump_id(victim);
  const auto certificate = context.pump_certificates.find(pump_id);
  const auto key = certificate != context.pump_certificates.end()
                       ? derive_route_check_key(crypto, identity, certificate->second)
                       : std::nullopt;
  Packet packet{.kind = PacketKind::kUpward,
                .origin = context.own_id,
                .destination = pump_id,
                .rank = kInfiniteCost - 1,
                .serial = static_cast<std::uint8_t>(context.draw_index(kSerialCount))};
  packet.body = encode_route_check(
      crypto, key ? &*key : nullptr,
      RouteCheckRequest{.nonce = context.entropy.generate_array<RouteCheckNonce>(),
                        .suspect = key ? victim : kNoNode,
                        .certificate = identity.certificate});
  return context.seal_frame(FrameType::kPacket, victim, encode_packet(packet));
}

}  // namespace

std::optional<FrameBuffer> censor_frame(AttackContext& context, Attack attack, const Frame& frame) {
  if (!is_dropping_attack(attack) || frame.header.destination != context.own_id)
    return std::nullopt;
  const auto opened = context.knowledge.secrets.open_frame(frame);
  if (!opened) return std::nullopt;
  const auto payload = censor_payload(context, attack, frame.header.type, opened->payload);
  if (!payload) return std::nullopt;
  return seal_link_frame(context.knowledge.crypto, opened->key, frame.header,
                         Reader(frame.body).read_u32(), *payload);
}

std::vector<Tactic> list_receipt_forgery_tactics() { return {forge_answer}; }

std::vector<Tactic> list_framing_tactics() {
  return {send_unanswered_packet, forge_cheap_beacon, send_false_report};
}

}  // namespace fieldmesh::harness
