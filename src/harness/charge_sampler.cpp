#include "harness/charge_sampler.h"

namespace fieldmesh::harness {
namespace {

constexpr Duration kMinSegmentDuration = 30s;
constexpr int kMaxSegmentCount = 16;

}  // namespace

Duration round_up_to_readings(const TrafficSettings& traffic, Duration duration) {
  const Duration interval = traffic.reading_interval;
  return interval == 0s ? duration : (duration + interval - 1us) / interval * interval;
}

Duration get_segment_duration(const Scenario& scenario) {
  return round_up_to_readings(scenario.traffic,
                              std::max(scenario.duration / kMaxSegmentCount, kMinSegmentDuration));
}

void ChargeSampler::take_sample(ScenarioTime now, const ConsumptionProbe& get_consumption) {
  if (next_time_ == kMaxTime) return;
  const Duration segment_duration = get_segment_duration(scenario_);
  const bool ends_segment = now >= next_time_ && next_time_ % segment_duration == 0s;
  for (NodeIndex node = 0; node < usage_.size(); ++node) {
    const double total = get_consumption(node).charge_millicoulombs;
    const double charge = total - std::exchange(totals_[node], total);
    if (next_time_ == 0s) continue;
    usage_[node].charge_millicoulombs += charge;
    if (ends_segment) usage_[node].segment_charges.push_back(charge);
  }
  const bool is_last = now < next_time_ || next_time_ == scenario_.duration;
  next_time_ = is_last ? kMaxTime : std::min(next_time_ + segment_duration, scenario_.duration);
}

}  // namespace fieldmesh::harness
