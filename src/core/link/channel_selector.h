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
  /// In a dense layout, turns a unicast into a search, within a budget. Its long strobe outlasts a
  /// loss burst, on a channel where the neighbours' strobes do not drown a weak link.
  [[nodiscard]] bool try_search_weak_link(TransmitRequest& request);
  /// Turns a beacon that is otherwise complete into the search that has been requested, if any.
  void choose_beacon_channel(TransmitRequest& request);
  /// `neighbor` is null for a broadcast.
  void record_result(const Neighbor* neighbor, const TransmitResult& result);
  /// As of the last transmission.
  InterferenceLevel get_interference_level() const { return interference_level_; }

  /// True if nearly all unicasts have failed on a clear kControlChannel for seconds.
  bool is_control_channel_failing() const;
  /// Makes the next beacon a search for the visits of all radios in range. Returns false if the
  /// budget or the state of the channel forbids that.
  [[nodiscard]] bool try_request_beacon_search();
  /// Restarts the budgets of the searches that spread a key.
  void handle_state_change();

 private:
  /// A search occupies the transmitter for up to one visit interval, and most find a dead node.
  static constexpr RateLimit kSuspectSearchRate{3, 16s};
  static constexpr RateLimit kJammedSearchRate{8, 2s};
  /// These two are per state. A beacon search takes 7 mC, and about 1 mC from each neighbour.
  static constexpr RateLimit kBeaconSearchRate{10, 5min};
  static constexpr RateLimit kWeakLinkSearchRate{12, 30s};

  bool try_start_search(const Neighbor& neighbor, bool is_awake);
  void record_control_result(NeighborIndex index, const TransmitResult& result);
  void count_failure(const TransmitResult& result);
  void set_search_strobe(TransmitRequest& request) const;
  void record_failed_channel(std::uint8_t channel);

  Environment& environment_;
  const TransmitScheduler& scheduler_;
  /// The neighbours whose last answer was on kAlternateControlChannel.
  NeighborSet answered_on_alternate_;
  /// The neighbours whose next strobe is on that channel.
  NeighborSet next_on_alternate_;
  Instant probe_at_{};
  /// When `failure_excess_` was last zero.
  Instant failing_since_{};
  /// When `failure_excess_` becomes zero, unless another unicast ends before.
  Instant excess_expires_at_ = kNever;
  RateLimiter<kBeaconSearchRate> beacon_search_budget_;
  RateLimiter<kWeakLinkSearchRate> weak_link_search_budget_;
  RateLimiter<kSuspectSearchRate> suspect_search_budget_;
  RateLimiter<kJammedSearchRate> jammed_search_budget_;
  /// The data channels that failed last, which are not drawn: those of a jam, and one more.
  StaticVector<std::uint8_t, 5> failed_channels_;
  /// The unicasts to or from a pump that will still use its second channel.
  std::uint8_t pump_fallback_count_ = 0;
  /// The unanswered unicasts on a clear kControlChannel, less kContraryWeight for each other one.
  std::uint8_t failure_excess_ = 0;
  bool is_beacon_search_due_ = false;
  InterferenceLevel interference_level_ = InterferenceLevel::kNone;
};

}  // namespace fieldmesh
