// The end-to-end half of the congestion control, for readings and for commands.
//
// The window grows while round trips show no queueing, and halves per round trip while they do. So
// a backlog waits in the senders' outboxes, and not in relays that poll each other. A controller's
// window also follows its pump's DemandFeedback.
#pragma once

#include <array>

#include "core/transport/segment.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// One sender's congestion window, round-trip estimate and retransmission timer.
class SendWindow {
 public:
  explicit SendWindow(const TransportContext& context) : context_(context) {}

  std::size_t get_in_flight_count() const { return in_flight_count_; }
  bool has_room() const { return in_flight_count_ < size_; }
  /// The earliest time for a new message.
  Instant get_send_time() const { return send_at_; }
  /// kNever while nothing is in flight.
  Instant get_deadline() const { return deadline_; }
  /// Returns `interval`, or a multiple of the round trip if the path is slower than that. One
  /// slow round trip is not enough, because a segment may have waited for the end of an outage.
  Duration scale_interval(Duration interval) const;
  Duration get_latest_round_trip() const { return latest_round_trips_[0]; }

  void record_round_trip(Duration sample);
  void set_feedback(const DemandFeedback& feedback) { feedback_ = feedback; }
  /// Delays a client's new message by this sender's part of DemandFeedback::interval.
  void record_offer(bool has_unsent_message);
  void record_send();
  /// The oldest `count` messages are settled.
  void record_progress(std::size_t count);
  /// Shrinks the window and restarts the timer with twice the timeout.
  void record_timeout();
  void shrink_to_minimum();
  /// Treats everything in flight as lost, so that it is sent again.
  void clear_in_flight();
  /// The path works again: cancels the backoff of the running timer and of later ones.
  void reset_backoff();
  /// Shortens the next timeout within kRotationRecoveryTime, unless the path is congested.
  void handle_state_change();
  bool is_recovering() const { return context_.clock.get_time() < recovery_ends_at_; }

 private:
  std::size_t get_min_size() const;
  bool is_queueing() const;
  void adjust_size(std::size_t settled_count);
  Instant compute_deadline() const;

  const TransportContext& context_;
  Duration smoothed_round_trip_{};  // Zero before the first sample.
  std::array<Duration, 2> latest_round_trips_{};
  Duration round_trip_deviation_{};
  Duration min_round_trip_ = kMaxCongestedTimeout;
  Instant deadline_ = kNever;
  Instant recovery_ends_at_{};
  Instant offered_at_{};
  Duration offer_interval_ = Duration::max();
  Instant send_at_{};
  unsigned paced_count_ = 0;
  DemandFeedback feedback_;
  std::size_t size_ = kInitialWindowSize;
  std::size_t in_flight_count_ = 0;
  unsigned timeout_count_ = 0;
};

}  // namespace fieldmesh
