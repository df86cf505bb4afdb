#include "pump/confirmation_tracker.h"

#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

/// How often the pump checks whether the last awaited controller has confirmed a new state.
constexpr Duration kConfirmationPollInterval = 20ms;
/// Merged confirmations are not repeated, so the pump asks the controllers that they have left out.
/// Each wait is longer by this many frame times, as are the relays' holds and the round trips.
constexpr int kSolicitationFrameTimes = 400;
constexpr Duration kFirstSolicitationTimeout = 1600ms;
constexpr Duration kSolicitationTimeout = 600ms;
/// More unconfirmed controllers than this have not received the key yet, or are cut off.
constexpr std::size_t kMaxSolicitedCount = 128;
constexpr unsigned kMaxSolicitationRoundCount = 8;
/// By then, each controller has confirmed in a reading.
constexpr Duration kMaxSolicitationTime = 31s;

}  // namespace

void ConfirmationTracker::handle_state_change() {
  const Instant now = context_.clock.get_time();
  solicit_at_ = now + kFirstSolicitationTimeout + get_stall_time();
  solicit_until_ = now + kMaxSolicitationTime;
  solicitation_count_ = 0;
}

void ConfirmationTracker::select_awaited(const ConfirmationTable& table,
                                         const std::optional<ContactSnapshot>& snapshot) {
  constexpr auto kSilenceTime = std::chrono::floor<WallTime::duration>(kControllerSilenceTime);
  const bool has_listened = snapshot && snapshot->listening_time >= kSilenceTime;
  const WallTime silent_before = has_listened ? snapshot->ordered_at - kSilenceTime : WallTime{};
  awaited_ids_.clear();
  for (const TableEntry& entry : table) {
    if (!entry.is_confirmed() && entry.get_last_seen_time() >= silent_before &&
        source_.is_confirmation_due(entry.id))
      awaited_ids_.push_back(entry.id);
  }
  // Later, the periodic calls of this method are frequent enough.
  const bool is_recent = solicit_at_ != kNever;
  poll_at_ = is_recent && !awaited_ids_.empty()
                 ? context_.clock.get_time() + kConfirmationPollInterval
                 : kNever;
}

Duration ConfirmationTracker::get_stall_time() const {
  return kSolicitationFrameTimes * context_.network.get_frame_time();
}

bool ConfirmationTracker::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < poll_at_) return false;
  poll_at_ = now + kConfirmationPollInterval;
  // A few awaited controllers are all checked, and otherwise only as many as have confirmed.
  const auto is_done = std::not_fn(std::cref(source_.is_confirmation_due));
  const std::size_t previous_count = awaited_ids_.size();
  if (previous_count <= 4 * kMaxSolicitedCount || now >= solicit_at_)
    std::erase_if(awaited_ids_, is_done);
  while (!awaited_ids_.empty() && is_done(awaited_ids_.back())) awaited_ids_.pop_back();
  if (awaited_ids_.empty()) {
    poll_at_ = kNever;
    return true;
  }
  if (solicitation_count_ == 0 && previous_count - awaited_ids_.size() > awaited_ids_.size() / 8)
    solicit_at_ = std::max(solicit_at_, now + get_stall_time());
  if (now >= solicit_at_) solicit_confirmations(now);
  return false;
}

void ConfirmationTracker::solicit_confirmations(Instant now) {
  if (awaited_ids_.size() > kMaxSolicitedCount) {
    solicit_at_ = now + get_stall_time();
  } else {
    const auto first_unsent = std::ranges::find_if_not(awaited_ids_, source_.solicit_confirmation);
    std::rotate(awaited_ids_.begin(), first_unsent, awaited_ids_.end());
    solicit_at_ = now + compute_backoff(kSolicitationTimeout + get_stall_time(),
                                        solicitation_count_++ / 2, 1min);
  }
  if (solicitation_count_ == kMaxSolicitationRoundCount || now > solicit_until_)
    solicit_at_ = kNever;
}

}  // namespace fieldmesh
