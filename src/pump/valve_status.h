// A valve command as the operator sees it.
#pragma once

#include <string_view>

#include "pump/pump_store.h"

namespace fieldmesh {

enum class ValveCommandState : std::uint8_t {
  kQueued,     // In the pump's outbox. It may have arrived if only the acknowledgement is missing.
  kStored,     // In the controller's inbox; its report has not arrived.
  kApplied,    // The controller opened or closed the valve.
  kExpired,    // It reached the controller too late and had no effect.
  kRefused,    // The controller rejected it, or it was never sent and no longer can be.
  kCancelled,  // A client or a later close withdrew it, and it had no effect.
  kDuplicate,  // Its request id had been handled under an earlier disk of the pump.
  kUnknown,    // It may have arrived, but the controller can no longer say so.
};

/// A close never expires. It is overdue after this time.
inline constexpr ValveCommand kCloseCommand{.action = ValveAction::kClose, .expiry = 2min};

std::string_view get_valve_command_state_name(ValveCommandState state);
/// True if `state` proves that the command has not moved the valve and never will.
bool is_without_effect(ValveCommandState state);
/// True if a command with `outcome` has no final state yet.
constexpr bool is_outcome_pending(ValveOutcome outcome) {
  return outcome == ValveOutcome::kNone || outcome == ValveOutcome::kUncertain;
}
/// Returns the outcome of a command that had `current` when the pump learned `reported`. This
/// defines the allowed transitions: a final state and the end of an opening never change.
ValveOutcome advance_outcome(ValveOutcome current, ValveOutcome reported);

struct ValveCommandStatus {
  MessageId id;
  ValveCommand command;
  ValveCommandState state = ValveCommandState::kQueued;
  /// The controller's last report. For an applied open it also says how the opening ended.
  ValveOutcome outcome = ValveOutcome::kNone;
  WallTime created_at{};
  WallTime expires_at{};
  WallTime updated_at{};
};

/// `command` is of kind kValve.
ValveCommandStatus make_valve_status(const Command& command);

}  // namespace fieldmesh
