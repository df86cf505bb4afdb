#include "cli/station/station_command.h"
#include "station/alarm_monitor.h"
#include "station/node_files_copy.h"

namespace fieldmesh::station {
namespace {

struct AlarmsOptions {
  std::optional<std::string> site_list_path;
};

void run_alarms(const AlarmsOptions& options, const PumpDirectory& directory, Output& output) {
  StationContext station(directory,
                         options.site_list_path.value_or(find_site_list_for_export(directory)));
  const AlarmSnapshot snapshot = query_alarms(station);
  const Json result = encode_alarm_snapshot(snapshot);
  std::vector<std::string> lines;
  for (const Json& alarm : result.at("alarms")) {
    lines.push_back(fmt::format("{} {}: {}", alarm.at("severity").get<std::string>(),
                                alarm.at("code").get<std::string>(),
                                alarm.at("message").get<std::string>()));
  }
  if (!snapshot.unknown_codes.empty())
    lines.push_back(fmt::format("unknown: {}", fmt::join(snapshot.unknown_codes, ", ")));
  output.print_result(Json::parse(serialize_json(result)),
                      lines.empty() ? "No alarms." : fmt::to_string(fmt::join(lines, "\n")));
}

}  // namespace

void add_alarms_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("alarms", "List the active alarms of a pump");
  add_sites_option(command, bind_station_action(command, run_alarms).site_list_path);
  accept_socket_variable(command);
}

}  // namespace fieldmesh::station
