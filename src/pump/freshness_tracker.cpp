#include "pump/freshness_tracker.h"

#include <utility>

#include "pump/pump_limits.h"
#include "pump/summary_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {
namespace {

/// Statuses and heartbeats take less than this part of a link's rate.
constexpr int kBacklogDivisor = 4;
/// Rounding does not make a bound later than its summary's arrival by more than this.
constexpr Duration kMaxBoundExcess = 20ms;
constexpr int kMaxLostEchoCount = 3;
/// The neighbours of a failed pump lose their links up to this far apart. A roll call accepts a
/// summary of this age, so that one round answers them all.
constexpr std::chrono::milliseconds kRollCallSlack = 25s;

}  // namespace

void FreshnessTracker::add_pump(NodeId pump_id) {
  const auto [entry, is_new] = peers_.try_emplace(pump_id);
  if (!is_new) return;
  Peer& peer = entry->second;
  peer.received_at = context_.clock.get_time();
  peer.expected_since = peer.received_at;
  // A roll call that is still repeated reaches this pump too.
  if (is_roll_call_open()) peer.contact.challenged_at = roll_call_at_;
  // It echoes a clock that is new to it without a challenge.
  peer.challenged_at = peer.received_at;
}

void FreshnessTracker::remove_pump(NodeId pump_id) {
  peers_.erase(pump_id);
  echoes_.remove_pump(pump_id);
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

int FreshnessTracker::count_active_pumps(Instant time) const {
  return static_cast<int>(std::ranges::count_if(peers_, [time](const auto& entry) {
    return entry.second.version != 0 && entry.second.received_at > time;
  }));
}

Duration FreshnessTracker::get_round_time() const {
  return get_pump_count() * kLinkSegmentFrameTimes * context_.network.get_frame_time();
}

EchoRules FreshnessTracker::get_echo_rules() const {
  const Duration timeout = get_timeout();
  // A refinement would delay a round of other records, and the rest of that gives better samples.
  const bool is_busy =
      has_backlog() || count_active_pumps(get_time() - get_round_time()) > kFreeRoutineCount;
  return {get_time(), timeout, is_busy ? Duration::max() : timeout / 2};
}

bool FreshnessTracker::is_record_due() const {
  return has_new_challenge_ || is_presence_due_ || echoes_.is_answer_due() ||
         (echoes_.has_inexact_echo(kMinChallengeTimeout / 2) &&
          echoes_.has_inexact_echo(get_echo_rules().max_error));
}

bool FreshnessTracker::is_discovering() const {
  const Instant now = get_time();
  const int pump_count = get_pump_count();
  const Duration round_time = get_round_time();
  const auto has_summary = [](const auto& entry) { return entry.second.version != 0; };
  if (discovered_at_ > now - std::max(pump_count * kDiscoveryTimePerPump, round_time / 2) &&
      std::ranges::count_if(peers_, has_summary) + 1 < pump_count)
    return true;
  // After a power cut, the new clocks of further pumps will replace those that it has.
  return new_clock_at_ > now - round_time / 2 && echoes_.has_several_new_clocks() &&
         now < several_clocks_at_ + get_timeout();
}

std::vector<NodeId> FreshnessTracker::handle_summary(const Summary& summary, std::size_t size) {
  Peer& peer = peers_.at(summary.pump_id);
  const bool has_new_clock = peer.version == 0 || peer.clock_id != summary.clock_id;
  if (summary.version > peer.version) {
    take_latest_summary(peer, summary, size);
  } else if (has_new_clock) {
    return {};
  }
  for (const ClockEcho& echo : summary.echoes) {
    if (echo.pump_id == context_.identity.get_id() && echo.clock_id == own_clock_id_)
      apply_echo(peer, echo, summary.version);
  }
  if (summary.group_echo) {
    peer.group_echo = {*summary.group_echo, summary.version};
    match_group_echo(peer);
  }
  apply_bound(peer);
  std::vector<NodeId> ids{summary.pump_id};
  // This summary may have the last clock id of another pump's group.
  for (auto& [id, other] : peers_) {
    if (has_new_clock && match_group_echo(other)) ids.push_back(id);
  }
  return ids;
}

void FreshnessTracker::take_latest_summary(Peer& peer, const Summary& summary, std::size_t size) {
  const Instant now = get_time();
  PumpContact& contact = peer.contact;
  if (peer.version == 0) discovered_at_ = now;
  if (peer.clock_id != summary.clock_id) {
    contact.heard_at.reset();
    peer.roll_call_version = 0;
    peer.challenge_count = 0;
    peer.group_echo.reset();
    // The new boot echoes this pump's clock without a challenge.
    peer.challenged_at = now;
    new_clock_at_ = now;
  }
  // The attempts during its absence say nothing about a pump that has returned.
  if (contact.unreachable_since && peer.lacks_echo() && peer.received_at < now - kLinkTimeout)
    peer.challenge_count = std::min(peer.challenge_count, 2U);
  peer.received_at = now;
  if (contact.heard_at && peer.can_inherit) {
    const Duration elapsed = std::chrono::milliseconds(summary.version - peer.version);
    raise_bound(peer, *contact.heard_at + subtract_clock_drift(elapsed));
  }
  peer.clock_id = summary.clock_id;
  peer.version = summary.version;
  peer.fragment_count = static_cast<int>(SummaryFragment::count_fragments(size));
  if (!echoes_.has_several_new_clocks()) several_clocks_at_ = now;
  echoes_.handle_summary(summary, now);
  if (summary.challenges.roll_call_version > peer.roll_call_version) {
    peer.roll_call_version = summary.challenges.roll_call_version;
    expect_all_pumps();
    is_presence_due_ |= signed_at_ < now - kRollCallSlack;
  }
}

void FreshnessTracker::apply_echo(Peer& peer, const ClockEcho& echo, SummaryVersion version) {
  const Duration signed_at = std::chrono::milliseconds(version) + echo.offset - version_origin_;
  // A summary that has this boot's clock id cannot be older than the boot.
  const Instant heard_at = Instant{std::max(signed_at, Duration{})} +
                           subtract_clock_drift(std::chrono::milliseconds(peer.version - version));
  peer.can_inherit = raise_bound(peer, heard_at);
}

bool FreshnessTracker::raise_bound(Peer& peer, Instant heard_at) {
  if (heard_at > peer.received_at + kMaxBoundExcess) {
    peer.can_inherit = false;
    start_challenge(peer, /*needs_echo=*/true);
    return false;
  }
  peer.contact.heard_at =
      std::max(peer.contact.heard_at, std::optional(std::min(heard_at, peer.received_at)));
  return true;
}

void FreshnessTracker::invalidate_clock() {
  own_clock_id_.reset();
  for (auto& [id, peer] : peers_) {
    peer.can_inherit = false;
    peer.challenged_at = get_time();
  }
}

bool FreshnessTracker::match_group_echo(Peer& peer) {
  if (!peer.group_echo || !own_clock_id_) return false;
  auto& [group, version] = *peer.group_echo;
  const ClockEcho* own_echo = nullptr;
  for (ClockEcho& echo : group.members) {
    if (echo.pump_id == context_.identity.get_id()) {
      echo.clock_id = *own_clock_id_;
      own_echo = &echo;
      continue;
    }
    const auto member = peers_.find(echo.pump_id);
    if (member == peers_.end() || member->second.version == 0) return false;
    echo.clock_id = member->second.clock_id;
  }
  if (own_echo == nullptr || compute_group_hash(context_.crypto, group.members) != group.hash)
    return false;
  apply_echo(peer, *own_echo, version);
  peer.group_echo.reset();
  apply_bound(peer);
  return true;
}

void FreshnessTracker::apply_bound(Peer& peer) {
  PumpContact& contact = peer.contact;
  if (contact.heard_at >= contact.challenged_at) contact.challenged_at.reset();
  if (peer.expected_since && contact.heard_at >= *peer.expected_since - kRollCallTimeout) {
    peer.expected_since.reset();
    contact.unreachable_since.reset();
  }
}

void FreshnessTracker::expect_all_pumps() {
  const Instant now = context_.clock.get_time();
  for (auto& [id, peer] : peers_) {
    if (!peer.expected_since && peer.contact.heard_at < now - kRollCallTimeout)
      peer.expected_since = now;
  }
}

void FreshnessTracker::start_challenge(Peer& peer, bool needs_echo) {
  // A version has whole milliseconds.
  const Instant now = std::chrono::floor<std::chrono::milliseconds>(get_time());
  peer.asked_at = now;
  peer.needs_echo = needs_echo;
  // A repetition does not make an overdue pump look newly asked.
  if (!peer.contact.challenged_at) peer.contact.challenged_at = now;
  if (!peer.expected_since) peer.expected_since = now;
  has_new_challenge_ = true;
}

void FreshnessTracker::challenge_pump(NodeId pump_id, Instant time, bool needs_echo) {
  Peer& peer = peers_.at(pump_id);
  const PumpContact& contact = peer.contact;
  // A pump that returns shows itself. The answer to an open challenge comes before the next one.
  const bool is_open = contact.challenged_at && std::max(contact.challenged_at, peer.asked_at) >
                                                    context_.clock.get_time() - get_timeout();
  if (contact.heard_at < time && !is_open && !contact.unreachable_since)
    start_challenge(peer, needs_echo || contact.challenged_at || !peer.can_inherit);
}

void FreshnessTracker::start_roll_call() {
  is_roll_call_due_ = has_new_challenge_ = true;
  expect_all_pumps();
}

void FreshnessTracker::run_timers() {
  flood_ends_at_ = std::max(flood_ends_at_, get_time() + compute_flood_time(Instant::min()));
  const Duration timeout = get_timeout();
  const bool is_busy = has_backlog();
  const auto lacks_bound = [](const auto& entry) {
    return entry.second.lacks_echo() && entry.second.version != 0;
  };
  // Many missing echoes are probably queued, and the last few are probably lost.
  const bool may_repeat =
      !is_busy || std::ranges::count_if(peers_, lacks_bound) <= kMaxLostEchoCount;
  for (auto& [id, peer] : peers_) {
    if (may_repeat && (!is_busy || peer.version != 0)) repeat_challenge(peer, timeout);
    detect_silence(peer, timeout, is_busy);
  }
}

void FreshnessTracker::repeat_challenge(Peer& peer, Duration timeout) {
  const Instant now = get_time();
  const PumpContact& contact = peer.contact;
  if (!peer.lacks_echo()) peer.challenge_count = 0;
  // After the first attempt, only a new summary shows that another may succeed.
  const bool may_answer = !contact.challenged_at || peer.received_at > contact.challenged_at ||
                          peer.challenge_count < 2;
  const Duration backoff = compute_backoff(timeout, std::max(peer.challenge_count, 1U) - 1, 1h);
  // The other pumps have probably been discovering too.
  const Instant asked_at = std::max(peer.challenged_at, discovered_at_.value_or(Instant{}));
  if (peer.lacks_echo() && may_answer && asked_at <= now - backoff) {
    peer.challenged_at = now;
    ++peer.challenge_count;
    start_challenge(peer, /*needs_echo=*/true);
  }
}

void FreshnessTracker::detect_silence(Peer& peer, Duration timeout, bool is_busy) {
  const Instant now = get_time();
  PumpContact& contact = peer.contact;
  const Duration heartbeat_interval = get_pump_count() * kHeartbeatIntervalPerPump;
  if (!peer.expected_since && now > peer.received_at + 2 * heartbeat_interval + timeout)
    start_challenge(peer, /*needs_echo=*/true);
  if (!peer.expected_since || (is_busy && peer.received_at > *peer.expected_since)) return;
  const Duration wait_time = std::max(kRollCallTimeout, 2 * timeout);
  // It may have answered another pump's roll call, if that arrived late or if the bound is early.
  if (!contact.challenged_at && now > *peer.expected_since + wait_time / 2)
    start_challenge(peer, /*needs_echo=*/true);
  if (now > *peer.expected_since + wait_time) contact.unreachable_since = peer.expected_since;
}

void FreshnessTracker::start_roll_call(SummaryVersion version) {
  challenges_.roll_call_version = version;
  roll_call_at_ = Instant{std::chrono::milliseconds(version) - version_origin_};
  roll_call_until_ = get_time() + get_timeout();
}

void FreshnessTracker::complete_summary(Summary& summary, RecordKind kind) {
  const Instant now = get_time();
  const auto list_challenged_ids = [this] {
    std::vector<NodeId> ids;
    for (const auto& [id, peer] : peers_) {
      if (peer.contact.challenged_at && (!is_roll_call_open() || peer.asked_at > roll_call_at_))
        ids.push_back(id);
    }
    return ids;
  };
  signed_at_ = now;
  is_presence_due_ = false;
  if (!is_roll_call_open()) challenges_.roll_call_version = 0;
  version_origin_ = std::chrono::milliseconds(summary.version) -
                    std::chrono::floor<std::chrono::milliseconds>(now.time_since_epoch());
  if (std::exchange(own_clock_id_, summary.clock_id) != summary.clock_id) {
    challenges_ = {};
    start_roll_call(summary.version);
    for (auto& [id, peer] : peers_) {
      if (!peer.contact.heard_at && !peer.contact.challenged_at)
        peer.contact.challenged_at = roll_call_at_;
    }
  }
  if (std::exchange(is_roll_call_due_, false)) {
    const SummaryVersion slack = std::min<SummaryVersion>(kRollCallSlack.count(), summary.version);
    start_roll_call(std::min(std::max(summary.version - slack, challenges_.roll_call_version + 1),
                             summary.version));
  }
  challenges_.ids = list_challenged_ids();
  if (std::exchange(has_new_challenge_, false)) {
    challenges_.version = summary.version;
    challenges_.requires_echoes = false;
    for (auto& [id, peer] : peers_) {
      challenges_.requires_echoes |=
          std::exchange(peer.needs_echo, false) && std::ranges::binary_search(challenges_.ids, id);
    }
    if (challenges_.ids.size() > kMaxChallengedIdCount) start_roll_call(summary.version);
  }
  if (challenges_.ids.size() > kMaxChallengedIdCount) challenges_.ids.clear();
  summary.challenges = challenges_;
  if (challenges_.ids.empty() && challenges_.version != challenges_.roll_call_version)
    summary.challenges = {challenges_.roll_call_version};
  EchoRules rules = get_echo_rules();
  // A question accepts a result only if its bound is within a timeout.
  if (summary.is_complete && kind == RecordKind::kStatement)
    rules.max_error = std::min(rules.max_error, get_timeout() * 2 / 3);
  echoes_.add_echoes(summary, kind, rules);
}

}  // namespace fieldmesh
