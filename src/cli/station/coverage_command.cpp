#include <fmt/format.h>

#include "cli/station/station_command.h"
#include "pump_store/system_wall_clock.h"
#include "station/coverage_json.h"
#include "station/database_copy.h"
#include "station/recovery_notice.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

struct CoverageOptions {
  std::optional<std::string> site_list_path;
  QueryParameters parameters;
};

constexpr std::string_view kIntervalRowFormat = "  {:<11}{:<26}{:<26}{:>10}  {}";

std::string format_bound(const Json& time_us) {
  if (time_us.is_null()) return "unknown";
  return format_time(
      WallTime{std::chrono::floor<WallTime::duration>(Duration{time_us.get<std::int64_t>()})});
}

std::string format_interval_row(const Json& interval, NodeId pump_id) {
  std::vector<std::string> notes;
  if (const Json& holder = interval.at("holder"); !holder.is_null() && holder != pump_id)
    notes.push_back("pump " + holder.dump());
  if (const Json& alarm = interval.at("alarm"); !alarm.is_null()) notes.push_back(alarm);
  const Json& count = interval.at("message_count");
  std::string row =
      fmt::format(kIntervalRowFormat, interval.at("state").get<std::string>(),
                  format_bound(interval.at("from_us")), format_bound(interval.at("to_us")),
                  count.is_null() ? "" : count.dump(), fmt::join(notes, ", "));
  return row.erase(row.find_last_not_of(' ') + 1);
}

std::string format_coverage(const Json& coverage) {
  std::vector<std::string> lines{
      fmt::format(kIntervalRowFormat, "STATE", "SENT FROM", "SENT UNTIL", "MESSAGES", "NOTE")};
  for (const Json& controller : coverage.at("controllers")) {
    if (controller.at("intervals").empty()) continue;
    const std::string site = controller.at("site");
    lines.push_back(fmt::format("Controller {}{}", controller.at("controller").dump(),
                                site.empty() ? "" : fmt::format(" {:?}", site)));
    for (const Json& interval : controller.at("intervals"))
      lines.push_back(format_interval_row(interval, coverage.at("pump")));
  }
  return lines.size() == 1 ? "No interval matches." : fmt::format("{}", fmt::join(lines, "\n"));
}

/// Returns an empty string unless the notice is due.
std::string format_recovery_notice(const Database& database, const PumpDirectory& directory,
                                   const SiteIndex& sites) {
  auto recovery = load_current_recovery(database, directory, get_system_time());
  if (!recovery) return {};
  try {
    PumpClient pump(directory);
    recovery->add_unreported_controllers(
        load_controller_table(pump, directory.open_store(), sites));
  } catch (const ServiceError&) {
    return fmt::format(
        "Notice: {}. Without fieldmeshd, it is unknown which controllers have yet to report.\n\n",
        describe_recovery(*recovery, sites));
  }
  return fmt::format("Notice: {}.\n\n", describe_recovery(*recovery, sites));
}

void run_coverage(const CoverageOptions& options, const PumpDirectory& directory, Output& output) {
  const std::shared_ptr<const SiteIndex> sites =
      load_sites(options.site_list_path, {&directory, 1});
  const Database database = open_migrated_database(directory);
  const NodeId pump_id = unwrap_result(directory.read_pump_id());
  Json coverage = query_coverage(database, *sites, pump_id, options.parameters);
  Json& controllers = coverage.at("controllers");
  while (coverage.at("has_more")) {
    QueryParameters parameters = options.parameters;
    parameters.emplace("after", controllers.back().at("controller").dump());
    Json page = query_coverage(database, *sites, pump_id, parameters);
    std::ranges::move(page.at("controllers"), std::back_inserter(controllers));
    coverage.at("has_more") = page.at("has_more");
  }
  output.print_result(coverage, output.is_json()
                                    ? ""
                                    : format_recovery_notice(database, directory, *sites) +
                                          format_coverage(coverage));
}

}  // namespace

void add_coverage_command(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("coverage", "Show for which periods the readings are complete");
  auto& options = bind_station_action(command, run_coverage);
  add_sites_option(command, options.site_list_path);
  const auto add_parameter =
      std::bind_front(add_query_option, std::ref(command), std::ref(options.parameters));
  add_parameter("site", "SITE", "Only this site: its name, or the id of any of its devices");
  add_parameter("from", "TIME", "Sent at or after 2027-01-08 (UTC) or 2027-01-08T06:00:00Z");
  add_parameter("to", "TIME", "Sent before this time");
  add_parameter("state", "STATE,...",
                "Only complete, pending, elsewhere, missing, unverified or pruned intervals");
}

}  // namespace fieldmesh::station
