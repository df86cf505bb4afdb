// Chooses the channels of each transmission, from the results of earlier ones.
#pragma once

#include "core/link/transmit_scheduler.h"

namespace fieldmesh {

class ChannelSelector {
 public:
  ChannelSelector(Environment& environment, const TransmitScheduler& scheduler)
      : environment_(environment), scheduler_(scheduler) {}

  /// Set `channel` and `fallback_channel` in `request`.
  void choose_data_channels(const Neighbor& neighbor, TransmitRequest& request);
  void draw_data_channels(TransmitRequest& request);
  /// Sets the control channel of a unicast that is otherwise complete. A search for the neighbour's
  /// rare visit also changes its attempts. `is_awake` is true if its receiver should be on.
  void choose_control_channel(const Neighbor& neighbor, bool is_awake, TransmitRequest& request);
  /// `neighbor` is null for a broadcast.
  void record_result(const Neighbor* neighbor, const TransmitResult& result);
  /// As of the last transmission.
  InterferenceLevel get_interference_level() const { return interference_level_; }

 private:
  /// A search occupies the transmitter for up to one visit interval, and most find a dead node.
  static constexpr RateLimit kSuspectSearchRate{3, 16s};
  static constexpr RateLimit kJammedSearchRate{8, 2s};

  bool try_start_search(const Neighbor& neighbor, bool is_awake);
  void record_control_result(NeighborIndex index, const TransmitResult& result);
  void record_failed_channel(std::uint8_t channel);

  Environment& environment_;
  const TransmitScheduler& scheduler_;
  /// The neighbours whose last answer was on kAlternateControlChannel.
  NeighborSet answered_on_alternate_;
  /// The neighbours whose next strobe is on that channel.
  NeighborSet next_on_alternate_;
  Instant probe_at_{};
  RateLimiter<kSuspectSearchRate> suspect_search_budget_;
  RateLimiter<kJammedSearchRate> jammed_search_budget_;
  /// The data channels that failed last, which are not drawn: those of a jam, and one more.
  StaticVector<std::uint8_t, 5> failed_channels_;
  /// The unicasts to or from a pump that will still use its second channel.
  std::uint8_t pump_fallback_count_ = 0;
  InterferenceLevel interference_level_ = InterferenceLevel::kNone;
};

}  // namespace fieldmesh
