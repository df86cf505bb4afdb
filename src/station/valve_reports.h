// Finds a controller's valve reports in the databases of several pumps, and relates their times.
#pragma once

#include <deque>

#include "pump_store/clock_spans.h"
#include "pump_store/system_wall_clock.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

/// The database of one pump, or of a backup.
class PumpRecords {
 public:
  explicit PumpRecords(const PumpDirectory& pump_directory);

  /// Returns the range that has `message`, if there is one.
  std::optional<ReadingRange> find_range(const InboxMessage& message) const;

  const PumpDirectory& directory;
  SystemWallClock clock;
  const Database database;
  const SqlitePumpStore store;
  const ClockSteps clock_steps;

 private:
  mutable std::map<NodeId, std::vector<ReadingRange>> ranges_;
};

struct StoredReport {
  ValveReport report;
  StoredMessage stored;
  const PumpRecords* pump = nullptr;
  /// Only from find_next_report(): no message between the two reports is missing.
  bool is_contiguous = false;

  /// When the controller's outbox took the report, on the clock of `pump`. A full outbox or a
  /// failed write makes that later than the event.
  std::optional<WallTime> get_send_time() const { return to_wall_time(stored.message.sent_at); }
};

/// Returns the report that the controller has applied `command`, which is stored at `pump`.
std::optional<StoredReport> find_applied_report(const PumpRecords& pump, const Command& command);

/// Returns the report that follows `start` in its controller's log, unless it is much later than
/// `duration`. A standby or a temporary pump may hold it.
std::optional<StoredReport> find_next_report(const StoredReport& start,
                                             std::chrono::seconds duration,
                                             const std::deque<PumpRecords>& pumps);

/// Returns the time between two send times, without any step or difference of the pumps' clocks.
/// Returns nullopt unless one boot of the controller or of a host relates the two.
std::optional<WallTime::duration> measure_interval(const StoredReport& first,
                                                   const StoredReport& second);

}  // namespace fieldmesh::station
