#include "station/valve_attempt.h"

#include "pump/valve_position.h"

namespace fieldmesh::station {
namespace {

/// A valve that opens at once ends early by its open's expiry, so only the retry of an expired
/// open waits for long.
constexpr std::chrono::seconds kMinAttemptExpiry{3};
constexpr std::chrono::seconds kFirstAttemptExpiry{10};
constexpr std::chrono::seconds kRetryExpiry{60};
/// The pump deducts only the whole seconds of a request's wait from its expiry.
constexpr std::chrono::milliseconds kAcceptanceMargin{1500};
/// A controller's clock is slow by less than one part in this many.
constexpr int kDriftDivisor = 5000;
/// A valve counts as watered if it lacks no more than this, or a tenth of its step.
constexpr std::chrono::seconds kToleratedShortfall{20};

/// What a valve's commands show about one batch.
struct BatchHistory {
  const Command* last_open = nullptr;
  bool has_interruption = false;
  // These four concern the commands of others after `last_open`.
  bool has_close = false;
  bool has_applied_open = false;
  bool has_applied_operator_open = false;
  bool has_pending_open = false;
};

/// Also sets the fields of `assessment` that do not depend on the events.
BatchHistory scan_history(std::string_view batch_prefix, std::span<const Command> commands,
                          ValveAssessment& assessment) {
  const auto is_own = [batch_prefix](const Command& command) {
    return command.request_id.starts_with(batch_prefix);
  };
  BatchHistory history;
  bool has_own_close = false;
  for (const Command& command : commands) {
    const ValveCommandStatus status = make_valve_status(command);
    const ValveOutcome outcome = get_latest_outcome(command);
    const bool is_open = status.command.action == ValveAction::kOpen;
    const bool is_applied = has_been_applied(command);
    if (is_own(command) && is_open) {
      history = {&command, history.has_interruption || outcome == ValveOutcome::kInterrupted};
      ++assessment.attempt_count;
      assessment.has_expired_attempt = outcome == ValveOutcome::kExpired;
      if (is_without_effect(status.state)) continue;
      has_own_close = false;
      assessment.min_retry_time = status.command.expiry + kAcceptanceMargin + 1s +
                                  status.command.duration * 2 / kDriftDivisor;
      continue;
    }
    if (is_without_effect(status.state)) continue;
    has_own_close |= is_own(command);
    history.has_close |= !is_open;
    history.has_applied_open |= is_open && is_applied;
    history.has_applied_operator_open |=
        is_open && is_applied && !command.request_id.starts_with(kRunRequestPrefix);
    history.has_pending_open |= is_open && is_outcome_pending(outcome);
  }
  assessment.needs_close =
      !has_own_close && std::ranges::any_of(select_unended_opens(commands), is_own);
  return history;
}

/// Returns the result that the last open gives by itself.
WateringResult classify_open(const Command& open, ValveAssessment& assessment) {
  const ValveOutcome outcome = get_latest_outcome(open);
  const ValveCommandState state = make_valve_status(open).state;
  assessment.is_open = outcome == ValveOutcome::kApplied;
  assessment.is_in_progress = assessment.is_open || is_outcome_pending(outcome);
  // The controller has had a duplicate's request id from a lost disk, so that open may have run.
  const bool has_not_run = is_without_effect(state) && state != ValveCommandState::kDuplicate;
  assessment.is_retryable =
      has_not_run || outcome == ValveOutcome::kInterrupted || outcome == ValveOutcome::kUnknown;
  if (has_not_run) return WateringResult::kMissed;
  if (outcome == ValveOutcome::kElapsed) return WateringResult::kWatered;
  return is_end_of_opening(outcome) ? WateringResult::kInterrupted : WateringResult::kUnknown;
}

}  // namespace

std::string make_batch_prefix(const ProgramRun& run, std::size_t batch_index) {
  return fmt::format("{}{}/", run.request_prefix, batch_index);
}

ValveAssessment assess_valve(const ProgramRun& run, std::size_t batch_index,
                             std::span<const Command> history, const RunEvents& events) {
  const RunBatch& batch = run.batches.at(batch_index);
  ValveAssessment assessment{.is_retryable = true};
  const auto [last_open, has_interruption, has_close, has_applied_open, has_applied_operator_open,
              has_pending_open] =
      scan_history(make_batch_prefix(run, batch_index), history, assessment);
  if (last_open) assessment.result = classify_open(*last_open, assessment);
  if (last_open && assessment.result == WateringResult::kWatered) {
    const std::chrono::seconds duration = batch.end - batch.begin;
    const auto shortfall = duration - make_valve_status(*last_open).command.duration;
    if (has_interruption || shortfall > std::max(kToleratedShortfall, duration / 10))
      assessment.result = WateringResult::kPartial;
    return assessment;
  }
  if (has_interruption && assessment.result == WateringResult::kMissed)
    assessment.result = WateringResult::kInterrupted;
  // Any event since the start forbids an open, but only one before the batch's end explains it.
  const auto is_in_batch = [&batch](const auto& time) { return time && *time < batch.end; };
  const bool is_replaced = has_close || has_applied_open;
  if (is_in_batch(events.operator_close) ||
      (has_applied_operator_open && is_in_batch(events.operator_open))) {
    assessment.result = WateringResult::kOverridden;
    assessment.is_in_progress &= !is_replaced;
  } else if (is_in_batch(events.foreign_movement)) {
    assessment.result = WateringResult::kInterrupted;
    assessment.is_in_progress &= !is_replaced;
  } else if (has_applied_open && assessment.is_open) {
    // It stays in progress, because the report of an end before that open may still arrive.
    assessment.result = WateringResult::kInterrupted;
  }
  assessment.is_retryable &= !events.operator_close && !events.foreign_movement && !is_replaced;
  if (has_pending_open && assessment.is_retryable) {
    assessment.is_retryable = false;
    assessment.is_in_progress = true;
  }
  return assessment;
}

std::optional<ValveCommand> plan_open(std::chrono::milliseconds remaining,
                                      bool has_expired_attempt) {
  const auto available = std::chrono::floor<std::chrono::seconds>(remaining - kAcceptanceMargin -
                                                                  remaining / kDriftDivisor);
  const std::chrono::seconds expiry = std::clamp(
      available / 8, kMinAttemptExpiry, has_expired_attempt ? kRetryExpiry : kFirstAttemptExpiry);
  if (available - expiry < 2s) return std::nullopt;
  return ValveCommand{
      .action = ValveAction::kOpen, .duration = available - expiry, .expiry = expiry};
}

}  // namespace fieldmesh::station
