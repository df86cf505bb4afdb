#include "core/routing/route_checker.h"

#include <utility>

namespace fieldmesh {
namespace {

/// A check fails after this time plus 1.5 estimated round trips. Its second request follows
/// halfway.
constexpr Duration kMinCheckTimeout = 3s;
constexpr std::uint8_t kRequestsPerCheck = 2;
/// The intervals between checks double from these. They bound what an insider can cause with
/// unanswered packets or false adverts.
constexpr Duration kMinCheckInterval = 2s;
constexpr Duration kMaxTrustedCheckInterval = 64s;
constexpr Duration kMaxDistrustedCheckInterval = 4min;
/// Distrust ends after this long unless another path works, so it never cuts a node off for longer.
constexpr Duration kUnconfirmedDistrustTime = 20s;
constexpr Duration kUnconfirmedLossyTime = 8s;
/// Added if the neighbour's advert is implausible too.
constexpr Duration kFalseAdvertDistrustTime = 40s;
constexpr Duration kSilentDistrustTime = 10min;
/// No check can clear a lossy neighbour, so it is tried again after once to twice this time, and
/// after kLossyDistrustGrowth times as long at each further verdict.
constexpr Duration kLossyDistrustTime = 2min;
constexpr unsigned kLossyDistrustGrowth = 8;
constexpr Duration kMaxLossyDistrustTime = 30min;
/// After a sign of congestion, unanswered packets cause no checks for a time that doubles.
constexpr Duration kMinPause = 8s;
constexpr Duration kMaxPause = 128s;
/// Nearer to the pump, checks do not pause: the channel is often saturated, a false advert is
/// plausible, and a congested neighbour's refusal takes only two frames.
constexpr Cost kUnpausedCost = 4 * kUnitCost;
/// For this long after a sample that is missing, any message can be the second one.
constexpr Duration kSecondSampleTime = 30s;
constexpr unsigned kMaxQueryFailureCount = 16;
/// Refusals in a row after which another path is tried.
constexpr std::uint8_t kMaxRefusalCount = 2;
/// Neighbours that are checked, or distrusted although no other path is known to work.
constexpr std::ptrdiff_t kMaxUnconfirmedCount = 2;
/// A check of a longer route takes more of the budget, up to 10 minutes.
constexpr Cost kFullRateCost = 24 * kUnitCost;
constexpr int kMaxCheckTokenCount = 60;
constexpr int kMaxCheckDelayFactor = 3;
constexpr std::uint8_t kMaxRepeatCount = 3;
constexpr std::uint8_t kLossWeight = 2;
constexpr std::uint8_t kLossyScore = 2 * kLossWeight;
/// The honest relays before a dropping one fail a check or two, until its predecessor avoids it.
constexpr std::uint8_t kReportedConfirmationCount = 3;
constexpr std::uint8_t kReportedLossyVerdictCount = 2;

void increment_count(std::uint8_t& count) {
  if (count < UINT8_MAX) ++count;
}

bool is_message(const Packet& packet) {
  return !get_route_check_type(packet.body) && packet.body.size() > kSegmentOverheadBytes;
}

bool is_reportable(const Suspicion& entry) {
  return entry.verdict == Suspicion::Verdict::kLossy
             ? entry.confirmation_count > 0 &&
                   entry.lossy_verdict_count >= kReportedLossyVerdictCount
             : entry.is_distrusted() && entry.confirmation_count >= kReportedConfirmationCount;
}

Duration get_check_interval(const Suspicion& entry) {
  return compute_backoff(
      kMinCheckInterval, entry.backoff_count,
      entry.confirmation_count > 0 ? kMaxDistrustedCheckInterval : kMaxTrustedCheckInterval);
}

Duration take_check_interval(Suspicion& entry) {
  const Duration interval = get_check_interval(entry);
  increment_count(entry.backoff_count);
  return interval;
}

}  // namespace

RouteChecker::RouteChecker(Environment& environment, Links& links, const RevocationLog& revocations,
                           const RouteTable& routes, SuspicionTable& suspicions, Router& router,
                           ReversePaths& reverse_paths, Forwarder& forwarder,
                           RouteCheckTables tables)
    : environment_(environment),
      links_(links),
      revocations_(revocations),
      routes_(routes),
      suspicions_(suspicions),
      router_(router),
      reverse_paths_(reverse_paths),
      forwarder_(forwarder),
      responder_(environment, links, revocations, routes, tables) {}

bool RouteChecker::inspect_arrival(const Packet& packet) {
  const auto type = get_route_check_type(packet.body);
  if (!type) {
    if (packet.is_unanswered) responder_.record_packet(packet);
  } else if (type == RouteCheckType::kReply) {
    handle_reply(packet);
  } else if (type == RouteCheckType::kRefusal) {
    handle_refusal(packet);
  } else if (const auto reply = responder_.answer_request(packet)) {
    forwarder_.send_packet(PacketKind::kExpedited, packet.origin, *reply);
  }
  return type.has_value();
}

void RouteChecker::inspect_departure(Packet& packet, const Neighbor& next_hop) {
  if (!packet.is_unanswered && !needs_second_sample(packet, next_hop)) return;
  const Route* route = routes_.find_route(packet.destination);
  // An origin could choose a hop count at which an honest relay has to drop the packet.
  if (route == nullptr || next_hop.id == packet.destination ||
      packet.hop_count > kMaxHopCount / 2) {
    return;
  }
  const Cost cost = routes_.get_cost_via(*route, next_hop.index);
  const Instant now = environment_.get_time();
  const bool is_paused = links_.scheduler.is_saturated() || now < paused_until_;
  if (cost == kInfiniteCost || now < check_budget_.get_available_time() ||
      (is_paused && is_pausable(cost)))
    return;
  const auto is_unconfirmed = [](const Suspicion& entry) {
    return !entry.is_idle() && !entry.is_advert_withheld && entry.confirmation_count == 0;
  };
  if (std::ranges::count_if(suspicions_.get_entries(), is_unconfirmed) >= kMaxUnconfirmedCount)
    return;
  // A relay may pass every probe and drop every message.
  const bool is_sample = is_message(packet);
  Suspicion* entry = suspicions_.start_first_check(is_sample, next_hop.id,
                                                   routes_.get_advert(*route, next_hop.index));
  if (entry == nullptr) return;
  // A path of n hops has n relays that check it, and each check takes up to n hops.
  const int length = cost / kFullRateCost;
  for (int count = 0; count <= std::min(length * length, kMaxCheckTokenCount); ++count)
    check_budget_.consume_token(now);
  if (!is_sample) return;
  packet.is_unanswered = true;  // The pump remembers only those.
  // No honest relay may drop the sample.
  if (packet.is_discardable()) packet.kind = PacketKind::kUpward;
  entry->sample = compute_packet_digest(environment_.crypto, packet);
  entry->sampled_at = now;
  entry->send_at = entry->sampled_at + environment_.get_reply_timeout();
}

bool RouteChecker::needs_second_sample(const Packet& packet, const Neighbor& next_hop) const {
  // Further out, every relay before the one that drops would reach a verdict at the same time.
  return std::ranges::any_of(suspicions_.get_entries(), [&](const Suspicion& entry) {
    return entry.neighbor_id == next_hop.id && entry.get_pump_id() == packet.destination &&
           entry.is_idle() && entry.loss_score >= kLossWeight && entry.sample != PacketDigest{} &&
           environment_.get_time() < entry.sampled_at + kSecondSampleTime &&
           !is_pausable(entry.advert.cost) && is_message(packet);
  });
}

void RouteChecker::handle_state_change() {
  for (Suspicion& entry : suspicions_.get_entries()) {
    if (entry.neighbor_id == kNoNode) continue;
    if (revocations_.is_revoked(entry.neighbor_id) ||
        revocations_.is_revoked(entry.get_pump_id())) {
      entry = {};
    } else if (entry.timeout_at != kNever || entry.check == Check::kFirst) {
      skip_check(entry);  // A revoked relay may have dropped its packets.
    }
  }
}

Instant RouteChecker::run_timers(Instant now) {
  suspicions_.baselines.sample_costs(now);
  responder_.expire_reports();
  Instant deadline = kNever;
  for (Suspicion& entry : suspicions_.get_entries()) {
    if (now >= entry.timeout_at) handle_timeout(entry);
    if (entry.is_distrusted() && now >= entry.expires_at) trust_neighbor(entry);
    deadline =
        std::min({deadline, entry.timeout_at, entry.is_distrusted() ? entry.expires_at : kNever});
  }
  return deadline;
}

// ---- Requests ----

Instant RouteChecker::get_transmit_deadline() const {
  Instant deadline = suspicions_.pending_query ? query_at_ : kNever;
  for (const Suspicion& entry : suspicions_.get_entries()) {
    if (entry.check != Check::kNone) deadline = std::min(deadline, entry.send_at);
  }
  return deadline;
}

void RouteChecker::transmit_next(Instant now) {
  sending_entry_ = nullptr;
  sent_query_ =
      now >= query_at_ ? std::exchange(suspicions_.pending_query, std::nullopt) : std::nullopt;
  if (sent_query_) {
    Neighbor* neighbor = links_.neighbors.find_session(sent_query_->neighbor_id);
    if (neighbor == nullptr || neighbor->state != LinkState::kReady) return;
    return links_.send_frame(*neighbor, FrameType::kRouteRequest,
                             encode_route_request({sent_query_->pump_id}));
  }
  const auto entries = suspicions_.get_entries();
  Suspicion& entry = *std::ranges::min_element(entries, {}, [](const Suspicion& other) {
    return other.check != Check::kNone ? other.send_at : kNever;
  });
  Neighbor* first_hop = find_first_hop(entry);
  if (first_hop == nullptr) return skip_check(entry);
  if (entry.timeout_at == kNever) {
    entry.nonce = environment_.entropy.generate_array<RouteCheckNonce>();
    // A neighbour that keeps its radio busy takes long to accept the requests.
    entry.timeout_at = now + kMaxCheckDelayFactor * get_check_timeout(entry);
    entry.request_count = 0;
    entry.has_retracted = false;
    entry.is_sample_overdue = now >= entry.sampled_at + get_check_timeout(entry);
  }
  const SymmetricKey* key = find_pump_key(entry.get_pump_id());
  const bool has_report =
      entry.check == Check::kComparison && key != nullptr && is_reportable(entry);
  const RouteCheckRequest request{.nonce = entry.nonce,
                                  .sample = entry.sample,
                                  .suspect = has_report ? entry.neighbor_id : kNoNode,
                                  .certificate = environment_.identity.certificate};
  Packet packet = forwarder_.create_packet(
      PacketKind::kExpedited, entry.get_pump_id(),
      encode_route_check(environment_.crypto, has_report ? key : nullptr, request));
  // The relays on a path that no unanswered packet has taken may have adopted the false route.
  packet.is_unanswered = entry.request_count > 0 &&
                         (entry.check == Check::kFirst
                              ? entry.is_advert_withheld
                              : entry.check == Check::kComparison && entry.backoff_count == 0);
  router_.stamp_rank(packet);
  sending_entry_ = &entry;
  entry.send_at = kNever;
  environment_.observer.on_packet_forwarded(packet.origin, packet.destination, first_hop->id);
  links_.send_frame(*first_hop, FrameType::kPacket, encode_packet(packet));
}

void RouteChecker::handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) {
  if (sent_query_ && result.status != TransmitStatus::kSent && neighbor != nullptr &&
      neighbor->quality.get_failure_count() < kMaxQueryFailureCount && !suspicions_.pending_query) {
    suspicions_.pending_query = sent_query_;
    query_at_ = neighbor->quality.get_retry_time();
  }
  // The check may have ended meanwhile.
  if (sending_entry_ == nullptr || sending_entry_->timeout_at == kNever) return;
  Suspicion& entry = *sending_entry_;
  const Instant now = environment_.get_time();
  if (result.status != TransmitStatus::kSent && links_.scheduler.is_saturated() &&
      !entry.is_advert_withheld && is_pausable(entry.advert.cost)) {
    pause_checks();
    skip_check(entry);
  } else if (result.status != TransmitStatus::kSent) {
    entry.send_at = neighbor != nullptr ? neighbor->quality.get_retry_time() : now;
  } else if (++entry.request_count < kRequestsPerCheck) {
    entry.send_at = now + get_check_timeout(entry) / kRequestsPerCheck;
  } else {
    entry.timeout_at = now + get_check_timeout(entry) / kRequestsPerCheck;
  }
}

