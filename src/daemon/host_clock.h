#pragma once

#include "client/protocol.h"
#include "core/platform/platform.h"

namespace fieldmesh::daemon {

/// The node's boot clock: the host's monotonic clock, from the construction of this object.
class HostClock final : public Clock {
 public:
  Instant get_time() override {
    return Instant{std::chrono::floor<Duration>(std::chrono::steady_clock::now() - start_)};
  }
  std::chrono::steady_clock::time_point to_host_time(Instant instant) const {
    if (instant == kNever) return std::chrono::steady_clock::time_point::max();
    return start_ + instant.time_since_epoch();
  }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

inline client::Timestamp get_timestamp() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
}

}  // namespace fieldmesh::daemon
