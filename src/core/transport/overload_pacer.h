// Leaves the air to a nearby pump that is within its capacity.
//
// Backpressure gives every flow an equal turn, but an overloaded pump's traffic keeps all queues
// and the control channel full. Once the other pump's controllers report a delay, those of the
// overloaded pump send at most their share, and less while they see queueing.
#pragma once

#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Delays no message unless Network::find_overload_share() returns a value.
class OverloadPacer {
 public:
  explicit OverloadPacer(const TransportContext& context) : context_(context) {}

  /// The earliest time for the next message.
  Instant get_send_time() const { return burst_count_ == 0 ? send_at_ : Instant{}; }
  /// True if a client that sends often has offered these unacknowledged messages too long ago.
  bool is_delayed(std::size_t queued_count) const;

  /// The client has added a message to the outbox.
  void record_offer();
  /// `has_more` is true if another message is ready to follow this one.
  void record_send(bool has_more);
  /// `round_trip` is nullopt after a timeout, or if it is too long to measure.
  void record_round_trip(std::optional<Duration> round_trip);

 private:
  /// The rate at the start and after queueing. It is low because the queues are already full.
  static constexpr int kInitialRate = 250;

  bool is_frequent_sender() const;
  std::optional<Duration> find_share() const;
  bool is_queueing(Duration round_trip) const;

  const TransportContext& context_;
  /// The moving average of the time between offers.
  Duration offer_interval_{};
  Instant offered_at_{};
  Instant send_at_{};
  Instant adjusted_at_{};
  Instant decreased_at_{};
  /// In thousandths of this controller's equal share of its pump's capacity.
  int rate_ = kInitialRate;
  std::uint8_t offer_count_ = 0;
  std::uint8_t burst_count_ = 0;
};

}  // namespace fieldmesh