Neighbor* RouteChecker::find_first_hop(const Suspicion& entry) const {
  if (revocations_.may_have_lost_id(entry.get_pump_id())) return nullptr;
  Neighbor* neighbor = nullptr;
  if (entry.check != Check::kComparison) {
    // A neighbour without the route would be right to drop the request.
    if (entry.advert.cost != kInfiniteCost)
      neighbor = links_.neighbors.find_session(entry.neighbor_id);
  } else {
    neighbor = find_other_hop(entry);
  }
  const bool is_usable = neighbor != nullptr && neighbor->state == LinkState::kReady &&
                         !neighbor->quality.is_avoided();
  return is_usable ? neighbor : nullptr;
}

Neighbor* RouteChecker::find_other_hop(const Suspicion& entry) const {
  const Route* route = routes_.find_route(entry.get_pump_id());
  if (route == nullptr || !route->is_reachable()) return nullptr;
  if (entry.is_distrusted()) return &links_.neighbors[route->next_hop];
  NeighborSet others = routes_.find_advertisers(*route);
  if (const Neighbor* neighbor = links_.neighbors.find_session(entry.neighbor_id))
    others.erase(neighbor->index);
  const auto index = routes_.find_cheapest(*route, others);
  return index ? &links_.neighbors[*index] : nullptr;
}

