// When one radio is awake, and what it listens to.
//
// Samples cause no events. The state describes one listening period, current or next, and whoever
// needs it at a later time first calls advance_to(), which accounts for the skipped samples.
#pragma once

#include "core/platform/phy.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

/// The part of a receiver that every transmission in range reads, kept in one dense array.
struct alignas(32) ReceiverState {
  /// It locks on to frames that start in [listen_from, listen_until] and not before locked_until.
  MediumTime listen_from = kMaxTime;
  MediumTime listen_until = kMaxTime;
  MediumTime locked_until = MediumTime::min();
  NodeId address{};
  std::uint16_t expected_token = 0;
  std::uint8_t channel = kControlChannel;
  /// With any of these flags, frames for other radios affect this one beyond locking it.
  bool is_sampling : 1 = false;
  bool is_promiscuous : 1 = false;
};

struct AwakeTotals {
  Duration awake_time{};
  std::uint64_t wake_up_count = 0;
};

class Receiver {
 public:
  explicit Receiver(ReceiverState& state) : state_(state) {}

  ReceiverState& get_state() const { return state_; }
  const ListenSettings& get_settings() const { return settings_; }
  const LocalClock& get_clock() const { return clock_; }

  /// Puts the radio to sleep and forgets everything except the totals.
  void reset_state(MediumTime now);
  void configure_listening(MediumTime now, const ListenSettings& settings);
  void set_clock(MediumTime now, LocalClock clock);

  /// Ensures that the state describes a period that has not ended at `now`.
  void advance_to(MediumTime now) {
    if (now > state_.listen_until) start_next_period(now);
  }

  bool is_asleep(MediumTime now) {
    advance_to(now);
    return now < awake_since_;
  }
  /// Wakes the radio if it sleeps, and keeps it awake at least until `until`.
  void keep_awake(MediumTime now, MediumTime until);
  /// A held radio stays awake whatever its settings are.
  void set_held(MediumTime now, bool is_held);
  /// Drops the lock of an awake radio, which hears nothing before `ready_time`.
  void tune_channel(std::uint8_t channel, MediumTime ready_time);

  /// In a sample: listens for one more window after `energy_end`, up to the extension limit.
  void extend_sample(MediumTime energy_end);
  /// Undoes that extension.
  void end_sample(MediumTime now);

  AwakeTotals compute_totals(MediumTime now);

 private:
  void apply_schedule(MediumTime now);
  void wake_up(MediumTime now);
  void shorten_period(MediumTime now);
  void close_period(MediumTime end);
  void open_sample(Instant start);
  void start_next_period(MediumTime now);
  Instant find_sample_after(MediumTime time) const;

  ReceiverState& state_;
  LocalClock clock_;
  ListenSettings settings_{.continuous_until = Instant::min()};
  MediumTime continuous_until_ = MediumTime::min();
  MediumTime awake_until_{};
  /// The start of the period's wake-up, and the end of the previous period.
  MediumTime awake_since_ = kMaxTime;
  MediumTime asleep_since_ = MediumTime::min();
  MediumTime sample_end_{};
  AwakeTotals totals_;
  bool is_held_ = false;
};

}  // namespace fieldmesh::radio
