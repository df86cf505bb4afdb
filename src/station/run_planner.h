#pragma once

#include "station/program_run.h"
#include "station/pump_directory.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// Divides the steps of programs into batches of the valves that an open of their block commands.
class RunPlanner {
 public:
  /// Reads the pump's limit and controllers. Throws if the node is unavailable.
  RunPlanner(const PumpDirectory& directory, std::shared_ptr<const SiteIndex> sites);

  /// Throws `bad_request` unless the site list has `block`.
  void check_block(const std::string& block);
  /// Returns a run without an occurrence. A valve that only `expected` has in a step is kMissed.
  ProgramRun plan_timetable(const Program& program, const ProgramRun* expected = nullptr);
  /// True if both give the same timetables.
  bool has_same_inputs(const RunPlanner& other) const;

 private:
  struct BlockValves {
    std::vector<NodeId> ids;
    /// Why the site list gives no block.
    std::string error;
    /// The site list gives this pump a valve of the block that an order has moved to another.
    bool has_moved_valve = false;
  };

  const BlockValves& select_block(const std::string& block);

  std::shared_ptr<const SiteIndex> sites_;
  std::optional<std::uint64_t> max_open_count_;
  std::set<NodeId> openable_ids_;
  std::set<NodeId> moved_ids_;
  std::map<std::string, BlockValves> blocks_;
};

/// Gives the batches that would end after kMaxRunDuration no time, an error, and kMissed.
void limit_run_duration(ProgramRun& run);

}  // namespace fieldmesh::station