Duration RouteChecker::estimate_round_trip(const Suspicion& entry) const {
  const Route* route = routes_.find_route(entry.get_pump_id());
  Cost cost = entry.advert.cost;
  if (entry.check == Check::kComparison && route != nullptr) cost = route->cost;
  if (cost == kInfiniteCost) cost = 0;
  return (cost / kUnitCost + 1) *
             (kLossDelayPerHop + kRoundTripHopTimes * environment_.get_hop_time()) +
         kRoundTripChannelDelays * links_.scheduler.get_queueing_delay();
}

Duration RouteChecker::get_check_timeout(const Suspicion& entry) const {
  return kMinCheckTimeout + estimate_round_trip(entry) * 3 / 2;
}

// ---- Replies ----

const SymmetricKey* RouteChecker::find_pump_key(NodeId pump_id) const {
  const auto* entry = std::ranges::find(pump_keys_, pump_id, &PumpKey::pump_id);
  return entry != pump_keys_.end() ? &entry->key : nullptr;
}

bool RouteChecker::verify_reply(const RouteCheckReply& reply, ByteView body) {
  Crypto& crypto = environment_.crypto;
  const Certificate& certificate = reply.certificate;
  if (find_pump_key(certificate.id) == nullptr) {
    if (certificate.role != Role::kPump ||
        !certificate_budget_.try_consume_token(environment_.get_time()) ||
        !verify_certificate(crypto, environment_.identity.root_key, certificate)) {
      return false;
    }
    const auto key = derive_route_check_key(crypto, environment_.identity, certificate);
    if (!key) return false;
    std::shift_right(pump_keys_.begin(), pump_keys_.end(), 1);
    pump_keys_[0] = {certificate.id, *key};
  }
  return verify_route_check_tag(crypto, *find_pump_key(certificate.id), body);
}

