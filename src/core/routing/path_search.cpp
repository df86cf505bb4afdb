#include "core/routing/path_search.h"

namespace fieldmesh {
namespace {

/// Bounds the number of searches that one packet and its copies can cause in a row.
constexpr int kSearchHopWeight = 32;
/// Other copies make up for one that a failing link holds back.
constexpr unsigned kMaxFailureCount = 4;
/// The radius of a first search in hops, and what each of the next two adds.
constexpr unsigned kRadiusStep = 5;
/// Enough to pass a single link.
constexpr unsigned kMinRadius = 2;
/// The searches along the path of an unanswered packet overlap by two hops.
constexpr unsigned kBypassSpacing = 2;
constexpr unsigned kBypassRadius = 4;
/// Added to the hop count of their copies, which then start no others.
constexpr std::uint16_t kBypassHopCount = kMaxHopCount / 2;
constexpr std::size_t kFanOut = 2;
/// A search and its answer take about this long.
constexpr int kSearchReplyTimeouts = 4;

}  // namespace

bool PathSearch::start_search(const Packet& packet, Instant now) {
  auto* recent =
      std::ranges::find(recent_searches_, packet.destination, &RecentSearch::destination);
  if (recent == recent_searches_.end()) {
    recent = std::ranges::min_element(recent_searches_, {}, &RecentSearch::started_at);
  } else if (now - recent->started_at < kSearchReplyTimeouts * environment_.get_reply_timeout()) {
    return true;
  }
  if (is_busy() || packet.hop_count + kSearchHopWeight >= kMaxHopCount) return false;
  const bool is_restarted_pump = environment_.identity.is_pump() && now < Instant{kBootSearchTime};
  if (!is_restarted_pump && !start_budget_.try_consume_token(now)) return false;

  const bool is_repeated =
      recent->destination == packet.destination && now - recent->started_at < kNoRouteTimeout;
  *recent = {now, packet.destination, is_repeated ? recent->count + 1 : 1};
  spread_packet(packet, 1 + environment_.draw_index(UINT16_MAX / kSearchRadiusCount),
                choose_radius(*recent), links_.neighbors.get_sessions(), kNeighborCapacity);
  packet_.hop_count += kSearchHopWeight;
  return true;
}

void PathSearch::bypass_next_hop(const Packet& packet) {
  const Instant now = environment_.get_time();
  // The pump always starts one, and the serial varies the others from one retry to the next.
  const bool is_selected =
      packet.hop_count == 0 || (packet.hop_count + packet.serial) % kBypassSpacing == 0;
  if (!is_selected || is_busy() || links_.scheduler.is_saturated() ||
      packet.hop_count >= kBypassHopCount || !start_budget_.try_consume_token(now)) {
    return;
  }
  spread_packet(packet, 1 + environment_.draw_index(UINT16_MAX / kSearchRadiusCount),
                links_.scheduler.is_dense() ? kMinRadius : kBypassRadius,
                links_.neighbors.get_sessions(), kNeighborCapacity);
  packet_.hop_count += kBypassHopCount;
}

unsigned PathSearch::choose_radius(const RecentSearch& search) const {
  const unsigned radius = kRadiusStep * search.count;
  // After the widest search, the destination is probably off.
  const bool is_useful = radius < kSearchRadiusCount && !links_.scheduler.is_dense() &&
                         links_.neighbors.find_neighbor(search.destination) == nullptr;
  return is_useful ? radius : kMinRadius;
}

void PathSearch::continue_search(const Packet& packet, const Neighbor& sender) {
  const unsigned search = packet.search.value_or(0);
  unsigned radius = search % kSearchRadiusCount;
  if (radius == 0 || is_busy() || links_.scheduler.is_saturated()) return;
  if (radius >= kRadiusStep && !wide_budget_.try_consume_token(environment_.get_time()))
    radius = kRadiusStep - 1;
  NeighborSet candidates =
      links_.neighbors.get_sessions() - links_.neighbors.find_matching(sender.live_neighbors);
  candidates.erase(sender.index);
  spread_packet(packet, search / kSearchRadiusCount, radius, candidates, kFanOut);
}

void PathSearch::spread_packet(const Packet& packet, unsigned search_id, unsigned radius,
                               NeighborSet candidates, std::size_t copy_count) {
  NeighborSet targets;
  for (const NeighborIndex index : candidates) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.state == LinkState::kReady && !neighbor.quality.is_suspect())
      targets.insert(index);
  }
  // At random, so that a repeated search reaches other nodes.
  while (targets.size() > copy_count) {
    targets.erase(targets.get_successor(
        static_cast<NeighborIndex>(environment_.draw_index(kNeighborCapacity))));
  }
  targets_.assign(targets);
  packet_ = packet;
  packet_.is_confirmable = packet_.has_backlog = false;
  packet_.detour_target = packet_.detour_source = std::nullopt;
  packet_.search = static_cast<std::uint16_t>(search_id * kSearchRadiusCount + radius - 1);
}

void PathSearch::transmit_next(Instant /*now*/) {
  Neighbor& neighbor = targets_.pop_earliest();
  if (neighbor.state != LinkState::kReady ||
      !revocations_.may_forward_packet(packet_.origin, packet_.destination, environment_.own_id)) {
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
