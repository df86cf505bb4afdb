// Which pump has acknowledged which of a controller's messages.
#pragma once

#include <algorithm>
#include <span>

#include "core/message.h"

namespace fieldmesh {

/// `pump_id` has completed the messages from `begin` to the `begin` of the next interval.
struct PumpInterval {
  NodeId pump_id{};
  SequenceNumber begin{};
  /// The low bits of the command stream that was open when the controller last left `pump_id`.
  std::uint32_t command_stream_bits = 0;
};

/// Oldest first. It is empty until the first session.
using PumpHistory = StaticVector<PumpInterval, 8>;

/// Returns the oldest interval whose pump has a later one or is `next_pump_id`, or the end.
inline const PumpInterval* find_repeated_interval(const PumpHistory& history, NodeId next_pump_id) {
  return std::ranges::find_if(history, [&](const PumpInterval& interval) {
    return interval.pump_id == next_pump_id ||
           std::ranges::count(history, interval.pump_id, &PumpInterval::pump_id) > 1;
  });
}

/// True if append_interval() may have evicted a pump's only interval.
inline bool may_lack_pump(const PumpHistory& history) {
  return history.full() && find_repeated_interval(history, kNoNode) == history.end();
}

/// A full history evicts a repeated interval, or else the oldest.
inline void append_interval(PumpHistory& history, PumpInterval interval) {
  if (history.full()) {
    const std::size_t index =
        (find_repeated_interval(history, interval.pump_id) - history.begin()) % history.size();
    const SequenceNumber end =
        index + 1 < history.size() ? history[index + 1].begin : interval.begin;
    // The earlier intervals become empty, so that none gets the evicted one's messages.
    if (history[index].begin != end) {
      for (PumpInterval& earlier : std::span(history).first(index)) earlier.begin = end;
    }
    history.erase(history.begin() + index);
  }
  history.push_back(interval);
}

}  // namespace fieldmesh
