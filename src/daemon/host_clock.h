#pragma once

#include "client/protocol.h"
#include "core/platform/platform.h"

namespace fieldmesh::daemon {

/// The node's boot clock: the host's monotonic clock, from the construction of this object, plus
/// the adjustments that keep it with a radio's crystal.
class HostClock final : public Clock {
 public:
  Instant get_time() override {
    const Instant time{std::chrono::floor<Duration>(std::chrono::steady_clock::now() - start_)};
    return latest_time_ = std::max(latest_time_, time);
  }
  /// A negative `adjustment` stops the clock for that long.
  void adjust_time(Duration adjustment) { start_ -= adjustment; }
  std::chrono::steady_clock::time_point to_host_time(Instant instant) const {
    if (instant == kNever) return std::chrono::steady_clock::time_point::max();
    return start_ + instant.time_since_epoch();
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  Instant latest_time_{};
};

inline client::Timestamp get_timestamp() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
}

}  // namespace fieldmesh::daemon
