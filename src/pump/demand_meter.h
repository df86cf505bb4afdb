#pragma once

#include <map>

#include "core/platform/platform.h"
#include "core/transport/segment.h"

namespace fieldmesh {

/// Measures what a pump's controllers offer. It uses the times at which their clients sent the
/// readings, so neither congestion nor the senders' reaction to the result changes it.
class DemandMeter {
 public:
  DemandMeter(Clock& clock, const Network& network) : clock_(clock), network_(network) {}

  /// Takes each controller's readings once and in order. `sent_at` is on one clock for all.
  void record_reading(NodeId controller, std::chrono::seconds sent_at, Duration age);
  DemandFeedback get_feedback();

 private:
  struct Sender {
    Instant heard_at{};
    std::chrono::seconds sent_at{};
    /// The moving average of the time between its readings, over `interval_count` of them.
    Duration mean_interval{};
    int interval_count = 0;
    bool is_late = false;
  };

  bool is_overloaded() const;
  /// Zero if the controllers need no pacing.
  std::chrono::seconds compute_pacing_interval() const;
  std::chrono::seconds compute_spread() const;

  Clock& clock_;
  const Network& network_;
  std::map<NodeId, Sender> senders_;
  DemandFeedback feedback_;
  Instant update_at_{};
};

}  // namespace fieldmesh
