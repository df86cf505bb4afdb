#include "pump/valve_position.h"

#include <algorithm>

namespace fieldmesh {
namespace {

constexpr auto kMaxReportDelay = 30s;
/// A smaller step back only delays ValveState::is_overdue.
constexpr auto kMaxClockCorrection = 10s;

/// True if the wall clock has read `time` before `now`, so that the time since then is unknown.
bool has_stepped_back(WallTime time, WallTime now) { return time > now + kMaxClockCorrection; }

ValveState infer_observed_state(const ControllerRecord& record, bool is_revoked,
                                const HostClocks& clocks) {
  const WallTime now = clocks.wall_time;
  const ValveObservation& observation = record.valve;
  const auto& opening = observation.opening;
  ValveState state{.position = ValvePosition::kUnknown};
  if (observation.version != ValveVersion{}) state.observed_at = observation.observed_at;
  const ValvePosition position = opening ? ValvePosition::kOpen : ValvePosition::kClosed;
  if (state.observed_at) state.observed_position = position;
  if (record.has_standby_role && !record.is_on_standby(clocks)) return state;
  // After a step back, the end of an opening may have passed. A revoked controller reports none.
  state.is_overdue =
      opening && !is_revoked &&
      (now > opening->closes_at + kMaxReportDelay ||
       has_stepped_back(std::max(record.last_seen_at, observation.observed_at), now));
  // A lost disk or another pump may have held a later command, such as a longer open.
  if (record.is_valve_in_doubt) return state;
  if (observation.version != ValveVersion{}) state.version = observation.version;
  // The owner can open the valve or prolong its opening at any time, unknown to a standby.
  if (record.has_standby_role && !opening) return state;
  // Only this pump can open the valve of a controller that it hears.
  if (!opening) state.observed_at = std::max(observation.observed_at, record.last_seen_at);
  state.observed_position = position;
  if (opening && !record.has_standby_role) state.closes_at = opening->closes_at;
  // An order that this pump lacks may have moved a silent controller.
  const bool is_unknown =
      is_revoked ? opening.has_value() : now - record.get_last_seen_at(clocks) >= kMaxValveSilence;
  if (!is_unknown && !state.is_overdue) state.position = position;
  return state;
}

bool ends_earlier_opens(const Command& command) {
  return has_been_applied(command) || command.valve_outcome == ValveOutcome::kUnknownClosed;
}

bool has_final_effect(const Command& command) {
  return !is_outcome_pending(command.valve_outcome) &&
         !is_without_effect(make_valve_status(command).state);
}

}  // namespace

std::vector<Command> list_commands_back_to(const PumpStore& store, NodeId controller,
                                           const std::function<bool(const Command&)>& is_last) {
  // The newest command nearly always decides.
  for (std::size_t count = 1;; count *= 8) {
    std::vector<Command> commands = store.list_valve_commands(controller, count);
    const auto last = std::ranges::find_if(commands, is_last);
    if (last == commands.end() && commands.size() == count) continue;
    if (last != commands.end()) commands.erase(last + 1, commands.end());
    return commands;
  }
}

std::vector<Command> list_relevant_commands(const PumpStore& store, NodeId controller) {
  return list_commands_back_to(store, controller, has_final_effect);
}

std::vector<Command> select_unended_opens(std::span<const Command> commands) {
  std::vector<Command> opens;
  for (const Command& command : commands) {
    if (ends_earlier_opens(command)) opens.clear();
    const ValveCommandStatus status = make_valve_status(command);
    if (status.command.action == ValveAction::kOpen && !is_without_effect(status.state) &&
        !is_end_of_opening(get_latest_outcome(command)) &&
        status.outcome != ValveOutcome::kUnknownClosed) {
      opens.push_back(command);
    }
  }
  return opens;
}

std::vector<Command> list_unended_opens(const PumpStore& store, NodeId controller) {
  std::vector<Command> commands = list_commands_back_to(store, controller, ends_earlier_opens);
  std::ranges::reverse(commands);
  return select_unended_opens(commands);
}

bool is_closed_by_commands(const PumpStore& store, NodeId controller) {
  return list_unended_opens(store, controller).empty() &&
         std::ranges::none_of(list_relevant_commands(store, controller), is_outcome_pending,
                              &Command::valve_outcome);
}

ValveState infer_valve_state(const PumpStore& store, NodeId controller, bool is_revoked,
                             const HostClocks& clocks, const ControllerRecord* live_record) {
  const WallTime now = clocks.wall_time;
  // A commit between the two reads then makes the record the newer one.
  const std::vector<Command> commands = list_relevant_commands(store, controller);
  ControllerRecord stored_record{.is_valve_in_doubt = true};
  if (const auto row = live_record ? std::nullopt : store.find_controller(controller))
    stored_record = parse_controller_row(*row);
  const ControllerRecord& record = live_record ? *live_record : stored_record;
  ValveState state = infer_observed_state(record, is_revoked, clocks);

  // A disk that refuses readings commits a command without its controller's record. A record of
  // version 0.3.0 has no observation.
  const bool may_lag = record.valve.version == ValveVersion{} ||
                       (!live_record && !commands.empty() &&
                        commands.back().valve_outcome == ValveOutcome::kApplied);
  if (may_lag && state.position == ValvePosition::kClosed &&
      !list_unended_opens(store, controller).empty()) {
    state.position = ValvePosition::kUnknown;
  }
  // The newest pending command gives the position, but ends no wait for a confirmation.
  for (std::size_t index = commands.size(); index-- > 0;) {
    const Command& command = commands[index];
    if (!is_outcome_pending(command.valve_outcome)) continue;
    if (is_revoked)
      return {.position = ValvePosition::kUnknown,
              .observed_at = state.observed_at,
              .observed_position = state.observed_position};
    const ValveCommandStatus status = make_valve_status(command);
    const bool is_open = status.command.action == ValveAction::kOpen;
    state.position = is_open ? ValvePosition::kOpening : ValvePosition::kClosing;
    state.closes_at.reset();
    state.is_overdue |= now > status.expires_at || has_stepped_back(status.created_at, now);
  }
  return state;
}

}  // namespace fieldmesh
