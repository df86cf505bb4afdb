// Which pump has acknowledged which of a controller's messages.
#pragma once

#include "core/message.h"

namespace fieldmesh {

/// `pump_id` has settled the messages from `begin` to the `begin` of the next interval.
struct PumpInterval {
  NodeId pump_id{};
  SequenceNumber begin{};
};

/// Oldest first. It is empty on a controller that has only had the pump in its identity.
using PumpHistory = StaticVector<PumpInterval, 8>;

/// Returns kNoNode if `history` does not reach back to `sequence`.
inline NodeId find_settling_pump(const PumpHistory& history, SequenceNumber sequence) {
  NodeId pump_id = kNoNode;
  for (const PumpInterval& interval : history) {
    if (interval.begin <= sequence) pump_id = interval.pump_id;
  }
  return pump_id;
}

/// Replaces the last interval if that is empty, and otherwise evicts the oldest if necessary.
inline void append_interval(PumpHistory& history, PumpInterval interval) {
  if (!history.empty() && history[history.size() - 1].begin == interval.begin) {
    history.erase(history.end() - 1);
  } else if (history.full()) {
    history.erase(history.begin());
  }
  history.push_back(interval);
}

}  // namespace fieldmesh
