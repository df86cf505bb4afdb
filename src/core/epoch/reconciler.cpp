#include "core/epoch/reconciler.h"

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 6;
/// Up to this many consecutive link failures, a status is repeated with the link's own backoff.
constexpr unsigned kPromptRetryCount = 16;
constexpr int kHintRequestIntervals = 4;
constexpr Duration kLivenessCheckInterval = kBeaconInterval / 2;
/// A link that carries nothing is not worth a query.
constexpr Duration kUnusedSilenceTimeout = 3 * kSilenceTimeout;
/// After a boot, how long other neighbours get to report once the first link is ready.
constexpr int kSettleReplyTimeouts = 8;
/// Bounds the delay that an insider can cause by claiming an epoch that it cannot prove.
constexpr Duration kMaxReconciliationTime = 20s;
/// Bounds the charge that probes of a dead neighbour cost after each rotation: at most 15 mAh.
constexpr Duration kBridgeProbePeriod = 24h;
/// A session is closed long before its frame counter can wrap.
constexpr std::uint32_t kMaxSendCounter = 0xF0000000;

}  // namespace

Reconciler::Reconciler(Environment& environment, Links& links, Handshake& handshake,
                       EpochKeeper& keeper, OrderFetcher& fetcher)
    : schedule_(environment),
      environment_(environment),
      links_(links),
      handshake_(handshake),
      keeper_(keeper),
      fetcher_(fetcher) {}

void Reconciler::handle_status(const AuthenticatedFrame& frame, std::int8_t snr_db) {
  const auto status = parse_status(frame.payload);
  if (!status) return environment_.count_drop(DropReason::kMalformed);
  Neighbor& sender = frame.sender;
  const NeighborIndex index = sender.index;

  // Merge first, then check the sender: the order may revoke the node that relays it.
  const bool was_mismatched = status->digest != keeper_.get_state().digest;
  if (was_mismatched) {
    const auto head = parse_order_head(status->order);
    const bool is_intermediate = !status->key && keeper_.is_catching_up();
    const Epoch sender_epoch = is_intermediate ? kUnknownHigherEpoch : status->epoch;
    if (head && head->chunk_count == 1) keeper_.merge_head(sender, sender_epoch, *head);
    if (!sender.has_session()) return;
  }

  received_snr_db_[index] = snr_db;
  sender.quality.set_signal(std::min(snr_db, status->snr_db));
  sender.session.boot_id = status->boot_id;
  sender.session.beacon_counter = status->beacon_counter;
  const bool is_ready = receive_key(sender, *status);

  // Otherwise one lost answer would end the link, or put it behind all others on a busy channel.
  if (!is_ready || !sender.is_alive()) sender.quality.clear_failures();

  record_reported_state(index, *status);
  fetcher_.handle_status(sender, *status);

  // During a catch-up, queries would only compete with it. The end that is behind reports its key.
  if (is_ready || behind_.contains(index) || fetcher_.get_sources().contains(index)) {
    queried_.erase(index);
    schedule_.cancel_timer(index);
  } else {
    queried_.insert(index);
    schedule_.schedule_retry(index, environment_.get_reply_timeout());
  }
  const bool needs_better_key =
      is_ready &&
      has_better_rank(links_.keys.get_adopted_key().commitment, status->key->commitment);
  if (needs_better_key || behind_.contains(index) || (was_mismatched && is_ready))
    schedule_status(index);
  if (status->is_query) {
    answering_.insert(index);
    if (!queried_.contains(index)) schedule_status(index);
    schedule_.lower_deadline(index, environment_.get_time());
  }
  links_.neighbors.set_state(sender, is_ready ? LinkState::kReady : LinkState::kMismatched);
}

void Reconciler::record_reported_state(NeighborIndex index, const StatusMessage& status) {
  const RevocationState& state = keeper_.get_state();
  for (NeighborSet* set : {&hinted_, &ahead_, &behind_, &same_state_}) set->erase(index);
  if (status.epoch > state.epoch) ahead_.insert(index);
  if (status.epoch < state.epoch) behind_.insert(index);
  if (status.digest == state.digest) same_state_.insert(index);
}

bool Reconciler::receive_key(Neighbor& sender, const StatusMessage& status) {
  if (!status.key || status.digest != keeper_.get_state().digest) return false;
  const auto key =
      unwrap_key(environment_.crypto, sender.session.pairwise_key,
                 {sender.id, environment_.own_id, keeper_.get_state(), status.key->commitment},
                 status.key->wrap);
  if (!key) return false;
  keeper_.add_key(*key);
  if (links_.keys.find_key(key->commitment) == nullptr) return false;
  links_.cipher.select_traffic_key(sender, *key);
  return true;
}

void Reconciler::handle_hint(const Neighbor& neighbor) {
  if (fetcher_.is_receiving_broadcasts()) return;  // Keys differ meanwhile.
  if (schedule_.is_scheduled(neighbor.index) && neighbor.is_alive()) return;
  hinted_.insert(neighbor.index);
  // During a rotation the key usually arrives unasked within this delay.
  const Instant earliest = environment_.get_time() + environment_.get_reply_timeout() / 2;
  hint_at_ = std::min(hint_at_, std::max(earliest, hint_budget_.get_available_time()));
}

