// Floods what a key offer cannot carry: an order of several chunks, or several orders.
//
// A node relays chunks while later ones are still arriving, and skips those that its neighbours
// have probably heard from others. The frames have no tag, because the root's signature and the
// hash chain authenticate their contents. A node that misses one fetches it with OrderFetcher.
#pragma once

#include "core/epoch/order_fetcher.h"

namespace fieldmesh {

class OrderBroadcaster final : public FrameSource {
 public:
  OrderBroadcaster(Environment& environment, Links& links, EpochKeeper& keeper,
                   OrderFetcher& fetcher)
      : environment_(environment), links_(links), keeper_(keeper), fetcher_(fetcher) {}

  /// Relays the readable orders from `first_order_id` on, until the node has a key for them.
  void start_relaying(const OrderId& first_order_id);
  /// The caller has checked that the source is not revoked. May start a transmission.
  void handle_broadcast(const Frame& frame);
  /// Call after OrderFetcher has handled a kOrderChunk.
  void handle_fetched_chunk(const AuthenticatedFrame& frame);
  /// `sender` has offered a key that the node cannot use, so it probably has every chunk.
  void handle_unusable_offer(const Neighbor& sender);
  void handle_state_change();
  void handle_key_adoption();

  bool has_pending_burst() const { return burst_at_ != kNever || sending_count_ > 0; }
  /// True if broadcasts have brought the neighbours to `state` too.
  bool has_carried(const RevocationState& state) const { return carried_epoch_ == state.epoch; }
  /// The neighbours have heard the same broadcasts, and probably stay awake until this instant.
  Instant get_awake_time() const { return awake_until_; }

  void run_timers(Instant now);
  Instant get_timer_deadline() const { return repair_at_; }
  Instant get_transmit_deadline() const override { return burst_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// The neighbours that have sent one chunk. It is unauthenticated, and only saves frames.
  struct ChunkSenders {
    std::uint32_t position_hash = 0;
    NeighborSet senders;
  };

  /// Both return true if the chunk was new and is verified.
  bool merge_broadcast(const Neighbor* sender, const OrderBroadcast& broadcast);
  bool merge_head(const OrderBroadcast& broadcast);
  void announce_unverified_head(const OrderBroadcast& broadcast);
  void record_progress(const Neighbor* sender, const OrderBroadcast& broadcast);
  void schedule_repair(const Neighbor& sender, const OrderId& order_id);

  void record_sender(const Neighbor& sender, const ExpectedChunk& position);
  /// Counts the neighbours that may depend on this node for the chunk.
  int count_uncovered(const ExpectedChunk& position) const;
  /// Returns the first readable chunk at or after `position`, or nullopt if it has not arrived.
  std::optional<ExpectedChunk> find_chunk(const ExpectedChunk& position) const;
  Duration get_burst_interval() const;
  void schedule_burst();
  Burst build_burst();
  void send_burst(const Burst& frames);

  Instant burst_at_ = kNever;
  Instant repair_at_ = kNever;
  Environment& environment_;
  Links& links_;
  EpochKeeper& keeper_;
  OrderFetcher& fetcher_;
  /// The next chunk to relay, and its value once the burst that the radio holds has been sent.
  std::optional<ExpectedChunk> cursor_;
  ExpectedChunk burst_end_;
  std::uint8_t sending_count_ = 0;  // The frames of that burst.
  bool is_first_burst_ = false;
  /// repair_order_id_ was skipped, so later orders do not postpone its repair.
  bool has_skipped_order_ = false;
  Epoch carried_epoch_{};
  NodeId repair_source_{};
  OrderId repair_order_id_{};
  OrderId last_head_id_{};
  Instant next_burst_at_{};
  Instant awake_until_{};
  RateLimiter<kForgedOfferRate> forgery_budget_;
  RateLimiter<kOrderReplayRate> old_head_budget_;
  RateLimiter<kOrderReplayRate> missed_head_budget_;
  StaticVector<ChunkSenders, 4 * kMaxBurstFrameCount> recent_chunks_;  // Oldest first.
};

}  // namespace fieldmesh
