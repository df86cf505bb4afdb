// The epoch rules: applies orders, and generates, adopts, replaces and retires keys.
#pragma once

#include "core/epoch/key_store.h"
#include "core/epoch/key_wrap.h"
#include "core/link/links.h"

namespace fieldmesh {

class EpochListener {
 public:
  /// The state is durable, revoked neighbours are removed, and the node has no key.
  virtual void handle_state_change() = 0;
  virtual void handle_key_adoption() = 0;
  /// The node has started to receive a multi-chunk order, or the first of several orders.
  virtual void handle_catch_up_start(const OrderId& first_order_id) = 0;

 protected:
  ~EpochListener() = default;
};

/// The epoch of a sender that is itself catching up.
inline constexpr Epoch kUnknownHigherEpoch{kMaxEpoch};

/// What the radio holds while an order is merged. A frame under the old key must be withdrawn.
enum class RadioContent : std::uint8_t { kUnknown, kNoOldKey };

class EpochKeeper {
 public:
  EpochKeeper(Environment& environment, Flash& flash, RevocationLog& revocations, Links& links,
              EpochListener& listener);

  const RevocationLog& get_revocations() const { return revocations_; }
  const RevocationState& get_state() const { return revocations_.get_state(); }
  /// Returns the order with `age` newer ones if it has a single chunk, and else an empty buffer.
  OrderChunk read_recent_order(std::size_t age = 0) const;
  /// Counts the stored orders and a partial one that is still growing. The rest of a stalled one
  /// may never arrive, and a neighbour that waited for it would not fetch the others.
  std::size_t get_served_order_count() const;

  bool is_catching_up() const { return is_catching_up_; }
  /// True if frames from `id` must be dropped: it is revoked, or a corrupt order may revoke it.
  bool should_reject_source(NodeId id);
  /// Looks for corrupt orders, unless it has just done so. A node that has lost one gives up its
  /// keys, and takes no other until it has fetched the order again.
  void check_stored_orders();

  RevocationLog::Result submit_order(ByteView order);
  /// Merge part of an order from `sender`, which claims to be at `sender_epoch`. Both remove
  /// `sender` if the order revokes it.
  RevocationLog::Result merge_head(const Neighbor& sender, Epoch sender_epoch,
                                   const OrderHead& head);
  /// The caller has checked that the order is unknown, and limits the rate of forgeries.
  RevocationLog::Result merge_head(Epoch sender_epoch, const OrderHead& head,
                                   RadioContent radio_content);
  RevocationLog::Result merge_chunk(Epoch sender_epoch, ByteView chunk);
  /// Merges the single-chunk order of a key offer. Anyone can replay an offer, so a forged one does
  /// not count against the sealed frames of its sender.
  RevocationLog::Result merge_offered_order(Epoch offered_epoch, const OrderHead& head,
                                            RadioContent radio_content);

  /// The source of a catch-up has no further order, and no key for the merged state.
  void handle_last_order();

  /// Adds a key of the current state that an unrevoked neighbour wrapped for this node.
  void add_key(const EpochKey& key);
  /// Wraps `key`, of `state`, for a neighbour that neither `state` nor the node's own revokes.
  KeyWrap wrap_key_for(const Neighbor& neighbor, const RevocationState& state, const EpochKey& key,
                       ByteView order = {});

  /// A node that knows itself revoked passes the order on, and transmits nothing from this instant.
  Instant get_shutdown_time() const { return shutdown_at_; }

  Instant run_timers(Instant now);

 private:
  void load_key();
  RevocationLog::Result finish_merge(RevocationLog::Result result, Epoch sender_epoch);
  /// Returns false if the state has not changed since the last call.
  bool enter_state();
  void schedule_generation(KeyOrigin origin, Duration delay);
  void generate_own_key();
  void adopt_key(const EpochKey& key);
  const EpochKey& find_best_key() const;
  void retire_previous_keys();

  Instant generate_at_ = kNever;
  Instant replace_at_ = kNever;
  Instant retire_at_ = kNever;
  Instant maintain_at_{};
  Instant store_at_ = kNever;
  Instant shutdown_at_ = kNever;
  Instant partial_order_stalls_at_{};
  Environment& environment_;
  RevocationLog& revocations_;
  Links& links_;
  EpochListener& listener_;
  KeyOrigin generation_origin_ = KeyOrigin::kTimeout;
  unsigned replacement_count_ = 0;
  bool is_catching_up_ = false;
  std::uint32_t entered_revision_ = 0;
  RateLimiter<kOrderCheckRate> check_budget_;
  RateLimiter<kOrderReplayRate> old_head_budget_;
  KeyStore key_store_;
  /// A submitted order whose write failed, and is retried at store_at_.
  OrderChunk unstored_order_;
  PerNeighbor<Instant> penalized_until_{};
};

}  // namespace fieldmesh
