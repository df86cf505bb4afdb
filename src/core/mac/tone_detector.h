// Recognizes a wake strobe by its energy, and looks for its wake frame on the wake channels.
//
// All nodes behind the front of a wave strobe at once, so their frames on the control channel
// cannot be decoded. But only they keep that channel busy without a gap. Each sender also puts a
// short copy on the wake channel once per long frame, where so little airtime rarely collides.
//
// The same checks find interference in short bursts: energy that starts while the radio listens,
// and that it cannot lock on to, is no frame.
#pragma once

#include "core/mac/channel_hopper.h"
#include "core/mac/responder.h"

namespace fieldmesh::mac {

class ToneDetector {
 public:
  ToneDetector(MacContext& context, Responder& responder, ChannelHopper& hopper)
      : context_(context), responder_(responder), hopper_(hopper) {}

  bool is_checking() const { return remaining_check_count_ > 0 && !has_gap_; }
  /// The radio listens on a control channel, and has found the carrier busy.
  void handle_carrier();
  /// Calls handle_carrier() if the carrier is busy. Outside a sample, that raises no interrupt.
  void poll_carrier();
  /// The radio returns from the other control channel, where it may have spent its sample.
  void replace_sample();
  void cancel_check();
  /// A scan starts only if `can_leave` the control channel.
  void handle_timer(bool can_leave);

 private:
  bool can_scan() const;
  bool is_free_scan_due() const;
  void start_check(bool is_measurement);
  bool is_early_tone() const;
  /// The carrier is busy. After a gap, that ends the measurement.
  void end_gap();
  void record_tone();
  void start_scan();
  void schedule_check();

  MacContext& context_;
  Responder& responder_;
  ChannelHopper& hopper_;
  std::uint8_t remaining_check_count_ = 0;
  /// The current check is one of ChannelHopper::try_start_measurement().
  bool is_measurement_ = false;
  /// The carrier has become clear during that measurement, which now waits for another burst.
  bool has_gap_ = false;
  /// The control channel of the current check.
  std::uint8_t channel_ = kControlChannel;
  /// The scans of the current tone, which alternate between the wake channels.
  std::uint8_t scan_count_ = 0;
  /// Phy::get_lock_end() at the previous check.
  RadioInstant lock_end_{};
  RadioInstant check_started_at_{};
  RadioInstant tone_started_at_{};
  RadioInstant tone_detected_at_{};
  RadioInstant held_until_{};
  RadioInstant free_scan_at_{};
  RateLimiter<kWakeRate> hold_budget_;
  /// For the scans beyond the free ones, on each control channel.
  std::array<RateLimiter<kToneScanRate>, 2> scan_budgets_;
};

}  // namespace fieldmesh::mac
