#include "core/link/neighbor_monitor.h"

#include <tuple>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxAttemptCount = 6;
/// Up to this many consecutive link failures, a status is repeated with the link's own backoff.
constexpr unsigned kPromptRetryCount = 16;
/// A busy receiver can miss every strobe for this long: 3 s on oqpsk-250k.
constexpr int kSuspicionFrameTimes = 384;
constexpr Duration kSweepInterval = 4s;
/// A mismatched neighbour may be busy with a catch-up, so it has this much longer to answer.
constexpr int kMismatchedTimeoutFactor = 4;
/// A session is closed long before its frame counter can wrap.
constexpr std::uint32_t kMaxSendCounter = 0xF0000000;

/// A receipt or a route update comes back over the same link.
bool expects_answer(FrameType type) {
  return type == FrameType::kPacket || type == FrameType::kRouteRequest;
}

}  // namespace

void NeighborMonitor::report_evidence(Neighbor& neighbor, Evidence evidence) {
  if (!neighbor.has_session()) return;
  switch (evidence) {
    case Evidence::kTraffic:
      if (introduced_.contains(neighbor.index)) reset_phase(neighbor.index);
      if (!neighbor.is_alive() || neighbor.session.highest_epoch == statuses_.get_epoch())
        links_.neighbors.set_state(neighbor, LinkState::kReady);
      return;
    case Evidence::kRequest:
      if (neighbor.is_alive()) return;
      neighbor.quality.clear_failures();
      return links_.neighbors.set_state(neighbor, LinkState::kMismatched);
    case Evidence::kBeacon:
    case Evidence::kOmission:
      return record_beacon(neighbor, evidence == Evidence::kBeacon);
    case Evidence::kUnconfirmed:
      return links_.neighbors.set_state(neighbor, LinkState::kSilent);
    case Evidence::kRouteRequest:
      if (!neighbor.is_alive()) return;
      neighbor.quality.record_failure_evidence();
      return check_suspicion(neighbor);
    case Evidence::kRestart:
      verify_links_in_use();
      // Until the new handshake, the adverts from before a restart could close a loop.
      if (environment_.get_time() - neighbor.heard_at > 2 * kBeaconInterval)
        links_.neighbors.set_state(neighbor, LinkState::kSilent);
      return record_hint(neighbor);
    case Evidence::kNewerState:
      return record_hint(neighbor);
    case Evidence::kInconsistency:
      if (admit_replayable_hint(neighbor)) record_hint(neighbor);
      return;
  }
}

void NeighborMonitor::verify_links_in_use() {
  const Instant now = environment_.get_time();
  if (!restart_budget_.try_consume_token(now)) return;
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    const Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.is_alive() && now - neighbor.used_at < get_max_beacon_interval())
      raise_phase(index, Phase::kDelay,
                  now + environment_.draw_delay(kBeaconInterval / 4, kBeaconInterval));
  }
}

void NeighborMonitor::record_beacon(Neighbor& neighbor, bool is_listed) {
  const Instant now = environment_.get_time();
  if (!neighbor.is_alive()) {
    // The link may work in one direction only, so it takes a status exchange to restore it.
    if (neighbor.quality.is_probe_due(now)) record_hint(neighbor);
    return;
  }
  if (is_listed) {
    neighbor.heard_at = now;
    neighbor.quality.record_reception();
  } else {
    // It has lost this link, and its radio may acknowledge packets that it cannot open.
    links_.neighbors.set_state(neighbor, LinkState::kMismatched);
  }
  if (neighbor.state == LinkState::kMismatched || neighbor.quality.is_suspect())
    record_hint(neighbor);
}

void NeighborMonitor::record_hint(const Neighbor& neighbor) {
  if (statuses_.is_receiving_orders()) return;  // Keys differ meanwhile.
  if (!neighbor.is_alive() && phases_[neighbor.index] == Phase::kQuery &&
      schedule_.get_attempt_count(neighbor.index) > 1) {
    reset_phase(neighbor.index);  // The link may have recovered during a long backoff.
  }
  // During a rotation the key usually arrives unasked within this delay.
  raise_phase(neighbor.index, Phase::kHinted,
              environment_.get_time() + environment_.get_reply_timeout() / 2);
}

Duration NeighborMonitor::get_max_beacon_interval() const {
  return (environment_.is_low_power() ? kSteadyStateBeaconInterval : kBeaconInterval) +
         links_.scheduler.get_beacon_delay();
}

