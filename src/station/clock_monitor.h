#pragma once

#include <mutex>
#include <optional>

#include "pump_store/database.h"
#include "pump_store/system_wall_clock.h"
#include "pump_store/uptime_record.h"
#include "station/saved_instant.h"

namespace fieldmesh::station {

/// Compares the wall clock with the monotonic clock and with the stored receive times. A pump has
/// no time server, so a clock that is consistently wrong cannot be detected. Thread-safe.
class ClockMonitor {
 public:
  /// Describes why the clock is wrong, or was wrong during the last day.
  std::optional<std::string> find_fault(const Database& database,
                                        const std::optional<UptimeRecord>& uptime);
  /// Returns the last step that this monitor has observed, or null. No stored message may show it.
  Json encode_observed_step();
  /// Takes an earlier station's encode_observed_step(). Throws Json::exception if it is malformed.
  void restore_observed_step(const Json& json);

 private:
  std::optional<std::string> find_observed_step();

  std::mutex mutex_;
  WallTime last_wall_time_ = get_system_time();
  SteadyTime last_steady_time_ = std::chrono::steady_clock::now();
  std::optional<std::string> observed_step_;
  SteadyTime observed_at_;
  /// Encoded once, so that the saved file does not change with each evaluation.
  Json encoded_step_;
};

}  // namespace fieldmesh::station
