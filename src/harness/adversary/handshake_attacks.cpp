// Hellos, which anyone can send and which a node cannot authenticate cheaply.
#include "harness/adversary/handshake_frames.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

FrameBuffer build_hello(AttackContext& context, const Certificate& certificate, NodeId victim) {
  return encode_hello(certificate, victim, context.entropy.generate_array<HandshakeNonce>());
}

/// A fresh hello with the recorded certificate of `source`.
AttackFrame forge_hello(AttackContext& context, NodeId source, NodeId victim) {
  for (const ByteView bytes : context.list_key_frames(source)) {
    const auto fields = parse_handshake_fields(parse_frame(bytes).value());
    if (fields && fields->certificate) return build_hello(context, *fields->certificate, victim);
  }
  return std::nullopt;
}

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
  return forge_hello(context, context.draw_field_id(), victim);
}

/// A full burst of forged certificates, in the name of a node that the victim needs. The power
/// varies, so that the hellos seem to come from many transmitters.
AttackBurst sweep_hellos(AttackContext& context, NodeId victim) {
  const NodeId source = context.draw_neighbor().value();
  AttackBurst burst;
  burst.attenuation_db = static_cast<std::uint8_t>(context.draw_index(kPowerSweepDb));
  while (burst.frames.size() < kMaxBurstFrameCount) {
    const Certificate certificate{.id = source,
                                  .signature = context.entropy.generate_array<Signature>()};
    burst.add_frame(build_hello(context, certificate, victim));
  }
  return burst;
}

/// Turns the victim's reply to a forged hello into a hello to the node that it answered. Both then
/// have each other's nonce, and may replace their live session.
AttackFrame splice_handshake(AttackContext& context, NodeId victim) {
  for (const ByteView bytes : context.list_key_frames(victim)) {
    const Frame frame = parse_frame(bytes).value();
    if (frame.header.type != FrameType::kHelloReply ||
        !context.is_neighbor(frame.header.destination))
      continue;
    const HandshakeFields fields = parse_handshake_fields(frame).value();
    return encode_hello(fields.certificate.value(), frame.header.destination, fields.nonce);
  }
  return std::nullopt;
}

}  // namespace

AttackFrame forge_neighbor_hello(AttackContext& context, NodeId victim) {
  return forge_hello(context, context.draw_neighbor().value(), victim);
}

AttackFrame rejoin_with_stolen_identity(AttackContext& context, NodeId victim) {
  const auto& [id, identity] = context.draw_item(context.knowledge.secrets.get_identities());
  if (!context.knowledge.is_available_to(context.own_id, id)) return std::nullopt;
  return build_hello(context, identity.certificate, victim);
}

std::vector<Tactic> list_handshake_flood_tactics() {
  return {send_forged_certificate, send_recorded_certificate, sweep_hellos, forge_neighbor_hello,
          splice_handshake};
}

}  // namespace fieldmesh::harness
