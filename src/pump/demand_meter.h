#pragma once

#include <map>

#include "core/platform/platform.h"
#include "core/transport/segment.h"

namespace fieldmesh {

/// Measures what a pump's controllers offer. It uses the times at which their clients sent the
/// readings, so neither congestion nor the senders' reaction to the result changes it.
class DemandMeter {
 public:
  DemandMeter(Clock& clock, Network& network) : clock_(clock), network_(network) {}

  /// Takes each controller's readings once and in order. `sent_at` is on one clock for all.
  void record_reading(NodeId controller, std::chrono::seconds sent_at, Duration age);
  /// Another pump is within its capacity, but gets its readings late. The request is not
  /// authenticated, because it affects only a pump that is overloaded and late itself.
  void record_pacing_request() { pacing_requested_at_ = clock_.get_time(); }
  /// Also sends this pump's pacing requests.
  DemandFeedback get_feedback();

 private:
  struct Sender {
    Instant heard_at{};
    std::chrono::seconds sent_at{};
    /// The moving average of the time between its readings, over `interval_count` of them.
    Duration mean_interval{};
    int interval_count = 0;
    /// That of its last reading on arrival.
    Duration age{};
  };

  bool is_overloaded() const;
  bool are_readings_older_than(Duration age) const;
  void request_pacing();
  /// Zero if the controllers need no pacing.
  std::chrono::seconds compute_pacing_interval() const;
  std::chrono::seconds compute_spread() const;

  Clock& clock_;
  Network& network_;
  std::map<NodeId, Sender> senders_;
  DemandFeedback feedback_;
  Instant update_at_{};
  Instant request_at_{};
  std::optional<Instant> pacing_requested_at_;
};

}  // namespace fieldmesh
