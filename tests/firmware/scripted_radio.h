// A radio driver in virtual time, whose receptions come from a script.
#pragma once

#include <functional>
#include <list>

#include "firmware/radio_driver.h"
#include "instruction_counter.h"

namespace fieldmesh::test {

struct Signal {
  RadioInstant start_time{};
  std::uint8_t channel = kControlChannel;
  FrameBuffer bytes;
  /// False for energy that the receiver cannot lock on to.
  bool is_decodable = true;
};

struct TimingErrors {
  /// Added to the reported time of each reception.
  Duration reception{};
  /// Added to each timer that expires during a sleep.
  Duration sleep_timer{};
};

/// The most processor time that each step has taken.
struct InterruptTimes {
  /// From the start of the interrupt handler to Phy::send_frame().
  mps2::Ticks frame_to_send{};
  mps2::Ticks timer_to_send{};
  /// From RadioDriver::lock() to RadioDriver::unlock().
  mps2::Ticks masked{};
};

/// It takes no samples: after ListenSettings::continuous_until, it sleeps unless the MAC wakes it.
class ScriptedRadio final : public firmware::RadioDriver {
 public:
  ScriptedRadio(const RadioProfile& profile, TimingErrors errors)
      : profile_(profile), errors_(errors) {
    timers_.fill(kRadioNever);
  }

  std::function<void()> handle_interrupt;
  /// Called after the interrupt that has sent `signal`, before its start.
  std::function<void(const Signal& signal)> handle_transmission;

  RadioInstant get_end_time(const Signal& signal) const {
    return signal.start_time + profile_.get_airtime(signal.bytes.size() + kChecksumBytes);
  }
  void add_signal(const Signal& signal) { signals_.push_back({signal}); }
  RadioInstant get_next_event_time() const;
  /// Raises the interrupts up to and including `end_time`.
  void run_until(RadioInstant end_time);
  const InterruptTimes& get_interrupt_times() const { return interrupt_times_; }

  RadioInstant get_time() const override { return time_; }
  Instant to_node_time(RadioInstant time) const override {
    return Instant{time.time_since_epoch()};
  }
  RadioInstant to_radio_time(Instant time) const override {
    return RadioInstant{time.time_since_epoch()};
  }
  void set_timer(PhyTimer timer, RadioInstant deadline) override {
    timers_[to_underlying(timer)] = deadline;
  }
  std::uint64_t draw_random_bits() override;
  void configure_listening(const ListenSettings& settings) override;
  void end_sample() override {}
  void keep_awake(RadioInstant until) override;
  void set_held(bool is_held) override;
  void tune_channel(std::uint8_t channel) override;
  RadioInstant get_ready_time() const override { return ready_time_; }
  RadioInstant get_lock_end() const override { return lock_end_; }
  bool is_carrier_busy() const override { return time_ < carrier_end_times_[channel_]; }
  RadioInstant send_frame(ByteView bytes, std::uint8_t channel) override;

  std::optional<firmware::RadioEvent> take_event() override;
  void lock() override { lock_tick_count_ = mps2::read_tick_count(); }
  void unlock() override;

 private:
  struct ScriptedSignal {
    Signal signal;
    bool has_started = false;
  };

  bool is_awake(RadioInstant time) const;
  void wake_up();
  RadioInstant get_expiry_time(RadioInstant deadline) const;
  RadioInstant get_event_time(const ScriptedSignal& scripted) const;
  void run_next_event();
  void start_signal(const Signal& signal);
  void raise_interrupt(const firmware::RadioEvent& event);

  const RadioProfile& profile_;
  TimingErrors errors_;
  RadioInstant time_{};
  std::array<RadioInstant, kPhyTimerCount> timers_;
  std::list<ScriptedSignal> signals_;
  std::array<RadioInstant, kChannelCount> carrier_end_times_{};

  std::uint8_t channel_ = kControlChannel;
  bool is_held_ = false;
  RadioInstant continuous_until_{};
  RadioInstant awake_until_{};
  RadioInstant ready_time_{};
  RadioInstant lock_end_ = RadioInstant::min();
  const Signal* locked_signal_ = nullptr;

  std::optional<firmware::RadioEvent> pending_event_;
  ByteView sent_bytes_;
  std::uint8_t sent_channel_ = 0;
  std::uint32_t send_tick_count_ = 0;
  std::uint32_t lock_tick_count_ = 0;
  /// Radios with different errors draw different numbers.
  std::uint64_t random_counter_ = std::uint64_t(errors_.reception.count()) << 32U;
  InterruptTimes interrupt_times_;
};

}  // namespace fieldmesh::test
