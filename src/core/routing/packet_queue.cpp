#include "core/routing/packet_queue.h"

#include <bit>

namespace fieldmesh {
namespace {

using State = QueuedPacket::State;

/// A controller's own packets fill one burst, and leave the rest of the queue to the nodes behind
/// it.
constexpr int kMaxOwnPacketCount = 4;
constexpr std::size_t kBacklogCount = 6;
/// For this long after a congestion, a smaller backlog counts too. Each sleep would cost a
/// congested chain a sample interval per hop.
constexpr Duration kCongestionTime = 10s;
constexpr std::size_t kRecurringBacklogCount = 2;
/// A flow is refused once it has its equal share of this many packets, or kMaxFlowCount. A
/// flow that filled the queue would leave the others one burst per hop, and both directions stall.
constexpr std::size_t kSharedCount = 14;
constexpr std::size_t kMaxFlowCount = 8;
/// Beyond this queueing delay, a backlog is a congestion, and takes no discardable packets.
constexpr int kCongestedReplyTimeouts = 2;
constexpr int kStallReplyTimeouts = 8;
constexpr FlowMask kPacketFlows = ~(to_mask(kControlFlow) | to_mask(kReceiptFlow));

bool is_unsent(const QueuedPacket& queued) {
  return queued.state == State::kReady || queued.state == State::kInFlight;
}

bool is_in_custody(const QueuedPacket& queued) {
  return is_unsent(queued) || queued.state == State::kUnconfirmed;
}

Flow get_held_flow(const Packet& packet) {
  return packet.detour_target ? kDetourFlow : packet.get_flow();
}

}  // namespace

bool PacketQueue::has_own_capacity() const {
  const Identity& identity = environment_.identity;
  const Flow own_flow = get_pump_flow(identity.is_pump() ? environment_.own_id : identity.pump_id,
                                      identity.is_pump());
  // A queue that other flows have filled still accepts the first packet of this one.
  if (count_packets(is_in_custody) >= packets_.capacity() * 7 / 8 &&
      (get_held_flows() & to_mask(own_flow)) != 0)
    return false;
  const auto is_own = [this](const QueuedPacket& queued) {
    // A notice may be for an unreachable pump.
    return queued.packet.origin == environment_.own_id && queued.state != State::kUnconfirmed &&
           queued.packet.kind != PacketKind::kPathNotice;
  };
  return identity.is_pump() ||
         std::ranges::count_if(packets_, is_own) <
             (has_upward_delay(environment_.get_reply_timeout(), identity.pump_id)
                  ? 1
                  : kMaxOwnPacketCount);
}

bool PacketQueue::has_backlog() const {
  return count_packets(is_in_custody) >=
         (environment_.get_time() < congested_until_ ? kRecurringBacklogCount : kBacklogCount);
}

bool PacketQueue::is_congested() const {
  return count_packets(is_in_custody) >= kBacklogCount &&
         has_upward_delay(kCongestedReplyTimeouts * environment_.get_reply_timeout());
}

void PacketQueue::push_packet(const Packet& packet, State state) {
  // The loss of its relay congests a busy orphan, and it sends only one notice.
  const bool is_own_notice =
      packet.kind == PacketKind::kPathNotice && packet.origin == environment_.own_id;
  const bool is_discarded = packet.is_discardable() && !is_own_notice && is_congested();
  if (is_discarded || (packets_.full() && !evict_packet(packet, state))) {
    return environment_.count_drop(DropReason::kQueueFull);
  }
  packets_.push_back({.queued_at = environment_.get_time(), .state = state, .packet = packet});
  update_backpressure();
}

std::size_t PacketQueue::count_packets(bool (*predicate)(const QueuedPacket&)) const {
  return static_cast<std::size_t>(std::ranges::count_if(packets_, predicate));
}

bool PacketQueue::has_upward_delay(Duration delay, std::optional<NodeId> pump_id) const {
  const Instant threshold = environment_.get_time() - delay;
  return std::ranges::any_of(packets_, [&](const QueuedPacket& queued) {
    return is_unsent(queued) && !queued.packet.is_downward() && queued.queued_at < threshold &&
           (!pump_id || queued.packet.destination == pump_id);
  });
}

FlowMask PacketQueue::get_held_flows() const {
  FlowMask flows = 0;
  for (const QueuedPacket& queued : packets_) {
    if (is_in_custody(queued)) flows |= to_mask(get_held_flow(queued.packet));
  }
  return flows;
}

bool PacketQueue::evict_packet(const Packet& new_packet, State new_state) {
  // The oldest of the lowest value goes. A new flow displaces any packet, so no flow blocks
  // another.
  constexpr int kNormalValue = 3;
  const auto get_value = [](const QueuedPacket& queued) {
    if (queued.state == State::kInFlight) return kNormalValue + 1;
    if (!is_in_custody(queued)) return 0;
    if (queued.packet.is_discardable()) return 1;
    return queued.state == State::kUnconfirmed ? 2 : kNormalValue;
  };
  const QueuedPacket* victim = std::ranges::min_element(packets_, {}, get_value);
  const bool is_new_flow =
      new_state != State::kEarly && (get_held_flows() & to_mask(get_held_flow(new_packet))) == 0;
  if (get_value(*victim) >= kNormalValue && !is_new_flow) return false;
  environment_.count_drop(victim->state == State::kUnroutable ? DropReason::kNoRoute
                                                              : DropReason::kQueueFull);
  packets_.erase_if([victim](const QueuedPacket& queued) { return &queued == victim; });
  return true;
}

FlowMask PacketQueue::find_excess_flows() const {
  std::array<std::size_t, kFlowCount> counts{};
  for (const QueuedPacket& queued : packets_) {
    if (is_unsent(queued)) ++counts[to_underlying(get_held_flow(queued.packet))];
  }
  const std::size_t share = kSharedCount / std::max(std::popcount(get_held_flows()), 1);
  FlowMask flows = 0;
  for (const QueuedPacket& queued : packets_) {
    const Flow flow = get_held_flow(queued.packet);
    if (counts[to_underlying(flow)] >= std::clamp<std::size_t>(share, 1, kMaxFlowCount))
      flows |= to_mask(flow);
  }
  return flows;
}

void PacketQueue::update_backpressure() {
  const Instant now = environment_.get_time();
  const std::size_t custody_count = count_packets(is_in_custody);
  if (is_congested()) congested_until_ = now + kCongestionTime;
  // A flow with no packet here is refused only by a full queue that moves. Two relays that hold
  // packets for different pumps, or for opposite directions, would otherwise each refuse the other.
  FlowMask refused = 0;
  if (custody_count + kMaxBurstFrameCount > packets_.capacity()) {
    const bool is_stalled =
        now - progress_at_ > kStallReplyTimeouts * environment_.get_reply_timeout();
    refused = is_stalled ? get_held_flows() : kPacketFlows;
  } else if (custody_count > 1 && !environment_.identity.is_pump()) {
    refused = find_excess_flows();
    // Beside both directions of a pump, detours would fill the queue, and it would drop packets.
    if (custody_count >= kBacklogCount) refused |= to_mask(kDetourFlow);
  }
  duty_cycle_.set_refused_flows(kPacketFlows, refused);
}

}  // namespace fieldmesh
