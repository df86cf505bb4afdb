// Spreads a new key with about one broadcast per node.
//
// A node relays an order and its key before it has checked the signature, which takes 30 ms off
// every hop. That is safe because the key is bound to the state that the order would produce and
// is only taken from, and wrapped for, nodes that this state does not revoke: if the order is
// genuine the wraps are those that a verified relay would send, and if it is forged they carry a
// key that nobody adopts. A forgery costs each node one broadcast and one check, and then suspends
// early relaying.
#pragma once

#include "core/epoch/key_offer.h"
#include "core/epoch/order_broadcaster.h"
#include "core/link/neighbor_monitor.h"

namespace fieldmesh {

class KeySpreader final : public FrameSource {
 public:
  KeySpreader(Environment& environment, Links& links, EpochKeeper& keeper, NeighborMonitor& monitor,
              OrderBroadcaster& broadcaster);

  /// The caller has checked that the source is not revoked.
  void handle_offer(const Frame& frame);
  void handle_state_change();
  void handle_key_adoption();

  void run_timers(Instant now);
  Instant get_timer_deadline() const { return std::min(verify_at_, repair_at_); }
  /// A neighbour cannot use the key before it has the last chunk.
  Instant get_transmit_deadline() const override {
    return broadcaster_.has_pending_burst() ? kNever : offer_at_;
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// An authenticated offer whose order awaits its signature check.
  struct UnverifiedOrder {
    NodeId sender{};
    RevocationState state;
    EpochKey key;
    OrderChunk order;
  };

  /// What has been overheard about one key. It is unauthenticated, and only saves frames.
  struct Coverage {
    KeyCommitment commitment{};
    NeighborSet holders;
    NeighborSet awake;
    PerNeighbor<std::uint8_t> wrap_counts{};
    unsigned round_count = 0;  // Occasions on which this node could have sent an offer.
  };

  void track_key(const KeyCommitment& commitment);
  void record_coverage(const Neighbor* sender, const KeyOffer& offer);
  /// True if the node would adopt the offered key instead of its own.
  bool is_preferable(const KeyOffer& offer) const;
  bool has_key(const KeyCommitment& commitment) const;
  bool accept_offer(const Neighbor& sender, const KeyOffer& offer);
  std::optional<EpochKey> unwrap_own_key(const Neighbor& sender, const KeyOffer& offer,
                                         const RevocationState& state);
  void await_own_wrap();
  void record_announcement();
  bool should_wake_neighbors();
  void schedule_offer();
  void verify_order();
  NeighborSet find_unserved(unsigned wrap_count_limit) const;
  void broadcast_offer(const RevocationState& state, const EpochKey& key, ByteView order);
  void repair_coverage(Instant now);
  void schedule_late_offer(Instant now);

  Instant offer_at_ = kNever;
  Instant verify_at_ = kNever;
  Instant repair_at_ = kNever;
  Instant early_relay_suspended_until_{};
  Environment& environment_;
  Links& links_;
  EpochKeeper& keeper_;
  NeighborMonitor& monitor_;
  OrderBroadcaster& broadcaster_;
  RateLimiter<kWakeRate> wake_budget_;
  RateLimiter<kHintRate> preview_budget_;
  Instant hinted_awake_until_{};
  /// One announced offer wakes a whole crowd, so no other is announced before this instant.
  Instant crowd_awake_until_{};
  RadioContent radio_content_ = RadioContent::kUnknown;
  Coverage coverage_;
  std::optional<UnverifiedOrder> unverified_;
  /// Without a token, a neighbour's offer of a new order is only a hint.
  PerNeighbor<RateLimiter<kForgedOfferRate>> forgery_budgets_{};
};

}  // namespace fieldmesh
