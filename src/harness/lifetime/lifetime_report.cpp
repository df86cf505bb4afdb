#include "harness/lifetime/lifetime_report.h"

#include "harness/report/field_report.h"
#include "harness/report/summary.h"
#include "host/csv_text.h"

namespace fieldmesh::harness {
namespace {

constexpr int kLifetimeReportVersion = 1;
constexpr std::array kCsvColumns{"id",
                                 "site",
                                 "x_m",
                                 "y_m",
                                 "pump_id",
                                 "recommended",
                                 "mean_current_ma",
                                 "battery_life_years",
                                 "min_battery_life_years",
                                 "max_battery_life_years",
                                 "under_five_years_share"};

Json describe_projection(const Field& field, const Projection& projection) {
  Json depletions = Json::array();
  for (const auto& [years, node] : projection.depletions) {
    depletions.emplace_back(describe_site(field.get_node(node)))["years"] =
        round_to_digits(years, 2);
  }
  return {{"first_depletion_years", depletions.empty() ? Json() : depletions[0]["years"]},
          {"one_percent_lost_years",
           projection.loss_years ? Json(round_to_digits(*projection.loss_years, 2)) : Json()},
          {"simulation_count", projection.measurement_count},
          {"depletions", depletions}};
}

Json summarize_currents(std::span<const CurrentRange> ranges) {
  std::vector<double> currents;
  for (const CurrentRange& range : ranges) {
    if (!std::isnan(range.get_mean())) currents.push_back(range.get_mean());
  }
  return summarize_distribution(std::move(currents));
}

std::string format_projection(const Json& report, const char* key) {
  const auto format_years = [&](const char* member) {
    const Json& years = report.at(key).at(member);
    return years.is_null() ? fmt::format("more than {}", report.at("horizon_years").get<double>())
                           : years.dump();
  };
  return fmt::format(
      "the first battery is empty after {} years, and 1% of the controllers are lost after {} "
      "years",
      format_years("first_depletion_years"), format_years("one_percent_lost_years"));
}

}  // namespace

Json describe_lifetime(const ScenarioRun& run, const LifetimeOptions& options,
                       const LifetimeStudy& study) {
  const Field& field = run.get_field();
  Json sites = Json::array();
  for (const NodeIndex node : study.sites_at_risk) {
    Json& site = sites.emplace_back(study.currents[node].describe_battery(field.get_node(node)));
    site["recommended"] = std::ranges::count(study.recommended_panels, node) > 0;
  }
  const Json currents = summarize_currents(study.currents);
  return {{"version", kLifetimeReportVersion},
          {"scenario", run.get_scenario().name},
          {"seed", run.get_scenario().seed},
          {"node_count", field.get_node_count()},
          {"pump_count", field.get_pumps().size()},
          {"horizon_years", options.horizon_years},
          {"trial_count", options.trial_count},
          {"known_signals", options.are_signals_known},
          {"under_five_years_counts", study.short_lived_counts},
          {"mean_current_ma", currents},
          {"recommended_panel_count", study.recommended_panels.size()},
          {"without_new_panels", describe_projection(field, study.without_new_panels)},
          {"with_recommended_panels", describe_projection(field, study.with_recommended_panels)},
          {"sites_at_risk", sites},
          {"pumps_with_few_neighbors", describe_pumps_with_few_neighbors(run, currents.at("p50"))},
          {"unreachable_sites", describe_unreachable_sites(field)},
          {"wall_time_s", round_to_digits(run.get_wall_time().count(), 3)}};
}

std::string format_lifetime_summary(const Json& report) {
  const Json& sites = report.at("sites_at_risk");
  const std::vector<std::size_t> counts = report.at("under_five_years_counts");
  std::size_t certain_count = 0;
  std::vector<std::string> recommended_ids;
  for (const Json& site : sites) {
    certain_count += site.at("under_five_years_share") == 1;
    if (site.at("recommended") == true) recommended_ids.push_back(site.at("id").dump());
  }
  std::vector<std::string> lines{
      fmt::format("{} (seed {}): {} nodes, {} unreachable",
                  report.at("scenario").get<std::string>(), report.at("seed").dump(),
                  report.at("node_count").dump(), report.at("unreachable_sites").size()),
      fmt::format("battery life: under five years at {} to {} sites per trial; {} sites in any of "
                  "the {} trials, {} in all",
                  std::ranges::min(counts), std::ranges::max(counts), sites.size(), counts.size(),
                  certain_count),
      "without new panels: " + format_projection(report, "without_new_panels")};
  if (!recommended_ids.empty()) {
    lines.push_back(fmt::format("recommended panels: {}", fmt::join(recommended_ids, ", ")));
    lines.push_back("with them: " + format_projection(report, "with_recommended_panels"));
  }
  for (const Json& pump : report.at("pumps_with_few_neighbors"))
    lines.push_back(format_pump_with_few_neighbors(pump));
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::string format_panel_csv(const Json& report) {
  // Excel needs the byte order mark to recognize UTF-8.
  std::string text = fmt::format("\uFEFF{}\r\n", fmt::join(kCsvColumns, ","));
  for (const Json& site : report.at("sites_at_risk")) {
    std::vector<std::string> cells;
    for (const char* column : kCsvColumns) {
      const Json cell = site.value(column, Json(""));
      cells.push_back(cell.is_string() ? quote_csv_text(cell.get<std::string>()) : cell.dump());
    }
    text += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return text;
}

}  // namespace fieldmesh::harness
