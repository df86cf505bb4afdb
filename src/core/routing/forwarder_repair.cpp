// The part of Forwarder that starts searches and tunnels around a lost relay.
#include "core/routing/forwarder.h"

namespace fieldmesh {
namespace {

using State = QueuedPacket::State;

/// A downward packet starts a search once its link has failed this often and for this long.
constexpr unsigned kSearchFailureCount = 6;
constexpr Duration kSearchDelay = 300ms;
/// Further from the pump, a relay carries few paths, and a notice loads every hop of a long route.
constexpr Cost kMaxNoticeRank = 24 * kUnitCost;

}  // namespace

void Forwarder::report_lost_relay(const LinkEvent& event) {
  const Neighbor& neighbor = links_.neighbors[event.index];
  if (!upward_relays_.contains(neighbor.index)) return;
  upward_relays_.erase(neighbor.index);
  const Instant now = environment_.get_time();
  if (neighbor.is_pump || now - neighbor.used_at > kActivityTimeout) return;
  for (const Route& route : next_hops_.get_routes()) {
    if (route.pump_id != environment_.own_id && now < route.active_until)
      send_notice(route.pump_id, {.relay_id = event.id});
  }
}

void Forwarder::send_notice(NodeId pump_id, const PathNotice& notice) {
  if (pump_id == environment_.own_id) return path_repair_.handle_notice(pump_id, notice);
  if (!revocations_.is_revoked(pump_id) && next_hops_.get_own_rank(pump_id) <= kMaxNoticeRank)
    send_packet(PacketKind::kPathNotice, pump_id, encode_path_notice(notice));
}

const Neighbor* Forwarder::find_reported_relay(const Packet& packet) {
  if (packet.kind != PacketKind::kPathNotice || packet.origin != environment_.own_id)
    return nullptr;
  const auto notice = parse_path_notice(packet.body);
  if (!notice || notice->destination != kNoNode) return nullptr;
  const Neighbor* relay = links_.neighbors.find_neighbor(notice->relay_id);
  return relay != nullptr && relay->is_alive() ? relay : nullptr;
}

void Forwarder::search_stuck_packet(Instant now) {
  for (QueuedPacket& queued : queue_) {
    const Packet& packet = queued.packet;
    if (!packet.is_downward() || packet.is_tunneled() || queued.has_searched ||
        queued.state == State::kEarly || queued.state == State::kUnconfirmed)
      continue;
    const NextHop hop = choose_next_hop(packet, now);
    const bool is_stuck = !hop.exists() || (hop.link != nullptr &&
                                            hop.link->get_failure_count() >= kSearchFailureCount &&
                                            now - queued.queued_at > kSearchDelay);
    if (!is_stuck || !path_search_.start_search(packet, now)) continue;
    queued.has_searched = true;
    const Neighbor* detour_target = links_.neighbors.find_alive(packet.detour_target);
    const NodeId relay_id = detour_target != nullptr
                                ? detour_target->id
                                : reverse_paths_.find_neighbor_id(packet.destination);
    if (relay_id != kNoNode && relay_id != packet.destination)
      send_notice(packet.origin, {relay_id, packet.destination, packet.serial});
    return;
  }
}

void Forwarder::enqueue_tunneled_copy(Instant now) {
  if (const auto copy = path_repair_.take_next_copy(now); copy && !is_revoked(*copy))
    enqueue_packet(*copy);
  transmit_at_ = std::min(transmit_at_, path_repair_.get_deadline());
}

}  // namespace fieldmesh
