// A valve command as the operator sees it.
#pragma once

#include <string_view>

#include "pump/pump_store.h"

namespace fieldmesh {

enum class ValveCommandState : std::uint8_t {
  kQueued,     // In the pump's queue. It may have run if only the answer is missing.
  kStored,     // Version 0.3.0 has delivered it, and its report has not arrived.
  kApplied,    // The controller opened or closed the valve.
  kExpired,    // It has not run before its expiry or the pump's restart, and never will.
  kRefused,    // It was never sent, and no longer can be.
  kCancelled,  // It has not run, and never will. The outcome gives the reason.
  kDuplicate,  // Its request id had been handled under another disk or pump.
  kUnknown,    // It may have run, but the controller can no longer say so.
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
/// Returns the outcome that has followed ValveOutcome::kUnknown, or kNone.
ValveOutcome get_late_outcome(ValveOutcome outcome);
/// Returns the late outcome of `command` if it has one.
ValveOutcome get_latest_outcome(const Command& command);
/// True if the controller has confirmed `command`, also after ValveOutcome::kUnknown.
bool has_been_applied(const Command& command);
/// Returns the outcome of a command that had `current` when the pump learned `reported`. This
/// defines the allowed transitions: a final state and the end of an opening never change.
ValveOutcome advance_outcome(ValveOutcome current, ValveOutcome reported);

struct ValveCommandStatus {
  MessageId id;
  ValveCommand command;
  ValveCommandState state = ValveCommandState::kQueued;
  /// It also gives the reason for kCancelled, and how the opening of an applied open ended.
  ValveOutcome outcome = ValveOutcome::kNone;
  WallTime created_at{};
  WallTime expires_at{};
  WallTime updated_at{};
};

/// `command` is of kind kValve.
ValveCommandStatus make_valve_status(const Command& command);

}  // namespace fieldmesh
