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

}  // namespace

void LinkProber::record_beacon(NodeId source, Epoch epoch, const ReceivedFrame& received,
                               std::optional<Need> need) {
  peer_permille_ += ((need ? 0 : 1000) - peer_permille_) / kAveragedBeaconCount;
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
  if (now >= expire_at_ || (key_holders_.empty() && has_route_)) {
    key_holders_ = route_holders_ = callers_ = {};
    probe_at_ = kNever;
    return;
  }
  probe_at_ = now + draw_interval();
  const auto index = choose_candidate();
  if (!index || fetcher_.is_active() || fetcher_.is_receiving_broadcasts()) return;
  Neighbor& neighbor = links_.neighbors[*index];
  if (callers_.contains(*index)) neighbor.used_at = now;  // Keeps its table entry.
  if (neighbor.id == kNoNode) return remove_candidate(*index);
  if (!budget_.try_consume_token(now)) {
    probe_at_ = budget_.get_available_time();
  } else if (neighbor.has_session() && !unanswered_.contains(*index)) {
    reconciler_.send_query(neighbor);
  } else {
    handshake_.send_required_hello(neighbor);
  }
}

void LinkProber::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || result.status != TransmitStatus::kSent) return;
  const Instant now = environment_.get_time();
  callers_.insert(neighbor->index);
  neighbor->used_at = now;  // Keeps the table entry for the answer.
  if (neighbor->has_session() && !unanswered_.contains(neighbor->index)) {
    unanswered_.insert(neighbor->index);
  } else {
    unanswered_.erase(neighbor->index);
  }
  for (int count = 1; count < kAcknowledgedProbeTokenCount; ++count) budget_.consume_token(now);
  links_.transmitter.stay_awake_for_exchange();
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
    const unsigned weight = quality.get_signal() >= kRobustSnrDb ? kStrongLinkFailureWeight : 1;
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
