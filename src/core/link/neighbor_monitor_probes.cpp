// The part of NeighborMonitor that probes the links which the node requires and does not have. A
// probe is one query, or one hello, without retries: many of the candidates may not hear the node.
#include <utility>

#include "core/link/neighbor_monitor.h"

namespace fieldmesh {
namespace {

/// Most nodes get the key or route sooner, from an offer or from their first query or hello.
constexpr Duration kFirstProbeDelay = 3s;
constexpr Duration kProbeInterval = 400ms;
/// From the last frame that showed a need.
constexpr Duration kProbePeriod = 60s;
/// Bounds the charge that probes of a dead neighbour cost after each rotation: at most 15 mAh.
constexpr Duration kBridgeProbePeriod = 24h;
/// A revoked node's probes are acknowledged and never answered, so it soon runs out of tokens.
constexpr int kAcknowledgedProbeTokenCount = 12;
/// A failure on a strong link is this much more evidence that the neighbour cannot hear the node.
constexpr unsigned kStrongLinkFailureWeight = 4;
/// One probe in this many is a beacon, which also reaches the neighbours that the node never hears.
constexpr std::size_t kProbesPerBeacon = 4;
/// The mean time between two beacon searches of a node without a working link.
constexpr Duration kBeaconSearchInterval = 6s;
/// The most working links of a node at the end of a line, or on the ring around a dense layout.
constexpr std::size_t kMaxEdgeLinkCount = 2;

}  // namespace

void NeighborMonitor::require_link(const Candidate& candidate, Epoch epoch) {
  const Neighbor* neighbor = find_or_add_candidate(candidate);
  if (neighbor == nullptr) return;
  required_.insert(neighbor->index);
  required_epochs_[neighbor->index] = epoch;
  start_probes();
}

void NeighborMonitor::offer_link(const Candidate& candidate) {
  // Elsewhere, the ordinary hello or query gets through.
  const bool is_contended = links_.scheduler.is_congested() || links_.scheduler.is_dense();
  if (!is_contended || candidate.snr_db >= kRobustSnrDb || offer_at_ != kNever) return;
  const Neighbor* neighbor = find_or_add_candidate(candidate);
  if (neighbor == nullptr || !offer_budget_.try_consume_token(environment_.get_time())) return;
  offered_index_ = neighbor->index;
  offer_at_ =
      environment_.get_time() + environment_.draw_delay({}, environment_.get_reply_timeout());
}

void NeighborMonitor::record_candidate(const Candidate& candidate) {
  if (has_few_links()) find_or_add_candidate(candidate);
}

void NeighborMonitor::set_has_route(bool has_route, bool has_pump_failed) {
  if (std::exchange(has_route_, has_route) && !has_route) start_probes();
  if (!std::exchange(has_pump_failed_, has_pump_failed) && has_pump_failed && !lacks_required_key())
    probes_end_at_ = {};
}

bool NeighborMonitor::has_few_links() const {
  return links_.neighbors.count_current_sessions() < kSparseSessionCount ||
         links_.neighbors.count_working() == 0;
}

const Neighbor* NeighborMonitor::find_or_add_candidate(const Candidate& candidate) {
  if (candidate.snr_db < kMinSnrDb) return nullptr;
  const Neighbor* neighbor = links_.neighbors.find_session(candidate.id);
  return neighbor != nullptr
             ? neighbor
             : handshake_.record_candidate(candidate.id, candidate.snr_db, candidate.sampled_at);
}

bool NeighborMonitor::lacks_required_key() const {
  if (!links_.keys.has_key()) return !required_.empty();
  Epoch epoch{};
  for (const NeighborIndex index : required_) epoch = std::max(epoch, required_epochs_[index]);
  return epoch > links_.keys.get_adopted_key().epoch;
}

void NeighborMonitor::start_probes() {
  const Instant now = environment_.get_time();
  probes_end_at_ = now + kProbePeriod;
  if (probe_at_ != kNever) return;
  probe_at_ = std::max(now + kFirstProbeDelay, Instant{kWeakLinkDelay}) +
              environment_.draw_delay({}, kProbeInterval);
  beacon_search_at_ = probe_at_ + draw_beacon_search_interval();
}

/// The nodes of a cut-off cluster share the searches.
Duration NeighborMonitor::draw_beacon_search_interval() {
  const auto link_count = static_cast<int>(links_.neighbors.count_working());
  const Duration interval = kBeaconSearchInterval * (2 + link_count) / 2;
  return environment_.draw_delay(interval / 2, interval * 3 / 2);
}

void NeighborMonitor::run_probe_timer(Instant now) {
  const bool lacks_key = lacks_required_key();
  const bool has_ended = now >= probes_end_at_ || (has_route_ && !lacks_key);
  // A dense layout offers its links on the other control channel.
  links_.duty_cycle.set_visits_often(!has_ended &&
                                     links_.neighbors.count_working() <= kMaxEdgeLinkCount);
  if (has_ended) {
    required_.clear();
    probe_at_ = kNever;
    return;
  }
  // Interference may keep every frame on kControlChannel from the neighbours.
  if (now >= beacon_search_at_ && links_.scheduler.is_channel_clear()) {
    beacon_search_at_ = now + draw_beacon_search_interval();
    links_.transmitter.request_beacon_search();
  }
  // Congestion itself costs many nodes their routes, so those probes are rarer.
  const Duration interval = lacks_key ? kProbeInterval : 2 * kProbeInterval;
  probe_at_ = std::max(now + environment_.draw_delay(interval / 2, interval * 3 / 2),
                       probe_budget_.get_available_time());
  if (is_probe_due_ || statuses_.is_fetching_orders() || statuses_.is_receiving_orders()) return;
  is_probe_due_ = probe_budget_.try_consume_token(now);
}

std::optional<NeighborIndex> NeighborMonitor::choose_probe_target() {
  // The beacons of a congested neighbour can be half a minute apart, so lost links count too. A
  // node with few sessions also tries every node that it has heard.
  const bool includes_all = has_few_links();
  NeighborSet candidates;
  for (NeighborIndex index = 0; index < kNeighborCapacity; ++index) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.id == kNoNode) continue;
    if (required_.contains(index) || (neighbor.has_session() ? !neighbor.is_alive() : includes_all))
      candidates.insert(index);
  }
  return candidates.find_minimum([this](NeighborIndex index) {
    const LinkQuality& quality = links_.neighbors[index].quality;
    const unsigned weight = quality.is_weak() ? 1 : kStrongLinkFailureWeight;
    return (1 + environment_.draw_index(256)) * (1 + weight * quality.get_failure_count());
  });
}

