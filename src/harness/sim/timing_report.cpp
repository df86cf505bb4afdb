#include "harness/sim/timing_report.h"

#include <numeric>

#include "harness/sim/critical_path.h"
#include "harness/sim/phase_limits.h"

namespace fieldmesh::harness {
namespace {

using Type = TraceEvent::Type;

/// The paths that are averaged for one group of nodes, evenly spaced by rank.
constexpr std::size_t kMaxSampledPathCount = 500;
constexpr int kDigitCount = 4;

/// When one node completed a phase.
struct Completion {
  NodeIndex node = 0;
  /// kMaxTime if it had not by the end of the trace.
  ScenarioTime time = kMaxTime;
  /// Null for a lockout answer.
  const TraceEvent* event = nullptr;
  /// The node whose trace has `event`.
  NodeIndex traced_node = node;
};

Duration sum_times(const ActivityTimes& times) { return std::reduce(times.begin(), times.end()); }

/// Omits the activities that took no time.
Json describe_times(const ActivityTimes& times, double divisor) {
  Json json = Json::object();
  for (std::size_t index = 0; index < times.size(); ++index) {
    if (times[index] > 0us)
      json[kActivityNames[index]] =
          round_to_digits(to_seconds(times[index]) / divisor, kDigitCount);
  }
  return json;
}

class TimingReport {
 public:
  TimingReport(const Field& field, const TracedRotation& rotation)
      : field_(field), rotation_(rotation), path_finder_(field, rotation.traces) {}

  std::vector<Completion> list_own_events(Type type) const {
    std::vector<Completion> completions;
    for (const NodeIndex node : rotation_.nodes) {
      const TraceEvent* event = rotation_.traces[node].find_event(type);
      completions.push_back({node, event != nullptr ? event->time : kMaxTime, event});
    }
    return completions;
  }

  /// A controller's first confirmation at any pump.
  std::vector<Completion> list_confirmations() const {
    std::vector<Completion> firsts(field_.get_node_count());
    for (const NodeIndex pump : field_.get_pumps()) {
      for (const TraceEvent& event : rotation_.traces[pump].get_events()) {
        if (event.type != Type::kStateConfirmed) continue;
        const NodeIndex node = field_.find_index(event.subject).value();
        if (event.time < firsts[node].time) firsts[node] = {node, event.time, &event, pump};
      }
    }
    std::vector<Completion> completions;
    for (const NodeIndex node : rotation_.nodes) {
      firsts[node].node = node;
      if (!field_.is_pump(node)) completions.push_back(firsts[node]);
    }
    return completions;
  }

  std::vector<Completion> list_answers() const {
    std::vector<Completion> completions;
    for (const NodeIndex node : rotation_.nodes) {
      if (!field_.is_pump(node)) continue;
      completions.push_back({node});
      for (const LockoutAnswer& answer : rotation_.answers) {
        if (answer.step == &rotation_.step && answer.pump == node)
          completions.back().time = answer.time;
      }
    }
    return completions;
  }

  Json describe_phase(std::vector<Completion> completions, Duration limit) const {
    if (completions.empty()) return nullptr;
    std::ranges::stable_sort(completions, {}, &Completion::time);
    const auto get_rank = [&](std::size_t percent) {
      return (completions.size() * percent + 99) / 100;
    };
    const auto get_time = [&](std::size_t percent) {
      return std::min(completions[get_rank(percent) - 1].time, rotation_.end_time);
    };
    const std::span<const Completion> completed(
        completions.begin(), std::ranges::find(completions, kMaxTime, &Completion::time));
    const std::size_t head_count = std::min(get_rank(90), completed.size());
    return {{"count", completions.size()},
            {"completed_count", completed.size()},
            {"limit_s", round_to_digits(to_seconds(limit), kDigitCount)},
            {"p50_s", get_elapsed_s(get_time(50))},
            {"p90_s", get_elapsed_s(get_time(90))},
            {"p99_s", get_elapsed_s(get_time(99))},
            {"last_s", get_elapsed_s(get_time(100))},
            {"node_time_shares", describe_node_time(get_time(90))},
            {"head_path", describe_paths(completed.first(head_count))},
            {"tail_path", describe_paths(completed.subspan(head_count))},
            {"last_path", describe_paths(completed.last(completed.empty() ? 0 : 1))}};
  }

