#pragma once

#include "station/program_store.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// Gives the text of the alarm `program_incomplete`. It reads an intact finished run only once.
class RunFailureMonitor {
 public:
  /// A program's alarm lasts until a later run has finished.
  std::optional<std::string> check_latest_runs(const ProgramStore& store,
                                               const std::vector<StoredProgram>& programs,
                                               const SiteIndex& sites, const HostClocks& clocks);

 private:
  struct RunFailure {
    /// Without its batches.
    ProgramRun run;
    /// Empty if the run has none.
    std::string message;
  };

  /// By RunKey::id.
  std::map<std::int64_t, RunFailure> finished_runs_;
};

}  // namespace fieldmesh::station
