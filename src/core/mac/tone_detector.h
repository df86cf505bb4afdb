// Recognizes a wake strobe by its energy, and looks for its wake frame on kWakeChannel.
//
// All nodes behind the front of a wave strobe at once, so their frames on the control channel
// cannot be decoded. But only they keep that channel busy without a gap. Each sender also puts a
// short copy on the wake channel once per long frame, where so little airtime rarely collides.
#pragma once

#include "core/mac/responder.h"

namespace fieldmesh::mac {

class ToneDetector {
 public:
  ToneDetector(MacContext& context, Responder& responder)
      : context_(context), responder_(responder) {}

  /// The radio listens on the control channel, and has found the carrier busy.
  void handle_carrier();
  /// A scan starts only if `can_leave` the control channel.
  void handle_timer(bool can_leave);

 private:
  void record_tone();
  void start_scan();
  void schedule_check();

  MacContext& context_;
  Responder& responder_;
  std::uint8_t remaining_check_count_ = 0;
  RadioInstant tone_started_at_{};
  RadioInstant tone_detected_at_{};
  RadioInstant held_until_{};
  RateLimiter<kWakeRate> hold_budget_;
  RateLimiter<kToneScanRate> scan_budget_;
};

}  // namespace fieldmesh::mac
