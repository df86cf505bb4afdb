// Decides whether a program opens a valve. The pump's command history is the only state, so a kill
// at any instant changes no decision.
#pragma once

#include <span>

#include "station/program_run.h"

namespace fieldmesh::station {

struct ValveAssessment {
  /// The valve's result if its batch had no time left.
  WateringResult result = WateringResult::kMissed;
  /// Another open may follow.
  bool is_retryable = false;
  /// The last open of the batch has no outcome yet, or still runs.
  bool is_in_progress = false;
  std::size_t attempt_count = 0;
};

/// Returns the late outcome of `command` if it has one.
ValveOutcome get_latest_outcome(const Command& command);

/// Starts the request id of each open of one batch.
std::string make_batch_prefix(const ProgramRun& run, std::size_t batch_index);

/// `history` has the valve's commands since `run.history_begin`, oldest first.
ValveAssessment assess_valve(const ProgramRun& run, std::size_t batch_index,
                             std::span<const Command> history);

/// Returns an open that has ended after `remaining`, however late it arrives. Returns nullopt if
/// too little time remains.
std::optional<ValveCommand> plan_open(std::chrono::milliseconds remaining,
                                      std::size_t attempt_count);

}  // namespace fieldmesh::station
