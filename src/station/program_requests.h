#pragma once

#include "station/program_store.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// The requests about programs that the HTTP API and the command line share. docs/programs.md
/// describes their results. Failures throw.
class ProgramRequests {
 public:
  ProgramRequests(const PumpDirectory& directory, std::shared_ptr<const SiteIndex> sites)
      : directory_(directory), sites_(std::move(sites)) {}

  Json list_programs() const;
  /// Refuses an unknown block and a run that is too long. Returns the preview.
  Json set_program(const Program& program) const;
  Json preview_program(const std::string& name) const;
  Json change_program(const std::string& name, ProgramChange change) const;
  Json list_runs(const std::optional<std::string>& name) const;

 private:
  /// Throws `not_found` for the program `name` if the pump has never had a program.
  ProgramStore open_store(const std::string& name) const;
  Json encode_preview(const ProgramStore& store, const StoredProgram& stored,
                      ProgramRun timetable) const;
  Json encode_run(const ProgramRun& run) const;

  const PumpDirectory& directory_;
  std::shared_ptr<const SiteIndex> sites_;
};

}  // namespace fieldmesh::station