bool NeighborMonitor::admit_replayable_hint(const Neighbor& neighbor) {
  const Instant now = environment_.get_time();
  if (!links_.keys.has_key()) return true;
  if (!neighbor.is_alive()) return neighbor.quality.is_probe_due(now);
  // A neighbour that really has another key or session soon stops being heard.
  if (neighbor.state != LinkState::kReady ||
      now - neighbor.heard_at > get_max_beacon_interval() * 3 / 2)
    return true;
  return !links_.scheduler.is_congested() && replayable_hint_budget_.try_consume_token(now);
}

void NeighborMonitor::report_epoch(Epoch epoch) {
  if (epoch <= statuses_.get_epoch() || statuses_.is_fetching_orders() ||
      std::ranges::count(phases_, Phase::kHinted) > 0) {
    return;
  }
  // Random, with a bias to good links, so that one neighbour cannot absorb every hint.
  const auto index = links_.neighbors.get_sessions().find_minimum([this](NeighborIndex candidate) {
    const Neighbor& neighbor = links_.neighbors[candidate];
    return std::tuple(phases_[candidate] == Phase::kQuery, !neighbor.is_alive(),
                      environment_.draw_index(neighbor.quality.get_cost()));
  });
  if (index && epoch_hint_budget_.try_consume_token(environment_.get_time()))
    record_hint(links_.neighbors[*index]);
}

void NeighborMonitor::handle_status(Neighbor& sender, const StatusOutcome& outcome) {
  const NeighborIndex index = sender.index;
  // Otherwise one lost answer would end the link, or put it behind all others on a busy channel.
  if (!outcome.is_ready || !sender.is_alive()) sender.quality.clear_failures();
  unanswered_.erase(index);
  if (!outcome.is_catching_up) required_.erase(index);
  // The sender's radio would acknowledge traffic that it cannot open before the confirm.
  if (outcome.is_ready && handshake_.is_confirming(sender)) return introduced_.insert(index);
  // During a catch-up, queries would only compete with it. The end that is behind reports its key.
  if (outcome.is_ready || outcome.is_catching_up) {
    reset_phase(index);
  } else {
    raise_phase(index, Phase::kQuery, environment_.get_time() + environment_.get_reply_timeout());
  }
  if (outcome.is_query) answering_.insert(index);
  if (outcome.is_query || outcome.needs_status) schedule_status(index);
  links_.neighbors.set_state(sender, outcome.is_ready ? LinkState::kReady : LinkState::kMismatched);
}

void NeighborMonitor::record_transmission(Neighbor& neighbor, FrameType type,
                                          const TransmitResult& result) {
  if (!neighbor.is_alive()) return;
  const Instant now = environment_.get_time();
  if (neighbor.quality.has_failed(now, neighbor.heard_at))
    return links_.neighbors.set_state(neighbor, LinkState::kSilent);
  check_suspicion(neighbor);
  // Failures make a dead link suspect by themselves, but acknowledgements can be forged.
  if (expects_answer(type) && result.acknowledged_count > 0) {
    raise_phase(neighbor.index, Phase::kDelay,
                now + kReachabilityTimeout + links_.scheduler.get_queueing_delay());
  }
}

void NeighborMonitor::check_suspicion(Neighbor& neighbor) {
  const Duration timeout =
      std::max(kLinkSuspicionTimeout,
               kSuspicionFrameTimes * environment_.settings.profile.get_airtime(kMaxAirFrameBytes));
  neighbor.quality.update_suspicion(environment_.get_time(),
                                    timeout + links_.scheduler.get_queueing_delay());
  if (!neighbor.quality.is_suspect()) return suspects_.erase(neighbor.index);
  if (suspects_.contains(neighbor.index)) return;
  suspects_.insert(neighbor.index);
  // Routes avoid a suspect link, so only queries can show whether it has recovered.
  schedule_query(neighbor.index, environment_.get_reply_timeout());
}

void NeighborMonitor::schedule_query(NeighborIndex index, Duration delay) {
  const Instant deadline = environment_.get_time() + delay;
  raise_phase(index, Phase::kQuery, deadline);
  schedule_.schedule_first(index, deadline);
}

Instant NeighborMonitor::verify_link(NeighborIndex index) {
  // All the nodes that last heard the same beacon of the neighbour would aim at one sample.
  if (phases_[index] != Phase::kQuery)
    schedule_query(index, environment_.draw_delay({}, 2 * environment_.get_reply_timeout()));
  return phase_started_at_[index];
}

void NeighborMonitor::announce_restart(NeighborIndex index) {
  if (!links_.restart_watch.try_warn_neighbor(index) || phases_[index] == Phase::kQuery) return;
  // A status from the neighbour within the delay replaces the query.
  const Duration delay = links_.neighbors.has_many_links()
                             ? environment_.draw_delay({}, RestartWatch::kMaxQueryDelay)
                             : Duration{};
  schedule_query(index, delay);
  phase_started_at_[index] += delay;
}

