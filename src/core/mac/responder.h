#pragma once

#include "core/mac/mac_context.h"

namespace fieldmesh::mac {

/// The receiving half of the MAC: it answers strobes, acknowledges and queues frames, and
/// follows broadcast strobes. A dwell is the time that it spends on a data channel for either
/// purpose.
class Responder {
 public:
  explicit Responder(MacContext& context) : context_(context) {}

  bool is_dwelling() const { return dwell_ != Dwell::kNone; }
  /// The time at which it leaves for the next scheduled reception, or kRadioNever.
  RadioInstant get_departure_time() const;
  /// True if it has already noted the frame that the broadcast strobe, ending now, counts down to.
  bool is_reception_scheduled(const AirFrame& strobe) const;

  void handle_strobe(const Reception& reception);
  void handle_unicast(const Reception& reception);
  void handle_broadcast(const Reception& reception);
  void handle_broadcast_strobe(const AirFrame& strobe);

  /// Dwells on `channel` until `end_time`, because the first wake frame may be forged.
  void start_scan(std::uint8_t channel, RadioInstant end_time);
  /// Does nothing outside a scan.
  void end_scan();
  /// The end of the latest wake frame that the radio has received outside a wave.
  RadioInstant get_wake_frame_time() const { return wake_frame_time_; }

  void handle_dwell_timeout();
  /// The reception is missed unless `can_leave` is true at its departure time.
  void handle_reception_timer(bool can_leave);

 private:
  enum class Dwell : std::uint8_t { kNone, kExchange, kBroadcast, kScan };

  /// The frames that a broadcast strobe counts down to.
  struct ScheduledReception {
    RadioInstant start_time{};
    std::uint8_t channel = 0;
    std::uint8_t frame_count = 0;
  };
  /// A full table keeps the earliest receptions.
  static constexpr std::size_t kScheduleCapacity = 4;
  /// Wake frames outside a scan. Refuting one takes a controller about 1 ms.
  static constexpr RateLimit kWakeFrameRate{2, 10ms};

  bool should_queue_wake_frame(ByteView bytes);
  void queue_frame(const Reception& reception);
  ShortFrame encode_strobe_ack(std::uint16_t token) const;
  RadioInstant send_answer(const ShortFrame& answer, const Reception& reception);
  void start_dwell(Dwell dwell, std::uint8_t channel, RadioInstant frame_time);
  void expect_frame(RadioInstant frame_time);
  void end_dwell();
  void start_linger(RadioInstant ready_time);
  void set_reception_timer();

  MacContext& context_;
  Dwell dwell_ = Dwell::kNone;
  /// Bounds a dwell: the number of further frames that it may lock on to.
  int remaining_lock_count_ = 0;
  /// The hash of the frame that this exchange queued last, to recognize its retries.
  std::optional<std::size_t> last_frame_hash_;
  /// The hashes of the wake frames that were queued last.
  StaticVector<std::uint16_t, 4> wake_frame_hashes_;
  RadioInstant wake_frame_time_ = RadioInstant::min();
  RateLimiter<kWakeFrameRate> wake_frame_budget_;
  StaticVector<ScheduledReception, kScheduleCapacity> schedule_;  // Earliest first.
};

}  // namespace fieldmesh::mac
