// The end-to-end half of the congestion control, for readings and for commands.
//
// The window grows while round trips show no queueing, and halves per round trip while they do. So
// a backlog waits in the senders' outboxes, and not in relays that poll each other. Each message
// that the client offers releases one, so only a backlog is slowed. A controller's window also
// follows its pump's DemandFeedback.
//
// The mesh delays and reorders far more often than it loses, except around a change of the path.
// Messages from that time are suspect: they are retried early, and any overtaking proves their
// loss.
//
// See docs/transport.md#congestion-control.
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
  Instant get_offer_time() const { return offered_at_; }
  /// kNever while nothing is in flight.
  Instant get_deadline() const { return deadline_; }
  /// Returns `interval`, or a multiple of the round trip if the path is slower than that. One
  /// slow round trip is not enough, because a segment may have waited for the end of an outage.
  Duration scale_interval(Duration interval) const;
  /// The limit of the backoff.
  Duration get_max_timeout() const;
  Duration get_latest_round_trip() const { return latest_round_trips_[0]; }
  /// Returns what the latest round trip exceeds that of a path without queueing by.
  Duration get_queueing_delay() const {
    return std::max(get_latest_round_trip() - get_queueing_threshold(), Duration{});
  }
  /// The time that a standby asks for between the messages of each guest.
  Duration get_guest_interval() const { return feedback_.interval; }
  /// True if the oldest message in flight is lost, given that the peer lacks it and has a segment
  /// that was sent `echo_age` ago.
  bool is_loss_proven(Duration echo_age) const;
  /// True if the oldest message in flight is more probably lost than queued.
  bool is_loss_probable() const;

  void record_round_trip(Duration sample);
  void set_feedback(const DemandFeedback& feedback) { feedback_ = feedback; }
  /// Delays a client's new message by this sender's part of DemandFeedback::interval.
  void record_offer(bool has_unsent_message);
  void record_send();
  /// The oldest `count` messages are completed.
  void record_progress(std::size_t count);
  /// Restarts the timer with twice the timeout, and reports it to the Network.
  void record_timeout(NodeId peer);
  /// Until an answer shows no queueing.
  void shrink_to(std::size_t size) { size_ = size; }
  /// Treats everything in flight as lost, so that it is sent again.
  void clear_in_flight();
  /// The path works again: cancels the backoff of the running timer and of later ones.
  void reset_backoff();
  /// Cancels the backoff. The messages in flight and those of the next `convergence_time` are
  /// suspect.
  void handle_path_change(Duration convergence_time);
  bool is_path_converging() const { return context_.clock.get_time() < path_converges_at_; }

 private:
  Duration get_oldest_age() const { return context_.clock.get_time() - sent_at_[0]; }
  bool is_oldest_suspect() const { return sent_at_[0] < path_converges_at_; }
  Duration get_queueing_threshold() const;
  bool is_queueing(Duration round_trip) const { return round_trip > get_queueing_threshold(); }
  void adjust_size(std::size_t completed_count);
  Duration compute_first_timeout() const;
  Instant compute_deadline() const;

  const TransportContext& context_;
  Duration smoothed_round_trip_{};  // Zero before the first sample.
  std::array<Duration, 2> latest_round_trips_{};
  Duration round_trip_deviation_{};
  Duration min_round_trip_ = kMaxCongestedTimeout;
  Instant deadline_ = kNever;
  Instant path_converges_at_{};
  /// When each message in flight entered the window, oldest first.
  std::array<Instant, kMaxWindowSize> sent_at_{};
  Instant offered_at_{};
  Instant send_at_{};
  unsigned paced_count_ = 0;
  DemandFeedback feedback_;
  std::size_t size_ = kInitialWindowSize;
  std::size_t in_flight_count_ = 0;
  unsigned timeout_count_ = 0;
};

}  // namespace fieldmesh
