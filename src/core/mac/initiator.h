#pragma once

#include "core/mac/channel_hopper.h"
#include "core/mac/responder.h"

namespace fieldmesh::mac {

/// An attempt fails after this many busy carrier senses in a row.
inline constexpr int kMaxBusyCount = 16;

/// The sending half of the MAC: it runs one TransmitRequest at a time, and yields the radio
/// to the responder whenever it is not committed.
class Initiator {
 public:
  Initiator(MacContext& context, const Responder& responder, ChannelHopper& hopper)
      : context_(context), responder_(responder), hopper_(hopper) {}

  bool has_request() const { return phase_ != Phase::kIdle; }
  /// While it is committed, the radio neither answers strobes nor leaves for a scheduled reception.
  bool is_committed() const { return phase_ >= Phase::kCountingDown; }

  void start_request(const TransmitRequest& request);
  void cancel_request();
  /// Continues a request that a dwell of the responder has interrupted.
  void resume_request();

  /// Ignores an answer that is for another radio.
  void handle_answer(const AirFrame& answer);
  /// True if a unicast waits for the channel or for an answer.
  bool is_blocked() const;
  /// Another radio's broadcast strobe with short gaps has just ended.
  void handle_broadcast_strobe();
  void handle_timer();

 private:
  static constexpr int kWideGapCount = 4;

  /// Each comment says what the phase's timer does.
  enum class Phase : std::uint8_t {
    kIdle,
    kScheduled,     // Wakes the radio for the attempt.
    kBackoff,       // Senses the carrier and sends the attempt's first frame.
    kStrobing,      // Senses the carrier and repeats the strobe.
    kCountingDown,  // Senses the carrier and repeats the broadcast strobe, or sends the frame.
    kPreamble,      // Appends the rest of the preamble, or the strobe.
    kAwaitingAck,   // Retries the frame or fails the attempt.
    kBroadcasting,  // Sends the next frame or reports the result.
    kWaking,        // Sends the next frame of a wake strobe or reports the result.
  };

  void schedule_attempt();
  void choose_channels();
  void start_backoff();
  /// Sets TransmitResult::was_channel_busy, once per request.
  void sample_channel();
  void access_channel();
  /// True if a busy carrier or a dwell has delayed a scheduled unicast beyond the receiver's
  /// sample.
  bool has_missed_sample() const;
  void start_sending();
  void repeat_strobe();
  void start_strobe(bool is_first);
  void send_preamble();
  void send_strobe();
  void repeat_broadcast_strobe();
  void send_broadcast_strobe();
  void send_wake_frame();
  void send_next_frame();
  void retry_frame();
  void start_fallback();
  void fail_attempt(TransmitStatus status);
  void finish_request(TransmitStatus status);
  void end_commitment();

  bool is_broadcast() const { return request_->destination == kNoNode; }
  bool is_broadcast_search() const { return is_broadcast() && request_->prefers_alternate_control; }
  bool has_short_gaps() const;
  /// True if the broadcast strobes follow each other without a gap or carrier sense.
  bool is_gapless() const;
  std::size_t get_broadcast_strobe_bytes() const;
  /// Returns the duration of the attempt's strobes on `control_channel`.
  Duration get_strobe_duration(std::uint8_t control_channel) const;
  std::optional<RadioInstant> find_deferral() const;
  std::optional<RadioInstant> find_repeat_deferral() const;
  Duration get_countdown() const;
  RadioInstant draw_next_strobe_time();
  RadioInstant draw_repeat_time(RadioInstant earliest) const;
  Duration draw_backoff() const;
  Duration draw_slots(unsigned min_count, unsigned max_count) const;
  void set_timer(RadioInstant deadline) { context_.phy.set_timer(PhyTimer::kRequest, deadline); }

  MacContext& context_;
  const Responder& responder_;
  ChannelHopper& hopper_;
  Phase phase_ = Phase::kIdle;
  std::uint8_t control_channel_ = kControlChannel;
  std::uint8_t data_channel_ = kControlChannel;
  /// The broadcast's strobes will continue on the other control channel.
  bool has_second_channel_ = false;
  /// The attempt strobes as for a receiver that is on its channel continuously.
  bool skips_visit_ = false;
  bool is_cancelled_ = false;
  bool is_suspended_ = false;
  bool has_sampled_channel_ = false;
  /// The strobes that will still leave room for a radio that has delayed one.
  int wide_gap_count_ = 0;
  std::uint8_t attempt_count_ = 0;
  std::uint8_t busy_count_ = 0;
  /// Transmissions of the current frame in this attempt.
  std::uint8_t try_count_ = 0;
  /// kWaking: the padded frames that precede the next short one.
  std::uint8_t tone_count_ = 0;
  /// kScheduled: the start of the attempt. kStrobing: the last carrier sense. kCountingDown: the
  /// start of the turnaround before the frame.
  RadioInstant phase_end_{};
  /// The receiver of the last exchange cannot hear a strobe whose carrier sense is earlier.
  RadioInstant receiver_return_time_{};
  /// The end of the latest received frame that needs no answer.
  RadioInstant unanswered_end_{};
  Duration remaining_preamble_{};
  TransmitResult result_;
  const TransmitRequest* request_ = nullptr;
};

}  // namespace fieldmesh::mac
