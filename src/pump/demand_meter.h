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

  /// Takes each controller's readings once and in order. `sent_at` is on one clock for all. A
  /// guest reports to this pump as its standby.
  void record_reading(NodeId controller, std::chrono::seconds sent_at, Duration age,
                      bool is_guest = false);
  /// Another pump is within its capacity, but gets its readings late. The request is not
  /// authenticated, because it affects only a pump that is overloaded and late itself.
  void record_pacing_request();
  /// Also sends this pump's pacing requests.
  DemandFeedback get_feedback(bool is_guest = false);
  /// True if the readings of many of the pump's own controllers were late, as of the last receipt.
  bool is_delayed() const { return is_delayed_; }

 private:
  struct Sender {
    Instant heard_at{};
    std::chrono::seconds sent_at{};
    /// The moving average of the time between its readings, over `interval_count` of them.
    Duration mean_interval{};
    int interval_count = 0;
    /// The age of its last reading on arrival.
    Duration age{};
  };

  /// The pump's own controllers, or its guests.
  struct Group {
    std::map<NodeId, Sender> senders;
    DemandFeedback feedback;
    std::optional<Instant> pacing_requested_at;
    /// Multiplies the pacing interval. It grows for as long as the requests continue.
    double pacing_factor = 1;

    void record_pacing_request(Instant now);
    /// Returns the share of the pacing at the last request that remains at `now`.
    double compute_decay(Instant now) const;
    /// True if that holds for over one sender in `share_divisor`.
    bool are_readings_older_than(Duration age, Instant now, int share_divisor) const;
  };

  void update_feedback();
  /// Returns the demand as a share of the pump's capacity.
  double compute_load(const Group& group) const;
  void request_pacing();
  /// Zero if `group` needs no pacing at the demand `load`.
  std::chrono::seconds compute_pacing_interval(const Group& group, double load) const;
  std::chrono::seconds compute_guest_interval() const;
  std::chrono::seconds compute_spread(const Group& group) const;

  Clock& clock_;
  Network& network_;
  Group own_;
  Group guests_;
  bool is_delayed_ = false;
  /// When the readings of some of the pump's own controllers last waited in queues.
  std::optional<Instant> queued_at_;
  Instant update_at_{};
  Instant request_at_{};
};

}  // namespace fieldmesh
