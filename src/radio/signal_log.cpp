#include "radio/signal_log.h"

#include <cmath>

namespace fieldmesh::radio {
namespace {

/// The grid wraps around after this many cells in each direction, so it suits any field size.
constexpr std::uint64_t kGridSize = 16;
/// The data channels share one grid, whose cells are then used often enough to stay in the cache.
constexpr std::uint64_t kGridCount = 2;

}  // namespace

SignalLog::SignalLog(Topology& topology, Duration max_airtime)
    : topology_(topology),
      max_airtime_(max_airtime),
      radius_m_(topology.get_link_table().get_max_distance_m(kInterferenceSnrDb)),
      cells_(kGridCount * kGridSize * kGridSize) {}

void SignalLog::add_signal(const Signal& signal) {
  const Position position = topology_.get_link_table().get_position(signal.sender);
  Cell& cell = get_cell(signal.channel, get_cell_coordinate(position.y_m),
                        get_cell_coordinate(position.x_m));
  if (cell.size() == cell.capacity()) {
    const MediumTime expiry_time = signal.start_time - max_airtime_;
    cell.erase(cell.begin(), std::ranges::upper_bound(cell, expiry_time, {}, &Entry::end_time));
  }
  auto next = cell.end();
  while (next != cell.begin() && std::prev(next)->end_time > signal.end_time) --next;
  cell.insert(next, {signal.start_time, signal.end_time, position, signal.sender, signal.channel});
}

void SignalLog::truncate_signal(const Signal& signal, MediumTime end_time) {
  // The sender may have moved to another cell since the signal started.
  for (Cell& cell : cells_) {
    const auto entry = std::ranges::find_if(cell, [&](const Entry& candidate) {
      return candidate.sender == signal.sender && candidate.start_time == signal.start_time;
    });
    if (entry == cell.end()) continue;
    entry->end_time = end_time;
    std::ranges::stable_sort(cell, {}, &Entry::end_time);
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

/// Collects the signals of other senders that overlap `interval` on its channel.
void SignalLog::collect_interferers(NodeIndex receiver, const Signal& interval) {
  interferers_.clear();
  const Position position = topology_.get_link_table().get_position(receiver);
  const std::int64_t row = get_cell_coordinate(position.y_m - radius_m_);
  const std::int64_t column = get_cell_coordinate(position.x_m - radius_m_);
  for (int index = 0; index < 4; ++index) {
    const Cell& cell = get_cell(interval.channel, row + index / 2, column + index % 2);
    for (auto entry = cell.rbegin(); entry != cell.rend() && entry->end_time > interval.start_time;
         ++entry) {
      if (entry->channel != interval.channel ||
          get_squared_distance(entry->position, position) > radius_m_ * radius_m_ ||
          entry->sender == interval.sender || entry->start_time >= interval.end_time) {
        continue;
      }
      if (const float power = topology_.find_power(entry->sender, receiver); power > 0) {
        interferers_.push_back({entry->start_time, entry->end_time, power});
      }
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

/// A cell is as wide as the circle of interference, which therefore lies within 2 x 2 cells.
std::int64_t SignalLog::get_cell_coordinate(double coordinate_m) const {
  return std::llrint(coordinate_m / (2 * radius_m_));
}

SignalLog::Cell& SignalLog::get_cell(std::uint8_t channel, std::int64_t row, std::int64_t column) {
  const std::uint64_t grid = channel == kControlChannel ? 0 : 1;
  return cells_[(grid * kGridSize + row % kGridSize) * kGridSize + column % kGridSize];
}

}  // namespace fieldmesh::radio
