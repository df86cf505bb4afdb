#include "pump/valve_status.h"

#include <array>

namespace fieldmesh {
namespace {

ValveCommandState get_command_state(const Command& command) {
  if (command.valve_outcome == ValveOutcome::kExpired) return ValveCommandState::kExpired;
  if (command.valve_outcome == ValveOutcome::kRefused) return ValveCommandState::kRefused;
  if (command.valve_outcome == ValveOutcome::kCancelled) return ValveCommandState::kCancelled;
  if (command.valve_outcome == ValveOutcome::kDuplicate) return ValveCommandState::kDuplicate;
  if (command.valve_outcome == ValveOutcome::kUnreported) return ValveCommandState::kUnknown;
  if (command.valve_outcome != ValveOutcome::kNone) return ValveCommandState::kApplied;
  if (command.state == MessageState::kFailed) return ValveCommandState::kUnknown;
  if (command.state == MessageState::kAcknowledged) return ValveCommandState::kStored;
  return ValveCommandState::kQueued;
}

}  // namespace

std::string_view get_valve_command_state_name(ValveCommandState state) {
  constexpr std::array<std::string_view, 8> kNames{"queued",  "stored",    "applied",   "expired",
                                                   "refused", "cancelled", "duplicate", "unknown"};
  return kNames.at(to_underlying(state));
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
