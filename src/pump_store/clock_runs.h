// Relates receive times to the host's monotonic clock, which tells a step of the wall clock from an
// interval without messages.
#pragma once

#include <optional>
#include <vector>

#include "core/message.h"
#include "pump_store/database.h"

namespace fieldmesh {

/// The variation of HostBoot::started_at between two readings of a clock that has not stepped.
inline constexpr std::chrono::seconds kClockJitter{1};

struct HostBoot {
  /// A hash of the kernel's boot id.
  std::uint64_t id = 0;
  /// The wall time minus the host's uptime. It changes by each step of the wall clock.
  WallTime started_at;

  /// True if both are of one boot, and the wall clock has not stepped in between.
  bool has_same_clock(const HostBoot& other) const {
    return id == other.id && std::chrono::abs(started_at - other.started_at) <= kClockJitter;
  }
};

/// Consecutive messages that were received in one boot of the host, with no step of the clock.
struct ClockRun {
  InboxCursor first_cursor;
  WallTime first_received_at;
  HostBoot boot;
};

/// `now` is the current wall time.
HostBoot read_host_boot(WallTime now);

/// Starts a run at `cursor`, unless the last run continues.
void record_clock_run(Database& database, InboxCursor cursor, WallTime now);

/// Returns the boot of the run that has `cursor`, if there is one.
std::optional<HostBoot> find_receiving_boot(const Database& database, InboxCursor cursor);

/// Newest first. Messages that were stored under schema version 2 or earlier are in no run.
std::vector<ClockRun> load_clock_runs(const Database& database, std::size_t max_count = INT64_MAX);

}  // namespace fieldmesh
