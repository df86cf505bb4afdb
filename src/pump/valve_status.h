// A valve command as the operator sees it.
#pragma once

#include <string_view>

#include "pump/pump_store.h"

namespace fieldmesh {

enum class ValveCommandState : std::uint8_t {
  kQueued,   // In the pump's outbox. It may have arrived if only the acknowledgement is missing.
  kStored,   // In the controller's inbox; its report has not arrived.
  kApplied,  // The controller opened or closed the valve.
  kExpired,  // It reached the controller too late and had no effect.
  kRefused,  // The controller rejected it, or it can no longer be delivered.
};

std::string_view get_valve_command_state_name(ValveCommandState state);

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
