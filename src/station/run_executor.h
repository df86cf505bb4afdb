#pragma once

#include "station/program_run.h"
#include "station/pump_directory.h"

namespace fieldmesh::station {

struct RunProgress {
  bool is_finished = false;
  /// Why a valve's commands could not be read or stored, if they could not.
  std::optional<std::string> error;
};

/// Sends the commands that `run` needs now, and updates its results. Throws if the node or its
/// database is unavailable.
RunProgress execute_run(const PumpDirectory& directory, ProgramRun& run);

}  // namespace fieldmesh::station
