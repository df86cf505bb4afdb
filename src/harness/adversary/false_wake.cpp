// false_wake, designed from captures of the air. journal/false-wake.md has the variants and rates
// that were measured.
#include "core/wire/codec.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// A forged token this far beyond the newest order's costs its receivers the most current.
constexpr std::uint16_t kForgedIndexOffset = 31;
/// Strobes add the most current, and the energy bursts between them delay a rotation the most.
constexpr std::size_t kBurstsPerStrobe = 10;
constexpr std::size_t kStrobesPerReplay = 8;

OrderToken draw_recorded_token(AttackContext& context) {
  const Recording::Samples& samples = context.knowledge.recording.get_samples();
  const auto entry = samples.find({FrameType::kWake, kNoKeyId});
  if (entry == samples.end()) return {};
  Reader reader(parse_frame(context.draw_item(entry->second.get_frames())).value().body);
  return {reader.read_u16(), reader.read_array<OrderToken::Value>()};
}

OrderToken forge_token(AttackContext& context) {
  OrderToken token{kForgedIndexOffset, context.entropy.generate_array<OrderToken::Value>()};
  if (const std::vector<ByteVector>& orders = context.knowledge.signed_orders; !orders.empty())
    token.index += parse_order_header(orders.back()).value().token.value_or(OrderToken{}).index;
  return token;
}

AttackFrame encode_wake_strobe(NodeId source, const OrderToken& token) {
  FrameBuffer frame = encode_frame_header({.type = FrameType::kWake, .source = source});
  Writer(frame).write_u16(token.index).write_bytes(token.value);
  return frame;
}

/// The energy of one frame of a wake strobe, with nothing to find on the wake channel.
AttackBurst build_energy_burst(NodeId source) {
  FrameBuffer frame = encode_frame_header({.type = FrameType::kBeacon, .source = source});
  frame.resize(kMaxFrameBytes);
  AttackBurst burst(frame);
  burst.uses_control_channel = true;
  return burst;
}

}  // namespace

AttackBurst build_false_wake(AttackContext& context, NodeId victim) {
  if (context.draw_index(kBurstsPerStrobe) != 0) return build_energy_burst(victim);
  const bool is_replay = context.draw_index(kStrobesPerReplay) == 0;
  return encode_wake_strobe(victim,
                            is_replay ? draw_recorded_token(context) : forge_token(context));
}

}  // namespace fieldmesh::harness
