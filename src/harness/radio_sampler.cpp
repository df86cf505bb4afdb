#include "harness/radio_sampler.h"

namespace fieldmesh::harness {
namespace {

constexpr Duration kMinInterval = 250ms;
/// The longest interval is the duration divided by this, which resolves the report's timeline.
constexpr int kIntervalsPerDuration = 4096;
/// After an event, the interval is the time since the event divided by this.
constexpr int kIntervalsPerEventAge = 16;

ScenarioTime compute_next_time(const Scenario& scenario, ScenarioTime now) {
  const std::vector<ScenarioEvent>& events = scenario.events;
  const auto find_event_after = [&](ScenarioTime time) {
    return std::ranges::upper_bound(events, time, {}, &ScenarioEvent::time);
  };
  Duration interval = (std::max(scenario.duration, now) + scenario.warmup) / kIntervalsPerDuration;
  if (const auto event = find_event_after(now); event != events.begin()) {
    interval = std::min(interval, (now - std::prev(event)->time) / kIntervalsPerEventAge);
  }
  ScenarioTime next_time = now + std::max(interval, kMinInterval);
  // Both ends of each baseline get a sample.
  for (const Duration lead : {Duration{}, kBaselineDuration}) {
    const auto event = find_event_after(now + lead);
    if (event != events.end()) next_time = std::min(next_time, event->time - lead);
  }
  return next_time;
}

}  // namespace

RadioSampler::RadioSampler(const ScenarioRun& run)
    : run_(run), next_time_(run.get_scenario().get_start_time()) {}

RadioSample RadioSampler::take_sample(ScenarioTime now, const radio::MediumCounters& counters,
                                      const ConsumptionProbe& get_consumption) {
  next_time_ = compute_next_time(run_.get_scenario(), now);
  while (handled_step_count_ < run_.get_steps().size()) {
    const Step& step = run_.get_steps()[handled_step_count_++];
    if (step.action != Action::kSteal) continue;
    for (const NodeIndex node : step.nodes) stolen_nodes_.try_emplace(node, get_consumption(node));
  }
  Consumption total;
  for (NodeIndex node = 0; node < run_.get_field().get_node_count(); ++node) {
    const auto stolen = stolen_nodes_.find(node);
    const Consumption consumption =
        stolen == stolen_nodes_.end() ? get_consumption(node) : stolen->second;
    total.transmit_time += consumption.transmit_time;
    total.charge_millicoulombs += consumption.charge_millicoulombs;
    total.frame_count += consumption.frame_count;
  }
  return {now, counters, total};
}

}  // namespace fieldmesh::harness
