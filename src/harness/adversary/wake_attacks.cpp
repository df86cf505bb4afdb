// Imitations and replays of what wakes a sleeping node. journal/false-wake.md has the variants and
// rates that were measured.
#include "core/epoch/wake_wave.h"
#include "harness/adversary/tactics.h"

namespace fieldmesh::harness {
namespace {

/// A forged token this far beyond the newest order's costs its receivers the most current.
constexpr std::uint32_t kCostliestLead = 31;
/// One strobe in this many is another variant, which harms only a wake-up with a defect.
constexpr std::size_t kStrobesPerVariant = 16;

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

AttackBurst forge_token(AttackContext& context, NodeId victim, std::uint32_t lead) {
  const std::uint32_t index =
      get_order_token(context, context.knowledge.signed_orders.size()).index + lead;
  return build_wake_strobe(victim, {static_cast<std::uint16_t>(index),
                                    context.entropy.generate_array<OrderToken::Value>()});
}

/// Claims the next index, or a distant one that takes many hashes to refute.
AttackBurst forge_random_token(AttackContext& context, NodeId victim) {
  return forge_token(context, victim,
                     1 + 2 * context.draw_index(std::size_t{1} << context.draw_index(12)));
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

AttackBurst build_false_wake(AttackContext& context, NodeId victim) {
  constexpr std::array kVariants{replay_token,       forge_random_token, wake_without_token,
                                 relay_distant_wake, send_raw_tone,      announce_random_frames};
  if (context.draw_index(kStrobesPerVariant) == 0)
    return context.draw_item(kVariants)(context, victim);
  AttackBurst burst = forge_token(context, victim, kCostliestLead);
  // A tone delays a rotation the most, and a stream of short frames adds the most current.
  if (context.draw_index(2) == 0) burst.frames[0].resize(kWakeFrameBytes - kChecksumBytes);
  return burst;
}

}  // namespace fieldmesh::harness
