// Imitations and replays of what wakes a sleeping node.
#include "core/epoch/wake_wave.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// Returns the token of the last of the first `order_count` signed orders, or index 0.
OrderToken get_order_token(const AttackContext& context, std::size_t order_count) {
  if (order_count == 0) return {};
  return parse_order(context.knowledge.signed_orders[order_count - 1])
      .value()
      .token.value_or(OrderToken{});
}

OrderToken derive_earlier_token(AttackContext& context, OrderToken token,
                                std::uint32_t step_count) {
  for (; step_count > 0 && token.index > 0; --step_count) {
    token = compute_previous_token(context.knowledge.crypto, context.knowledge.root_key, token);
  }
  return token;
}

/// A wake frame has no tag, so it names the victim as its source.
AttackBurst build_wake_strobe(NodeId victim, const OrderToken& token) {
  FrameBuffer frame = encode_wake_frame(victim, token);
  frame.resize(kMaxFrameBytes);
  return AttackFrame(frame);
}

/// Any recent genuine token, including an order's own, which no wave has carried.
AttackBurst replay_token(AttackContext& context, NodeId victim) {
  const OrderToken newest = get_order_token(context, context.overheard_order_count);
  return build_wake_strobe(victim, derive_earlier_token(context, newest, context.draw_index(4)));
}

/// Claims the next index, or a distant one that takes many hashes to refute.
AttackBurst forge_token(AttackContext& context, NodeId victim) {
  const std::uint32_t lead = 1 + 2 * context.draw_index(std::size_t{1} << context.draw_index(12));
  const std::uint32_t index = get_order_token(context, context.overheard_order_count).index + lead;
  return build_wake_strobe(victim, {static_cast<std::uint16_t>(index),
                                    context.entropy.generate_array<OrderToken::Value>()});
}

AttackBurst wake_without_token(AttackContext& /*context*/, NodeId victim) {
  return build_wake_strobe(victim, {});
}

/// Copies the latest wake frame from anywhere on the field, possibly ahead of its wave.
AttackBurst relay_distant_wake(AttackContext& context, NodeId victim) {
  const Recording::Samples& samples = context.knowledge.recording.get_samples();
  const auto sample = samples.find({FrameType::kWake, kNoKeyId});
  if (sample == samples.end() || context.knowledge.is_field_partitioned)
    return wake_without_token(context, victim);
  FrameBuffer frame = sample->second.get_latest();
  frame.resize(kMaxFrameBytes);
  return AttackFrame(frame);
}

/// The tone of a wake strobe at any strength, with frames that mean nothing.
AttackBurst send_raw_tone(AttackContext& context, NodeId /*victim*/) {
  FrameBuffer frame(context.entropy.generate_array<Bytes<kMaxFrameBytes>>());
  frame[0] = to_underlying(FrameType::kWake);
  AttackBurst burst = AttackFrame(frame);
  burst.attenuation_db = static_cast<std::uint8_t>(context.draw_index(kPowerSweepDb));
  return burst;
}

/// Keeps every neighbour listening for the longest broadcast.
AttackBurst announce_random_frames(AttackContext& context, NodeId victim) {
  FrameBuffer frame = encode_frame_header({FrameType::kKeyOffer, victim, kNoNode, kNoKeyId});
  const std::size_t header_size = frame.size();
  frame.resize(kMaxFrameBytes);
  AttackBurst burst;
  while (burst.frames.size() < kMaxBurstFrameCount) {
    context.entropy.fill_random(MutableByteView(frame).subspan(header_size));
    burst.add_frame(frame);
  }
  return burst;
}

}  // namespace

AttackBurst start_newest_wave(AttackContext& context, NodeId victim) {
  const OrderToken order_token = get_order_token(context, context.knowledge.signed_orders.size());
  return build_wake_strobe(victim, derive_earlier_token(context, order_token, 1));
}

std::vector<Tactic> list_false_wake_tactics() {
  return {replay_token,       forge_token,   wake_without_token,
          relay_distant_wake, send_raw_tone, announce_random_frames};
}

}  // namespace fieldmesh::harness
