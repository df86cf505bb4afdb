#include "harness/report/summary.h"

#include <fmt/format.h>

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kMaxRotationLineCount = 8;
constexpr std::size_t kMaxLineCountPerCheck = 3;

double get_number(const Json& json, const char* pointer) {
  return json.at(Json::json_pointer(pointer));
}

std::string get_text(const Json& json, const char* key) { return json.at(key); }

std::string format_lockout(const Json& rotation) {
  const Json& lockout = rotation.at("lockout_s");
  if (lockout.is_null()) return "";
  return rotation.at("has_lockout_answer").get<bool>()
             ? fmt::format("; lockout after {:.2f} s", lockout.get<double>())
             : fmt::format("; no lockout answer in {:.2f} s", lockout.get<double>());
}

std::string format_rotation(const Json& rotation) {
  const Json& charge = rotation.at("charge_mc_per_node");
  return fmt::format(
      "{} at {} s: {} of {} nodes adopted, the last after {:.2f} s ({} hops), "
      "per node {:.2f} frames, {:.1f} ms of airtime and {}{}",
      get_text(rotation, "trigger"), get_number(rotation, "/at_s"),
      get_number(rotation, "/adopted_count"), get_number(rotation, "/eligible_count"),
      get_number(rotation, "/adoption_s/max"), get_number(rotation, "/max_hop_count"),
      get_number(rotation, "/frames_per_node"), get_number(rotation, "/airtime_ms_per_node"),
      charge.is_null() ? "an unknown charge" : fmt::format("{:.2f} mC", charge.get<double>()),
      format_lockout(rotation));
}

