#include "core/routing/packet_queue.h"

namespace fieldmesh {
namespace {

using State = QueuedPacket::State;

/// A controller's own packets leave the rest of the queue to the nodes behind it.
constexpr int kMaxOwnPacketCount = 2;
constexpr std::size_t kBacklogCount = 6;
/// The room that backpressure leaves: a burst that was accepted just before, and one of another
/// flow.
constexpr std::size_t kHeadroomCount = 8;
/// Beyond this queueing delay, a backlog takes no discardable packets.
constexpr int kDiscardReplyTimeouts = 2;
constexpr int kStallReplyTimeouts = 8;
constexpr FlowMask kPacketFlows = ~(to_mask(kControlFlow) | to_mask(kReceiptFlow));

bool is_unsent(const QueuedPacket& queued) {
  return queued.state == State::kReady || queued.state == State::kInFlight;
}

bool is_in_custody(const QueuedPacket& queued) {
  return is_unsent(queued) || queued.state == State::kUnconfirmed;
}

FlowMask get_held_flow(const Packet& packet) {
  return to_mask(packet.detour_target ? kDetourFlow : packet.get_flow());
}

}  // namespace

bool PacketQueue::has_own_capacity() const {
  if (count_packets(is_unsent) >= packets_.capacity() * 3 / 4) return false;
  const auto is_own = [this](const QueuedPacket& queued) {
    return queued.packet.origin == environment_.own_id && queued.state != State::kUnconfirmed;
  };
  return environment_.identity.is_pump() ||
         std::ranges::count_if(packets_, is_own) <
             (has_upward_delay(environment_.get_reply_timeout()) ? 1 : kMaxOwnPacketCount);
}

bool PacketQueue::has_backlog() const { return count_packets(is_in_custody) >= kBacklogCount; }

void PacketQueue::push_packet(const Packet& packet, State state) {
  const bool is_discarded =
      packet.kind == PacketKind::kDiscardable && has_backlog() &&
      has_upward_delay(kDiscardReplyTimeouts * environment_.get_reply_timeout());
  if (is_discarded || (packets_.full() && !evict_packet(packet, state))) {
    return environment_.count_drop(DropReason::kQueueFull);
  }
  packets_.push_back({.queued_at = environment_.get_time(), .state = state, .packet = packet});
  update_backpressure();
}

std::size_t PacketQueue::count_packets(bool (*predicate)(const QueuedPacket&)) const {
  return static_cast<std::size_t>(std::ranges::count_if(packets_, predicate));
}

bool PacketQueue::has_upward_delay(Duration delay) const {
  const Instant threshold = environment_.get_time() - delay;
  return std::ranges::any_of(packets_, [&](const QueuedPacket& queued) {
    return is_unsent(queued) && !queued.packet.is_downward() && queued.queued_at < threshold;
  });
}

FlowMask PacketQueue::get_held_flows() const {
  FlowMask flows = 0;
  for (const QueuedPacket& queued : packets_) {
    if (is_in_custody(queued)) flows |= get_held_flow(queued.packet);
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
    if (queued.packet.kind == PacketKind::kDiscardable) return 1;
    return queued.state == State::kUnconfirmed ? 2 : kNormalValue;
  };
  const QueuedPacket* victim = std::ranges::min_element(packets_, {}, get_value);
  const bool is_new_flow =
      new_state != State::kEarly && (get_held_flows() & get_held_flow(new_packet)) == 0;
  if (get_value(*victim) >= kNormalValue && !is_new_flow) return false;
  environment_.count_drop(victim->state == State::kUnroutable ? DropReason::kNoRoute
                                                              : DropReason::kQueueFull);
  packets_.erase_if([victim](const QueuedPacket& queued) { return &queued == victim; });
  return true;
}

void PacketQueue::update_backpressure() {
  // A flow with no packet here is refused only by a full queue that moves. Two relays that hold
  // packets for different pumps, or for opposite directions, would otherwise each refuse the other.
  FlowMask refused = 0;
  if (count_packets(is_in_custody) + kMaxBurstFrameCount > packets_.capacity()) {
    const bool is_stalled = environment_.get_time() - progress_at_ >
                            kStallReplyTimeouts * environment_.get_reply_timeout();
    refused = is_stalled ? get_held_flows() : kPacketFlows;
  } else if (count_packets(is_unsent) + kHeadroomCount >= packets_.capacity()) {
    refused = get_held_flows();
  }
  transmitter_.set_refused_flows(kPacketFlows, refused);
}

}  // namespace fieldmesh
