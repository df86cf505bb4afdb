#include "pump/valve_position.h"

#include <algorithm>

#include "pump/controller_record.h"

namespace fieldmesh {
namespace {

constexpr auto kMaxReportDelay = 30s;
/// A smaller step back only delays ValveState::is_overdue.
constexpr auto kMaxClockCorrection = 10s;
/// A controller is heard at least every kMaxReadingIntervalWithoutKeepalive; one loss is tolerated.
constexpr auto kMaxSilence = 2 * kMaxReadingIntervalWithoutKeepalive + 8s;

/// True if the wall clock has read `time` before `now`, so that the time since then is unknown.
bool has_stepped_back(WallTime time, WallTime now) { return time > now + kMaxClockCorrection; }

/// `status` is final, and may have had an effect.
ValveState infer_effect(const ValveCommandStatus& status, WallTime now) {
  if (status.outcome == ValveOutcome::kUnreported) return {ValvePosition::kUnknown};
  if (status.command.action != ValveAction::kOpen || status.outcome != ValveOutcome::kApplied)
    return {};
  const WallTime closes_at =
      std::min(status.updated_at, status.expires_at) + status.command.duration;
  const bool is_overdue = now > closes_at + kMaxReportDelay;
  return {is_overdue ? ValvePosition::kUnknown : ValvePosition::kOpen, closes_at, is_overdue};
}

bool has_final_effect(const Command& command) {
  return !is_outcome_pending(command.valve_outcome) &&
         !is_without_effect(make_valve_status(command).state);
}

}  // namespace

std::vector<Command> list_relevant_commands(const PumpStore& store, NodeId controller) {
  // The last command nearly always decides.
  for (std::size_t count = 1;; count *= 8) {
    std::vector<Command> commands = store.list_valve_commands(controller, count);
    const auto last_final = std::ranges::find_if(commands, has_final_effect);
    if (last_final == commands.end() && commands.size() == count) continue;
    if (last_final != commands.end()) commands.erase(last_final + 1, commands.end());
    return commands;
  }
}

// The newest pending command gives the position, but ends no wait for a confirmation.
ValveState infer_commanded_state(const PumpStore& store, NodeId controller, WallTime now) {
  std::optional<ValvePosition> pending_position;
  bool is_command_overdue = false;
  ValveState confirmed;
  for (const Command& command : list_relevant_commands(store, controller)) {
    const ValveCommandStatus status = make_valve_status(command);
    if (has_final_effect(command)) confirmed = infer_effect(status, now);
    if (!is_outcome_pending(status.outcome)) continue;
    const bool is_open = status.command.action == ValveAction::kOpen;
    if (!pending_position)
      pending_position = is_open ? ValvePosition::kOpening : ValvePosition::kClosing;
    is_command_overdue |= now > status.expires_at || has_stepped_back(status.created_at, now);
  }
  if (!pending_position) return confirmed;
  return {.position = *pending_position, .is_overdue = is_command_overdue || confirmed.is_overdue};
}

ValveState infer_valve_state(const PumpStore& store, NodeId controller, bool is_revoked,
                             WallTime now, bool has_unstored_doubt) {
  const ValveState state = infer_commanded_state(store, controller, now);
  if (state.position == ValvePosition::kOpening || state.position == ValvePosition::kClosing)
    return is_revoked ? ValveState{ValvePosition::kUnknown} : state;
  const auto row = store.find_controller(controller);
  const ControllerRecord record = row ? parse_controller_row(*row) : ControllerRecord{};
  // After a step back, the end of an opening may have passed.
  const bool is_overdue =
      !is_revoked &&
      (state.is_overdue || (state.closes_at && has_stepped_back(record.last_seen_at, now)));
  // A lost disk or another pump may have held a later command, such as a longer open.
  if (has_unstored_doubt || !row || record.is_valve_in_doubt)
    return {.position = ValvePosition::kUnknown, .is_overdue = is_overdue};
  // An order that this pump lacks may have moved a silent controller. A revoked one takes no
  // command, and reports no end of an opening.
  const bool is_unknown = is_revoked ? state.position != ValvePosition::kClosed
                                     : std::chrono::abs(now - record.last_seen_at) >= kMaxSilence;
  return is_unknown ? ValveState{ValvePosition::kUnknown, state.closes_at, is_overdue} : state;
}

}  // namespace fieldmesh