/// Lists the activities by falling value, down to a fiftieth of the largest.
std::string format_activities(const Json& values, double scale, std::string_view unit) {
  std::vector<std::pair<double, std::string>> entries;
  for (const auto& [name, value] : values.items()) entries.emplace_back(value, name);
  std::ranges::sort(entries, std::greater{});
  std::vector<std::string> parts;
  for (const auto& [value, name] : entries) {
    if (50 * value >= entries.front().first)
      parts.push_back(fmt::format("{} {:.0f}{}", name, scale * value, unit));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

void append_timing(const Json& timing, std::vector<std::string>& lines) {
  for (const auto& [name, phase] : timing.items()) {
    if (phase.is_null()) continue;
    lines.push_back(
        fmt::format("  {}: {} of {}; 50% after {:.3f} s, 90% after {:.3f} s, the last after {:.3f} "
                    "s; limit {:.3f} s",
                    name, get_number(phase, "/completed_count"), get_number(phase, "/count"),
                    get_number(phase, "/p50_s"), get_number(phase, "/p90_s"),
                    get_number(phase, "/last_s"), get_number(phase, "/limit_s")));
    lines.push_back("    node time up to 90%: " +
                    format_activities(phase.at("node_time_shares"), 100, "%"));
    for (const auto& [key, label] :
         {std::pair("head_path", "first 90%"), std::pair("tail_path", "last 10%"),
          std::pair("last_path", "last")}) {
      const Json& path = phase.at(key);
      if (path.is_null()) continue;
      lines.push_back(fmt::format("    path of the {}: from {:.3f} s over {} links; {}", label,
                                  get_number(path, "/start_s"), get_number(path, "/link_count"),
                                  format_activities(path.at("time_s"), 1000, " ms")));
    }
  }
}

std::string format_traffic(const Json& report, const char* kind) {
  const Json& traffic = report.at(kind);
  return fmt::format(
      "{}: {} sent, {} delivered, {} acknowledged, {} refused; latency p50 {:.3f} s, p99 {:.3f} s, "
      "max {:.3f} s",
      kind, get_number(traffic, "/sent"), get_number(traffic, "/delivered"),
      get_number(traffic, "/acked"), get_number(traffic, "/refused"),
      get_number(traffic, "/latency_s/p50"), get_number(traffic, "/latency_s/p99"),
      get_number(traffic, "/latency_s/max"));
}

std::string format_batteries(const Json& energy) {
  if (energy.at("under_five_years_count").is_null()) {
    return "battery life: unknown, because the steady state was too short; run `fieldmesh "
           "lifetime`";
  }
  const Json& sites = energy.at("under_five_years");
  const auto is_certain = [](const Json& site) { return site.at("under_five_years_share") == 1; };
  return fmt::format(
      "battery life: under five years at {} sites in {:.0f} s of steady state, at {} of them "
      "throughout",
      sites.size(), get_number(energy, "/steady_duration_s"),
      std::ranges::count_if(sites, is_certain));
}

void append_violations(const Json& report, std::vector<std::string>& lines) {
  const char* const verdict = report.at("inconclusive") == true ? "INCONCLUSIVE" : "VIOLATED";
  for (const auto& [check, count] : report.at("violation_counts").items()) {
    lines.push_back(fmt::format("{} {} ({} in all)", verdict, check, count.dump()));
    std::size_t line_count = 0;
    for (const Json& violation : report.at("violations")) {
      if (get_text(violation, "check") != check || ++line_count > kMaxLineCountPerCheck) continue;
      lines.push_back(fmt::format("  at {:.3f} s, node {}: {}", get_number(violation, "/t"),
                                  get_number(violation, "/node"), get_text(violation, "message")));
    }
  }
}

}  // namespace

std::string format_pump_with_few_neighbors(const Json& pump) {
  return fmt::format(
      "pump {} has {} neighbours; to last five years it needs {}, or one with a solar panel",
      get_number(pump, "/id"), get_number(pump, "/neighbor_count"),
      get_number(pump, "/required_neighbor_count"));
}

std::string format_verdict(const Json& report) {
  const Json& exemptions = report.at("exemptions");
  const double node_count = get_number(report, "/node_count");
  const double unreachable_count = node_count - get_number(report, "/connected_node_count");
  std::string verdict = "every promise held";
  if (!report.at("violations").empty()) {
    verdict =
        report.at("inconclusive") == true ? "the run is inconclusive" : "a promise was violated";
  } else if (!exemptions.empty() || unreachable_count > 0) {
    verdict += " where it applies";
  }
  if (unreachable_count > 0) {
    verdict += fmt::format("; unreachable nodes: {} of {}", unreachable_count, node_count);
  }
  double exempt_count = 0;
  for (const Json& exemption : exemptions) exempt_count += get_number(exemption, "/count");
  if (exempt_count > 0) verdict += fmt::format("; exempt cases: {}", exempt_count);
  return verdict;
}

std::string format_summary(const Json& report) {
  std::vector<std::string> lines;
  lines.push_back(fmt::format(
      "{} (seed {}): {} nodes, {} connected, {:.1f} neighbours each; {} {:.1f} s",
      get_text(report, "scenario"), report.at("seed").dump(), get_number(report, "/node_count"),
      get_number(report, "/connected_node_count"), get_number(report, "/mean_neighbor_count"),
      report.at("formed") == true ? "formed in" : "not formed after",
      get_number(report, "/formation_s")));
  const Json& rotations = report.at("rotations");
  for (std::size_t index = 0; index < std::min(rotations.size(), kMaxRotationLineCount); ++index) {
    lines.push_back(format_rotation(rotations[index]));
    if (rotations[index].contains("timing")) append_timing(rotations[index].at("timing"), lines);
  }
  if (rotations.size() > kMaxRotationLineCount) {
    lines.push_back(fmt::format("and {} more rotations", rotations.size() - kMaxRotationLineCount));
  }
  for (const Json& update : report.at("updates")) {
    const Json& charge = update.at("charge_mc_per_node");
    lines.push_back(fmt::format(
        "update of {} KiB at {} s: staged on {} of {} controllers, p50 {:.1f} s, max {:.1f} s; "
        "{} mC per node",
        get_number(update, "/size_kib"), get_number(update, "/at_s"),
        get_number(update, "/staged_count"), get_number(update, "/eligible_count"),
        get_number(update, "/staged_s/p50"), get_number(update, "/staged_s/max"),
        charge.is_null() ? "unknown" : fmt::format("{:.1f}", charge.get<double>())));
  }
  lines.push_back(format_traffic(report, "readings"));
  lines.push_back(format_traffic(report, "commands"));
  lines.push_back(fmt::format(
      "radio: {} frames, {} collisions; current p50 {:.3f} mA, p99 {:.3f} mA",
      get_number(report, "/radio/frame_count"), get_number(report, "/radio/collision_count"),
      get_number(report, "/energy/mean_current_ma/p50"),
      get_number(report, "/energy/mean_current_ma/p99")));
  lines.push_back(format_batteries(report.at("energy")));
  for (const Json& pump : report.at("energy").at("pumps_with_few_neighbors")) {
    lines.push_back(format_pump_with_few_neighbors(pump));
  }
  lines.push_back(fmt::format("ended at {:.1f} s; wall time {:.1f} s, peak RSS {} MiB",
                              get_number(report, "/end_s"), get_number(report, "/wall_time_s"),
                              get_number(report, "/peak_rss_mib")));
  for (const Json& exemption : report.at("exemptions")) {
    lines.push_back(fmt::format("EXEMPT from {} ({} in all): {}", get_text(exemption, "check"),
                                get_number(exemption, "/count"),
                                get_text(exemption, "description")));
  }
  append_violations(report, lines);
  lines.push_back(get_text(report, "verdict"));
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace fieldmesh::harness
