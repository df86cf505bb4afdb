#pragma once

#include "host/file.h"
#include "station/program_store.h"
#include "station/station_context.h"

namespace fieldmesh::station {

/// Starts and advances the runs of a pump's programs. For one thread.
class ProgramScheduler {
 public:
  ProgramScheduler(const PumpDirectory& directory, SiteListCache& sites)
      : directory_(directory), sites_(sites) {}

  /// Does what is due now. A failure is part of the result, and the next call tries again.
  ProgramAlarms advance_programs();

 private:
  void abandon_lost_runs(ProgramStore& store, const std::vector<StoredProgram>& programs);
  void start_due_runs(ProgramStore& store, const StoredProgram& stored,
                      const SiteIndex& sites) const;

  const PumpDirectory& directory_;
  SiteListCache& sites_;
  /// Shows the command line that programs are being run.
  std::optional<FileDescriptor> lock_;
  ProgramAlarms alarms_;
  /// DiskLoss::started_at of the last loss whose runs this process has corrected.
  std::optional<WallTime> handled_loss_at_;
};

/// True if a ProgramScheduler has `directory`.
bool is_scheduler_running(const PumpDirectory& directory);

}  // namespace fieldmesh::station
