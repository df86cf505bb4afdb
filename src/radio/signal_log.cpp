#include "radio/signal_log.h"

namespace fieldmesh::radio {

SignalLog::SignalLog(Topology& topology, const InterferenceSet& interference, Duration max_airtime)
    : topology_(topology),
      interference_(interference),
      max_airtime_(max_airtime),
      radius_m_(topology.get_link_table().get_max_distance_m(kInterferenceSnrDb)) {}

void SignalLog::add_signal(const Signal& signal, MediumTime now) {
  Entries& entries = channels_[signal.channel];
  if (entries.size() == entries.capacity()) {
    const MediumTime expiry_time = now - max_airtime_;
    entries.erase(entries.begin(),
                  std::ranges::upper_bound(entries, expiry_time, {}, &Entry::end_time));
  }
  auto next = entries.end();
  while (next != entries.begin() && std::prev(next)->end_time > signal.end_time) --next;
  const Position position = topology_.get_link_table().get_position(signal.sender);
  entries.insert(
      next, {signal.start_time, signal.end_time, position, signal.sender, signal.attenuation_db});
}

void SignalLog::truncate_signal(NodeIndex sender, MediumTime end_time) {
  for (Entries& entries : channels_) {
    const auto entry = std::ranges::find_if(entries, [&](const Entry& candidate) {
      return candidate.sender == sender && candidate.end_time > end_time;
    });
    if (entry == entries.end()) continue;
    entry->end_time = end_time;
    std::ranges::stable_sort(entries, {}, &Entry::end_time);
  }
}

float SignalLog::measure_power(NodeIndex receiver, std::uint8_t channel, MediumTime now) {
  collect_interferers(
      receiver, {.start_time = now, .end_time = now + 1us, .sender = receiver, .channel = channel});
  return sum_power(now);
}

float SignalLog::measure_peak_interference(NodeIndex receiver, const Signal& signal) {
  collect_interferers(receiver, signal);
  // The total rises only where an interferer starts.
  float peak_power = sum_power(signal.start_time);
  for (const Interferer& interferer : interferers_) {
    if (interferer.start_time > signal.start_time) {
      peak_power = std::max(peak_power, sum_power(interferer.start_time));
    }
  }
  return peak_power;
}

/// Collects the signals of other senders, and the bursts, that overlap `interval` on its channel.
void SignalLog::collect_interferers(NodeIndex receiver, const Signal& interval) {
  interferers_.clear();
  const Position position = topology_.get_link_table().get_position(receiver);
  interference_.visit_bursts(position, interval.channel, interval.start_time, interval.end_time,
                             [this](MediumTime start_time, MediumTime end_time, float power) {
                               interferers_.push_back({start_time, end_time, power});
                             });
  const Entries& entries = channels_[interval.channel];
  // Few entries interfere. This loop drops most of the others without a branch.
  if (candidates_.size() < entries.size()) candidates_.resize(entries.size());
  std::size_t candidate_count = 0;
  const double squared_radius = radius_m_ * radius_m_;
  const PowerCache::SenderFilter& filter = topology_.get_sender_filter(receiver);
  for (auto entry = entries.rbegin();
       entry != entries.rend() && entry->end_time > interval.start_time; ++entry) {
    candidates_[candidate_count] = &*entry;
    candidate_count +=
        static_cast<std::size_t>(filter.may_contain(entry->sender)) &
        static_cast<std::size_t>(get_squared_distance(entry->position, position) <= squared_radius);
  }
  for (const Entry* entry : std::span(candidates_).first(candidate_count)) {
    if (entry->sender == interval.sender || entry->start_time >= interval.end_time) continue;
    if (const float power = topology_.find_power(entry->sender, receiver); power > 0) {
      interferers_.push_back(
          {entry->start_time, entry->end_time, attenuate_power(power, entry->attenuation_db)});
    }
  }
}

float SignalLog::sum_power(MediumTime time) const {
  float power = 0;
  for (const Interferer& interferer : interferers_) {
    if (interferer.start_time <= time && time < interferer.end_time) power += interferer.power;
  }
  return power;
}

}  // namespace fieldmesh::radio
