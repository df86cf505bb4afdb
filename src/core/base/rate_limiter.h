#pragma once

#include <algorithm>

#include "core/base/time.h"

namespace fieldmesh {

struct RateLimit {
  int burst_count;
  Duration interval;
};

/// A token bucket that starts full, stored as the instant at which it is full again.
template <const RateLimit& Limit>
class RateLimiter {
 public:
  /// The earliest instant at which `token_count` tokens are available.
  Instant get_available_time(int token_count = 1) const {
    return full_at_ - (Limit.burst_count - token_count) * Limit.interval;
  }
  void consume_token(Instant now) { full_at_ = std::max(full_at_, now) + Limit.interval; }
  [[nodiscard]] bool try_consume_token(Instant now) {
    if (now < get_available_time()) return false;
    consume_token(now);
    return true;
  }
  void refund_tokens(int token_count) { full_at_ -= token_count * Limit.interval; }

 private:
  Instant full_at_{};
};

/// Returns `initial` doubled `attempt_count` times, at most `maximum`.
constexpr Duration compute_backoff(Duration initial, unsigned attempt_count, Duration maximum) {
  return std::min(initial * (1U << std::min(attempt_count, 20U)), maximum);
}

}  // namespace fieldmesh
