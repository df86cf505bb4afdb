#pragma once

#include <map>

#include "core/platform/platform.h"

namespace fieldmesh {

/// Detects queues from the round trips of a pump's handshakes. Both ends lack a measured round trip
/// at that time, so their timers would repeat segments that are still in transit.
class HandshakeMeter {
 public:
  explicit HandshakeMeter(Clock& clock) : clock_(clock) {}

  /// `controller` has answered a reply that was first sent `round_trip` ago.
  void record_handshake(NodeId controller, Duration round_trip);
  /// Returns the mean of the recent slow round trips, or 0 if too few controllers have had one.
  Duration get_congested_round_trip();

 private:
  struct Sample {
    Instant measured_at{};
    Duration round_trip{};
  };

  Clock& clock_;
  /// One for each controller, so that an insider cannot feign congestion.
  std::map<NodeId, Sample> samples_;
};

}  // namespace fieldmesh
