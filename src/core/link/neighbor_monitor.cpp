#include "core/link/neighbor_monitor.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 6;
/// Up to this many consecutive link failures, a status is repeated with the link's own backoff.
constexpr unsigned kPromptRetryCount = 16;
constexpr int kHintRequestIntervals = 4;
constexpr Duration kLivenessCheckInterval = kBeaconInterval / 2;
/// A link that carries nothing is not worth a query.
constexpr Duration kUnusedSilenceTimeout = 3 * kSilenceTimeout;
/// Bounds the charge that probes of a dead neighbour cost after each rotation: at most 15 mAh.
constexpr Duration kBridgeProbePeriod = 24h;
/// A session is closed long before its frame counter can wrap.
constexpr std::uint32_t kMaxSendCounter = 0xF0000000;

}  // namespace

void NeighborMonitor::handle_status(Neighbor& sender, const StatusOutcome& outcome) {
  const NeighborIndex index = sender.index;
  // Otherwise one lost answer would end the link, or put it behind all others on a busy channel.
  if (!outcome.is_ready || !sender.is_alive()) sender.quality.clear_failures();
  hinted_.erase(index);
  // During a catch-up, queries would only compete with it. The end that is behind reports its key.
  if (outcome.is_ready || outcome.is_catching_up) {
    queried_.erase(index);
    schedule_.cancel_timer(index);
  } else {
    queried_.insert(index);
    schedule_.schedule_retry(index, environment_.get_reply_timeout());
  }
  if (outcome.needs_status) schedule_status(index);
  if (outcome.is_query) {
    answering_.insert(index);
    if (!queried_.contains(index)) schedule_status(index);
    schedule_.lower_deadline(index, environment_.get_time());
  }
  links_.neighbors.set_state(sender, outcome.is_ready ? LinkState::kReady : LinkState::kMismatched);
}

void NeighborMonitor::handle_link_change(const Neighbor& neighbor, LinkState previous_state) {
  const NeighborIndex index = neighbor.index;
  if (!neighbor.has_session()) {
    for (NeighborSet* set : {&queried_, &answering_, &hinted_}) set->erase(index);
    schedule_.cancel_timer(index);
  } else if (previous_state == LinkState::kUnauthenticated) {
    // One query and its answer serve both ends, so the end with the higher id waits.
    schedule_query(
        index, environment_.own_id < neighbor.id ? Duration{} : environment_.get_reply_timeout());
  } else if (!neighbor.is_alive() && previous_state == LinkState::kReady &&
             neighbor.quality.get_failure_count() > 0 && !queried_.contains(index)) {
    schedule_query(index, environment_.get_reply_timeout());  // It may be a long loss burst.
  }
}

void NeighborMonitor::handle_state_change() {
  replayable_hint_budget_ = {};
  state_changed_at_ = environment_.get_time();
  hint_budget_ = {};
  epoch_hint_budget_ = {};
}

Instant NeighborMonitor::run_timers(Instant now) {
  if (now >= hint_at_) query_hinted_neighbor(now);
  if (now >= liveness_check_at_) {
    check_liveness(now);
    probe_lost_bridge(now);
  }
  return std::min(hint_at_, liveness_check_at_);
}

Burst NeighborMonitor::seal_statuses(Neighbor& neighbor, bool is_query) {
  answering_.erase(neighbor.index);
  return statuses_.seal_statuses(neighbor, is_query);
}

void NeighborMonitor::handle_hint(const Neighbor& neighbor) {
  if (statuses_.is_receiving_orders()) return;  // Keys differ meanwhile.
  if (schedule_.is_scheduled(neighbor.index) && neighbor.is_alive()) return;
  hinted_.insert(neighbor.index);
  // During a rotation the key usually arrives unasked within this delay.
  const Instant earliest = environment_.get_time() + environment_.get_reply_timeout() / 2;
  hint_at_ = std::min(hint_at_, std::max(earliest, hint_budget_.get_available_time()));
}

bool NeighborMonitor::admit_replayable_hint(const Neighbor& neighbor) {
  const Instant now = environment_.get_time();
  if (!links_.keys.has_key()) return true;
  if (!neighbor.is_alive()) return neighbor.quality.is_probe_due(now);
  // A neighbour that really has another key or session soon stops being heard.
  const Duration beacon_interval = kBeaconInterval + environment_.crowd.get_beacon_delay();
  if (neighbor.state != LinkState::kReady || now - neighbor.heard_at > beacon_interval * 3 / 2) {
    return true;
  }
  return !environment_.channel.is_congested() && replayable_hint_budget_.try_consume_token(now);
}

void NeighborMonitor::handle_epoch_hint(Epoch epoch) {
  if (epoch <= statuses_.get_epoch() || !hinted_.empty() || statuses_.is_fetching_orders()) return;
  // Random, with a bias to good links, so that one neighbour cannot absorb every hint.
  const auto index =
      (links_.neighbors.get_sessions() - queried_).find_minimum([this](NeighborIndex candidate) {
        const Neighbor& neighbor = links_.neighbors[candidate];
        return std::pair(!neighbor.is_alive(),
                         environment_.draw_index(neighbor.quality.get_cost()));
      });
  if (index && epoch_hint_budget_.try_consume_token(environment_.get_time())) {
    handle_hint(links_.neighbors[*index]);
  }
}

void NeighborMonitor::schedule_query(NeighborIndex index, Duration delay) {
  queried_.insert(index);
  schedule_.schedule_first(index, environment_.get_time() + delay);
}

