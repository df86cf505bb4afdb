// Selects the ValveEvents since the start of a run.
#pragma once

#include <map>
#include <span>

#include "station/program_run.h"

namespace fieldmesh::station {

/// The latest events of one valve since the start of a run, as times after that start.
struct RunEvents {
  /// A close or a cancel.
  std::optional<std::chrono::milliseconds> operator_close;
  std::optional<std::chrono::milliseconds> operator_open;
  /// Also an operator's close that cannot be proved to precede or to follow the start.
  std::optional<std::chrono::milliseconds> foreign_movement;
};

/// Sets `run.origin` if it is empty, and `run.has_lost_history` if `events` show a loss. Requires
/// that `run` has been updated to `clocks`.
std::map<NodeId, RunEvents> select_run_events(ProgramRun& run, std::span<const ValveEvent> events,
                                              const HostClocks& clocks);

}  // namespace fieldmesh::station
