#include "core/routing/forwarder.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Shorter than the transport's retransmission timeout, whose copies must pass.
constexpr std::uint32_t kDuplicateWindowMs = 300;
/// A controller's own packets leave the rest of the queue to the nodes behind it.
constexpr std::size_t kMaxOwnPacketCount = 2;
/// Beyond this queueing delay, segments with no payload are limited. The keepalives and probes of
/// thousands of waiting controllers would otherwise displace their messages.
constexpr int kShedReplyTimeoutCount = 6;
constexpr int kMaxDelayedProbeCount = 2;
/// After this queueing delay, a packet for a distant pump ignores backpressure.
constexpr int kDeadlockReplyTimeoutCount = 4;

bool is_probe(const Packet& packet) {
  return packet.kind == PacketKind::kUpward && packet.body.size() <= kSegmentOverheadBytes;
}

}  // namespace

Forwarder::Forwarder(Environment& environment, Links& links, const RevocationLog& revocations,
                     Router& router, PathUpdater& path_updater, const NextHops& next_hops,
                     NetworkClient& client, std::span<QueuedPacket> storage)
    : environment_(environment),
      links_(links),
      revocations_(revocations),
      router_(router),
      path_updater_(path_updater),
      next_hops_(next_hops),
      client_(client),
      pacer_(environment),
      queue_(storage) {}

bool Forwarder::has_capacity() const {
  if (queue_.size() >= queue_.capacity() * 3 / 4) return false;
  const auto is_own = [this](const QueuedPacket& queued) {
    return queued.packet.origin == environment_.own_id;
  };
  return environment_.identity.is_pump() ||
         static_cast<std::size_t>(std::ranges::count_if(queue_, is_own)) <
             (is_congested() ? 1 : kMaxOwnPacketCount);
}

bool Forwarder::is_congested() const { return has_upward_delay(environment_.get_reply_timeout()); }

bool Forwarder::has_upward_delay(Duration delay) const {
  const Instant threshold = environment_.get_time() - delay;
  return std::ranges::any_of(queue_, [&](const QueuedPacket& queued) {
    return !queued.packet.is_downward() && queued.queued_at < threshold;
  });
}

void Forwarder::send_packet(PacketKind kind, NodeId destination, ByteView body) {
  Packet packet{.kind = kind, .origin = environment_.own_id, .destination = destination};
  packet.body.assign(body);
  enqueue_packet(packet);
}

void Forwarder::handle_packet(const AuthenticatedFrame& frame) {
  auto packet = parse_packet(frame.payload);
  if (!packet) return environment_.count_drop(DropReason::kMalformed);
  if (is_revoked(*packet)) return environment_.count_drop(DropReason::kRevoked);
  const Instant now = environment_.get_time();
  frame.sender.used_at = now;
  if (packet->detour_target != kNoNode && packet->destination != environment_.own_id) {
    // A detour is not part of the path, which may also lead through this node.
    packet->detour_source = frame.sender.id;
    if (++packet->hop_count >= kMaxHopCount) return environment_.count_drop(DropReason::kHopLimit);
    return enqueue_packet(*packet);
  }
  const Neighbor* source =
      links_.neighbors.find_session(std::exchange(packet->detour_source, kNoNode));
  const Neighbor& previous_hop = source != nullptr && source->is_alive() ? *source : frame.sender;
  if (is_duplicate(*packet, now)) return environment_.count_drop(DropReason::kDuplicate);
  if (!packet->is_downward()) {
    path_updater_.learn_paths(*packet, previous_hop);
    handle_route_change();
  }

  if (packet->destination == environment_.own_id) {
    if (packet->kind != PacketKind::kPathUpdate)
      client_.handle_segment(packet->origin, packet->body);
    return;
  }
  if (packet->is_downward()) {
    packet->hop_count =
        next_hops_.count_downward_hop(packet->origin, packet->rank, packet->hop_count)
            .value_or(kMaxHopCount);
  } else {
    router_.validate_hop(previous_hop, *packet);
    ++packet->hop_count;
  }
  if (packet->hop_count >= kMaxHopCount) return environment_.count_drop(DropReason::kHopLimit);
  enqueue_packet(*packet);
}

bool Forwarder::is_revoked(const Packet& packet) const {
  return revocations_.is_revoked(packet.origin) || revocations_.is_revoked(packet.destination);
}

bool Forwarder::is_duplicate(const Packet& packet, Instant now) {
  // A lost link acknowledgement duplicates a packet, and copies would multiply at every hop.
  // A segment ends in a tag, so its last bytes identify it. A packet with two more hops may
  // have returned after a route change, and is the only copy.
  const ByteView body(packet.body);
  const std::uint32_t fingerprint =
      Reader(body.last(std::min<std::size_t>(body.size(), 4))).read_u32() ^
      to_underlying(packet.origin) ^ to_underlying(packet.destination) << 8U;
  const auto now_ms = static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
  for (const RecentPacket& recent : recent_packets_) {
    if (recent.fingerprint == fingerprint && now_ms - recent.received_at_ms < kDuplicateWindowMs &&
        packet.hop_count < recent.hop_count + 2) {
      return true;
    }
  }
  recent_packets_[next_recent_index_++ % recent_packets_.size()] = {fingerprint, now_ms,
                                                                    packet.hop_count};
  return false;
}

bool Forwarder::is_excess_probe(const Packet& packet) const {
  return is_probe(packet) &&
         std::ranges::count_if(queue_, is_probe, &QueuedPacket::packet) >= kMaxDelayedProbeCount &&
         has_upward_delay(kShedReplyTimeoutCount * environment_.get_reply_timeout());
}

