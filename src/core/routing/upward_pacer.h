#pragma once

#include "core/environment.h"

namespace fieldmesh {

/// Spaces one node's upward bursts while its next hops are congested. The backoff of each link is
/// not enough: every blocked node would call all of its next hops in turn, and those calls would
/// occupy the control channel that the nodes ahead need to empty their queues.
class UpwardPacer {
 public:
  explicit UpwardPacer(Environment& environment) : environment_(environment) {}

  /// Upward packets wait until this instant.
  Instant get_release_time() const { return release_at_; }
  /// `route_cost` is the number of transmissions that remain to the pump.
  void record_result(const TransmitResult& result, int route_cost);

 private:
  Environment& environment_;
  Duration interval_{};
  Instant release_at_{};
};

}  // namespace fieldmesh
