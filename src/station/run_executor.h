#pragma once

#include "station/valve_attempt.h"

namespace fieldmesh::station {

/// Sends the commands that one run needs now, and updates its results. Use it once.
class RunExecutor {
 public:
  /// Throws if the node or its database is unavailable.
  RunExecutor(const PumpDirectory& directory, ProgramRun& run);

  /// Returns true if the run has finished.
  bool advance_run();
  /// Why the node has refused a command that it should take, if it has.
  const std::optional<std::string>& get_error() const { return error_; }

 private:
  void advance_valve(std::size_t batch_index, RunValve& valve);
  std::vector<Command> load_history(NodeId controller) const;
  /// Returns false if the node refuses `request`.
  bool send_command(Json request);

  ProgramRun& run_;
  // The order of the next members matters: no open is dated after `elapsed_`, and the history has
  // every command that `version_token_` does not guard against.
  const std::chrono::steady_clock::time_point started_at_ = std::chrono::steady_clock::now();
  const std::chrono::milliseconds elapsed_;
  PumpClient pump_;
  const Json version_token_;
  const SqlitePumpStore store_;
  std::optional<std::string> error_;
};

}  // namespace fieldmesh::station
