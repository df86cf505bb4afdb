// What a pump can tell about a valve now, from its commands and the controller's reports.
#pragma once

#include "pump/valve_status.h"

namespace fieldmesh {

enum class ValvePosition : std::uint8_t { kClosed, kOpen, kOpening, kClosing, kUnknown };
inline constexpr std::array kValvePositionNames{"closed", "open", "opening", "closing", "unknown"};

struct ValveState {
  ValvePosition position = ValvePosition::kClosed;
  /// When the controller ends the last confirmed opening, at the latest.
  std::optional<WallTime> closes_at;
  /// The controller has not confirmed a command, or the end of an opening, in time.
  bool is_overdue = false;
};

/// Returns the valve commands, newest first, back to the last final one that may have had an
/// effect.
std::vector<Command> list_relevant_commands(const PumpStore& store, NodeId controller);
/// Assumes that `store` has every command that the controller has received.
ValveState infer_commanded_state(const PumpStore& store, NodeId controller, WallTime now);
/// `is_revoked` means that the controller will send no more reports. `has_unstored_doubt` means
/// that the stored ControllerRecord::is_valve_in_doubt may be outdated.
ValveState infer_valve_state(const PumpStore& store, NodeId controller, bool is_revoked,
                             WallTime now, bool has_unstored_doubt = false);

}  // namespace fieldmesh
