#include "core/routing/path_search.h"

namespace fieldmesh {
namespace {

/// Bounds the number of searches that one packet and its copies can cause in a row.
constexpr int kSearchHopWeight = 32;
/// Other copies make up for one that a failing link holds back.
constexpr unsigned kMaxFailureCount = 4;

}  // namespace

bool PathSearch::start_search(const Packet& packet, Instant now) {
  // A restarted pump has no paths, and the backlog of its controllers congests its channel.
  const bool yields_channel = links_.scheduler.is_congested() && !environment_.identity.is_pump();
  if (is_busy() || yields_channel || packet.hop_count + kSearchHopWeight >= kMaxHopCount ||
      !start_budget_.try_consume_token(now)) {
    return false;
  }
  spread_packet(packet, kMaxSearchBudget, links_.neighbors.get_sessions());
  packet_.hop_count += kSearchHopWeight;
  return true;
}

void PathSearch::continue_search(const Packet& packet, const Neighbor& sender) {
  if (is_busy() || links_.scheduler.is_congested()) return;
  NeighborSet candidates =
      links_.neighbors.get_sessions() - links_.neighbors.find_matching(sender.live_neighbors);
  candidates.erase(sender.index);
  spread_packet(packet, std::min(packet.search_budget.value_or(0), kMaxSearchBudget), candidates);
}

void PathSearch::spread_packet(const Packet& packet, std::size_t budget, NeighborSet candidates) {
  NeighborSet targets;
  for (const NeighborIndex index : candidates) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.state == LinkState::kReady && !neighbor.quality.is_suspect())
      targets.insert(index);
  }
  // At random, so that a repeated search reaches other nodes.
  while (targets.size() > budget) {
    targets.erase(targets.get_successor(
        static_cast<NeighborIndex>(environment_.draw_index(kNeighborCapacity))));
  }
  targets_.assign(targets);
  if (targets.empty()) return;
  packet_ = packet;
  packet_.is_confirmable = packet_.has_backlog = false;
  packet_.detour_target = packet_.detour_source = std::nullopt;
  packet_.search_budget = static_cast<std::uint16_t>(budget / targets.size() - 1);
}

void PathSearch::transmit_next(Instant /*now*/) {
  Neighbor& neighbor = targets_.pop_earliest();
  if (neighbor.state != LinkState::kReady || revocations_.is_revoked(packet_.origin) ||
      revocations_.is_revoked(packet_.destination)) {
    return;
  }
  environment_.observer.on_packet_forwarded(packet_.origin, packet_.destination, neighbor.id);
  links_.send_frame(neighbor, FrameType::kPacket, encode_packet(packet_));
}

void PathSearch::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor != nullptr && neighbor->quality.get_failure_count() < kMaxFailureCount) {
    targets_.record_result(neighbor, result);
  }
}

}  // namespace fieldmesh
