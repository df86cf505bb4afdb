#include "station/valve_json.h"

#include "client/protocol_json.h"
#include "pump/valve_status.h"

namespace fieldmesh::station {
namespace {

client::Json get_close_reason(ValveOutcome outcome) {
  if (outcome == ValveOutcome::kElapsed) return "duration";
  if (outcome == ValveOutcome::kInterrupted) return "restart";
  if (outcome == ValveOutcome::kAbandoned) return "failsafe";
  return nullptr;
}

}  // namespace

nlohmann::ordered_json encode_valve_status(const Command& command) {
  const ValveCommandStatus status = make_valve_status(command);
  return {{"controller", command.destination},
          {"message_id", client::format_message_id(status.id)},
          {"action", status.command.action == ValveAction::kOpen ? "open" : "close"},
          {"duration_s", status.command.duration.count()},
          {"state", get_valve_command_state_name(status.state)},
          {"closed_by", get_close_reason(status.outcome)},
          {"created_us", client::to_microseconds(status.created_at)},
          {"expires_us", client::to_microseconds(status.expires_at)},
          {"updated_us", client::to_microseconds(status.updated_at)}};
}

nlohmann::ordered_json encode_valve_state(const ValveState& state) {
  return {{"position", kValvePositionNames.at(to_underlying(state.position))},
          {"closes_us",
           state.closes_at ? client::Json(client::to_microseconds(*state.closes_at)) : nullptr},
          {"overdue", state.is_overdue}};
}

}  // namespace fieldmesh::station
