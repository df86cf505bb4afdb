#include "core/routing/packet_queue.h"

namespace fieldmesh {
namespace {

using State = QueuedPacket::State;

/// A flow is congested if it has this many packets, and the oldest has waited for this long.
constexpr std::size_t kCongestedCount = 3;
constexpr int kCongestedReplyTimeouts = 3;
/// Each sleep would cost a congested chain a sample interval per hop, so its backlog counts for
/// this much longer.
constexpr Duration kBacklogHoldTime = 10s;
constexpr std::size_t kBacklogCount = 6;
/// A flow may hold this many times the free entries (a dynamic threshold). One flow can thus use
/// most of the queue, and any number of flows still leave room for another.
constexpr std::size_t kShareFactor = 4;
/// Frames that the radio has accepted may still arrive after a refusal starts.
constexpr std::size_t kReservedCount = kMaxUnicastFrameCount;
constexpr FlowMask kPacketFlows = ~(to_mask(kControlFlow) | to_mask(kReceiptFlow));

bool is_in_custody(const QueuedPacket& queued) {
  return queued.state != State::kUnroutable && queued.state != State::kEarly;
}

}  // namespace

bool PacketQueue::has_own_capacity(bool is_expedited) const {
  const Identity& identity = environment_.identity;
  if (identity.is_pump())
    return (full_flows_ & to_mask(get_pump_flow(environment_.own_id, /*is_downward=*/true))) == 0;
  // A relay's own packets take turns with the bursts of its children, even while it refuses those.
  const std::size_t own_count = std::ranges::count_if(packets_, [&](const QueuedPacket& queued) {
    return queued.packet.origin == environment_.own_id &&
           (queued.packet.kind == PacketKind::kExpedited) == is_expedited &&
           queued.state != State::kUnconfirmed;
  });
  return own_count < kMaxBurstFrameCount;
}

bool PacketQueue::has_backlog() const {
  return custody_count_ >= (environment_.get_time() < backlog_until_ ? 2 : kBacklogCount);
}

void PacketQueue::push_packet(const Packet& packet, State state) {
  const bool is_discarded =
      packet.is_discardable() && (congested_flows_ & to_mask(packet.get_flow())) != 0;
  if (is_discarded || (packets_.full() && !evict_packet())) {
    return environment_.count_drop(DropReason::kQueueFull);
  }
  packets_.push_back({.queued_at = environment_.get_time(), .state = state, .packet = packet});
  update_backpressure();
}

bool PacketQueue::evict_packet() {
  enum class Value : std::uint8_t { kNotInCustody, kDiscardable, kUnconfirmed, kRequired };
  const auto get_value = [](const QueuedPacket& queued) {
    if (queued.state == State::kInFlight) return Value::kRequired;
    if (!is_in_custody(queued)) return Value::kNotInCustody;
    if (queued.packet.is_discardable()) return Value::kDiscardable;
    return queued.state == State::kUnconfirmed ? Value::kUnconfirmed : Value::kRequired;
  };
  const QueuedPacket* victim = std::ranges::min_element(packets_, {}, get_value);
  if (get_value(*victim) == Value::kRequired) return false;
  environment_.count_drop(victim->state == State::kUnroutable ? DropReason::kNoRoute
                                                              : DropReason::kQueueFull);
  packets_.erase_if([victim](const QueuedPacket& queued) { return &queued == victim; });
  return true;
}

void PacketQueue::update_backpressure() {
  const Instant now = environment_.get_time();
  const Instant delay_threshold = now - kCongestedReplyTimeouts * environment_.get_reply_timeout();
  custody_count_ = std::ranges::count_if(packets_, is_in_custody);
  const std::size_t free_count =
      packets_.capacity() - std::min(custody_count_ + kReservedCount, packets_.capacity());
  FlowMask delayed_flows = 0;
  congested_flows_ = full_flows_ = 0;
  std::array<std::uint16_t, kFlowCount> counts{};
  for (const QueuedPacket& queued : packets_) {
    if (!is_in_custody(queued)) continue;
    const Flow flow = queued.packet.detour_target ? kDetourFlow : queued.packet.get_flow();
    const std::size_t count = ++counts[to_underlying(flow)];
    if (queued.state != State::kUnconfirmed && queued.queued_at < delay_threshold)
      delayed_flows |= to_mask(flow);
    if (count >= kCongestedCount) congested_flows_ |= delayed_flows & to_mask(flow);
    if (count >= kShareFactor * free_count) full_flows_ |= to_mask(flow);
  }
  if (congested_flows_ != 0) backlog_until_ = now + kBacklogHoldTime;
  duty_cycle_.set_refused_flows(kPacketFlows, full_flows_);
}

}  // namespace fieldmesh
