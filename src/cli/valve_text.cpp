#include "cli/valve_text.h"

#include <fmt/chrono.h>

#include <map>
#include <set>

namespace fieldmesh {
namespace {

using client::Json;

std::string format_local_time(const Json& time_us) {
  return fmt::format("{:%F %T}", fmt::localtime(time_us.get<std::int64_t>() / 1'000'000));
}

std::string format_device(const Json& id, const std::string& site) {
  return id.dump() + (site.empty() ? "" : " " + site);
}

/// Returns the state, with why it was cancelled or what the pump has learned since.
std::string describe_command_state(const Json& command) {
  static const std::map<Json, std::string> reasons{
      {"version_conflict", ", because the valve has had another command"},
      {"controller_restart", ", because the controller has restarted"},
      {"other_pump", ", because another pump has moved the valve"}};
  std::string text = command.at("state");
  if (const auto reason = reasons.find(command.value("reason", Json())); reason != reasons.end())
    text += reason->second;
  if (const Json outcome = command.value("late_outcome", Json()); !outcome.is_null())
    text += ", later reported as " + outcome.get<std::string>();
  return text;
}

}  // namespace

std::string describe_duplicate(const Json& reply) {
  return reply.value("duplicate", false) ? " (duplicate request id: nothing new was done)" : "";
}

std::string describe_valve_command(const Json& command) {
  std::string text = format_local_time(command.at("created_us"));
  text += command.at("action") == "open"
              ? fmt::format("  open for {} s: ", command.at("duration_s").get<int>())
              : "  close: ";
  text += describe_command_state(command);
  if (command.at("state") == "queued" && command.at("action") == "open")
    text += ", expires " + format_local_time(command.at("expires_us"));
  if (command.at("closed_by") == "duration") text += ", closed at the end of its duration";
  if (command.at("closed_by") == "restart") text += ", closed by a restart of the controller";
  if (command.at("closed_by") == "failsafe") text += ", closed by the fail-safe or a standby";
  // Only a queued command can be the subject of `valve cancel --message-id`.
  if (command.at("state") == "queued")
    text += ", message id " + command.at("message_id").get<std::string>();
  return text + describe_duplicate(command);
}

std::string describe_valve_state(const Json& state) {
  std::string text = state.at("position");
  if (const std::string observed = state.value("observed_position", "unknown");
      text == "unknown" && observed != "unknown") {
    text += fmt::format(" (last observed {})", observed);
  }
  if (!state.at("closes_us").is_null()) {
    text += text == "open" ? " until " : ", due to close by ";
    text += format_local_time(state.at("closes_us"));
  }
  if (state.at("overdue")) text += "; the controller's confirmation is overdue";
  return text;
}

std::string describe_valve_evidence(const Json& state) {
  std::string text;
  if (const Json time_us = state.value("observed_us", Json()); !time_us.is_null())
    text += fmt::format(" Observed {}.", format_local_time(time_us));
  if (const Json version = state.value("version", Json()); !version.is_null())
    text += fmt::format(" Version {}.", version.get<std::string>());
  return text;
}

std::string describe_valve_group(const Json& result) {
  std::string text;
  std::set<NodeId> ids;
  for (const Json& valve : result.at("valves")) {
    ids.insert(valve.at("controller").get<NodeId>());
    text += format_device(valve.at("controller"), valve.at("site")) + ": ";
    if (valve.contains("error")) text += "error: " + valve["error"].value("message", "");
    if (valve.contains("command"))
      text += describe_command_state(valve["command"]) + describe_duplicate(valve["command"]);
    if (valve.contains("valve_state")) text += describe_valve_state(valve["valve_state"]);
    text += describe_duplicate(valve) + '\n';
  }
  for (const Json& pump : result.at("remaining_pumps")) {
    ids.merge(pump.at("controllers").get<std::set<NodeId>>());
    text +=
        fmt::format("Remaining on pump {}: {} valve(s)\n",
                    format_device(pump.at("pump"), pump.at("site")), pump.at("controllers").size());
  }
  if (const std::vector<std::uint32_t> unlisted = result.at("unlisted_controllers");
      !unlisted.empty()) {
    text += fmt::format("Heard, but not installed according to the site list: {}\n",
                        fmt::join(unlisted, ", "));
  } else if (!result.at("has_site_list")) {
    text += "No site list: further valves may remain\n";
  }
  text += fmt::format("Valves: {}", ids.size());
  for (const auto& [name, count] : result.at("counts").items()) {
    text += fmt::format(", {} {}", count.dump(), name);
  }
  return text;
}

}  // namespace fieldmesh