bool Reconciler::admit_replayable_hint(const Neighbor& neighbor) {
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

void Reconciler::handle_epoch_hint(Epoch epoch) {
  if (epoch <= keeper_.get_state().epoch || !hinted_.empty() || fetcher_.is_active()) return;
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

void Reconciler::handle_link_change(const Neighbor& neighbor, LinkState previous_state) {
  const NeighborIndex index = neighbor.index;
  if (!neighbor.is_alive()) ahead_.erase(index);
  // A neighbour that has caught up with this node may show it by traffic instead of a status.
  if (neighbor.state == LinkState::kReady &&
      neighbor.session.highest_epoch == keeper_.get_state().epoch) {
    same_state_.insert(index);
  }
  if (!neighbor.has_session()) {
    for (NeighborSet* set : {&queried_, &answering_, &same_state_, &behind_, &hinted_})
      set->erase(index);
    schedule_.cancel_timer(index);
  } else if (previous_state == LinkState::kUnauthenticated) {
    received_snr_db_[index] = neighbor.quality.get_signal();
    // One query and its answer serve both ends, so the end with the higher id waits.
    schedule_query(
        index, environment_.own_id < neighbor.id ? Duration{} : environment_.get_reply_timeout());
  } else if (!neighbor.is_alive() && previous_state == LinkState::kReady &&
             neighbor.quality.get_failure_count() > 0 && !queried_.contains(index)) {
    schedule_query(index, environment_.get_reply_timeout());  // It may be a long loss burst.
  }
}

void Reconciler::handle_state_change() {
  same_state_.clear();
  replayable_hint_budget_ = {};
  state_changed_at_ = environment_.get_time();
  hint_budget_ = {};
  epoch_hint_budget_ = {};
  // A node that learns of its own revocation gets no key, but still passes the order on. One that
  // has lost an order asks for it.
  const RevocationLog& revocations = keeper_.get_revocations();
  if (!revocations.is_revoked(environment_.own_id) && !revocations.has_lost_orders()) return;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) schedule_query(index);
}

void Reconciler::handle_key_adoption() {
  hinted_.clear();
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].state == LinkState::kMismatched) schedule_query(index);
  }
}

void Reconciler::schedule_query(NeighborIndex index, Duration delay) {
  queried_.insert(index);
  schedule_.schedule_first(index, environment_.get_time() + delay);
}

Instant Reconciler::run_timers(Instant now) {
  if (now >= hint_at_) query_hinted_neighbor(now);
  if (now >= liveness_check_at_) {
    check_liveness(now);
    probe_lost_bridge(now);
  }
  if (!is_reconciled_) check_reconciliation(now);
  return std::min({hint_at_, liveness_check_at_, reconciliation_check_at_});
}

void Reconciler::query_hinted_neighbor(Instant now) {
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

void Reconciler::check_liveness(Instant now) {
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

void Reconciler::probe_lost_bridge(Instant now) {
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

void Reconciler::check_reconciliation(Instant now) {
  const Duration settle_time = kSettleReplyTimeouts * environment_.get_reply_timeout();
  if (reconciliation_limit_ == kNever) {
    if (same_state_.empty()) return;
    reconciliation_limit_ = now + kMaxReconciliationTime;
  } else if (now < reconciliation_check_at_) {
    return;
  } else {
    is_reconciled_ = ahead_.empty() || now >= reconciliation_limit_;
  }
  reconciliation_check_at_ = is_reconciled_ ? kNever : now + settle_time;
}

void Reconciler::transmit_next(Instant now) {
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

Burst Reconciler::seal_statuses(Neighbor& neighbor, bool is_query) {
  const NeighborIndex index = neighbor.index;
  const RevocationState& state = keeper_.get_state();
  StatusMessage status{.is_query = is_query,
                       .snr_db = received_snr_db_[index],
                       .boot_id = links_.boot_id,
                       .beacon_counter = links_.beacon_counter,
                       .epoch = state.epoch,
                       .digest = state.digest};
  answering_.erase(index);
  if (links_.keys.has_key()) {
    const EpochKey& key = links_.keys.get_adopted_key();
    status.key = {key.commitment, keeper_.wrap_key_for(neighbor, state, key)};
  }
  // A neighbour that is behind gets one status for each recent order, which usually saves a fetch.
  Burst frames;
  for (std::size_t age = behind_.contains(index) ? kMaxBurstFrameCount : 1; age-- > 0;) {
    const OrderChunk order =
        same_state_.contains(index) ? OrderChunk{} : keeper_.read_recent_order(age);
    if (order.empty() && age > 0) continue;
    status.order = order;
    frames.push_back(links_.cipher.seal_frame(neighbor, FrameType::kStatus, encode_status(status)));
  }
  return frames;
}

void Reconciler::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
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

}  // namespace fieldmesh
