#pragma once

#include <algorithm>
#include <utility>

#include "core/base/time.h"

namespace fieldmesh::radio {

/// Keeps a host's clock with the crystal of its radio. Otherwise the radio would step its estimate
/// of that clock about twice a minute, and each step invalidates the neighbours' sample phases.
class ClockFollower {
 public:
  /// Takes a MediumMessage::delay_us. Returns what to add to the host's clock now.
  Duration record_delay(Instant now, Duration delay) {
    min_delay_ = std::min(min_delay_, delay);
    if (now < window_end_) return {};
    window_end_ = now + kWindow;
    return std::clamp(std::exchange(min_delay_, Duration::max()), -kMaxAdjustment, kMaxAdjustment);
  }

 private:
  /// The fastest of a few datagrams is free of queueing delay.
  static constexpr Duration kWindow = 4s;
  /// Covers a difference of 200 ppm between the crystals.
  static constexpr Duration kMaxAdjustment = 1ms;

  Instant window_end_{kWindow};
  Duration min_delay_ = Duration::max();
};

}  // namespace fieldmesh::radio