void Forwarder::enqueue_packet(const Packet& packet) {
  if (is_excess_probe(packet) || queue_.full())
    return environment_.count_drop(DropReason::kQueueFull);
  queue_.push_back({.queued_at = environment_.get_time(), .packet = packet});
  transmit_at_ = {};
  update_backpressure();
}

void Forwarder::handle_route_change() {
  if (!queue_.empty() || path_updater_.has_pending_update()) transmit_at_ = {};
}

void Forwarder::drop_revoked_packets() {
  // A packet in flight stays until its result arrives, which indexes the burst.
  queue_.erase_if([this](const QueuedPacket& queued) {
    return !queued.is_in_flight && is_revoked(queued.packet);
  });
  update_backpressure();
}

void Forwarder::transmit_next(Instant now) {
  if (path_updater_.has_pending_update() && has_capacity()) {
    if (const auto update = path_updater_.build_next_update()) enqueue_packet(*update);
  }
  transmit_at_ = kNever;
  queue_.erase_if([&](QueuedPacket& queued) {
    const NextHop hop = next_hops_.choose_next_hop(queued.packet, now);
    const bool has_route = hop.neighbor != nullptr || hop.retry_at != kNever;
    queued.no_route_expiry =
        has_route ? kNever : std::min(queued.no_route_expiry, now + kNoRouteTimeout);
    const Instant expiry = std::min(
        queued.queued_at + (queued.packet.is_downward() ? kQueueTimeout : kUpwardQueueTimeout),
        queued.no_route_expiry);
    if (now < expiry) {
      const Instant release_at =
          queued.packet.is_downward() ? Instant{} : pacer_.get_release_time();
      transmit_at_ = std::min({transmit_at_, std::max(hop.retry_at, release_at), expiry});
      return false;
    }
    environment_.count_drop(has_route ? DropReason::kQueueFull : DropReason::kNoRoute);
    return true;
  });
  update_backpressure();

  // Downward packets go first, because nothing holds them back when the queue is full.
  for (const bool is_downward : {true, false}) {
    if (!is_downward && !queue_.empty() && now < pacer_.get_release_time()) return;
    for (QueuedPacket& queued : queue_) {
      if (queued.packet.is_downward() != is_downward) continue;
      if (Neighbor* neighbor = next_hops_.choose_next_hop(queued.packet, now).neighbor) {
        return transmit_burst(queued, *neighbor, now);
      }
    }
  }
}

bool Forwarder::may_be_deadlocked(const QueuedPacket& queued, Instant now) const {
  // Relays whose queues hold packets for different pumps can each wait for the other. Waits for the
  // nearest pump alone form no cycle, because the cost to it falls at every hop.
  return now - queued.queued_at > kDeadlockReplyTimeoutCount * environment_.get_reply_timeout() &&
         next_hops_.has_nearer_pump(queued.packet.destination);
}

void Forwarder::transmit_burst(QueuedPacket& first, Neighbor& neighbor, Instant now) {
  const bool is_downward = first.packet.is_downward();
  const bool ignores_backpressure = may_be_deadlocked(first, now);
  Burst frames;
  for (QueuedPacket* queued = &first; queued != queue_.end() && !frames.full(); ++queued) {
    Packet packet = queued->packet;
    if (packet.is_downward() != is_downward) continue;
    const NextHop hop = next_hops_.choose_next_hop(packet, now);
    const bool is_same_route = packet.destination == first.packet.destination &&
                               packet.detour_target == first.packet.detour_target;
    if (hop.neighbor != &neighbor && !is_same_route) continue;
    if (packet.detour_target != neighbor.id) {
      router_.stamp_rank(packet);
      packet.detour_source = kNoNode;
    }
    packet.detour_target = hop.detour_target;
    queued->is_in_flight = true;
    frames.push_back(links_.cipher.seal_frame(neighbor, FrameType::kPacket, encode_packet(packet)));
    environment_.observer.on_packet_forwarded(packet.origin, packet.destination, neighbor.id);
    if (ignores_backpressure) break;  // The neighbour has little room.
  }
  neighbor.used_at = now;
  // A destination consumes its packets, so it never has to refuse them.
  const bool is_bulk =
      !is_downward && !ignores_backpressure && first.packet.destination != neighbor.id;
  links_.transmitter.send_unicast(neighbor, frames,
                                  is_bulk ? TrafficClass::kBulk : TrafficClass::kControl);
}

void Forwarder::handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& result) {
  if (!environment_.identity.is_pump()) links_.load.count_packets(result.acknowledged_count);
  pace_upward_packets(result);
  std::size_t burst_index = 0;
  queue_.erase_if([&](QueuedPacket& queued) {
    if (!queued.is_in_flight) return false;
    queued.is_in_flight = false;
    return burst_index++ < result.acknowledged_count || is_revoked(queued.packet);
  });
  update_backpressure();
  transmit_at_ = kNever;
  handle_route_change();
}

void Forwarder::pace_upward_packets(const TransmitResult& result) {
  const QueuedPacket* sent = std::ranges::find_if(queue_, &QueuedPacket::is_in_flight);
  if (sent == queue_.end() || sent->packet.is_downward()) return;
  const Cost rank = next_hops_.get_own_rank(sent->packet.destination);
  pacer_.record_result(result, rank / kUnitCost);
}

void Forwarder::update_backpressure() {
  // The remainder holds the frames that the radio has already acknowledged, and downward packets.
  links_.transmitter.set_accepts_bulk(queue_.size() < queue_.capacity() / 2);
}

}  // namespace fieldmesh