void RouteChecker::handle_reply(const Packet& packet) {
  const auto reply = parse_route_check_reply(packet.body);
  if (!reply) return environment_.count_drop(DropReason::kMalformed);
  const auto entries = suspicions_.get_entries();
  const auto entry = std::ranges::find_if(entries, [&](const Suspicion& other) {
    return other.timeout_at != kNever && other.nonce == reply->nonce &&
           other.sample == reply->sample && other.get_pump_id() == reply->certificate.id;
  });
  if (entry == entries.end() || !verify_reply(*reply, packet.body)) return;
  suspicions_.baselines.confirm_sequence(reply->certificate.id, reply->sequence);
  if (entry->check == Check::kFirst) return handle_first_reply(*entry, *reply);
  if (entry->check == Check::kComparison) return handle_comparison_reply(*entry, *reply);
  entry->verified_cost = entry->advert.cost;
  trust_neighbor(*entry);
}

void RouteChecker::handle_refusal(const Packet& packet) {
  const auto nonce = parse_route_check_refusal(packet.body);
  const auto entries = suspicions_.get_entries();
  const auto entry = std::ranges::find_if(entries, [&](const Suspicion& other) {
    return other.neighbor_id != kNoNode && other.nonce == nonce;
  });
  if (entry == entries.end()) return;
  entry->nonce = {};
  // Congestion on another path does not excuse an implausible advert.
  if (entry->confirmation_count > 0 || (entry->is_distrusted() && entry->is_advert_withheld))
    return skip_check(*entry);
  pause_checks();
  // A refusal that has waited in the congestion also explains the verdict.
  if (entry->is_distrusted())
    return entry->refusal_count < kMaxRefusalCount ? trust_neighbor(*entry) : skip_check(*entry);
  entry->verified_cost = entry->advert.cost;
  if (entry->is_advert_withheld) release_advert(*entry);
  increment_count(entry->refusal_count);
  if (entry->check == Check::kFirst && entry->refusal_count >= kMaxRefusalCount)
    return schedule_check(*entry, Check::kComparison, {});
  skip_check(*entry);
}

