#include "harness/report/rotation_report.h"

#include <algorithm>

#include "harness/lockout_timing.h"
#include "harness/radio_sampler.h"
#include "harness/report/energy_report.h"
#include "harness/report/radio_report.h"
#include "harness/report/rotation_trace.h"

namespace fieldmesh::harness {
namespace {

/// The time that a controller needs to verify and commit an order.
constexpr Duration kVerifyAndCommitTime = 32ms;
constexpr Duration kLatencyWindow = 60s;
/// Frames are counted this long past the last adoption, while beacon intervals grow back.
constexpr Duration kFrameCountTail = 20s;
constexpr std::size_t kCurveStepPercent = 2;

double get_floor_s(const RadioProfile& profile, std::uint32_t hop_count) {
  return to_seconds((hop_count + 1) * kVerifyAndCommitTime +
                    hop_count * profile.get_airtime(kMaxAirFrameBytes));
}

/// The tail stops at the next step, whose frames are not this rotation's, and where the traffic
/// of the baseline stops.
ScenarioTime find_frame_count_end(const Evidence& evidence, ScenarioTime last_adoption_time) {
  ScenarioTime end = std::min(last_adoption_time + kFrameCountTail, evidence.end_time);
  const ScenarioTime traffic_end = evidence.run.get_scenario().duration;
  if (traffic_end > last_adoption_time) end = std::min(end, traffic_end);
  for (const Step& step : evidence.run.get_steps()) {
    if (step.time > last_adoption_time) end = std::min(end, step.time);
  }
  return end;
}

/// Returns the latest interval before `start` that no other rotation disturbs. It starts no earlier
/// than the traffic, unless the rotation does.
TimeInterval find_baseline(const ScenarioRun& run, ScenarioTime start) {
  for (auto step = run.get_steps().rbegin(); step != run.get_steps().rend(); ++step) {
    const bool is_rotation = step->has_order() || step->action == Action::kHeal;
    if (is_rotation && step->time > start - kBaselineDuration - kFrameCountTail) {
      start = std::min(start, step->time);
    }
  }
  const ScenarioTime earliest = start >= 1s ? 0s : run.get_scenario().get_start_time();
  return {std::max(start - kBaselineDuration, earliest), start};
}

Json describe_adoption_curve(const std::vector<double>& sorted_delays) {
  Json delays = Json::array();
  for (std::size_t percent = 0; percent <= 100; percent += kCurveStepPercent) {
    delays.push_back(get_percentile(sorted_delays, percent));
  }
  return {{"step_percent", kCurveStepPercent}, {"adoption_s", delays}};
}

Json describe_rotation(const Evidence& evidence, const TrafficReport& traffic,
                       const Measurements& measurements, const RotationTrace& trace) {
  const ScenarioTime start = trace.step->time;
  const std::size_t eligible_count = trace.eligible_nodes.size();
  std::size_t adopted_count = 0;
  std::vector<double> adoption_delays;
  std::vector<double> first_adoption_delays;
  std::vector<double> first_agreement_delays;
  std::vector<double> retirement_delays;
  for (const NodeRotation& node : trace.eligible_nodes) {
    adopted_count += node.adoption_time != kMaxTime;
    adoption_delays.push_back(evidence.get_elapsed_s(start, node.adoption_time));
    first_adoption_delays.push_back(evidence.get_elapsed_s(start, node.first_adoption_time));
    first_agreement_delays.push_back(evidence.get_elapsed_s(start, node.first_agreement_time));
    retirement_delays.push_back(evidence.get_elapsed_s(start, node.retirement_time));
  }
  std::ranges::sort(adoption_delays);

  const ScenarioTime last_adoption_time =
      start + from_seconds(get_percentile(adoption_delays, 100));
  const TimeInterval baseline = find_baseline(evidence.run, start);
  // The charge of a cold start in the baseline would cancel that of the rotation.
  const bool has_charge =
      baseline.from >= evidence.run.get_scenario().get_start_time() + kColdStartConvergenceTime;
  const RotationCost cost =
      measure_rotation_cost(measurements.radio_samples, baseline,
                            {start, find_frame_count_end(evidence, last_adoption_time)});
  const auto divide_by_nodes = [&](double total) {
    return eligible_count == 0 ? 0 : round_to_digits(total / double(eligible_count), 3);
  };

  Json lockout_s;
  Json has_lockout_answer;
  if (const auto& answers = measurements.lockout_answers) {
    const ScenarioTime answer_time = find_lockout_time(evidence.run, *trace.step, *answers);
    lockout_s = round_to_digits(evidence.get_elapsed_s(start, answer_time), 3);
    has_lockout_answer = answer_time != kMaxTime;
  }

  const ScenarioTime window_end = start + kLatencyWindow;
  return {{"trigger", kActionNames[to_underlying(trace.step->action)]},
          {"at_s", to_seconds(trace.step->scheduled_time)},
          {"max_hop_count", trace.max_hop_count},
          {"floor_s", get_floor_s(evidence.run.get_scenario().mesh.profile, trace.max_hop_count)},
          {"eligible_count", eligible_count},
          {"adopted_count", adopted_count},
          {"adoption_s", summarize_distribution(adoption_delays)},
          {"first_adoption_s", summarize_distribution(first_adoption_delays)},
          {"first_agreement_s", summarize_distribution(first_agreement_delays)},
          {"retirement_s", summarize_distribution(retirement_delays)},
          {"lockout_s", lockout_s},
          {"has_lockout_answer", has_lockout_answer},
          {"frames_per_node", divide_by_nodes(cost.frame_count)},
          {"frames_by_type", cost.frame_counts_by_type},
          {"airtime_ms_per_node", divide_by_nodes(cost.airtime_ms)},
          {"charge_mc_per_node",
           has_charge ? Json(divide_by_nodes(cost.charge_millicoulombs)) : Json()},
          {"reading_latency_s", traffic.describe_latency(TrafficKind::kReading, start, window_end)},
          {"command_latency_s", traffic.describe_latency(TrafficKind::kCommand, start, window_end)},
          {"adoption_curve", describe_adoption_curve(adoption_delays)}};
}

}  // namespace

Json describe_rotations(const Evidence& evidence, const TrafficReport& traffic,
                        const Measurements& measurements) {
  Json rotations = Json::array();
  for (const RotationTrace& trace : trace_rotations(evidence)) {
    rotations.push_back(describe_rotation(evidence, traffic, measurements, trace));
    const auto timing = measurements.rotation_timings.find(trace.step);
    if (timing != measurements.rotation_timings.end()) rotations.back()["timing"] = timing->second;
  }
  return rotations;
}

}  // namespace fieldmesh::harness
