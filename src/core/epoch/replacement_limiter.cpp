#include "core/epoch/replacement_limiter.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kSuspectKeyCount = 8;
/// Gives a stabilization time of 24 days.
constexpr int kMaxDoublingCount = 20;

}  // namespace

bool ReplacementLimiter::admit_key(NodeId sender_id, const KeyCommitment& commitment, Instant now,
                                   Duration reply_timeout) {
  if (free_until_ == kNever) free_until_ = now + kFreeReplacementReplyTimeouts * reply_timeout;
  if (now < free_until_ && free_count_ < kMaxFreeReplacementCount) {
    ++free_count_;
    return true;
  }

  Sender& sender = find_or_add_sender(sender_id);
  const int doubling_count = std::max(sender.admitted_count + 1 - kLateKeyQuota, 0);
  if (sender.commitment != commitment) {
    sender.commitment = commitment;
    sender.stable_at = now + kKeyStabilizationTime * (1 << doubling_count);
    sender.needs_query = true;
    if (sender.unstable_count < kSuspectKeyCount) ++sender.unstable_count;
  }
  const bool is_stable =
      now >= sender.stable_at ||
      (doubling_count == 0 && std::ranges::count(senders_, commitment, &Sender::commitment) > 1);
  if (!is_stable) return false;
  if (doubling_count < kMaxDoublingCount) ++sender.admitted_count;
  for (Sender& other : senders_) {
    if (other.commitment != commitment) continue;
    other.needs_query = false;
    other.unstable_count = 0;
  }
  return true;
}

NodeId ReplacementLimiter::take_due_sender(Instant now) {
  for (Sender& sender : senders_) {
    if (!sender.needs_query || now < sender.stable_at) continue;
    sender.needs_query = false;
    return sender.id;
  }
  return kNoNode;
}

Instant ReplacementLimiter::get_deadline() const {
  Instant deadline = kNever;
  for (const Sender& sender : senders_) {
    if (sender.needs_query) deadline = std::min(deadline, sender.stable_at);
  }
  return deadline;
}

NodeId ReplacementLimiter::get_suspect() const {
  const Sender* suspect = std::ranges::find_if(senders_, [](const Sender& sender) {
    return std::max(sender.unstable_count, sender.admitted_count) >= kSuspectKeyCount;
  });
  return suspect != senders_.end() ? suspect->id : kNoNode;
}

ReplacementLimiter::Sender& ReplacementLimiter::find_or_add_sender(NodeId id) {
  Sender* sender = std::ranges::find(senders_, id, &Sender::id);
  if (sender != senders_.end()) return *sender;
  if (senders_.full()) {
    senders_.erase(std::ranges::min_element(senders_, {}, &Sender::admitted_count));
  }
  return senders_.push_back({id});
}

}  // namespace fieldmesh