void RouteChecker::release_advert(Suspicion& entry) {
  // Congestion inflates the baseline too, so it must not decide if every path refuses checks.
  const Route* route = routes_.find_route(entry.get_pump_id());
  if (route == nullptr || !route->is_reachable() || entry.check == Check::kComparison)
    suspicions_.baselines.confirm_cost(entry.get_pump_id(), entry.advert.cost);
  const Neighbor* neighbor = links_.neighbors.find_session(entry.neighbor_id);
  if (neighbor == nullptr || suspicions_.is_implausible(*neighbor, entry.advert)) return;
  entry.is_advert_withheld = false;
  entry.refusal_count = 0;
  suspicions_.pending_query = {entry.neighbor_id, entry.get_pump_id()};
}

void RouteChecker::handle_first_reply(Suspicion& entry, const RouteCheckReply& reply) {
  const Instant now = environment_.get_time();
  entry.refusal_count = 0;
  if (reply.status == SampleStatus::kMissing && !entry.is_sample_overdue)
    return schedule_check(entry, Check::kFirst, entry.sampled_at + get_check_timeout(entry) - now);
  // Each hop costs a transmission at least, but a packet may take a longer path than the route.
  const int claimed_hop_count = entry.advert.cost / kUnitCost + 1;
  const bool is_advert_false =
      entry.is_advert_withheld && (entry.advert.distance.get_sequence() > reply.sequence ||
                                   reply.hop_count > claimed_hop_count * 5 / 4 + 1);
  if (reply.status == SampleStatus::kMissing || is_advert_false) {
    if (reply.status != SampleStatus::kMissing) entry.sample = {};
    entry.backoff_count = 0;
    entry.loss_score += kLossWeight;
    if (entry.loss_score >= kLossyScore) return distrust_neighbor(entry, Verdict::kLossy);
    return schedule_check(entry, Check::kNone, {});
  }
  if (reply.status == SampleStatus::kUnknown) pause_checks();
  if (entry.sample != PacketDigest{} && entry.loss_score > 0) --entry.loss_score;
  schedule_check(entry, Check::kNone, take_check_interval(entry));
  entry.verified_cost = entry.advert.cost;
  if (!entry.is_advert_withheld) return;
  suspicions_.baselines.confirm_cost(entry.get_pump_id(), entry.advert.cost);
  suspicions_.pending_query = {entry.neighbor_id, entry.get_pump_id()};
}

