#include "pump/freshness_tracker.h"

#include <utility>

#include "pump/pump_limits.h"
#include "pump/summary_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kMaxOwnTokenCount = 256;
/// Statuses and heartbeats take less than this part of a link's rate.
constexpr int kBacklogDivisor = 4;
/// Fewer echoes fit in a summary's second fragment, and give more exact bounds.
constexpr int kMinBootEchoCount = 28;

}  // namespace

void FreshnessTracker::add_pump(NodeId pump_id) {
  const auto [entry, is_new] = peers_.try_emplace(pump_id);
  if (!is_new) return;
  Peer& peer = entry->second;
  peer.received_at = context_.clock.get_time();
  peer.expected_since = peer.received_at;
  // A roll call that is still repeated reaches this pump too.
  if (is_roll_call_open()) {
    peer.contact.challenged_at = roll_call_at_;
    peer.challenged_at = peer.received_at;
  }
}

void FreshnessTracker::remove_pump(NodeId pump_id) {
  peers_.erase(pump_id);
  boots_.remove_pump(pump_id);
}

std::vector<NodeId> FreshnessTracker::list_pump_ids() const {
  std::vector<NodeId> ids;
  ids.reserve(peers_.size());
  for (const auto& [id, peer] : peers_) ids.push_back(id);
  return ids;
}

std::optional<Instant> FreshnessTracker::find_silence_start(NodeId pump_id) const {
  const Peer& peer = peers_.at(pump_id);
  if (!peer.expected_since) return std::nullopt;
  return std::max(*peer.expected_since, peer.received_at);
}

Duration FreshnessTracker::get_timeout() const {
  Duration round_trip{};
  for (const NodeId id : context_.network.list_reachable_pumps())
    round_trip = std::max(round_trip, context_.network.estimate_round_trip(id));
  // The two farthest pumps are at most twice as far apart as either is from a landmark.
  const Duration answer_time =
      std::clamp(2 * round_trip + 2 * (get_pump_count() - 1) * kPublishIntervalPerPump,
                 kMinChallengeTimeout, kMaxChallengeTimeout);
  return std::max(answer_time, flood_ends_at_ - context_.clock.get_time());
}

Duration FreshnessTracker::compute_flood_time(Instant received_after) const {
  int fragment_count = 0;
  for (const auto& [id, peer] : peers_)
    fragment_count += peer.received_at > received_after ? peer.fragment_count : 0;
  return fragment_count * kLinkSegmentFrameTimes * context_.network.get_frame_time();
}

bool FreshnessTracker::has_backlog() const {
  const Duration timeout = get_timeout();
  return compute_flood_time(context_.clock.get_time() - timeout) > timeout / kBacklogDivisor;
}

bool FreshnessTracker::is_roll_call_open() const {
  return std::max(roll_call_at_, roll_call_extended_at_) >
         context_.clock.get_time() - get_timeout();
}

bool FreshnessTracker::is_discovering() const {
  const int pump_count = get_pump_count();
  const auto has_summary = [](const auto& entry) { return entry.second.version != 0; };
  return discovered_at_ > context_.clock.get_time() - pump_count * kDiscoveryTimePerPump &&
         std::ranges::count_if(peers_, has_summary) + 1 < pump_count;
}

void FreshnessTracker::handle_summary(const SignedSummary& summary) {
  Peer& peer = peers_.at(summary.summary.pump_id);
  if (peer.version == 0) {
    discovered_at_ = context_.clock.get_time();
    if (is_roll_call_open()) roll_call_extended_at_ = discovered_at_;
  }
  if (peer.clock_id != summary.summary.clock_id) {
    peer.contact.heard_at.reset();
    peer.bound_error.reset();
    peer.roll_call_serial = 0;
    peer.challenge_serial.reset();
    peer.challenge_count = 0;
    peer.boot_echo.reset();
    if (peer.version != 0)
      peer.challenged_at.reset();  // The new boot may have missed the challenge.
  }
  peer.fragment_count = static_cast<int>(SummaryFragment::count_fragments(summary.bytes.size()));
  // The attempts during its absence say nothing about a pump that has returned.
  if (peer.contact.unreachable_since && !peer.contact.heard_at &&
      peer.received_at < context_.clock.get_time() - kLinkTimeout)
    peer.challenge_count = std::min(peer.challenge_count, 2U);
  update_bound(peer, summary.summary);
  record_challenge(peer, summary);
  boots_.add_boot(summary.summary.pump_id, peer.clock_id, peer.received_at);
  if (summary.summary.boot_echo) peer.boot_echo = {*summary.summary.boot_echo, peer.version};
  apply_bound(peer);
  // This summary may have completed the set of boots that another pump has echoed.
  for (auto& [id, other] : peers_) match_boot_echo(other);
}

