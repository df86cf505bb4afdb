#include "harness/outcome.h"

#include <sys/resource.h>

#include "harness/check/checks.h"
#include "harness/check/recovery_checks.h"
#include "harness/report/energy_report.h"
#include "harness/report/field_report.h"
#include "harness/report/history_file.h"
#include "harness/report/html_report.h"
#include "harness/report/radio_report.h"
#include "harness/report/rotation_report.h"
#include "harness/report/summary.h"
#include "harness/report/update_report.h"
#include "host/file.h"
#include "radio/profile_names.h"

namespace fieldmesh::harness {
namespace {

constexpr int kReportVersion = 1;
/// Several reply timeouts. A host that is overloaded for long exceeds it in the cold start.
constexpr Duration kMaxTolerableLag = 250ms;
/// The checks with a deadline in real time. Every other one must pass on the slowest host.
constexpr std::array kTimedChecks{"adoption_deadline", "key_agreement",   "traffic_flows",
                                  "eventual_delivery", "routing_loop",    "revoked_addressed",
                                  "superseded_key",    "lockout_deadline"};

double get_max_lag_s(const Json& report) {
  return report.value(Json::json_pointer("/medium/max_lag_s"), 0.0);
}

bool is_inconclusive(const Json& report) {
  const Json& violations = report.at("violations");
  return !violations.empty() && get_max_lag_s(report) > to_seconds(kMaxTolerableLag) &&
         std::ranges::all_of(violations, [](const Json& violation) {
           return std::ranges::count(kTimedChecks, violation.at("check").get<std::string>()) > 0;
         });
}

long get_peak_rss_mib() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return (usage.ru_maxrss + 1023) / 1024;
}

Json describe_counts(std::span<const std::string_view> names,
                     std::span<const std::uint64_t> counts) {
  Json json = Json::object();
  for (std::size_t index = 0; index < names.size(); ++index) json[names[index]] = counts[index];
  return json;
}

Json describe_violations(const ViolationList& violations) {
  Json json = Json::array();
  for (const Violation& violation : violations.get_violations()) {
    json.push_back({{"check", violation.check},
                    {"t", to_seconds(violation.time)},
                    {"node", violation.node},
                    {"message", violation.message}});
  }
  return json;
}

Json describe_exemptions(const ViolationList& violations) {
  Json json = Json::array();
  for (const auto& [check, counts] : violations.get_exemption_counts()) {
    for (const auto& [description, count] : counts) {
      json.push_back({{"check", check}, {"count", count}, {"description", description}});
    }
  }
  return json;
}

Json build_report(const Evidence& evidence, const TrafficReport& traffic,
                  const Measurements& measurements, const ViolationList& violations) {
  const Scenario& scenario = evidence.run.get_scenario();
  const TimeBuckets buckets(evidence.end_time);
  Json report{{"version", kReportVersion},
              {"scenario", scenario.name},
              {"seed", scenario.seed},
              {"backend", measurements.backend},
              {"profile", radio::get_profile_name(scenario.mesh.profile)},
              {"power", kPowerNames[to_underlying(scenario.mesh.power_mode)]},
              {"end_s", to_seconds(evidence.end_time)}};
  report.update(describe_field(evidence));
  report["violations"] = describe_violations(violations);
  report["violation_counts"] = violations.get_counts();
  report["exemptions"] = describe_exemptions(violations);
  report["rotations"] = describe_rotations(evidence, traffic, measurements);
  report["updates"] = describe_updates(evidence, measurements);
  report["readings"] = traffic.describe_totals(TrafficKind::kReading);
  report["commands"] = traffic.describe_totals(TrafficKind::kCommand);
  report["recoveries"] = traffic.describe_recoveries();
  report["radio"] = describe_radio(measurements.radio_samples);
  report["final_frame_rate"] = describe_frame_rates(measurements.final_frame_rates);
  report["drop_counts"] = describe_counts(kDropReasonNames, measurements.drop_counts);
  report["attack_attempts"] = describe_counts(kAttackNames, measurements.attack_attempts);
  report["timeline"] = traffic.describe_timeline(buckets);
  report["timeline"].update(describe_radio_timeline(measurements.radio_samples, buckets));
  report["unreachable_sites"] = describe_unreachable_sites(evidence.field);
  report["flash"] = describe_flash_wear(evidence, measurements.usage);
  report["energy"] = describe_energy(evidence, measurements.usage);
  report["wall_time_s"] = round_to_digits(evidence.run.get_wall_time().count(), 3);
  report["peak_rss_mib"] = get_peak_rss_mib();
  report.update(measurements.extra);
  report["inconclusive"] = is_inconclusive(report);
  report["verdict"] = format_verdict(report);
  return report;
}

}  // namespace

Result<> check_conclusive(const Outcome& outcome) {
  if (outcome.report.at("inconclusive") == false) return {};
  return make_failure(
      "a check failed, but the host fell up to {:.2f} s behind real time, which can cause missed "
      "deadlines; use more cores, fewer nodes or `fieldmesh sim`",
      get_max_lag_s(outcome.report));
}

Result<Outcome> finish_run(ScenarioRun& run, const Measurements& measurements,
                           const std::filesystem::path& output_directory) {
  run.get_history().sort_events();
  const Evidence evidence(run, measurements.end_time, measurements.max_read_lag);
  ViolationList violations = check_promises(evidence);
  if (measurements.lockout_answers)
    check_lockout_deadline(evidence, *measurements.lockout_answers, violations);
  if (measurements.final_frame_rates)
    check_frame_rate(evidence, *measurements.final_frame_rates, measurements.stored_images,
                     violations);
  for (const auto& [check, time, node, message] : measurements.violations) {
    violations.add_violation(check, time, node, "{}", message);
  }
  const TrafficReport traffic(evidence);
  Outcome outcome;
  outcome.report = build_report(evidence, traffic, measurements, violations);
  outcome.summary = format_summary(outcome.report);
  outcome.violations = violations.get_violations();
  if (output_directory.empty()) return outcome;

  FIELDMESH_TRY(ensure_directory(output_directory));
  FIELDMESH_TRY(write_history_file(evidence, output_directory / "history.jsonl"));
  FIELDMESH_TRY(write_file_atomically(output_directory / "report.json",
                                      serialize_json(outcome.report, 2) + '\n'));
  const std::string page =
      render_html_report(evidence, traffic, measurements.usage, outcome.report);
  FIELDMESH_TRY(write_file_atomically(output_directory / "report.html", page));
  return outcome;
}

}  // namespace fieldmesh::harness