void NeighborMonitor::query_hinted_neighbor(Instant now) {
  hint_at_ = kNever;
  if (hinted_.empty()) return;
  // Round robin, so that forged hints about some neighbours cannot starve a true one.
  last_hinted_ = hinted_.get_successor(last_hinted_);
  hinted_.erase(last_hinted_);
  // One forged frame is a hint for many nodes of a crowd, so each query takes more tokens there.
  const Duration crowd_interval = kHintRequestIntervals * environment_.crowd.get_request_interval(
                                                              environment_.settings.profile);
  for (auto count = 1 + crowd_interval / kHintRate.interval; count > 0; --count) {
    hint_budget_.consume_token(now);
  }
  schedule_query(last_hinted_);
  if (hinted_.empty()) return;
  hint_at_ =
      std::max(now + environment_.get_reply_timeout() / 2, hint_budget_.get_available_time());
}

void NeighborMonitor::check_liveness(Instant now) {
  liveness_check_at_ = now + kLivenessCheckInterval;
  const Duration timeout = environment_.crowd.is_crowded() ? kSilenceTimeout : kSilenceTimeout / 2;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.session.send_counter > kMaxSendCounter) {
      links_.neighbors.set_state(neighbor, LinkState::kUnauthenticated);
    }
    if (!neighbor.is_alive() || now - neighbor.heard_at < timeout) continue;
    // A restarted neighbour's radio acknowledges queries, and its old adverts can close a loop.
    const bool is_unanswered =
        queried_.contains(index) && now - neighbor.heard_at >= timeout + kLivenessCheckInterval;
    if (is_unanswered || now - neighbor.heard_at > kUnusedSilenceTimeout) {
      links_.neighbors.set_state(neighbor, LinkState::kSilent);
    } else if (now - neighbor.used_at < kSilenceTimeout && !queried_.contains(index)) {
      schedule_query(index);
    }
  }
}

void NeighborMonitor::probe_lost_bridge(Instant now) {
  if (!state_changed_at_ || now - *state_changed_at_ > kBridgeProbePeriod) return;
  // The links in a crowd have few common neighbours, and none of them is a bridge.
  if (environment_.crowd.is_crowded()) return;
  NeighborSet lost;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const Instant heard_at = links_.neighbors[index].heard_at;
    if (heard_at < *state_changed_at_ && now - heard_at > 2 * kBeaconInterval) lost.insert(index);
  }
  NeighborSet bridges;
  for (const NeighborIndex index : lost) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.quality.get_signal() >= kMinSnrDb &&
        (links_.neighbors.find_matching(neighbor.live_neighbors) - lost).empty()) {
      bridges.insert(index);
    }
  }
  const auto index = bridges.find_minimum([this](NeighborIndex candidate) {
    return environment_.draw_index(links_.neighbors[candidate].quality.get_cost());
  });
  if (index) schedule_status(*index);
}

void NeighborMonitor::transmit_next(Instant now) {
  const NeighborIndex index = schedule_.pop_earliest();
  Neighbor& neighbor = links_.neighbors[index];
  const bool is_urgent = neighbor.state == LinkState::kMismatched &&
                         neighbor.quality.get_failure_count() < kPromptRetryCount / 2 &&
                         schedule_.get_attempt_count(index) < kMaxAttemptCount / 2;
  if (!answering_.contains(index) && !is_urgent && !schedule_.admit_request(neighbor, now)) return;
  if (queried_.contains(index)) {
    const bool is_acknowledged = neighbor.quality.get_failure_count() == 0;
    const bool is_unanswered =
        schedule_.get_attempt_count(index) > kMaxAttemptCount &&
        now - neighbor.heard_at >
            (neighbor.state == LinkState::kMismatched ? 2 * kBeaconInterval : kBeaconInterval / 2);
    if (is_unanswered) {
      // A neighbour that acknowledges queries and never answers them has no session.
      links_.neighbors.set_state(
          neighbor, is_acknowledged ? LinkState::kUnauthenticated : LinkState::kSilent);
      return queried_.erase(index);
    }
    if (is_acknowledged && schedule_.get_attempt_count(index) == kMaxAttemptCount / 2 &&
        now - neighbor.heard_at > 2 * environment_.get_reply_timeout()) {
      handshake_.check_session(neighbor);
    }
    schedule_.schedule_retry(index, environment_.get_reply_timeout());
  }
  // An answer is never a query, or two mismatched nodes would exchange them without a pause.
  links_.transmitter.send_unicast(
      neighbor, seal_statuses(neighbor, queried_.contains(index) && !answering_.contains(index)));
}

void NeighborMonitor::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr || !neighbor->has_session() || result.status == TransmitStatus::kSent) {
    return;
  }
  // A weak link needs many attempts, and an exponential backoff would spread them over seconds.
  if (neighbor->is_alive() && result.status == TransmitStatus::kNoAcknowledgement &&
      neighbor->quality.get_failure_count() < kPromptRetryCount) {
    schedule_.repeat_attempt(neighbor->index, neighbor->quality.get_retry_time());
  } else if (schedule_.get_attempt_count(neighbor->index) < kMaxAttemptCount) {
    schedule_.schedule_retry(neighbor->index, environment_.get_reply_timeout() / 2);
  }
}

void NeighborMonitor::handle_key_adoption() {
  hinted_.clear();
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].state == LinkState::kMismatched) schedule_query(index);
  }
}

}  // namespace fieldmesh
