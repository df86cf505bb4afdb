// What a pump can tell about a valve now, from its last observation and its pending commands.
#pragma once

#include <functional>
#include <span>

#include "pump/controller_record.h"
#include "pump/valve_status.h"

namespace fieldmesh {

/// After this silence a valve's position is unknown. A controller is heard at least every
/// kMaxReadingIntervalWithoutKeepalive; one loss is tolerated.
inline constexpr auto kMaxValveSilence = 2 * kMaxReadingIntervalWithoutKeepalive + 8s;

enum class ValvePosition : std::uint8_t { kClosed, kOpen, kOpening, kClosing, kUnknown };
inline constexpr std::array kValvePositionNames{"closed", "open", "opening", "closing", "unknown"};

struct ValveState {
  ValvePosition position = ValvePosition::kClosed;
  /// When the controller ends the last confirmed opening, at the latest.
  std::optional<WallTime> closes_at;
  /// The controller has not confirmed a command, or the end of an opening, in time.
  bool is_overdue = false;
  /// Empty while the observation is in doubt.
  std::optional<ValveVersion> version;
  /// When the pump had the last evidence of the controller's position.
  std::optional<WallTime> observed_at;
  /// kClosed or kOpen: what that evidence showed. kUnknown without `observed_at`.
  ValvePosition observed_position = ValvePosition::kUnknown;
};

/// Returns the valve commands, newest first, back to the first for which `is_last`, or else all.
std::vector<Command> list_commands_back_to(const PumpStore& store, NodeId controller,
                                           const std::function<bool(const Command&)>& is_last);
/// Returns the valve commands, newest first, back to the last final one that may have had an
/// effect.
std::vector<Command> list_relevant_commands(const PumpStore& store, NodeId controller);
/// Returns the opens that may hold the valve open, now or later: each that may have an effect,
/// whose end is not reported, and that no applied command follows. `commands` and the result are
/// oldest first. The status, the limit and the programs all decide by this.
std::vector<Command> select_unended_opens(std::span<const Command> commands);
/// The same for the commands in `store`.
std::vector<Command> list_unended_opens(const PumpStore& store, NodeId controller);
/// True if no command in `store` is pending or may hold the valve open.
bool is_closed_by_commands(const PumpStore& store, NodeId controller);
/// `is_revoked` means that the controller will send nothing more. `live_record` is the pump's own,
/// which is newer than the stored one; another process has none.
ValveState infer_valve_state(const PumpStore& store, NodeId controller, bool is_revoked,
                             const HostClocks& clocks,
                             const ControllerRecord* live_record = nullptr);

}  // namespace fieldmesh
