#include "core/routing/path_repair.h"

namespace fieldmesh {
namespace {

/// A search starts with the notice. If it succeeds, the answer usually arrives within this many
/// reply timeouts, and no tunnel is needed.
constexpr int kTunnelReplyTimeouts = 2;
/// A relay has about 8 children. The limit also bounds the work that forged notices cause.
constexpr std::size_t kMaxCopyCount = 16;

}  // namespace

void PathRepair::record_packet(const Packet& packet) {
  if (packets_.empty()) return;
  packets_[packet_count_++ % packets_.size()] = {
      .expires_at = environment_.get_time() + kNoRouteTimeout, .packet = packet};
}

void PathRepair::discard_packets(NodeId destination) {
  for (SentPacket& sent : packets_) {
    if (sent.packet.destination == destination) sent.expires_at = {};
  }
}

void PathRepair::handle_notice(NodeId origin, const PathNotice& notice) {
  if (orphans_.empty()) return;
  const Instant now = environment_.get_time();
  deadline_ = now;
  if (notice.destination == kNoNode) {
    // By the expiry, every controller has sent a packet that leaves a new reverse path.
    orphans_[orphan_count_++ % orphans_.size()] = {origin, notice.relay_id, now + kActivityTimeout};
    return;
  }
  for (SentPacket& sent : packets_) {
    if (sent.packet.destination != notice.destination || sent.packet.serial != notice.serial ||
        sent.relay_id == notice.relay_id) {
      continue;
    }
    sent.tunnel_at = now + kTunnelReplyTimeouts * environment_.get_reply_timeout();
    sent.relay_id = notice.relay_id;
    sent.next_orphan_number = 0;
  }
}

std::optional<Packet> PathRepair::take_next_copy(Instant now) {
  if (now < deadline_) return std::nullopt;
  Instant deadline = kNever;
  for (SentPacket& sent : packets_) {
    if (now >= sent.expires_at || sent.copy_count == kMaxCopyCount) continue;
    if (now < sent.tunnel_at) {
      deadline = std::min(deadline, sent.tunnel_at);
    } else if (const NodeId orphan_id = find_next_orphan(sent, now); orphan_id != kNoNode) {
      ++sent.copy_count;
      Packet copy = sent.packet;
      copy.waypoint = orphan_id;
      return copy;
    }
  }
  deadline_ = deadline;
  return std::nullopt;
}

NodeId PathRepair::find_next_orphan(SentPacket& sent, Instant now) const {
  std::size_t& number = sent.next_orphan_number;
  number = std::max(number, orphan_count_ - std::min(orphan_count_, orphans_.size()));
  while (number < orphan_count_) {
    const Orphan& orphan = orphans_[number++ % orphans_.size()];
    if (orphan.relay_id == sent.relay_id && now < orphan.expires_at) return orphan.id;
  }
  return kNoNode;
}

}  // namespace fieldmesh
