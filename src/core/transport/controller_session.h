#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/transport/message_store.h"
#include "core/transport/session_handshake.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

/// Half of it bounds the error of an origin.
inline constexpr Duration kMaxClockRoundTrip = 3s;

/// A controller's session with its pump: when to start a handshake, the keys and the counter.
/// Nothing of it is stored, so each boot has a new session.
class ControllerSession {
 public:
  explicit ControllerSession(const TransportContext& context) : context_(context) {
    record_state();
  }

  bool is_open() const { return keys_.has_value(); }
  /// Requires is_open().
  const SessionKeys& get_keys() const { return *keys_; }
  /// True if the pump's reply has shown this controller's present revocation state or a recent one.
  bool has_pump_state() const {
    return std::ranges::find(state_prefixes_, pump_state_prefix_) != state_prefixes_.end();
  }
  void record_state();
  /// True if the pump has shown a later epoch than this controller's.
  bool is_behind_pump() const { return context_.revocations.get_state().epoch < pump_epoch_; }
  /// Discards the keys and schedules a new handshake.
  void close_session();
  /// Also discards a handshake in progress and its backoff, which concern another pump.
  void reset_session();

  Instant get_hello_deadline() const {
    return initiator_ ? limit_deadline(hello_deadline_, get_max_hello_timeout()) : hello_deadline_;
  }
  /// Shortens a retransmission timer that started while `max_timeout` was longer.
  Instant limit_deadline(Instant deadline, Duration max_timeout) const {
    return std::min(deadline, last_sent_at_ + max_timeout * 5 / 4);
  }
  /// The route has appeared: schedules the first hello, or cancels the backoff of a repeated one.
  void schedule_hello();
  /// A message is waiting: skips the random delay before the first hello.
  void expedite_hello();
  /// A command is waiting at the pump: for a while, every segment but a message is expedited.
  void expedite_segments();
  bool is_expedited() const { return context_.clock.get_time() < expedited_until_; }
  void send_hello();
  /// A reject of the segment that was just sent will not close the session.
  void ignore_last_reject();
  /// Retries are discardable, except for one after each of a series of doubling intervals.
  SegmentPriority choose_retry_priority(std::optional<Duration> round_trip);
  void reset_retry_priority() { promotion_count_ = 0; }
  /// Returns the pump's offer if `segment` opened the session.
  std::optional<SessionOffer> handle_reply(ByteView segment);
  /// Call it when the session has just opened.
  Duration estimate_handshake_round_trip() const;
  /// Returns ClockSample::origin from the offer that has just opened the session, unless the
  /// handshake was too slow to tell.
  std::optional<PumpTime> estimate_clock_origin(const SessionOffer& offer) const;
  /// The latest possible ClockSample::origin, which is late by the transit of a hello. It is
  /// unknown until a handshake has been no slower than the route estimate, or has been congested.
  PumpTime get_origin_bound() const { return origin_bound_; }
  /// See ClockSample::earliest_origin.
  PumpTime get_earliest_origin() const { return earliest_origin_; }
  /// Closes the session if `segment` quotes a recent segment of it.
  void handle_reject(ByteView segment);
  /// The pump is about to leave the stream of the segments sent so far, and will reject copies.
  void ignore_earlier_rejects();

  /// Requires is_open(). Closes the session when its counter is exhausted.
  void send_segment(SegmentType type, MessageId id, ByteView payload,
                    SegmentPriority priority = SegmentPriority::kNormal);
  /// As send_segment(), with the type and the send time of `message`.
  void send_message(const OutboxMessage& message, bool is_fresh, SegmentPriority priority);
  std::uint32_t get_next_counter() const { return next_counter_; }
  Instant get_last_send_time() const { return last_sent_at_; }
  /// Returns the time since the segment with `counter` was sent, if it is among the latest.
  std::optional<Duration> get_segment_age(std::uint32_t counter) const;

  /// Returns true if the level has changed.
  bool set_battery_percent(std::optional<std::uint8_t> percent);

 private:
  /// Whether a message or command waits for the handshake.
  enum class Demand : std::uint8_t { kNone, kNew, kHelloSent };

  struct SentSegment {
    Instant sent_at{};
    Reject expected_reject;
    bool is_rejectable = false;
  };

  Duration get_max_hello_timeout() const;
  Instant compute_hello_deadline() const;
  /// Fills in the fields of `header` that every segment has.
  void seal_and_send(UpHeader header, MessageId id, ByteView payload, SegmentPriority priority);
  void transmit_segment(ByteView segment, SegmentPriority priority);

  const TransportContext& context_;
  std::optional<SessionInitiator> initiator_;
  Instant hello_deadline_ = kNever;
  Instant earliest_hello_{};
  Instant expedited_until_{};
  Demand demand_ = Demand::kNone;
  /// See SessionInitiator::Result.
  Instant hello_sent_at_{};
  PumpTime origin_bound_{};
  PumpTime earliest_origin_{};
  /// Consecutive sessions that ended soon after they opened.
  unsigned short_session_count_ = 0;
  unsigned hello_timeout_count_ = 0;
  /// Replies that may still be tried. A forged one costs two X25519 operations.
  unsigned reply_budget_ = 0;

  std::optional<SessionKeys> keys_;
  Epoch pump_epoch_{};
  Bytes<4> pump_state_prefix_{};
  /// The latest states of this boot. A repeated reply shows the state at the first hello.
  StaticVector<Bytes<4>, 8> state_prefixes_;
  std::uint32_t next_counter_ = 1;
  std::array<SentSegment, kMaxWindowSize> sent_segments_{};  // Indexed by counter, modulo the size.
  /// When the last segment of normal priority was sent.
  Instant last_normal_at_{};
  unsigned promotion_count_ = 0;
  Instant last_sent_at_{};
  std::uint8_t battery_percent_ = kUnknownBatteryPercent;
};

/// The interval over which the controllers at this one's distance from the pump spread an action.
Duration get_spread_interval(const TransportContext& context);

}  // namespace fieldmesh
