#pragma once

#include <chrono>
#include <optional>

#include "core/transport/stream_clock.h"

namespace fieldmesh {

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// Returns nullopt if `time` is unknown.
constexpr std::optional<WallTime> to_wall_time(PumpTime time) {
  if (time == PumpTime{}) return std::nullopt;
  return WallTime{std::chrono::floor<WallTime::duration>(to_unix_time(time))};
}

/// A clock that was never set starts in 1970, 2000 or the year of its firmware.
inline constexpr WallTime kEarliestValidWallTime =
    std::chrono::sys_days{std::chrono::year{2020} / 1 / 1};

/// A reading of the wall clock, and of the host's boot clock, which never steps.
struct HostClocks {
  WallTime wall_time;
  std::uint64_t boot_id = 0;
  std::chrono::milliseconds uptime{};
};

/// The pump host's calendar time. It may be wrong and may step in either direction, so no timer or
/// ordering depends on it, and it extends no expiry.
class WallClock {
 public:
  virtual WallTime get_wall_time() = 0;
  /// Returns nullopt if the host has no boot clock that outlasts the process.
  virtual std::optional<HostClocks> read_clocks() { return std::nullopt; }

 protected:
  ~WallClock() = default;
};

}  // namespace fieldmesh
