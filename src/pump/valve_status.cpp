#include "pump/valve_status.h"

#include <array>

namespace fieldmesh {
namespace {

/// Requires a final `outcome`.
ValveCommandState get_final_state(ValveOutcome outcome) {
  if (outcome == ValveOutcome::kExpired) return ValveCommandState::kExpired;
  if (outcome == ValveOutcome::kRefused) return ValveCommandState::kRefused;
  if (outcome == ValveOutcome::kCancelled) return ValveCommandState::kCancelled;
  if (outcome == ValveOutcome::kDuplicate) return ValveCommandState::kDuplicate;
  if (outcome == ValveOutcome::kUnreported || outcome == ValveOutcome::kUnreportedClosed)
    return ValveCommandState::kUnknown;
  return ValveCommandState::kApplied;
}

ValveCommandState get_command_state(const Command& command) {
  if (!is_outcome_pending(command.valve_outcome)) return get_final_state(command.valve_outcome);
  // The report of a failed message may still arrive. ValveReconciler ends the wait.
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

ValveOutcome advance_outcome(ValveOutcome current, ValveOutcome reported) {
  if (current == ValveOutcome::kNone) return reported;
  if (current == ValveOutcome::kUncertain)
    return is_without_effect(get_final_state(reported)) ? ValveOutcome::kUnreported : reported;
  // A restart has kept the controller from saving that it had queued the first report.
  if (current == ValveOutcome::kApplied && reported == ValveOutcome::kUnreportedClosed)
    return ValveOutcome::kInterrupted;
  const bool ends_opening =
      current == ValveOutcome::kApplied &&
      (reported == ValveOutcome::kElapsed || reported == ValveOutcome::kInterrupted ||
       reported == ValveOutcome::kAbandoned);
  const bool proves_closure =
      current == ValveOutcome::kUnreported && reported == ValveOutcome::kUnreportedClosed;
  return ends_opening || proves_closure ? reported : current;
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
