#include "harness/report/radio_report.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

using radio::MediumCounters;
using CounterReader = std::function<double(const RadioSample&)>;

/// Interpolates between samples.
double get_count_at(std::span<const RadioSample> samples, const CounterReader& read_counter,
                    ScenarioTime time) {
  if (samples.empty()) return 0;
  const auto next = std::ranges::upper_bound(samples, time, {}, &RadioSample::time);
  if (next == samples.begin()) return 0;
  const RadioSample& previous = *(next - 1);
  const double count = read_counter(previous);
  if (next == samples.end()) return count;
  return std::lerp(count, read_counter(*next),
                   to_seconds(time - previous.time) / to_seconds(next->time - previous.time));
}

double get_rate(std::span<const RadioSample> samples, const CounterReader& read_counter,
                ScenarioTime from, ScenarioTime until) {
  if (until <= from) return 0;
  return (get_count_at(samples, read_counter, until) - get_count_at(samples, read_counter, from)) /
         to_seconds(until - from);
}

bool carries_order_or_key(FrameType type) {
  return type == FrameType::kKeyOffer || type == FrameType::kOrderBroadcast ||
         (type >= FrameType::kOrderRequest && type <= FrameType::kOrderChunk);
}

bool carries_messages(FrameType type) {
  return type == FrameType::kPacket || type == FrameType::kReceipts;
}

/// True for link acknowledgements and wake-up repetitions.
bool is_medium_access_frame(FrameType type) {
  if (type == FrameType::kWake) return true;
  return !is_broadcast(type) && !is_handshake(type) && !is_frozen(type) &&
         !uses_control_key(type) && !uses_traffic_key(type);
}

/// Interpolation at `time` would move part of a burst that starts then to before it.
ScenarioTime round_down_to_sample(std::span<const RadioSample> samples, ScenarioTime time) {
  const auto next = std::ranges::upper_bound(samples, time, {}, &RadioSample::time);
  return next == samples.begin() ? time : (next - 1)->time;
}

}  // namespace

Json describe_radio(std::span<const RadioSample> samples) {
  const MediumCounters totals = samples.empty() ? MediumCounters{} : samples.back().counters;
  return {{"frame_count", totals.frame_count},
          {"collision_count", totals.collision_count},
          {"max_frame_bytes", totals.max_frame_bytes},
          {"frames_by_type", totals.get_counts_by_type_name()}};
}

Json describe_frame_rates(const std::optional<FrameRates>& rates) {
  if (!rates) return nullptr;
  return {{"at_s", to_seconds(rates->time)},
          {"frames_per_s", round_to_digits(rates->measured_per_s, 1)},
          {"undisturbed_frames_per_s", round_to_digits(rates->undisturbed_per_s, 1)},
          {"ratio",
           round_to_digits(rates->measured_per_s / std::max(rates->undisturbed_per_s, 0.1), 2)}};
}

Json describe_radio_timeline(std::span<const RadioSample> samples, const TimeBuckets& buckets) {
  const auto list_rates = [&](std::uint64_t MediumCounters::*counter) {
    const auto read_counter = [&](const RadioSample& sample) {
      return double(sample.counters.*counter);
    };
    std::vector<double> rates;
    for (ScenarioTime from{}; rates.size() < buckets.count; from += buckets.width) {
      const double rate = get_rate(samples, read_counter, from, from + buckets.width);
      rates.push_back(round_to_digits(rate, 1));
    }
    return rates;
  };
  return {{"frames_per_s", list_rates(&MediumCounters::frame_count)},
          {"collisions_per_s", list_rates(&MediumCounters::collision_count)}};
}

RotationCost measure_rotation_cost(std::span<const RadioSample> samples, TimeInterval baseline,
                                   TimeInterval rotation) {
  baseline.until = round_down_to_sample(samples, baseline.until);
  rotation.from = round_down_to_sample(samples, rotation.from);
  const auto measure_increase = [&](const CounterReader& read_counter, bool has_baseline = true) {
    double rate = get_rate(samples, read_counter, rotation.from, rotation.until);
    if (has_baseline) rate -= get_rate(samples, read_counter, baseline.from, baseline.until);
    return std::max(0.0, rate * to_seconds(rotation.until - rotation.from));
  };
  RotationCost cost;
  cost.airtime_ms = measure_increase([](const RadioSample& sample) {
    return 1000 * to_seconds(sample.honest_consumption.transmit_time);
  });
  cost.charge_millicoulombs = measure_increase(
      [](const RadioSample& sample) { return sample.honest_consumption.charge_millicoulombs; });
  for (std::size_t byte = 0; byte <= UINT8_MAX; ++byte) {
    const auto type = static_cast<FrameType>(byte);
    const auto read_counter = [&](const RadioSample& sample) {
      return double(sample.counters.frame_count_by_type[byte]);
    };
    const double count = std::round(measure_increase(read_counter, !carries_order_or_key(type)));
    if (count == 0 || carries_messages(type)) continue;
    cost.frame_counts_by_type[std::string(get_frame_type_name(type))] += count;
    if (!is_medium_access_frame(type)) cost.frame_count += count;
  }
  return cost;
}

}  // namespace fieldmesh::harness
