// One run of a program: its fixed timetable, and what has become of each valve.
#pragma once

#include <set>

#include "pump_store/valve_events.h"
#include "station/program.h"

namespace fieldmesh::station {

/// docs/programs.md describes them. Those from kWatered on are final.
enum class WateringResult : std::uint8_t {
  kWaiting,
  kOpen,
  kWatered,
  kOverridden,
  kStopped,
  kPartial,
  kInterrupted,
  kMissed,
  kUnknown
};

constexpr bool is_final_result(WateringResult result) { return result >= WateringResult::kWatered; }
constexpr bool is_failed_result(WateringResult result) {
  return result >= WateringResult::kPartial;
}

struct RunValve {
  NodeId controller{};
  WateringResult result = WateringResult::kWaiting;
};

/// The valves of one step that are open together.
struct RunBatch {
  std::size_t step_index = 0;
  std::string block;
  /// After the start of the run.
  std::chrono::seconds begin;
  std::chrono::seconds end;
  std::vector<RunValve> valves;
  /// Why the batch cannot water its step's valves, or empty.
  std::string error;
};

/// Places the start of a run among the ValveEvents. It is fixed when the run first reads them.
struct RunOrigin {
  HostClocks read_at;
  /// The start on the boot clock of `read_at`. It is negative if the host has booted since.
  std::chrono::milliseconds start_uptime{};
  /// The other boots of the host that had an event by then. Any further boot is later.
  std::set<std::uint64_t> earlier_boot_ids;
};

/// Starts the request id of each command of any run.
inline constexpr std::string_view kRunRequestPrefix = "program/";

struct ProgramRun {
  std::string program_name;
  std::string time_zone;
  Occurrence occurrence;
  /// Starts the request id of each of its commands.
  std::string request_prefix;
  std::optional<std::uint64_t> max_open_count;
  std::vector<RunBatch> batches;
  /// The start is `start_uptime` on the boot clock of `boot_id`.
  std::uint64_t boot_id = 0;
  std::chrono::milliseconds start_uptime{};
  /// The run is at least this far, whatever the clocks show after a boot of the host.
  std::chrono::milliseconds min_elapsed{};
  /// How far the wall clock had stepped forward since the start, at the last reading.
  std::chrono::seconds clock_advance{};
  std::optional<RunOrigin> origin;
  /// The pump has lost data since the start, which may have held a close, or an open that has run.
  bool has_lost_history = false;
  /// An operator has paused or deleted the program.
  bool is_stopped = false;
  /// The elapsed time then, if it is known.
  std::optional<std::chrono::milliseconds> stopped_after;

  /// Makes a timetable the run of `start`.
  void set_occurrence(const Occurrence& start);
  /// Returns the time since the start. Only the first call in each boot of the host depends on the
  /// wall clock.
  std::chrono::milliseconds update_clocks(const HostClocks& clocks);
  /// True if the host has booted since `origin`. The elapsed time is then only an estimate.
  bool spans_host_boot() const { return origin && origin->read_at.boot_id != boot_id; }
  std::chrono::seconds get_duration() const { return batches.back().end; }
  /// True once every result is final.
  bool has_final_results() const;
  bool has_failure() const;
};

std::string_view get_result_name(WateringResult result);
/// The stored form, which lacks `is_stopped` and `stopped_after`.
std::string serialize_run(const ProgramRun& run);
ProgramRun parse_run(std::string_view text);

}  // namespace fieldmesh::station
