#pragma once

#include <algorithm>
#include <cstdint>

#include "core/base/time.h"

namespace fieldmesh::radio {

/// True time since the medium started. No node can read it.
using MediumTime = Duration;
inline constexpr MediumTime kMaxTime = MediumTime::max();

inline constexpr std::int32_t kMaxDriftPpb = 40'000;

/// Returns the first tick of the 32,768 Hz sleep timer that is not before `instant`.
constexpr Instant round_up_to_tick(Instant instant) {
  using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 32'768>>;
  // The ticks repeat every second, and converting a whole uptime could overflow.
  const Instant second = std::chrono::floor<std::chrono::seconds>(instant);
  return second + std::chrono::floor<Duration>(std::chrono::ceil<Ticks>(instant - second));
}

/// The clock of one boot of one node: 0 at `boot_time`, and fast by `drift_ppb` parts per billion.
struct LocalClock {
  MediumTime boot_time{};
  std::int32_t drift_ppb = 0;

  constexpr Instant to_local_time(MediumTime time) const {
    const Duration elapsed = time - boot_time;
    return Instant{elapsed + scale_drift(elapsed, kBillion)};
  }

  /// Returns the first time at which the clock reads `instant` or later; kMaxTime for kNever.
  constexpr MediumTime to_medium_time(Instant instant) const {
    if (instant >= Instant{kMaxUptime}) return kMaxTime;
    instant = std::max(instant, Instant{-kMaxUptime});
    const Duration elapsed = instant.time_since_epoch();
    // Truncation leaves the estimate within 1 us of the result.
    const MediumTime estimate = boot_time + elapsed - scale_drift(elapsed, kBillion + drift_ppb);
    if (to_local_time(estimate - 1us) >= instant) return estimate - 1us;
    return to_local_time(estimate) >= instant ? estimate : estimate + 1us;
  }

 private:
  static constexpr std::int64_t kBillion = 1'000'000'000;
  static constexpr Duration kMaxUptime = Duration::max() / 4;

  /// Returns elapsed * drift_ppb / divisor without overflow.
  constexpr Duration scale_drift(Duration elapsed, std::int64_t divisor) const {
    return elapsed / divisor * drift_ppb + elapsed % divisor * drift_ppb / divisor;
  }
};

}  // namespace fieldmesh::radio
