#include "harness/sim/frame_rate_monitor.h"

#include "harness/check/recovery_checks.h"
#include "harness/check/topology.h"

namespace fieldmesh::harness {
namespace {

/// The undisturbed run meets its lasting faults this long after its cold start.
constexpr Duration kUndisturbedWarmup = 20s;
/// The end of the interval that it measures.
constexpr Duration kUndisturbedDuration = 240s;

/// What one node sends while it probes a weak link, which it does in only some minutes.
constexpr double kProbeFramesPerS = 30;
/// What each node adds while it asks for confirmations, for 10 minutes after a forged frame.
constexpr double kConfirmationFramesPerS = 1;

double compute_allowance_per_s(const ScenarioRun& run) {
  const bool has_attack =
      std::ranges::any_of(run.get_steps(), [](const Step& step) { return !step.attacks.empty(); });
  return kProbeFramesPerS +
         (has_attack ? kConfirmationFramesPerS * run.get_field().get_node_count() : 0);
}

/// Returns the mean between the samples that are nearest to the interval before `time`.
double measure_frame_rate(std::span<const RadioSample> samples, ScenarioTime time) {
  const auto find_sample = [&](ScenarioTime limit) {
    return *std::prev(std::ranges::upper_bound(samples.subspan(1), limit, {}, &RadioSample::time));
  };
  const RadioSample last = find_sample(time);
  const RadioSample first = find_sample(last.time - kFrameRateInterval);
  return double(last.honest_consumption.frame_count - first.honest_consumption.frame_count) /
         to_seconds(last.time - first.time);
}

/// True if the effect of a step on the medium or on the assignments outlasts the run.
bool is_lasting(const std::deque<Step>& steps, const std::deque<Step>::const_iterator& position) {
  const Step& step = *position;
  const auto is_followed_by = [&](Action action) {
    return std::ranges::count(position, steps.end(), action, &Step::action) > 0;
  };
  if (step.action == Action::kPartition || step.action == Action::kBlockLinks)
    return !is_followed_by(Action::kHeal);
  if (step.action == Action::kInterfere) return !is_followed_by(Action::kStopInterference);
  return step.action == Action::kSetLoss || step.action == Action::kSteal ||
         step.action == Action::kRevoke || step.action == Action::kAssign;
}

/// Returns the scenario of `run` without the faults that have ended. The others start together.
Scenario make_undisturbed_scenario(const ScenarioRun& run, bool has_traffic) {
  const Field& field = run.get_field();
  Scenario scenario = run.get_scenario();
  scenario.warmup = kUndisturbedWarmup;
  scenario.duration = kUndisturbedDuration;
  scenario.drain = 0s;
  if (!has_traffic) scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
  Topology topology(field, scenario);
  for (const Step& step : run.get_steps()) topology.apply_step(step);
  const auto select_nodes = [&](auto is_selected) {
    std::vector<NodeId> ids;
    for (NodeIndex node = 0; node < field.get_node_count(); ++node) {
      if (is_selected(topology.get_condition(node), field.is_pump(node)))
        ids.push_back(field.get_id(node));
    }
    return ids;
  };
  std::vector<ScenarioEvent> events;
  const auto add_event = [&](ScenarioTime time, Action action, auto is_selected) {
    events.push_back({{.time = time, .action = action}, select_nodes(is_selected)});
  };
  // Nobody gets a route to these pumps, so none can remain.
  add_event(scenario.get_start_time(), Action::kKill,
            [](const NodeCondition& node, bool is_pump) { return is_pump && !node.is_running(); });
  const auto active_ids =
      select_nodes([](const NodeCondition& node, bool) { return node.is_active(); });
  auto source = scenario.events.begin();
  for (auto step = run.get_steps().begin(); step != run.get_steps().end(); ++step) {
    if (step->is_implicit) continue;
    ScenarioEvent event = *source++;
    if (!is_lasting(run.get_steps(), step)) continue;
    event.time = 0s;
    event.nodes = field.get_ids(step->nodes);
    if (!has_traffic) event.attacks.clear();
    if (event.has_via()) event.via = active_ids;
    events.push_back(std::move(event));
  }
  add_event(0s, Action::kKill, [&](const NodeCondition& node, bool) {
    return !node.is_running() || (node.is_stolen && !has_traffic);
  });
  add_event(0s, Action::kFillDisk,
            [](const NodeCondition& node, bool) { return node.has_full_disk; });
  if (active_ids.empty()) std::erase_if(events, std::mem_fn(&ScenarioEvent::has_via));
  scenario.events = std::move(events);
  return scenario;
}

}  // namespace

FrameRateMonitor::FrameRateMonitor(const ScenarioRun& run, const std::vector<RadioSample>& samples,
                                   Simulator simulate)
    : run_(run), samples_(samples), simulate_(std::move(simulate)) {
  const Scenario& scenario = run.get_scenario();
  if (scenario.events.empty()) return;
  const ScenarioTime deadline = scenario.events.back().time + kFrameRateRecoveryLimit;
  if (deadline <= scenario.duration) {
    first_time_ = deadline_ = deadline;
  } else if (std::max(deadline, scenario.duration + kFrameRateInterval) <=
             scenario.get_end_time()) {
    const bool has_thieves = std::ranges::any_of(scenario.events, [](const ScenarioEvent& event) {
      return event.action == Action::kSteal || event.action == Action::kRevoke;
    });
    awaits_thieves_ = has_thieves && scenario.drain >= kFrameRateRecoveryLimit;
    if (!has_thieves) start_recovery(scenario.events.back().time);
  }
}

void FrameRateMonitor::handle_stopped_thieves(ScenarioTime now) {
  awaits_thieves_ = false;
  start_recovery(now);
}

void FrameRateMonitor::start_recovery(ScenarioTime time) {
  // An interval has traffic throughout, or none.
  first_time_ = std::max(run_.get_scenario().duration, time) + kFrameRateInterval;
  deadline_ = std::max(first_time_, time + kFrameRateRecoveryLimit);
}

bool FrameRateMonitor::is_pending(ScenarioTime now) {
  return deadline_ != kMaxTime && now < deadline_ && !measure_rates(now);
}

std::optional<FrameRates> FrameRateMonitor::measure_rates(ScenarioTime now) {
  // A test may have added faults that the scenario lacks.
  const auto event_count = std::ranges::count(run_.get_steps(), false, &Step::is_implicit);
  if (now < first_time_ || std::cmp_not_equal(event_count, run_.get_scenario().events.size()))
    return std::nullopt;
  if (!undisturbed_rate_) {
    const bool has_traffic = deadline_ <= run_.get_scenario().duration;
    undisturbed_rate_ =
        measure_frame_rate(simulate_(make_undisturbed_scenario(run_, has_traffic)), kMaxTime);
  }
  const ScenarioTime time = std::min(now, deadline_);
  const FrameRates rates{time, measure_frame_rate(samples_, time), *undisturbed_rate_,
                         compute_allowance_per_s(run_)};
  if (now < deadline_ && !is_frame_rate_restored(rates)) return std::nullopt;
  return rates;
}

}  // namespace fieldmesh::harness
