#include "core/epoch/replacement_limiter.h"

namespace fieldmesh {

bool ReplacementLimiter::admit_key(NodeId sender, std::size_t session_count, Instant now) {
  if (episode_count_ == 0 || (episode_count_ == 1 && is_in_episode(now))) return true;
  Usage* usage = std::ranges::find(usages_, sender, &Usage::sender);
  if (usage == usages_.end()) {
    if (usages_.full()) usages_.erase(std::ranges::min_element(usages_, {}, &Usage::key_count));
    usage = &usages_.push_back({sender});
  }
  // A node with few links gets every key of the mesh through them.
  if (usage->key_count * session_count >= kLateKeyQuota) return false;
  ++usage->key_count;
  return true;
}

Instant ReplacementLimiter::get_next_replacement_time(Instant now) const {
  return episode_count_ == 0 || is_in_episode(now) ? now : episode_ends_at_ + kEpisodePause;
}

void ReplacementLimiter::record_replacement(Instant now, Duration reply_timeout) {
  if (!is_in_episode(now)) {
    episode_ends_at_ = now + kEpisodeReplyTimeouts * reply_timeout;
    episode_key_count_ = 0;
    ++episode_count_;
  }
  ++episode_key_count_;
}

bool ReplacementLimiter::is_contested() const { return episode_count_ > 1; }

bool ReplacementLimiter::is_in_episode(Instant now) const {
  return now < episode_ends_at_ && episode_key_count_ < kMaxEpisodeKeyCount;
}

}  // namespace fieldmesh