void RouteChecker::handle_comparison_reply(Suspicion& entry, const RouteCheckReply& reply) {
  if (!entry.is_distrusted()) {
    // The path through the neighbour keeps refusing checks. The other one shows if that is fair.
    if (reply.status == SampleStatus::kUnknown) return skip_check(entry);
    return distrust_neighbor(entry, Verdict::kSilent);
  }
  entry.is_other_path_working = true;
  if (entry.verdict == Verdict::kSilent) return schedule_check(entry, Check::kRepeated, {});
  if (reply.status == SampleStatus::kDelivered && entry.sample != PacketDigest{}) {
    // The last sample was only late, as behind a congested relay.
    --entry.lossy_verdict_count;
    return trust_neighbor(entry);
  }
  if (std::exchange(entry.confirmation_count, 1) == 0) {
    const Duration duration =
        std::min(entry.lossy_verdict_count == 1
                     ? kLossyDistrustTime
                     : kLossyDistrustTime * kLossyDistrustGrowth * (entry.lossy_verdict_count - 1),
                 kMaxLossyDistrustTime);
    // At random, so that the honest links before a dropping relay are not tried together with it.
    entry.expires_at = environment_.get_time() + duration + environment_.draw_delay({}, 2min);
  }
  schedule_check(entry, Check::kComparison, take_check_interval(entry));
}

// ---- Verdicts ----

void RouteChecker::handle_timeout(Suspicion& entry) {
  // Requests that the link did not take show nothing about the neighbour.
  if (entry.check == Check::kComparison || entry.request_count < kRequestsPerCheck ||
      find_first_hop(entry) == nullptr) {
    return skip_check(entry);
  }
  if (entry.check == Check::kFirst) {
    // An honest neighbour has lost its route for a moment. That excuse counts as half a verdict.
    if (entry.has_retracted && entry.loss_score < kLossWeight) {
      entry.loss_score += kLossWeight;
      return schedule_check(entry, Check::kNone, {});
    }
    return distrust_neighbor(entry, Verdict::kSilent);
  }
  // An implausible advert stays distrusted for as long as its checks fail.
  if (entry.is_advert_withheld) {
    entry.expires_at =
        std::max(entry.expires_at,
                 environment_.get_time() + kFalseAdvertDistrustTime + get_check_interval(entry));
  }
  if (entry.is_other_path_working && !entry.has_retracted) {
    increment_count(entry.confirmation_count);
    entry.expires_at = environment_.get_time() + kSilentDistrustTime;
    if (const Neighbor* neighbor = links_.neighbors.find_session(entry.neighbor_id);
        neighbor != nullptr && entry.confirmation_count == 1) {
      router_.discard_adverts(neighbor->index);
      reverse_paths_.remove_paths(neighbor->index);
    }
  }
  skip_check(entry);
}

