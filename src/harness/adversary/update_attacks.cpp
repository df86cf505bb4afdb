// The thief poses as a source of images, and as a client that never has enough.
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

AttackFrame seal_update(AttackContext& context, NodeId victim, const auto& message) {
  return context.seal_frame(FrameType::kUpdate, victim, encode_update_message(message));
}

/// Claims all of the victim's image, or a later one.
UpdateStatus claim_lead(AttackContext& context) {
  UpdateStatus status{context.captured_progress};
  UpdatePosition& image = status.progress[UpdateKind::kImage];
  image = {Revision{to_underlying(image.revision) + context.draw_index(2)}, UINT16_MAX};
  return status;
}

AttackBurst serve_forged_parts(AttackContext& context, NodeId victim) {
  const UpdatePosition position = context.captured_progress[UpdateKind::kImage];
  const UpdateManifest manifest{.kind = UpdateKind::kImage,
                                .serial = get_serial(position.revision) + 1,
                                .signature = context.entropy.generate_array<Signature>()};
  const ChunkMessage chunk{UpdateKind::kImage, position.chunk_count,
                           context.entropy.generate_array<UpdateChunk>()};
  AttackBurst burst = context.draw_index(2) == 0 ? seal_update(context, victim, manifest)
                                                 : seal_update(context, victim, chunk);
  burst.add_frame(seal_update(context, victim, claim_lead(context)));
  return burst;
}

AttackFrame request_image_again(AttackContext& context, NodeId victim) {
  UpdateStatus request{context.captured_progress, /*is_request=*/true, false, /*is_urgent=*/true};
  request.progress[UpdateKind::kImage].chunk_count = 0;
  return seal_update(context, victim, request);
}

AttackFrame forge_update_advert(AttackContext& context, NodeId /*victim*/) {
  UpdateStatus status = context.draw_index(2) == 0 ? claim_lead(context) : UpdateStatus{};
  status.is_request = true;
  FrameBuffer frame = encode_frame_header({FrameType::kUpdateAdvert, context.draw_field_id()});
  Writer(frame).write_bytes(encode_update_message(status));
  return frame;
}

AttackFrame send_update_hello(AttackContext& context, NodeId victim) {
  Certificate certificate =
      context.knowledge.secrets.get_identities().at(context.own_id).certificate;
  if (context.draw_index(2) == 0) certificate.id = context.draw_field_id();
  FrameBuffer frame = encode_frame_header({FrameType::kUpdateHello, certificate.id, victim});
  Writer(frame)
      .write_bytes(encode_certificate(certificate))
      .write_bytes(context.entropy.generate_array<Bytes<16>>());
  return frame;
}

}  // namespace

std::vector<Tactic> list_update_tactics() {
  return {serve_forged_parts, request_image_again, forge_update_advert, send_update_hello};
}

}  // namespace fieldmesh::harness
