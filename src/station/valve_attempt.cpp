#include "station/valve_attempt.h"

#include "pump/valve_status.h"

namespace fieldmesh::station {
namespace {

/// A valve that opens at once ends early by its open's expiry, so only a retry waits for long.
constexpr std::chrono::seconds kMinAttemptExpiry{3};
constexpr std::chrono::seconds kFirstAttemptExpiry{10};
constexpr std::chrono::seconds kRetryExpiry{60};
/// The pump deducts only the whole seconds of a request's wait from its expiry.
constexpr std::chrono::milliseconds kAcceptanceMargin{1500};
/// A controller's clock is slow by less than one part in this many.
constexpr int kDriftDivisor = 5000;
/// A valve counts as watered if it lacks no more than this, or a tenth of its step.
constexpr std::chrono::seconds kToleratedShortfall{20};

WateringResult classify_outcome(ValveOutcome outcome, ValveAssessment& assessment) {
  switch (outcome) {
    case ValveOutcome::kNone:
    case ValveOutcome::kUncertain:
    case ValveOutcome::kApplied:
      assessment.is_in_progress = true;
      return WateringResult::kUnknown;
    case ValveOutcome::kElapsed:
      return WateringResult::kWatered;
    case ValveOutcome::kInterrupted:
      assessment.is_retryable = true;
      return WateringResult::kInterrupted;
    case ValveOutcome::kAbandoned:
      return WateringResult::kInterrupted;
    case ValveOutcome::kCancelled:
    case ValveOutcome::kPrecedesOtherPump:
      return WateringResult::kOverridden;
    case ValveOutcome::kExpired:
    case ValveOutcome::kPrecedesBoot:
    case ValveOutcome::kVersionConflict:
      assessment.is_retryable = true;
      return WateringResult::kMissed;
    case ValveOutcome::kRefused:
      return WateringResult::kMissed;
    case ValveOutcome::kUnknown:
      assessment.is_retryable = true;
      return WateringResult::kUnknown;
    default:
      return WateringResult::kUnknown;
  }
}

}  // namespace

ValveOutcome get_latest_outcome(const Command& command) {
  const ValveOutcome late_outcome = get_late_outcome(command.valve_outcome);
  return late_outcome == ValveOutcome::kNone ? command.valve_outcome : late_outcome;
}

std::string make_batch_prefix(const ProgramRun& run, std::size_t batch_index) {
  return fmt::format("{}{}/", run.get_request_prefix(), batch_index);
}

ValveAssessment assess_valve(const ProgramRun& run, std::size_t batch_index,
                             std::span<const Command> history) {
  const RunBatch& batch = run.batches.at(batch_index);
  const std::string run_prefix = run.get_request_prefix();
  const std::string batch_prefix = make_batch_prefix(run, batch_index);
  ValveAssessment assessment;
  const Command* last_open = nullptr;
  bool is_overridden = false;
  bool has_interruption = false;
  bool has_failsafe = false;
  for (const Command& command : history) {
    const ValveCommandStatus status = make_valve_status(command);
    const bool is_open = status.command.action == ValveAction::kOpen;
    has_failsafe |= is_open && get_latest_outcome(command) == ValveOutcome::kAbandoned;
    if (is_open && command.request_id.starts_with(batch_prefix)) {
      last_open = &command;
      ++assessment.attempt_count;
      has_interruption |= get_latest_outcome(command) == ValveOutcome::kInterrupted;
    } else if (command.request_id.starts_with(run_prefix)) {
      // A cancel of an earlier step's open counts as a close.
      is_overridden |= is_open && command.valve_outcome == ValveOutcome::kCancelled;
    } else if (!is_open || (last_open && !is_without_effect(status.state))) {
      is_overridden = true;
    }
  }
  assessment.is_retryable = !last_open;
  if (last_open) assessment.result = classify_outcome(get_latest_outcome(*last_open), assessment);
  if (last_open && assessment.result == WateringResult::kWatered) {
    const std::chrono::seconds duration = batch.end - batch.begin;
    const auto shortfall = duration - make_valve_status(*last_open).command.duration;
    if (has_interruption || shortfall > std::max(kToleratedShortfall, duration / 10))
      assessment.result = WateringResult::kPartial;
  } else if (is_overridden) {
    return {.result = WateringResult::kOverridden, .attempt_count = assessment.attempt_count};
  } else if (has_failsafe && assessment.is_retryable) {
    // The fail-safe may stand for a lost close, so no open of this run may follow it.
    assessment.is_retryable = false;
    assessment.result = WateringResult::kInterrupted;
  } else if (has_interruption && assessment.result == WateringResult::kMissed) {
    assessment.result = WateringResult::kInterrupted;
  }
  return assessment;
}

std::optional<ValveCommand> plan_open(std::chrono::milliseconds remaining,
                                      std::size_t attempt_count) {
  const auto available = std::chrono::floor<std::chrono::seconds>(remaining - kAcceptanceMargin -
                                                                  remaining / kDriftDivisor);
  const std::chrono::seconds expiry = std::clamp(
      available / 8, kMinAttemptExpiry, attempt_count == 0 ? kFirstAttemptExpiry : kRetryExpiry);
  if (available - expiry < 2s) return std::nullopt;
  return ValveCommand{
      .action = ValveAction::kOpen, .duration = available - expiry, .expiry = expiry};
}

}  // namespace fieldmesh::station
