// Which pump has acknowledged which of a controller's messages.
#pragma once

#include <algorithm>

#include "core/message.h"

namespace fieldmesh {

/// `pump_id` has settled the messages from `begin` to the `begin` of the next interval.
struct PumpInterval {
  NodeId pump_id{};
  SequenceNumber begin{};
  /// The low bits of the command stream that was open when the controller last left `pump_id`.
  std::uint32_t command_stream_bits = 0;
};

/// Oldest first. It is empty until the first session.
using PumpHistory = StaticVector<PumpInterval, 8>;

/// A full history evicts an empty interval, or else the oldest.
inline void append_interval(PumpHistory& history, PumpInterval interval) {
  if (history.full()) {
    PumpInterval* empty = std::ranges::adjacent_find(history, {}, &PumpInterval::begin);
    if (history[history.size() - 1].begin == interval.begin) empty = history.end() - 1;
    history.erase(empty != history.end() ? empty : history.begin());
  }
  history.push_back(interval);
}

}  // namespace fieldmesh
