#include "pump/confirmation_tracker.h"

#include "pump/summary_limits.h"

namespace fieldmesh {
namespace {

/// How often the pump checks whether the last awaited controller has confirmed a new state.
constexpr Duration kConfirmationPollInterval = 10ms;
/// It counts all of them this often.
constexpr Duration kCountIntervalPerController = 20us;
/// Batches are not repeated, so the pump pings the controllers that they have left out, once the
/// awaited count has not fallen by an eighth for this many frame times. The more pings that takes,
/// the longer it waits for a batch that is only late.
constexpr int kMinStallFrameTimes = 100;
constexpr int kStallFrameTimesPerController = 8;
constexpr int kMaxStallFrameTimes = 1200;
/// A ping and its reply take up to the sum of these two, and each round waits that much longer.
constexpr Duration kSolicitationTimeout = 600ms;
constexpr int kSolicitationFrameTimes = 400;
/// More unconfirmed controllers than this have not received the key yet, or are cut off.
constexpr std::size_t kMaxSolicitedCount = 512;
constexpr std::size_t kMaxRoundPingCount = 128;
constexpr unsigned kMaxSolicitationRoundCount = 8;
/// By then, each controller has confirmed in a reading.
constexpr Duration kMaxSolicitationTime = 31s;

}  // namespace

void ConfirmationTracker::handle_state_change() {
  const Instant now = context_.clock.get_time();
  solicit_at_ = now + get_solicitation_timeout() / 2;
  progress_count_ = SIZE_MAX;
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

Duration ConfirmationTracker::get_solicitation_timeout() const {
  return kSolicitationTimeout + kSolicitationFrameTimes * context_.network.get_frame_time();
}

Duration ConfirmationTracker::get_stall_time() const {
  const auto frame_count = std::min<std::size_t>(
      kMinStallFrameTimes + kStallFrameTimesPerController * awaited_ids_.size(),
      kMaxStallFrameTimes);
  return static_cast<int>(frame_count) * context_.network.get_frame_time();
}

bool ConfirmationTracker::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < poll_at_) return false;
  poll_at_ = now + kConfirmationPollInterval;
  const auto is_done = std::not_fn(std::cref(source_.is_confirmation_due));
  while (!awaited_ids_.empty() && is_done(awaited_ids_.back())) awaited_ids_.pop_back();
  if (now >= count_at_) {
    std::erase_if(awaited_ids_, is_done);
    count_at_ = now + kCountIntervalPerController * static_cast<int>(awaited_ids_.size());
  }
  if (awaited_ids_.empty()) {
    poll_at_ = kNever;
    return true;
  }
  if (awaited_ids_.size() < progress_count_ - progress_count_ / 8) {
    progress_count_ = awaited_ids_.size();
    progress_at_ = now;
  }
  if (now >= std::max(solicit_at_, progress_at_ + get_stall_time())) solicit_confirmations(now);
  if (solicitation_count_ == kMaxSolicitationRoundCount || now > solicit_until_)
    solicit_at_ = kNever;
  return false;
}

void ConfirmationTracker::solicit_confirmations(Instant now) {
  if (awaited_ids_.size() > kMaxSolicitedCount) return;
  const auto round =
      std::span(awaited_ids_).first(std::min(awaited_ids_.size(), kMaxRoundPingCount));
  const auto sent_count =
      std::ranges::find_if_not(round, source_.solicit_confirmation) - round.begin();
  std::rotate(awaited_ids_.begin(), awaited_ids_.begin() + sent_count, awaited_ids_.end());
  solicit_at_ = now + ++solicitation_count_ * get_solicitation_timeout();
}

}  // namespace fieldmesh
