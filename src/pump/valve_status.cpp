#include "pump/valve_status.h"

#include <algorithm>
#include <array>

namespace fieldmesh {
namespace {

struct LateOutcome {
  ValveOutcome stored;
  ValveOutcome reported;
};

constexpr std::array<LateOutcome, 4> kLateOutcomes{{
    {ValveOutcome::kLateApplied, ValveOutcome::kApplied},
    {ValveOutcome::kLateElapsed, ValveOutcome::kElapsed},
    {ValveOutcome::kLateInterrupted, ValveOutcome::kInterrupted},
    {ValveOutcome::kLateAbandoned, ValveOutcome::kAbandoned},
}};

/// Requires a final `outcome`.
ValveCommandState get_final_state(ValveOutcome outcome) {
  switch (outcome) {
    case ValveOutcome::kApplied:
    case ValveOutcome::kElapsed:
    case ValveOutcome::kInterrupted:
    case ValveOutcome::kAbandoned:
      return ValveCommandState::kApplied;
    case ValveOutcome::kExpired:
      return ValveCommandState::kExpired;
    case ValveOutcome::kRefused:
      return ValveCommandState::kRefused;
    case ValveOutcome::kCancelled:
    case ValveOutcome::kVersionConflict:
    case ValveOutcome::kPrecedesBoot:
    case ValveOutcome::kPrecedesOtherPump:
      return ValveCommandState::kCancelled;
    case ValveOutcome::kDuplicate:
      return ValveCommandState::kDuplicate;
    default:
      return ValveCommandState::kUnknown;
  }
}

ValveCommandState get_command_state(const Command& command) {
  if (!is_outcome_pending(command.valve_outcome)) return get_final_state(command.valve_outcome);
  return command.state == MessageState::kAcknowledged ? ValveCommandState::kStored
                                                      : ValveCommandState::kQueued;
}

}  // namespace

std::string_view get_valve_command_state_name(ValveCommandState state) {
  constexpr std::array<std::string_view, 8> kNames{"queued",  "stored",    "applied",   "expired",
                                                   "refused", "cancelled", "duplicate", "unknown"};
  return kNames.at(to_underlying(state));
}

bool is_without_effect(ValveCommandState state) {
  return state == ValveCommandState::kExpired || state == ValveCommandState::kRefused ||
         state == ValveCommandState::kCancelled || state == ValveCommandState::kDuplicate;
}

ValveOutcome get_late_outcome(ValveOutcome outcome) {
  const auto* late = std::ranges::find(kLateOutcomes, outcome, &LateOutcome::stored);
  return late == kLateOutcomes.end() ? ValveOutcome::kNone : late->reported;
}

ValveOutcome get_latest_outcome(const Command& command) {
  const ValveOutcome late_outcome = get_late_outcome(command.valve_outcome);
  return late_outcome == ValveOutcome::kNone ? command.valve_outcome : late_outcome;
}

bool has_been_applied(const Command& command) {
  const ValveOutcome outcome = get_latest_outcome(command);
  return outcome == ValveOutcome::kApplied || is_end_of_opening(outcome);
}

ValveOutcome advance_outcome(ValveOutcome current, ValveOutcome reported) {
  if (is_outcome_pending(current)) return reported;
  if (current == ValveOutcome::kApplied) return is_end_of_opening(reported) ? reported : current;
  const auto* late = std::ranges::find(kLateOutcomes, reported, &LateOutcome::reported);
  const bool accepts_late = current == ValveOutcome::kUnknown ||
                            current == ValveOutcome::kUnknownClosed ||
                            current == ValveOutcome::kLateApplied;
  return accepts_late && late != kLateOutcomes.end() ? late->stored : current;
}

ValveCommandStatus make_valve_status(const Command& command) {
  const ValveCommand parsed = parse_valve_command(command.payload).value_or(ValveCommand{});
  return {.id = command.id,
          .command = parsed,
          .state = get_command_state(command),
          .outcome = command.valve_outcome,
          .created_at = command.created_at,
          .expires_at = command.created_at + parsed.expiry,
          .updated_at = command.updated_at};
}

}  // namespace fieldmesh