void NeighborMonitor::schedule_status(NeighborIndex index) {
  raise_phase(index, Phase::kNotify, environment_.get_time());
  schedule_.lower_deadline(index, environment_.get_time());
}

void NeighborMonitor::raise_phase(NeighborIndex index, Phase phase, Instant deadline) {
  if (phases_[index] >= phase) return;
  phases_[index] = phase;
  phase_started_at_[index] = environment_.get_time();
  schedule_.schedule_first(index, deadline);
}

void NeighborMonitor::reset_phase(NeighborIndex index) {
  phases_[index] = Phase::kIdle;
  introduced_.erase(index);
  schedule_.cancel_timer(index);
}

std::optional<LinkEvent> NeighborMonitor::take_event() {
  const auto event = links_.neighbors.pop_event();
  if (event && event->type == LinkEvent::Type::kStateChange) handle_link_change(*event);
  return event;
}

void NeighborMonitor::handle_link_change(const LinkEvent& event) {
  const NeighborIndex index = event.index;
  LinkQuality& quality = links_.neighbors[index].quality;
  const Duration reply_timeout = environment_.get_reply_timeout();
  mismatched_.erase(index);
  quality.set_stalled(false);
  if (!event.has_session()) {
    if (links_.neighbors[index].has_session()) verify_links_in_use();  // It has been replaced.
    for (NeighborSet* set : {&answering_, &suspects_, &unanswered_}) set->erase(index);
    reset_phase(index);
  } else if (event.previous_state == LinkState::kUnauthenticated) {
    // In case an introduction is lost. One query and its answer serve both ends.
    schedule_query(index, (environment_.own_id < event.id ? 1 : 2) * reply_timeout);
  } else if (!event.is_alive() && event.previous_state == LinkState::kReady &&
             quality.get_failure_count() > 0) {
    // It may be a long loss burst.
    raise_phase(index, Phase::kQuery, environment_.get_time() + reply_timeout);
  }
}

void NeighborMonitor::handle_state_change() {
  state_changed_at_ = environment_.get_time();
  hint_budget_ = {};
  replayable_hint_budget_ = {};
  epoch_hint_budget_ = {};
  offer_budget_ = {};
  probe_budget_ = {};
  links_.transmitter.handle_state_change();
  handshake_.handle_state_change();
  has_searched_since_state_change_ = false;
}

void NeighborMonitor::handle_key_adoption() {
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    if (links_.neighbors[index].state == LinkState::kMismatched) {
      schedule_query(index);
    } else if (phases_[index] == Phase::kHinted) {
      reset_phase(index);
    }
  }
}

Instant NeighborMonitor::run_timers(Instant now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    sweep_links(now);
    probe_lost_bridge(now);
    search_unknown_bridge(now);
  }
  if (now >= probe_at_) run_probe_timer(now);
  return std::min(sweep_at_, probe_at_);
}

void NeighborMonitor::sweep_links(Instant now) {
  for (const NeighborIndex index : links_.neighbors.get_sessions()) {
    Neighbor& neighbor = links_.neighbors[index];
    if (neighbor.session.send_counter > kMaxSendCounter) {
      links_.neighbors.set_state(neighbor, LinkState::kUnauthenticated);
    } else if (now - neighbor.heard_at >
               kSilenceTimeout + 4 * links_.scheduler.get_beacon_delay()) {
      links_.neighbors.expire_session(neighbor);
    } else if (mismatched_.contains(index)) {
      neighbor.quality.set_stalled(true);
      links_.neighbors.queue_event(neighbor, LinkEvent::Type::kStall);
    } else if (neighbor.state == LinkState::kMismatched) {
      mismatched_.insert(index);
    }
  }
}

void NeighborMonitor::transmit_next(Instant now) {
  if (now >= offer_at_) {
    offer_at_ = kNever;
    return transmit_probe(links_.neighbors[offered_index_], StrobeLength::kSearch);
  }
  const NeighborIndex index = schedule_.pop_earliest();
  Neighbor& neighbor = links_.neighbors[index];
  if (!neighbor.has_session()) return reset_phase(index);
  if (phases_[index] < Phase::kNotify && !end_wait(neighbor, now)) return;
  const bool is_urgent = neighbor.state == LinkState::kMismatched &&
                         neighbor.quality.get_failure_count() < kPromptRetryCount / 2 &&
                         schedule_.get_attempt_count(index) < kMaxAttemptCount / 2;
  if (!is_urgent && !answering_.contains(index)) return schedule_.defer_attempt(index);
  transmit_status(neighbor, now);
}

