#include "pump/valve_position.h"

namespace fieldmesh {
namespace {

constexpr auto kMaxReportDelay = 30s;

/// Returns nullopt if the command had no effect.
std::optional<ValveState> infer_effect(const ValveCommandStatus& status, WallTime now) {
  const bool is_open = status.command.action == ValveAction::kOpen;
  if (status.state == ValveCommandState::kQueued || status.state == ValveCommandState::kStored) {
    return ValveState{.position = is_open ? ValvePosition::kOpening : ValvePosition::kClosing,
                      .is_overdue = now > status.expires_at};
  }
  if (status.state == ValveCommandState::kUnknown) return ValveState{ValvePosition::kUnknown};
  if (status.state != ValveCommandState::kApplied) return std::nullopt;
  if (!is_open || status.outcome != ValveOutcome::kApplied) return ValveState{};
  const WallTime closes_at =
      std::min(status.updated_at, status.expires_at) + status.command.duration;
  const bool is_overdue = now > closes_at + kMaxReportDelay;
  return ValveState{is_overdue ? ValvePosition::kUnknown : ValvePosition::kOpen, closes_at,
                    is_overdue};
}

}  // namespace

ValveState infer_valve_state(const PumpStore& store, NodeId controller, bool is_revoked,
                             WallTime now) {
  // The last command nearly always decides.
  for (const std::size_t count : {std::size_t{1}, kMaxSearchedCommandCount}) {
    const std::vector<Command> commands = store.list_valve_commands(controller, count);
    for (const Command& command : commands) {
      auto state = infer_effect(make_valve_status(command), now);
      if (!state) continue;
      if (!is_revoked || state->position == ValvePosition::kClosed) return *state;
      return {ValvePosition::kUnknown, state->closes_at};
    }
    if (commands.size() < count) return {};
  }
  return {ValvePosition::kUnknown};
}

}  // namespace fieldmesh
