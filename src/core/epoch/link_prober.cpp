#include "core/epoch/link_prober.h"

#include <utility>

namespace fieldmesh {
namespace {

/// Most nodes get the key or route sooner, from an offer or from their first query or hello.
constexpr Duration kStartDelay = 3s;
/// From the last frame that showed a need.
constexpr Duration kProbePeriod = 60s;
constexpr Duration kMinProbeInterval = 250ms;
constexpr Duration kMinPeerInterval = 500ms;
constexpr int kAveragedBeaconCount = 8;
/// A revoked node's probes are acknowledged and never answered, so it soon runs out of tokens.
constexpr int kAcknowledgedProbeTokenCount = 12;
/// A failure on a strong link is this much more evidence that the neighbour cannot hear the node.
constexpr unsigned kStrongLinkFailureWeight = 4;
/// One probe in this many is a beacon, which also reaches the neighbours that the node never hears.
constexpr std::size_t kProbesPerBeacon = 4;
/// A node that hears a crowd is at its edge if more than this share of the beacons are weak.
constexpr int kEdgePermille = 750;

}  // namespace

void LinkProber::record_beacon(NodeId source, Epoch epoch, const ReceivedFrame& received,
                               std::optional<Need> need) {
  peer_permille_ += ((need ? 0 : 1000) - peer_permille_) / kAveragedBeaconCount;
  weak_permille_ +=
      ((received.snr_db < kRobustSnrDb ? 1000 : 0) - weak_permille_) / kAveragedBeaconCount;
  if ((!need && !is_sparse()) || received.snr_db < kMinSnrDb) return;
  const Neighbor* neighbor = links_.neighbors.find_session(source);
  if (neighbor == nullptr) {
    neighbor = handshake_.record_candidate(source, received.snr_db, received.received_at);
  }
  if (neighbor == nullptr || !need) return;
  if (need == Need::kKey) return add_key_holder(*neighbor, epoch);
  route_holders_.insert(neighbor->index);
  start_probes();
}

void LinkProber::record_outdated_beacon(NodeId source, const ReceivedFrame& received) {
  // Elsewhere, the ordinary hello or query gets through.
  const bool is_contended = environment_.channel.is_congested() || environment_.crowd.is_crowded();
  if (!is_contended || received.snr_db < kMinSnrDb || received.snr_db >= kRobustSnrDb ||
      answer_at_ != kNever || !answer_budget_.try_consume_token(received.received_at)) {
    return;
  }
  if (links_.neighbors.find_session(source) == nullptr &&
      handshake_.record_candidate(source, received.snr_db, received.received_at) == nullptr) {
    return;
  }
  outdated_id_ = source;
  answer_at_ = received.received_at + environment_.draw_delay({}, environment_.get_reply_timeout());
}

void LinkProber::record_offer(NodeId source, std::int8_t snr_db) {
  if (has_route_ || !is_sparse() || snr_db < kMinSnrDb ||
      links_.neighbors.find_session(source) != nullptr) {
    return;
  }
  if (handshake_.record_candidate(source, snr_db, std::nullopt) != nullptr) start_probes();
}

void LinkProber::add_key_holder(const Neighbor& neighbor, Epoch epoch) {
  key_holders_.insert(neighbor.index);
  shown_epochs_[neighbor.index] = epoch;
  start_probes();
}

void LinkProber::handle_state_change() {
  budget_ = {};
  answer_budget_ = {};
}

void LinkProber::handle_key_adoption() {
  for (const NeighborIndex index : key_holders_) {
    if (shown_epochs_[index] <= links_.keys.get_adopted_key().epoch) key_holders_.erase(index);
  }
}

void LinkProber::record_caller(NodeId source, std::int8_t snr_db) {
  if (probe_at_ == kNever || snr_db < kMinSnrDb) return;
  const Neighbor* neighbor = handshake_.record_candidate(source, snr_db, std::nullopt);
  if (neighbor != nullptr) callers_.insert(neighbor->index);
}

void LinkProber::set_has_route(bool has_route) {
  if (has_route) route_holders_.clear();
  if (std::exchange(has_route_, has_route) && !has_route) start_probes();
}

void LinkProber::start_probes() {
  const Instant now = environment_.get_time();
  expire_at_ = now + kProbePeriod;
  if (probe_at_ != kNever) return;
  probe_at_ = std::max(now + kStartDelay, Instant{kWeakLinkDelay}) + draw_interval();
}

void LinkProber::handle_status(const Neighbor& sender) {
  unanswered_.erase(sender.index);
  if (!fetcher_.get_sources().contains(sender.index)) remove_candidate(sender.index);
}

void LinkProber::remove_candidate(NeighborIndex index) {
  key_holders_.erase(index);
  route_holders_.erase(index);
  callers_.erase(index);
}

void LinkProber::transmit_next(Instant now) {
  is_answering_ = now >= answer_at_;
  if (is_answering_) {
    answer_at_ = kNever;
    if (Neighbor* neighbor = links_.neighbors.find_neighbor(outdated_id_)) send_probe(*neighbor);
    return;
  }
  if (now >= expire_at_ || (key_holders_.empty() && has_route_)) {
    key_holders_ = route_holders_ = callers_ = {};
    probe_at_ = kNever;
    return;
  }
  probe_at_ = now + draw_interval();
  if (fetcher_.is_active() || fetcher_.is_receiving_broadcasts()) return;
  if (should_send_beacon()) {
    is_beacon_due_ = budget_.try_consume_token(now);
    return;
  }
  const auto index = choose_candidate();
  if (!index) return;
  Neighbor& neighbor = links_.neighbors[*index];
  if (callers_.contains(*index)) neighbor.used_at = now;  // Keeps its table entry.
  if (neighbor.id == kNoNode) return remove_candidate(*index);
  if (budget_.try_consume_token(now)) return send_probe(neighbor);
  probe_at_ = budget_.get_available_time();
}

bool LinkProber::should_send_beacon() {
  // Inside a crowd, the beacons of all the nodes that lack a key would saturate the channel.
  return (!environment_.crowd.is_crowded() || weak_permille_ > kEdgePermille) &&
         (!key_holders_.empty() || is_sparse()) && environment_.draw_index(kProbesPerBeacon) == 0;
}

void LinkProber::send_probe(Neighbor& neighbor) {
  if (neighbor.has_session() && !unanswered_.contains(neighbor.index)) {
    monitor_.send_query(neighbor);
  } else {
    handshake_.send_required_hello(neighbor);
  }
}

void LinkProber::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || result.status != TransmitStatus::kSent) return;
  links_.duty_cycle.stay_awake_for_exchange();
  if (is_answering_) return;
  const Instant now = environment_.get_time();
  callers_.insert(neighbor->index);
  neighbor->used_at = now;  // Keeps the table entry for the answer.
  if (neighbor->has_session() && !unanswered_.contains(neighbor->index)) {
    unanswered_.insert(neighbor->index);
  } else {
    unanswered_.erase(neighbor->index);
  }
  for (int count = 1; count < kAcknowledgedProbeTokenCount; ++count) budget_.consume_token(now);
  probe_at_ = std::max(probe_at_, now + 2 * environment_.get_reply_timeout());
}

