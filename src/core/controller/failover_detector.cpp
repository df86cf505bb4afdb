#include "core/controller/failover_detector.h"

#include <algorithm>
#include <utility>

namespace fieldmesh {
namespace {

/// Longer than a pump's restart, and than the mesh needs for a path around a fault or an insider.
constexpr Duration kFailoverTimeout = 45s;
/// A distant pump answers within this many of its recent round trips, despite a lost segment.
constexpr int kSilentRoundTripCount = 2;
/// An overloaded one answers within this many of its queueing delays.
constexpr int kSilentQueueingDelayCount = 6;
/// After a cold start or an outage of all pumps, every controller has a handshake or a backlog.
constexpr Duration kRecoveryAllowance = 40s;
/// A shorter loss of all standbys only pauses the silence.
constexpr Duration kMinStandbyOutage = 30s;
constexpr Duration kSilentOwnerRetryInterval = 30s;
/// On a long route, that interval is this many loaded round trips. Otherwise an insider that
/// advertises a dead pump would draw as many segments as the standbys get.
constexpr int kSilentOwnerRetryRoundTrips = 6;
constexpr int kNewRouteRetryRoundTrips = 2;
/// A shorter loss of a route is taken for a repair.
constexpr Duration kMinRouteLoss = 10s;
/// Spreads the first pages of a pump's controllers. A long route spreads them further.
constexpr Duration kMinFailoverSpread = 10s;
/// Just above the reading interval, so that a controller with readings sends no probe.
constexpr Duration kMaxOpenValveSilence = 35s;
constexpr Duration kOwnerProbeInterval = 10s;

}  // namespace

void FailoverDetector::reset_state() {
  is_active_ = false;
  is_recovering_ = true;
  silent_since_.reset();
  answered_at_ = context_.clock.get_time();
}

void FailoverDetector::update_state(const OwnerState& owner) {
  const Instant now = context_.clock.get_time();
  if (std::exchange(answer_count_, owner.answer_count) != owner.answer_count) {
    answered_at_ = now;
    is_recovering_ = false;
    silent_since_.reset();
    if (owner.has_caught_up) is_active_ = false;
  }
  if (standbys_.empty()) is_active_ = false;
  // An idle controller expects no answer, unless it has to know whether its owner is alive.
  const bool needs_probes = !standbys_.empty() && (is_active_ || owner.is_valve_open);
  const Instant first_probe_at = needs_probes ? answered_at_ + kMaxOpenValveSilence : kNever;
  if (probe_at_ == kNever || probe_at_ < first_probe_at) probe_at_ = first_probe_at;
  const bool is_silent = owner.unreachable_since || owner.is_answer_due ||
                         owner.has_queued_message || now >= first_probe_at;
  if (is_active_ || standbys_.empty() || !is_silent) silent_since_.reset();
  if (!is_active_ && !standbys_.empty() && is_silent && !silent_since_) silent_since_ = now;
  has_route_ = !owner.unreachable_since;
  has_queued_message_ = owner.has_queued_message;
  track_standbys();
  timeout_at_ = compute_timeout(owner);
  if (now < timeout_at_) return;
  is_active_ = true;
  silent_since_.reset();
  timeout_at_ = kNever;
}

bool FailoverDetector::take_probe() {
  const Instant now = context_.clock.get_time();
  if (now < probe_at_) return false;
  probe_at_ = now + kOwnerProbeInterval;
  return true;
}

Instant FailoverDetector::get_retry_time(Instant sent_at) const {
  if (!is_active_ || sent_at < std::max(answered_at_, changed_at_) + kFailoverTimeout) return {};
  const Duration round_trip = context_.estimate_loaded_round_trip(context_.pump_id);
  if (sent_at < route_restored_at_ + kFailoverTimeout)
    return sent_at + kNewRouteRetryRoundTrips * round_trip;
  return sent_at + std::max(kSilentOwnerRetryRoundTrips * round_trip, kSilentOwnerRetryInterval);
}

Instant FailoverDetector::get_deadline() const {
  if (needs_standby() && is_standby_reachable() == standbys_lost_at_.has_value()) return Instant{};
  return std::min(
      {timeout_at_, probe_at_, is_failover_expected() ? kNever : get_expectation_time()});
}

Instant FailoverDetector::get_expectation_time() const {
  // A recovering owner is probably just busy with the handshakes of its idle controllers.
  if (!silent_since_ || timeout_at_ == kNever ||
      (is_recovering_ && has_route_ && !has_queued_message_)) {
    return kNever;
  }
  // Congestion explains a silence of some round trips, but no lost route.
  const Duration timeout = timeout_at_ - *silent_since_;
  return *silent_since_ + (has_route_ ? timeout * 2 / 3 : timeout / 3);
}

bool FailoverDetector::is_standby_reachable() const {
  return std::ranges::any_of(standbys_,
                             [this](NodeId id) { return context_.network.is_reachable(id); });
}

void FailoverDetector::track_standbys() {
  const Instant now = context_.clock.get_time();
  if (needs_standby() && !is_standby_reachable()) {
    if (!standbys_lost_at_) standbys_lost_at_ = now;
    return;
  }
  const Instant lost_at = std::exchange(standbys_lost_at_, std::nullopt).value_or(now);
  if (silent_since_) *silent_since_ += now - lost_at;
  if (!needs_standby() || now - lost_at < kMinStandbyOutage) return;
  is_active_ = false;
  silent_since_ = now;
  is_recovering_ = true;
}

Instant FailoverDetector::compute_timeout(const OwnerState& owner) const {
  if (!silent_since_ || standbys_lost_at_) return kNever;
  // The public key is uniformly distributed.
  const Duration spread =
      std::max(context_.estimate_loaded_round_trip(standbys_[0]), kMinFailoverSpread) *
      context_.identity.certificate.public_key[0] / 256;
  const Instant earliest = *silent_since_ + kFailoverTimeout + spread;
  const Network& network = context_.network;
  // The pump and the relays hold receipts on an idle path too.
  const Duration queueing_delay =
      owner.round_trip -
      2 * (network.get_receipt_delay() + network.estimate_round_trip(context_.pump_id));
  const Instant answered_by =
      is_recovering_ ? *silent_since_ + kFailoverTimeout + kRecoveryAllowance
                     : *silent_since_ + std::max(kSilentRoundTripCount * owner.round_trip,
                                                 kSilentQueueingDelayCount * queueing_delay);
  if (!owner.unreachable_since) return std::max(earliest, answered_by);
  return std::max(earliest, std::min(answered_by, *owner.unreachable_since + kMinRouteLoss));
}

}  // namespace fieldmesh
