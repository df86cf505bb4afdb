#include "harness/sim/node_trace.h"

#include <algorithm>

namespace fieldmesh::harness {

void NodeTrace::extend_track(Track& track, ScenarioTime end_time, Activity activity) const {
  const auto end_us =
      static_cast<std::uint32_t>(std::min(end_time - start_time_, 2 * kMaxDuration).count());
  if (end_us <= (track.empty() ? 0U : track.back().end_us)) return;
  if (!track.empty() && track.back().activity == to_underlying(activity)) track.pop_back();
  track.push_back({end_us & 0xFFF'FFFFU, to_underlying(activity) & 0xFU});
}

void NodeTrace::record_cpu_work(ScenarioTime time, Duration cost, Activity activity) {
  extend_track(cpu_track_, time, Activity::kIdle);
  extend_track(cpu_track_, time + cost, activity);
}

void NodeTrace::record_request(ScenarioTime time, const TransmitRequest& request) {
  extend_track(radio_track_, time, radio_activity_);
  const bool is_unicast = request.destination != kNoNode;
  radio_activity_ =
      is_unicast && request.start ? Activity::kNeighborSample : Activity::kChannelAccess;
  gap_activity_ = is_unicast ? Activity::kNeighborReply : Activity::kChannelAccess;
}

void NodeTrace::record_transmission(ScenarioTime time, Duration airtime) {
  extend_track(radio_track_, time, radio_activity_);
  extend_track(radio_track_, time + airtime, Activity::kSending);
  radio_activity_ = gap_activity_;
}

void NodeTrace::record_request_end(ScenarioTime time) {
  extend_track(radio_track_, time, radio_activity_);
  radio_activity_ = gap_activity_ = Activity::kIdle;
}

void NodeTrace::record_event(TraceEvent event) {
  event.cause = cause_;
  events_.push_back(std::move(event));
}

void NodeTrace::record_first_event(TraceEvent::Type type, ScenarioTime time) {
  if (std::ranges::find(events_, type, &TraceEvent::type) == events_.end())
    record_event({.type = type, .time = time});
}

void NodeTrace::add_times(ScenarioTime from, ScenarioTime to, Precedence precedence,
                          Activity idle_activity, ActivityTimes& times) const {
  const auto get_end_time = [this](const Span& span) {
    return start_time_ + Duration{span.end_us};
  };
  auto cpu_span = std::ranges::upper_bound(cpu_track_, from, {}, get_end_time);
  auto radio_span = std::ranges::upper_bound(radio_track_, from, {}, get_end_time);
  for (ScenarioTime time = from; time < to;) {
    const bool has_cpu_span = cpu_span != cpu_track_.end();
    const bool has_radio_span = radio_span != radio_track_.end();
    const ScenarioTime cpu_end = has_cpu_span ? get_end_time(*cpu_span) : kMaxTime;
    const ScenarioTime radio_end = has_radio_span ? get_end_time(*radio_span) : kMaxTime;
    Activity first = has_cpu_span ? static_cast<Activity>(cpu_span->activity) : Activity::kIdle;
    Activity second =
        has_radio_span ? static_cast<Activity>(radio_span->activity) : radio_activity_;
    if (precedence == Precedence::kRadio) std::swap(first, second);
    if (first == Activity::kIdle) first = second == Activity::kIdle ? idle_activity : second;

    const ScenarioTime end_time = std::min({to, cpu_end, radio_end});
    times.at(to_underlying(first)) += end_time - time;
    time = end_time;
    if (time == cpu_end) ++cpu_span;
    if (time == radio_end) ++radio_span;
  }
}

}  // namespace fieldmesh::harness
