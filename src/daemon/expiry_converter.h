#pragma once

#include "client/request.h"
#include "daemon/host_clock.h"
#include "pump_store/system_wall_clock.h"
#include "pump_store/valve_events.h"

namespace fieldmesh::daemon {

/// The system's clock, which also converts an absolute expiry. Of two readings of a clock that was
/// set back, the later one counts.
class ExpiryConverter final : public WallClock {
 public:
  WallTime get_wall_time() override {
    update_latest_time();
    return get_system_time();
  }
  std::optional<HostClocks> read_clocks() override { return read_host_clocks(get_wall_time()); }

  std::chrono::seconds convert_expiry(std::uint64_t expires_us) {
    const std::uint64_t now_us = client::to_microseconds(update_latest_time());
    const std::chrono::seconds expiry{(std::max(expires_us, now_us) - now_us) / std::micro::den};
    if (expiry > 0s) return expiry;
    throw client::RequestFailure(
        "expired", fmt::format("expires_us is {}, and the pump's time is {}; if its clock was "
                               "ahead, correct it and restart fieldmeshd",
                               expires_us, now_us));
  }

 private:
  /// Returns the time that the clock would show without its steps back.
  client::Timestamp update_latest_time() {
    const client::Timestamp now = get_timestamp();
    const Duration uptime = uptime_.get_time().time_since_epoch();
    started_at_ = std::max(started_at_, now - uptime);
    return started_at_ + uptime;
  }

  client::Timestamp started_at_ = get_timestamp();
  HostClock uptime_;
};

}  // namespace fieldmesh::daemon
