#pragma once

#include "core/platform/radio.h"

namespace fieldmesh {

/// Measures the share of the time for which other radios occupy the control channel. On a congested
/// channel most failures are collisions, and each reaction to one causes more.
class ChannelMeter {
 public:
  /// `was_busy` is TransmitResult::was_channel_busy.
  void record_access(bool was_busy, const RadioProfile& profile);

  /// True in an ordinary neighbourhood, but not at the edge of a congested one.
  bool is_clear() const;
  bool is_congested() const;
  /// True if the congestion has lasted: for 5 accesses on oqpsk-250k, and 12 on gfsk-2m.
  bool is_saturated() const;
  /// Spaces the frames that can wait. It grows with each access to a congested channel, so it
  /// adapts to any number of contenders, and is zero on a quiet channel.
  Duration get_delay() const { return delay_; }

 private:
  Duration delay_{};
  int busy_permille_ = 0;
};

}  // namespace fieldmesh
