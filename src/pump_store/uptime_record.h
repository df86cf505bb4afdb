// Tells an interval without messages from one in which the pump was off, across boots of the host.
#pragma once

#include <filesystem>
#include <optional>

#include "pump/wall_clock.h"

namespace fieldmesh {

/// Up to this length, an interval in which the host was off is more likely an outage than a step
/// of the clock.
inline constexpr std::chrono::days kMaxOutage{30};

/// The latest interval in which the pump's host was never off for longer than kMaxOutage.
struct UptimeRecord {
  WallTime begin;
  WallTime end;
};

/// Empty if the data directory `directory` has no valid record.
std::optional<UptimeRecord> load_uptime_record(const std::filesystem::path& directory);

/// Keeps the record of a data directory up to date, to within an hour.
class UptimeRecorder {
 public:
  explicit UptimeRecorder(std::filesystem::path directory)
      : directory_(std::move(directory)), record_(load_uptime_record(directory_)) {}

  void update_record();

 private:
  std::filesystem::path directory_;
  std::optional<UptimeRecord> record_;
};

}  // namespace fieldmesh
