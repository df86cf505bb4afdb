// Floods a 12-byte frame through the active windows, a bounded number of hops ahead of a new key.
// Its receivers stay awake, so key offers travel between the windows. A node that has the new key
// may not use the old one, so the frame is an unauthenticated hint, limited by kWakeRate.
#pragma once

#include "core/link/links.h"

namespace fieldmesh {

class WakeRelay final : public FrameSource {
 public:
  WakeRelay(Environment& environment, Transmitter& transmitter)
      : environment_(environment),
        settings_(environment.settings.schedule),
        transmitter_(transmitter) {}

  /// Returns true if the sender claims to hold a key of an epoch above `own_epoch`.
  bool handle_frame(const Frame& frame, Epoch own_epoch);
  /// This node holds a key of `epoch`.
  void wake_neighbors(Epoch epoch);
  /// Returns the instant from which the neighbours are awake and the window is over.
  Instant get_offer_time() const { return offer_at_; }
  Duration get_awake_time() const { return 100ms + 2 * settings_.interval; }

  Instant get_transmit_deadline() const override { return transmit_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  void start_relay(Epoch epoch, std::uint8_t hop_limit);

  Instant transmit_at_ = kNever;
  Instant offer_at_{};
  Instant awake_until_{};
  Instant counted_window_{};
  Environment& environment_;
  const ScheduleSettings& settings_;
  Transmitter& transmitter_;
  RateLimiter<kWakeRate> budget_;
  Epoch relayed_epoch_{};
  std::uint8_t hop_limit_ = 0;
  unsigned heard_count_ = 0;  // In the window that starts at counted_window_.
};

}  // namespace fieldmesh
