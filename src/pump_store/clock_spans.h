// Records what the wall clock has shown during the pump's commits, so that a reader can tell a step
// of the clock from the passage of time. Unlike a ClockRun, a span needs no message.
#pragma once

#include <vector>

#include "pump_store/clock_runs.h"
#include "pump_store/inbox_query.h"

namespace fieldmesh {

/// False if the last span already ends close enough to `now`. With `is_precise`, that is a second.
bool is_clock_span_due(const Database& database, WallTime now, bool is_precise);
/// Extends the last span to `now`, or starts one after a step of the clock or a boot of the host.
void record_clock_span(Database& database, WallTime now);

/// Returns when the first span began: the database's first start, or its upgrade.
std::optional<WallTime> find_first_start_time(const Database& database);

/// Returns the earliest time that the clock has shown since it first read `time`.
WallTime find_earliest_time_since(const Database& database, WallTime time);

/// Returns the host's uptime since a command of `time`, at least, or zero if no span has that
/// time. `boot` is that of `now`.
WallTime::duration compute_min_age(const Database& database, WallTime time, const HostBoot& boot,
                                   WallTime now);

/// See PumpStore::find_steady_clock_begin().
WallTime find_steady_clock_begin(const Database& database, WallTime now);

/// The steps of the wall clock within each boot of the host.
class ClockSteps {
 public:
  explicit ClockSteps(const Database& database);

  /// Returns the sum of the steps since the clock read `time`, until that boot ended. After a step
  /// back the clock reads some times twice. The result is then for the reading by the clock of
  /// `boot`, if there is one, and otherwise the largest.
  WallTime::duration sum_steps_since(WallTime time, const std::optional<HostBoot>& boot) const;
  /// True if the clock may have stepped, or the host booted, between its readings of both ends.
  bool may_have_stepped(TimeRange times) const;

 private:
  struct Span {
    HostBoot boot;
    TimeRange times;
    /// Of the steps after it.
    WallTime::duration sum;
  };

  /// Newest first.
  std::vector<Span> spans_;
};

/// The times that the wall clock has shown in the last `duration`. Only the host's uptime proves
/// that time has passed: a step of the clock ages nothing, and nor does a period without power.
class RecentTimes {
 public:
  RecentTimes(const Database& database, WallTime now, WallTime::duration duration);

  bool contains_time(WallTime time) const;
  WallTime get_earliest_time() const;

 private:
  std::vector<TimeRange> periods_;
};

}  // namespace fieldmesh
