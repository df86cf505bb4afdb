// One run of a program: its fixed timetable, and what has become of each valve.
#pragma once

#include "station/program.h"
#include "station/pump_client.h"
#include "station/site_index.h"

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
  /// Why the step's valves are unknown, or empty.
  std::string error;
};

/// A reading of the wall clock, and of the host's boot clock, which never steps.
struct HostClocks {
  WallTime wall_time;
  std::uint64_t boot_id = 0;
  std::chrono::milliseconds uptime{};
};

HostClocks read_host_clocks();

struct ProgramRun {
  std::string program_name;
  std::string time_zone;
  Occurrence occurrence;
  std::optional<std::uint64_t> max_open_count;
  std::vector<RunBatch> batches;
  /// The start is `start_uptime` on the boot clock of `boot_id`.
  std::uint64_t boot_id = 0;
  std::chrono::milliseconds start_uptime{};
  /// The run is at least this far, whatever the clocks show after a boot of the host.
  std::chrono::milliseconds min_elapsed{};
  /// The valve commands since then concern the run. A step back of the wall clock lowers it.
  WallTime history_begin;
  /// An operator has paused or deleted the program.
  bool is_stopped = false;

  /// Returns the time since the start. Only the first call in each boot of the host depends on the
  /// wall clock.
  std::chrono::milliseconds update_clocks(const HostClocks& clocks);
  /// True once every result is final.
  bool has_final_results() const;
  /// Starts the request id of each of its commands.
  std::string get_request_prefix() const;
};

/// Divides the steps into batches of the valves that `pump` commands now.
ProgramRun plan_run(const Program& program, const Occurrence& occurrence, PumpClient& pump,
                    const SiteIndex& sites);

std::string_view get_result_name(WateringResult result);
/// The stored form, which lacks `is_stopped`.
std::string serialize_run(const ProgramRun& run);
ProgramRun parse_run(std::string_view text);

}  // namespace fieldmesh::station
