// Decides whether a program opens a valve. The pump's database is the only state, so a kill at any
// instant changes no decision.
#pragma once

#include "station/run_events.h"

namespace fieldmesh::station {

struct ValveAssessment {
  /// The valve's result if its batch had no time left.
  WateringResult result = WateringResult::kMissed;
  /// Another open may follow.
  bool is_retryable = false;
  /// The result depends on an outcome or a report that has not arrived.
  bool is_in_progress = false;
  /// The last open of the batch is applied, and nothing is known to have ended it.
  bool is_open = false;
  /// An open of the batch may hold the valve open, now or later, and no close of the run follows.
  bool needs_close = false;
  bool has_expired_attempt = false;
  /// With no more of the batch left, an open whose end is unproven may have run to its end.
  std::chrono::milliseconds min_retry_time{};
  std::size_t attempt_count = 0;
};

/// Starts the request id of each command of one batch.
std::string make_batch_prefix(const ProgramRun& run, std::size_t batch_index);

/// `history` has the valve's commands from the first open of the batch on, oldest first.
ValveAssessment assess_valve(const ProgramRun& run, std::size_t batch_index,
                             std::span<const Command> history, const RunEvents& events);

/// Returns an open that has ended after `remaining`, however late it arrives. Returns nullopt if
/// too little time remains.
std::optional<ValveCommand> plan_open(std::chrono::milliseconds remaining,
                                      bool has_expired_attempt);

}  // namespace fieldmesh::station