void FreshnessTracker::match_boot_echo(Peer& peer) {
  if (!peer.boot_echo) return;
  const auto& [echo, version] = *peer.boot_echo;
  const auto signed_at = boots_.find_signing_bound(echo, context_.identity.get_id());
  if (!signed_at) return;
  const Instant heard_at =
      *signed_at + subtract_clock_drift(std::chrono::milliseconds(peer.version - version));
  peer.contact.heard_at = std::max(peer.contact.heard_at.value_or(heard_at), heard_at);
  peer.boot_echo.reset();
  apply_bound(peer);
}

void FreshnessTracker::apply_bound(Peer& peer) {
  PumpContact& contact = peer.contact;
  if (contact.heard_at) {
    contact.heard_at = std::min(*contact.heard_at, peer.received_at);
    // A summary that congestion has delayed does not make the bound worse.
    peer.bound_error =
        std::min(peer.bound_error.value_or(Duration::max()), peer.received_at - *contact.heard_at);
  }
  if (contact.heard_at >= contact.challenged_at) contact.challenged_at.reset();
  if (peer.expected_since && contact.heard_at >= *peer.expected_since - kRollCallTimeout) {
    peer.expected_since.reset();
    contact.unreachable_since.reset();
  }
}

void FreshnessTracker::update_bound(Peer& peer, const Summary& summary) {
  std::optional<Instant>& heard_at = peer.contact.heard_at;
  if (heard_at) {
    const Duration elapsed = std::chrono::milliseconds(summary.version - peer.version);
    *heard_at += subtract_clock_drift(elapsed);
    if (peer.bound_error) *peer.bound_error += 2 * (elapsed - subtract_clock_drift(elapsed));
  }
  for (const SummaryEcho& echo : summary.echoes) {
    const auto own =
        std::ranges::find(own_tokens_, echo.token, &decltype(own_tokens_)::value_type::first);
    if (own != own_tokens_.end())
      heard_at =
          std::max(heard_at, std::optional(own->second + subtract_clock_drift(echo.hold_time)));
  }
  peer.received_at = context_.clock.get_time();
  peer.clock_id = summary.clock_id;
  peer.version = summary.version;
}

void FreshnessTracker::record_challenge(Peer& peer, const SignedSummary& signed_summary) {
  const Summary& summary = signed_summary.summary;
  const bool is_named = std::ranges::count(summary.challenged_ids, context_.identity.get_id()) != 0;
  if (summary.roll_call_serial == 0 && !is_named) {
    peer.echo.reset();
    return;
  }
  const bool is_new_roll_call =
      summary.roll_call_serial != 0 &&
      std::exchange(peer.roll_call_serial, summary.roll_call_serial) != summary.roll_call_serial;
  const bool is_new_challenge =
      is_named &&
      std::exchange(peer.challenge_serial, summary.challenge_serial) != summary.challenge_serial;
  const bool is_new = is_new_roll_call || is_new_challenge;
  if (is_new) {
    has_new_echo_ = true;
    peer.answer_due_at = kNever;
  }
  if (is_new_roll_call) {
    peer.challenge_serial = summary.challenge_serial;
    expect_all_pumps();
  }
  if (is_new || peer.echo) {
    peer.echo = {signed_summary.get_token(), peer.received_at,
                 /*is_of_boot=*/summary.roll_call_serial == 1 && !is_named};
  }
}

void FreshnessTracker::expect_all_pumps() {
  const Instant now = context_.clock.get_time();
  for (auto& [id, peer] : peers_) {
    if (!peer.expected_since && peer.contact.heard_at < now - kRollCallTimeout)
      peer.expected_since = now;
  }
}

void FreshnessTracker::start_challenge(Peer& peer) {
  const Instant now = context_.clock.get_time();
  peer.asked_at = now;
  // A repetition does not make an overdue pump look newly asked.
  if (!peer.contact.challenged_at) peer.contact.challenged_at = now;
  if (!peer.expected_since) peer.expected_since = now;
  has_new_challenge_ = true;
}

void FreshnessTracker::challenge_pump(NodeId pump_id, Instant time) {
  Peer& peer = peers_.at(pump_id);
  const PumpContact& contact = peer.contact;
  // A pump that returns shows itself. The answer to an open challenge comes before the next one.
  const bool is_open = contact.challenged_at && std::max(contact.challenged_at, peer.asked_at) >
                                                    context_.clock.get_time() - get_timeout();
  if (contact.heard_at < time && !is_open && !contact.unreachable_since) start_challenge(peer);
}