 private:
  double get_elapsed_s(ScenarioTime time) const {
    return round_to_digits(to_seconds(time - rotation_.step.time), kDigitCount);
  }

  /// An idle node waits for the first of its own events that is still to come.
  Json describe_node_time(ScenarioTime end_time) const {
    ActivityTimes times{};
    for (const NodeIndex node : rotation_.nodes) {
      const NodeTrace& trace = rotation_.traces[node];
      ScenarioTime time = rotation_.step.time;
      const auto add_wait = [&](const TraceEvent* event, Activity activity) {
        const ScenarioTime until =
            event != nullptr ? std::clamp(event->time, time, end_time) : end_time;
        trace.add_times(std::exchange(time, until), until, Precedence::kCpu, activity, times);
      };
      add_wait(trace.find_event(Type::kWoken), Activity::kAsleep);
      add_wait(trace.find_event(Type::kOrderStored), Activity::kOrder);
      add_wait(trace.find_event(Type::kKeyAdopted), Activity::kKey);
      const TraceEvent* own_batch =
          trace.find_event(Type::kPacketQueued, kMaxTime, [&](const TraceEvent& event) {
            return std::ranges::count(event.confirming_ids, field_.get_id(node)) > 0;
          });
      if (own_batch != nullptr) add_wait(own_batch, Activity::kHoldTimer);
      add_wait(nullptr, Activity::kOtherNodes);
    }
    return describe_times(times, to_seconds(sum_times(times)));
  }

  /// Returns the mean of the critical paths, and the longest stop on any of them.
  Json describe_paths(std::span<const Completion> completions) const {
    if (completions.empty()) return nullptr;
    const std::size_t path_count = std::min(completions.size(), kMaxSampledPathCount);
    ActivityTimes times{};
    Duration start_delay{};
    std::size_t link_count = 0;
    CriticalPath::Stop longest_stop{completions[0].node};
    for (std::size_t index = 0; index < path_count; ++index) {
      const auto& [node, time, event, traced_node] =
          completions[(2 * index + 1) * completions.size() / (2 * path_count)];
      const CriticalPath path = event != nullptr ? path_finder_.find_event_path(traced_node, *event)
                                                 : path_finder_.find_answer_path(node, time);
      start_delay += path.start_time - rotation_.step.time;
      link_count += path.stops.size() - 1;
      for (const CriticalPath::Stop& stop : path.stops) {
        std::ranges::transform(times, stop.times, times.begin(), std::plus{});
        if (sum_times(stop.times) > sum_times(longest_stop.times)) longest_stop = stop;
      }
    }
    const auto divisor = static_cast<double>(path_count);
    return {{"start_s", round_to_digits(to_seconds(start_delay) / divisor, kDigitCount)},
            {"link_count", round_to_digits(static_cast<double>(link_count) / divisor, 1)},
            {"time_s", describe_times(times, divisor)},
            {"longest_stop",
             {{"node", field_.get_id(longest_stop.node)},
              {"time_s", describe_times(longest_stop.times, 1)}}}};
  }

  const Field& field_;
  const TracedRotation& rotation_;
  PathFinder path_finder_;
};

}  // namespace

Json describe_timing(const ScenarioRun& run, const TracedRotation& rotation) {
  const TimingReport report(run.get_field(), rotation);
  const MeshSettings& settings = run.get_scenario().mesh;
  const PhaseLimits limits = compute_phase_limits(run.get_field(), settings.profile, rotation.step);
  return {{"woken", settings.power_mode == PowerMode::kLow
                        ? report.describe_phase(report.list_own_events(Type::kWoken), limits.woken)
                        : Json()},
          {"order_stored",
           report.describe_phase(report.list_own_events(Type::kOrderStored), limits.order_stored)},
          {"key_adopted",
           report.describe_phase(report.list_own_events(Type::kKeyAdopted), limits.key_adopted)},
          {"confirmed", report.describe_phase(report.list_confirmations(), limits.confirmed)},
          {"answered", report.describe_phase(report.list_answers(), limits.answered)}};
}

}  // namespace fieldmesh::harness