void NeighborMonitor::transmit_next_probe() {
  is_probe_due_ = false;
  const auto index = choose_probe_target();
  // Inside a dense layout, the beacons of all the nodes that lack a key would saturate the channel.
  const bool is_inside_dense_layout =
      links_.scheduler.is_dense() && !(index && links_.neighbors[*index].quality.is_weak());
  if (!is_inside_dense_layout && (lacks_required_key() || has_few_links()) &&
      environment_.draw_index(kProbesPerBeacon) == 0) {
    return links_.neighbors.queue_event({.type = LinkEvent::Type::kSolicitation});
  }
  if (index) transmit_probe(links_.neighbors[*index], StrobeLength::kLong);
}

void NeighborMonitor::transmit_probe(Neighbor& neighbor, StrobeLength weak_length) {
  if (neighbor.id == kNoNode) return;
  is_sending_probe_ = true;
  const StrobeLength length = neighbor.quality.is_weak() ? weak_length : StrobeLength::kShort;
  if (neighbor.has_session() && !unanswered_.contains(neighbor.index)) {
    links_.transmitter.send_probe(neighbor, statuses_.seal_statuses(neighbor, true), length);
  } else {
    handshake_.send_required_hello(neighbor, length);
  }
}

void NeighborMonitor::record_probe_result(Neighbor& neighbor, const TransmitResult& result) {
  if (result.status != TransmitStatus::kSent) return;
  const Instant now = environment_.get_time();
  links_.duty_cycle.stay_awake_for_exchange();
  neighbor.used_at = now;  // Keeps the table entry for the answer.
  // Queries and hellos alternate, because the neighbour may have lost the session.
  if (neighbor.has_session() && !unanswered_.contains(neighbor.index)) {
    unanswered_.insert(neighbor.index);
  } else {
    unanswered_.erase(neighbor.index);
  }
  if (probe_at_ == kNever) return;
  for (int count = 1; count < kAcknowledgedProbeTokenCount; ++count)
    probe_budget_.consume_token(now);
  probe_at_ = std::max(probe_at_, now + 2 * environment_.get_reply_timeout());
}

void NeighborMonitor::probe_lost_bridge(Instant now) {
  if (!state_changed_at_ || now - *state_changed_at_ > kBridgeProbePeriod) return;
  // The links in a dense layout have few common neighbours, and none of them is a bridge.
  if (links_.scheduler.is_dense()) return;
  NeighborSet lost;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.heard_at < *state_changed_at_ &&
        (!neighbor.is_alive() || now - *state_changed_at_ > 2 * kBeaconInterval ||
         now - neighbor.heard_at > 2 * kSteadyStateBeaconInterval)) {
      lost.insert(index);
    }
  }
  NeighborSet bridges;
  for (const NeighborIndex index : lost) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.quality.get_signal() >= kMinSnrDb &&
        (links_.neighbors.find_common(neighbor) - lost).empty()) {
      bridges.insert(index);
    }
  }
  const auto index = bridges.find_minimum([this](NeighborIndex candidate) {
    return environment_.draw_index(links_.neighbors[candidate].quality.get_cost());
  });
  if (index) schedule_status(*index);
}

void NeighborMonitor::search_unknown_bridge(Instant now) {
  // By then the confirmations have passed.
  if (!state_changed_at_ || has_searched_since_state_change_ ||
      now - *state_changed_at_ < kBeaconInterval || links_.duty_cycle.is_mesh_awake(now)) {
    return;
  }
  has_searched_since_state_change_ = true;
  if (links_.neighbors.count_working() <= kMaxEdgeLinkCount)
    links_.transmitter.request_beacon_search();
}

}  // namespace fieldmesh
