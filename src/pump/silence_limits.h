// The limits by which a device counts as silent before an order, each with its reason.
#pragma once

#include "pump/summary_limits.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

/// The timers of a pump run every kSummaryInterval. A longer gap than this may lose a contact.
inline constexpr Duration kMaxListeningGap = 5s;
/// After a longer wait for witnesses, unanswered controllers may retry less often than they would
/// send a keepalive.
inline constexpr Duration kMaxListeningWait = 30s;
/// The pumps begin a roll call, and get an order, a few seconds apart. So the asked pump must have
/// seen a whole one missed, and every pump this much of it before the first one got the order.
inline constexpr Duration kMinPumpSilenceTime = kRollCallTimeout - 10s;
/// A longer silence is reported as this one, which fits in 3 bytes of LEB128.
inline constexpr Duration kMaxPumpSilenceTime = 20 * 24h;
/// Applies instead of kControllerSilenceTime if the contacts of a pump are unknown. By then a
/// failover to that pump would be in its last table: it takes up to 95 s and is published within
/// 31 s on a small farm, and a pump that is cut off is silent after 125 s.
constexpr Duration compute_unobserved_silence_time(int pump_count) {
  return 5min + compute_max_table_delay(pump_count) - kMaxSummaryDelay;
}
/// Leaves room below the clock of a snapshot for every contact, even if the wall clock says 1970.
inline constexpr WallTime kEarliestSnapshotTime{3650 * 24h};

/// The error of a time in a table that is `age` before its snapshot: rounding and clock drift.
constexpr Duration compute_time_tolerance(Duration age) {
  return 1s + std::max(age, Duration{}) / 1000;
}

/// How often a pump tries to settle who was silent before an order, and how many it keeps, which
/// fit in one reply of the local socket.
inline constexpr Duration kSettleInterval = 10s;
inline constexpr std::size_t kMaxSettledIdCount = 4000;

/// Flat batteries do not explain a larger share of silent controllers. They may be behind a
/// partition.
inline constexpr std::size_t kRegionalSilencePercent = 2;

}  // namespace fieldmesh