void RouteChecker::skip_check(Suspicion& entry) {
  const bool was_comparison = entry.check == Check::kComparison;
  entry.is_other_path_working = false;
  if (!entry.is_distrusted()) {
    // The neighbour need not repeat its advert, which would start the next check.
    const bool is_repeated = entry.is_advert_withheld && entry.backoff_count < kMaxRepeatCount;
    return schedule_check(entry, is_repeated ? Check::kFirst : Check::kNone,
                          take_check_interval(entry));
  }
  if (was_comparison && entry.verdict == Verdict::kSilent) {
    // A route request has had the time of a whole check to find another path. Without one, the
    // distrust only cuts the node off, as it does each honest relay before one that drops packets.
    const bool is_only_path = entry.confirmation_count == 0 && entry.backoff_count > 0 &&
                              !entry.is_advert_withheld && find_other_hop(entry) == nullptr;
    return is_only_path ? trust_neighbor(entry) : schedule_check(entry, Check::kRepeated, {});
  }
  if (was_comparison) {
    // A lossy path is better than none.
    entry.confirmation_count = 0;
    entry.backoff_count = std::min<std::uint8_t>(entry.backoff_count, 2);
    entry.expires_at = std::min(entry.expires_at, environment_.get_time() + kUnconfirmedLossyTime);
  }
  schedule_check(entry, Check::kComparison, take_check_interval(entry));
}

void RouteChecker::schedule_check(Suspicion& entry, Check check, Duration delay) {
  entry.check = check;
  entry.send_at = environment_.get_time() + delay;
  entry.timeout_at = kNever;
}

void RouteChecker::distrust_neighbor(Suspicion& entry, Verdict verdict) {
  entry.verdict = verdict;
  entry.expires_at =
      environment_.get_time() +
      (verdict == Verdict::kLossy ? kUnconfirmedLossyTime : kUnconfirmedDistrustTime);
  if (entry.is_advert_withheld) entry.expires_at += kFalseAdvertDistrustTime;
  for (Suspicion& other : suspicions_.get_entries()) {
    if (other.neighbor_id == entry.neighbor_id) other.verified_cost = kInfiniteCost;
  }
  entry.backoff_count = entry.confirmation_count = 0;
  // A lossy neighbour returns on probation.
  entry.loss_score = verdict == Verdict::kLossy ? kLossWeight : 0;
  if (verdict == Verdict::kLossy) increment_count(entry.lossy_verdict_count);
  schedule_check(entry, Check::kComparison, environment_.get_reply_timeout());
  const Neighbor* neighbor = links_.neighbors.find_session(entry.neighbor_id);
  if (neighbor == nullptr) return;
  if (entry.is_advert_withheld) {
    suspicions_.baselines.discard_baselines(neighbor->index);
    // It need not repeat its advert for the node's own pump, which would start this check.
    const Route& home = routes_.get_routes()[0];
    if (home.pump_id != entry.get_pump_id() &&
        routes_.find_advertisers(home).contains(neighbor->index))
      suspicions_.start_first_check(/*has_sample=*/false, neighbor->id,
                                    routes_.get_advert(home, neighbor->index));
  }
  RouteAdverts adverts;
  adverts.push_back(entry.advert);
  router_.handle_adverts(*neighbor, adverts);  // The filter makes it a retraction.
  forwarder_.handle_route_change();
}

bool RouteChecker::is_pausable(Cost cost) const {
  return cost > kUnpausedCost || links_.scheduler.is_dense();
}

void RouteChecker::pause_checks() {
  const Instant now = environment_.get_time();
  if (now < paused_until_) return;
  if (now > paused_until_ + kMaxPause) pause_count_ = 0;
  paused_until_ = now + compute_backoff(kMinPause, pause_count_++, kMaxPause);
}

void RouteChecker::trust_neighbor(Suspicion& entry) {
  // No other path was better, so the pump or the air around it is the cause.
  if (entry.verdict == Verdict::kSilent && entry.confirmation_count == 0 &&
      !entry.is_other_path_working)
    pause_checks();
  entry.verdict = Verdict::kTrusted;
  entry.expires_at = environment_.get_time() + kSuspicionMemory;
  entry.backoff_count = entry.refusal_count = entry.confirmation_count = 0;
  entry.is_other_path_working = entry.is_advert_withheld = false;
  schedule_check(entry, Check::kNone, {});
  suspicions_.pending_query = {entry.neighbor_id, entry.get_pump_id()};
}

}  // namespace fieldmesh
