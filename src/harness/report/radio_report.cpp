#include "harness/report/radio_report.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

using radio::MediumCounters;
using CounterReader = std::function<std::uint64_t(const MediumCounters&)>;

constexpr Duration kSteadyStateWindow = 30s;

/// Interpolates between samples.
double get_count_at(std::span<const RadioSample> samples, const CounterReader& read_counter,
                    ScenarioTime time) {
  if (samples.empty()) return 0;
  const auto next = std::ranges::upper_bound(samples, time, {}, &RadioSample::time);
  if (next == samples.begin()) return 0;
  const RadioSample& previous = *(next - 1);
  const auto count = static_cast<double>(read_counter(previous.counters));
  if (next == samples.end()) return count;
  return std::lerp(count, static_cast<double>(read_counter(next->counters)),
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
         (type >= FrameType::kOrderRequest && type <= FrameType::kOrderNotice);
}

bool is_control_frame(FrameType type) {
  const bool is_data = type == FrameType::kPacket || type == FrameType::kConfirmingPacket ||
                       type == FrameType::kReceipts;
  return is_broadcast(type) || is_handshake(type) || uses_control_key(type) ||
         (uses_traffic_key(type) && !is_data);
}

}  // namespace

Json describe_radio(std::span<const RadioSample> samples) {
  const MediumCounters totals = samples.empty() ? MediumCounters{} : samples.back().counters;
  return {{"frame_count", totals.frame_count},
          {"collision_count", totals.collision_count},
          {"max_frame_bytes", totals.max_frame_bytes},
          {"frames_by_type", totals.get_counts_by_type_name()}};
}

Json describe_radio_timeline(std::span<const RadioSample> samples, const TimeBuckets& buckets) {
  const auto list_rates = [&](const CounterReader& read_counter) {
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

std::map<std::string, double> count_rotation_frames(std::span<const RadioSample> samples,
                                                    ScenarioTime from, ScenarioTime until) {
  std::map<std::string, double> counts;
  if (samples.empty()) return counts;
  // Start at a sample, because interpolation would move part of the first burst before `from`.
  const auto next = std::ranges::upper_bound(samples, from, {}, &RadioSample::time);
  if (next != samples.begin()) from = (next - 1)->time;
  const ScenarioTime steady_from = std::max(from - kSteadyStateWindow, samples.front().time);

  for (std::size_t byte = 0; byte <= UINT8_MAX; ++byte) {
    const auto type = static_cast<FrameType>(byte);
    if (!is_control_frame(type)) continue;
    const auto read_counter = [&](const MediumCounters& counters) {
      return counters.frame_count_by_type[byte];
    };
    double rate = get_rate(samples, read_counter, from, until);
    if (!carries_order_or_key(type)) rate -= get_rate(samples, read_counter, steady_from, from);
    const double count = std::round(rate * to_seconds(until - from));
    if (count > 0) counts[std::string(get_frame_type_name(type))] = count;
  }
  return counts;
}

}  // namespace fieldmesh::harness
