// The simulated radio hardware, between the channel and one MAC.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "radio/channel.h"
#include "radio/event_queue.h"
#include "radio/observation.h"

namespace fieldmesh::radio {

/// A call of MediumListener that is due: a transmit result, or else a queued frame.
struct Notification {
  NodeIndex node;
  std::optional<TransmitResult> result;
};

/// What all radios of one medium share.
struct Environment {
  RadioProfile profile;
  Channel channel;
  Random random;
  MediumTime now{};
  EventQueue events;
  MediumCounters counters;
  std::vector<Tap> taps;
  SignalExporter export_signal;
  std::deque<Notification> notifications;
};

/// One radio's timers, transmitter and receiver.
class Transceiver final : public Phy {
 public:
  Transceiver(Environment& environment, NodeIndex node);

  RadioInstant get_time() const override {
    return to_radio_time(environment_.now) + reception_error_;
  }
  Instant to_node_time(RadioInstant time) const override;
  RadioInstant to_radio_time(Instant time) const override;
  void set_timer(PhyTimer timer, RadioInstant deadline) override;
  std::uint64_t draw_random_bits() override { return environment_.random.draw_bits(); }
  void configure_listening(const ListenSettings& settings) override;
  void end_sample() override { get_receiver().end_sample(environment_.now); }
  void keep_awake(RadioInstant until) override;
  void set_held(bool is_held) override { get_receiver().set_held(environment_.now, is_held); }
  void tune_channel(std::uint8_t channel) override;
  RadioInstant get_ready_time() const override;
  RadioInstant get_lock_end() const override;
  bool is_carrier_busy() const override;
  RadioInstant send_frame(ByteView bytes, std::uint8_t channel) override;

  MediumTime get_medium_time() const { return environment_.now; }
  RadioInstant to_radio_time(MediumTime time) const { return RadioInstant{time - reset_time_}; }
  const RadioProfile& get_profile() const { return environment_.profile; }
  Receiver& get_receiver() const { return environment_.channel.get_receiver(node_); }
  /// The signal that started last.
  const Signal& get_signal() const { return signal_; }
  Duration get_transmit_time() const;
  std::uint64_t get_sent_frame_count() const { return sent_frame_count_; }
  void set_attenuation(std::uint8_t attenuation_db) { attenuation_db_ = attenuation_db; }

  /// Stops the timer and returns true if it is due. Replaced timers leave stale events behind. If
  /// the radio sleeps, the timer is postponed to the next tick.
  bool take_due_timer(EventKind kind);
  void notify_host(const std::optional<TransmitResult>& result);
  /// Draws whether this radio, the receiver of `link`, decodes the signal that has just ended.
  bool decode_signal(const Signal& signal, const PowerLink& link);
  /// Calls `handler` while get_time() has a random error of up to kMaxReceptionError.
  template <typename Handler>
  void report_reception(Handler&& handler) {
    constexpr auto kValueCount = static_cast<std::uint32_t>(2 * kMaxReceptionError.count() + 1);
    reception_error_ = Duration{environment_.random.draw_below(kValueCount)} - kMaxReceptionError;
    handler();
    reception_error_ = {};
  }
  /// Replaces the event of `kind`; kMaxTime cancels it.
  void schedule_event(EventKind kind, MediumTime deadline);
  /// See Medium::import_signal().
  void schedule_signal(const Signal& signal);
  /// Handles kFrameStart.
  void start_signal() { signal_ = prepared_signal_; }
  /// Counts the signal and shows it to the taps.
  void record_signal();

  /// Stops the timers, truncates a frame in the air and puts the radio to sleep.
  void reset_state();

 private:
  MediumTime to_medium_time(RadioInstant time) const;
  bool is_on_air() const;

  Environment& environment_;
  NodeIndex node_;
  NodeIndex original_index_;
  /// The origin of the radio's timer, which therefore shows no global time.
  MediumTime reset_time_{};
  Duration reception_error_{};
  std::array<MediumTime, kEventKindCount> deadlines_;
  Signal signal_;
  /// The next one, which may follow `signal_` without a gap.
  Signal prepared_signal_;
  std::uint8_t attenuation_db_ = 0;
  /// Counts each frame in full from its start.
  Duration transmit_time_{};
  std::uint64_t sent_frame_count_ = 0;
};

}  // namespace fieldmesh::radio
