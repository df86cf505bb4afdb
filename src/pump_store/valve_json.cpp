#include "pump_store/valve_json.h"

#include "client/protocol_json.h"
#include "pump/valve_status.h"

namespace fieldmesh {
namespace {

client::Json get_cancel_reason(ValveOutcome outcome) {
  if (outcome == ValveOutcome::kCancelled) return "withdrawn";
  if (outcome == ValveOutcome::kVersionConflict) return "version_conflict";
  if (outcome == ValveOutcome::kPrecedesBoot) return "controller_restart";
  if (outcome == ValveOutcome::kPrecedesOtherPump) return "other_pump";
  return nullptr;
}

client::Json encode_optional_version(const std::optional<ValveVersion>& version) {
  return version ? client::Json(format_valve_version(*version)) : nullptr;
}

client::Json encode_optional_time(const std::optional<WallTime>& time) {
  return time ? client::Json(client::to_microseconds(*time)) : nullptr;
}

client::Json get_close_reason(ValveOutcome outcome) {
  if (outcome == ValveOutcome::kElapsed) return "duration";
  if (outcome == ValveOutcome::kInterrupted) return "restart";
  if (outcome == ValveOutcome::kAbandoned) return "failsafe";
  return nullptr;
}

}  // namespace

std::string format_valve_version(ValveVersion version) {
  return client::format_message_id({StreamId{version.boot}, SequenceNumber{version.counter}});
}

std::optional<ValveVersion> parse_valve_version(std::string_view text) {
  const auto id = client::parse_message_id(text);
  if (!id) return std::nullopt;
  return ValveVersion{to_underlying(id->stream), to_underlying(id->sequence)};
}

nlohmann::ordered_json encode_valve_status(const Command& command) {
  const ValveCommandStatus status = make_valve_status(command);
  const ValveOutcome late_outcome = get_late_outcome(status.outcome);
  const bool is_late = late_outcome != ValveOutcome::kNone;
  return {{"controller", command.destination},
          {"message_id", client::format_message_id(status.id)},
          {"action", status.command.action == ValveAction::kOpen ? "open" : "close"},
          {"duration_s", status.command.duration.count()},
          {"if_version", encode_optional_version(status.command.if_version)},
          {"state", get_valve_command_state_name(status.state)},
          {"reason", get_cancel_reason(status.outcome)},
          {"late_outcome", is_late ? client::Json("applied") : nullptr},
          {"closed_by", get_close_reason(is_late ? late_outcome : status.outcome)},
          {"created_us", client::to_microseconds(status.created_at)},
          {"expires_us", client::to_microseconds(status.expires_at)},
          {"updated_us", client::to_microseconds(status.updated_at)}};
}

nlohmann::ordered_json encode_valve_state(const ValveState& state) {
  return {{"position", kValvePositionNames.at(to_underlying(state.position))},
          {"closes_us", encode_optional_time(state.closes_at)},
          {"overdue", state.is_overdue},
          {"version", encode_optional_version(state.version)},
          {"observed_us", encode_optional_time(state.observed_at)},
          {"observed_position", kValvePositionNames.at(to_underlying(state.observed_position))}};
}

}  // namespace fieldmesh