std::optional<NeighborIndex> LinkProber::choose_candidate() {
  NeighborSet candidates = key_holders_;
  for (const NeighborIndex index : route_holders_) candidates.insert(index);
  // The beacons of a congested neighbour can be half a minute apart, so lost links count too. A
  // node with few sessions also tries every node that it has heard.
  const bool includes_all = is_sparse();
  for (NeighborIndex index = 0; index < kNeighborCapacity; ++index) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.has_session() ? !neighbor.is_alive() : includes_all && neighbor.id != kNoNode) {
      candidates.insert(index);
    }
  }
  if (!callers_.empty() && environment_.draw_index(2) == 0) candidates = callers_;
  return candidates.find_minimum([this](NeighborIndex index) {
    const LinkQuality& quality = links_.neighbors[index].quality;
    const unsigned weight = quality.is_weak() ? 1 : kStrongLinkFailureWeight;
    return (1 + environment_.draw_index(256)) * (1 + weight * quality.get_failure_count());
  });
}

Duration LinkProber::draw_interval() {
  const Duration peer_interval =
      std::max({kMinPeerInterval, environment_.channel.get_delay(),
                environment_.crowd.get_request_interval(environment_.settings.profile)});
  // Congestion itself costs many nodes their routes, so those probes never get a larger share.
  const int permille = key_holders_.empty() ? 1000 : peer_permille_;
  const Duration interval = kMinProbeInterval + peer_interval * permille / 1000;
  return environment_.draw_delay(interval / 2, interval * 3 / 2);
}

}  // namespace fieldmesh