void FreshnessTracker::start_roll_call() {
  is_roll_call_due_ = has_new_challenge_ = true;
  expect_all_pumps();
}

void FreshnessTracker::run_timers() {
  const Instant now = context_.clock.get_time();
  flood_ends_at_ = std::max(flood_ends_at_, now + compute_flood_time(Instant::min()));
  const Duration timeout = get_timeout();
  const Duration heartbeat_interval = get_pump_count() * kHeartbeatIntervalPerPump;
  const bool is_busy = has_backlog();
  for (auto& [id, peer] : peers_) {
    PumpContact& contact = peer.contact;
    const bool is_exact = peer.bound_error && *peer.bound_error < timeout;
    if (is_exact) peer.challenge_count = 0;
    // After the first attempt, only a new summary shows that another may succeed.
    const bool may_answer = !contact.challenged_at || peer.received_at > contact.challenged_at ||
                            peer.challenge_count < 2;
    const Duration backoff = compute_backoff(timeout, std::max(peer.challenge_count, 1U) - 1, 1h);
    // The other pumps have probably been discovering too.
    const Instant asked_at =
        peer.challenged_at ? *std::max(peer.challenged_at, discovered_at_) : Instant::min();
    // An answer that is queued gives no exact bound either.
    const bool is_deferred = is_busy && (contact.heard_at || peer.challenged_at);
    if (!is_exact && may_answer && !is_deferred && asked_at <= now - backoff) {
      peer.challenged_at = now;
      ++peer.challenge_count;
      start_challenge(peer);
    }
    if (!peer.expected_since && now > peer.received_at + 2 * heartbeat_interval + timeout)
      start_challenge(peer);
    if (!peer.expected_since || (is_busy && peer.received_at > *peer.expected_since)) continue;
    if (now > *peer.expected_since + std::max(kRollCallTimeout, 2 * timeout))
      contact.unreachable_since = peer.expected_since;
  }
}

void FreshnessTracker::add_echoes(Summary& summary) {
  const Instant now = context_.clock.get_time();
  const auto is_of_boot = [](const auto& entry) {
    return entry.second.echo && entry.second.echo->is_of_boot;
  };
  summary.echoes.clear();
  summary.boot_echo.reset();
  if (!own_tokens_.empty() && peers_.size() < UINT8_MAX &&
      std::ranges::count_if(peers_, is_of_boot) >= kMinBootEchoCount)
    summary.boot_echo = boots_.build_echo(now);
  for (const auto& entry : peers_) {
    const std::optional<Echo>& echo = entry.second.echo;
    if (echo && !(summary.boot_echo && is_of_boot(entry)) && summary.echoes.size() < kMaxPumpCount)
      summary.echoes.push_back({echo->token, now - echo->received_at});
  }
}

void FreshnessTracker::complete_summary(Summary& summary) {
  const Instant now = context_.clock.get_time();
  const Duration timeout = get_timeout();
  summary.challenged_ids.clear();
  const bool was_roll_call_open = is_roll_call_open();
  for (auto& [id, peer] : peers_) {
    if (peer.contact.challenged_at && (!was_roll_call_open || peer.asked_at > roll_call_at_))
      summary.challenged_ids.push_back(id);
    peer.answer_due_at = std::min(peer.answer_due_at, now);
    if (now > peer.answer_due_at + timeout) peer.echo.reset();
  }
  add_echoes(summary);
  if (std::exchange(has_new_challenge_, false)) {
    ++challenge_serial_;
    if (std::exchange(is_roll_call_due_, false) ||
        summary.challenged_ids.size() > kMaxChallengedIdCount) {
      roll_call_at_ = now;
      roll_call_serial_ = roll_call_serial_ % UINT8_MAX + 1;
      summary.challenged_ids.clear();
    }
  }
  if (summary.challenged_ids.size() > kMaxChallengedIdCount) summary.challenged_ids.clear();
  summary.roll_call_serial = is_roll_call_open() ? roll_call_serial_ : 0;
  summary.challenge_serial = challenge_serial_;
  has_new_echo_ = false;
}

void FreshnessTracker::record_own_summary(const SignedSummary& summary) {
  boots_.add_boot(summary.summary.pump_id, summary.summary.clock_id, context_.clock.get_time());
  own_tokens_.emplace_front(summary.get_token(), context_.clock.get_time());
  if (own_tokens_.size() > kMaxOwnTokenCount) own_tokens_.pop_back();
}

}  // namespace fieldmesh