bool NeighborMonitor::end_wait(const Neighbor& neighbor, Instant now) {
  const NeighborIndex index = neighbor.index;
  if (phases_[index] == Phase::kDelay && neighbor.heard_at >= phase_started_at_[index]) {
    reset_phase(index);
    return false;
  }
  if (phases_[index] == Phase::kHinted && !hint_budget_.try_consume_token(now)) {
    // The jitter keeps forged hints about some neighbours from starving a true one.
    schedule_.schedule_first(index, hint_budget_.get_available_time() +
                                        environment_.draw_delay({}, environment_.get_hop_time()));
    return false;
  }
  phases_[index] = Phase::kQuery;
  phase_started_at_[index] = now;
  return true;
}

void NeighborMonitor::transmit_background_frame(Instant now) {
  // The node's traffic waits for this link, and a yard always has new ones with fewer attempts.
  if (uplink_index_ && schedule_.is_deferred(*uplink_index_) &&
      links_.neighbors[*uplink_index_].quality.is_stalled()) {
    schedule_.remove_deferred(*uplink_index_);
    return transmit_status(links_.neighbors[*uplink_index_], now);
  }
  // Probes and statuses alternate.
  if (is_probe_due_ && (!is_sending_probe_ || !schedule_.has_deferred()))
    return transmit_next_probe();
  transmit_status(links_.neighbors[schedule_.pop_deferred(links_.neighbors)], now);
}

void NeighborMonitor::transmit_status(Neighbor& neighbor, Instant now) {
  const NeighborIndex index = neighbor.index;
  if (phases_[index] == Phase::kNotify) {
    reset_phase(index);
  } else if (check_answers(neighbor, now)) {
    schedule_.schedule_retry(index, environment_.get_reply_timeout());
  } else {
    return reset_phase(index);
  }
  // An answer is never a query, or two mismatched nodes would exchange them without a pause.
  const bool is_query = phases_[index] == Phase::kQuery && !answering_.contains(index);
  answering_.erase(index);
  is_sending_probe_ = false;
  links_.transmitter.send_unicast(neighbor, statuses_.seal_statuses(neighbor, is_query));
}

bool NeighborMonitor::check_answers(Neighbor& neighbor, Instant now) {
  const unsigned attempt_count = schedule_.get_attempt_count(neighbor.index);
  // Prompt retries are not counted, so a loss burst does not hide the acknowledged attempts.
  const bool is_acknowledged = neighbor.quality.get_failure_count() < kPromptRetryCount;
  const Duration silence = now - std::max(neighbor.heard_at, phase_started_at_[neighbor.index]);
  const bool is_overdue =
      silence >
      kAnswerTimeout * (neighbor.state == LinkState::kMismatched ? kMismatchedTimeoutFactor : 1);
  if (is_overdue && attempt_count > kMaxAttemptCount) {
    links_.neighbors.set_state(neighbor,
                               is_acknowledged ? LinkState::kUnauthenticated : LinkState::kSilent);
    return false;
  }
  const bool is_retry = attempt_count > 1 || neighbor.quality.get_failure_count() > 0;
  // On a busy channel the attempts take so long that the neighbour's adverts could keep a loop.
  if (neighbor.state == LinkState::kReady && !neighbor.quality.is_weak() && is_retry &&
      silence > kReachabilityTimeout) {
    links_.neighbors.set_state(neighbor, LinkState::kSilent);
  }
  // A neighbour that acknowledges queries and never answers them has lost the session.
  if (!is_acknowledged || attempt_count < kMaxAttemptCount / 2) return true;
  if (attempt_count == kMaxAttemptCount / 2 && silence > 2 * environment_.get_reply_timeout())
    handshake_.check_session(neighbor);
  if (is_overdue) links_.neighbors.set_state(neighbor, LinkState::kSilent);
  return true;
}

void NeighborMonitor::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (neighbor == nullptr) return;
  if (is_sending_probe_) return record_probe_result(*neighbor, result);
  if (!neighbor->has_session() || result.status == TransmitStatus::kSent) return;
  const NeighborIndex index = neighbor->index;
  // A weak link needs many attempts, and an exponential backoff would spread them over seconds.
  if (neighbor->is_alive() && result.status == TransmitStatus::kNoAcknowledgement &&
      neighbor->quality.get_failure_count() < kPromptRetryCount) {
    schedule_.repeat_attempt(index, neighbor->quality.get_retry_time());
  } else if (schedule_.get_attempt_count(index) < kMaxAttemptCount) {
    schedule_.schedule_retry(index, environment_.get_reply_timeout() / 2);
  } else {
    return;
  }
  phases_[index] = std::max(phases_[index], Phase::kNotify);
}

}  // namespace fieldmesh
