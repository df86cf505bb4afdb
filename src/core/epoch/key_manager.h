// The epoch rules: applies orders, and generates, adopts, replaces and retires keys.
// See docs/epochs.md#rules.
#pragma once

#include "core/epoch/key_store.h"
#include "core/epoch/key_wrap.h"
#include "core/epoch/order_retry.h"
#include "core/epoch/replacement_limiter.h"
#include "core/link/links.h"

namespace fieldmesh {

class EpochListener {
 public:
  /// The state is durable, revoked neighbours are removed, and the node has no key.
  virtual void handle_state_change() = 0;
  virtual void handle_key_adoption() = 0;

 protected:
  ~EpochListener() = default;
};

class KeyManager {
 public:
  KeyManager(Environment& environment, Flash& flash, RevocationLog& revocations, Links& links,
             EpochListener& listener);

  const RevocationLog& get_revocations() const { return revocations_; }
  const RevocationState& get_state() const { return revocations_.get_state(); }
  ReplacementLimiter& get_replacement_limiter() { return replacement_limiter_; }
  NodeId get_key_suspect() const { return replacement_limiter_.get_suspect(); }

  /// True if frames from `id` must be dropped: a stored, refused or corrupt order revokes it.
  bool should_reject_source(NodeId id);
  /// False for a neighbour that a corrupt order may revoke. Its session only carries orders.
  bool may_share_key(NodeId id) const { return !revocations_.may_have_lost_id(id); }
  /// Looks for corrupt orders, unless it has just done so. A node that has lost one gives up its
  /// keys, and takes no other until it has fetched the order again.
  void check_stored_orders();

  RevocationLog::Result submit_order(ByteView order);
  /// Merge part of an order from a node that claims to be at `sender_epoch`. Both remove the
  /// neighbours that the order revokes.
  RevocationLog::Result merge_head(Epoch sender_epoch, const OrderHead& head);
  RevocationLog::Result merge_chunk(Epoch sender_epoch, ByteView chunk);

  /// True if the adopted key is the final one.
  bool has_final_key() const {
    return links_.keys.has_key() && is_final_key(links_.keys.get_adopted_key().commitment);
  }
  /// True if an order names a final key that the node has not adopted.
  bool is_awaiting_final_key() const {
    return revocations_.get_final_key_index().has_final_key() && !has_final_key();
  }
  /// True if `left` replaces `right`, both of the current state.
  bool outranks_key(const KeyCommitment& left, const KeyCommitment& right) const;
  /// True if such a key would take the place of the best one that the node has.
  bool would_adopt(Epoch epoch, const KeyCommitment& commitment) const;
  /// An overheard offer claims that a key of `epoch` exists. That postpones the key timeout, once.
  void record_key_claim(Epoch epoch);
  /// Replaces the key timeout of the present state, if that is running.
  void set_key_timeout(Duration timeout) {
    if (generate_at_ != kNever) schedule_generation(KeyOrigin::kTimeout, timeout);
  }
  /// Adds a key of the current state that `sender`, an unrevoked neighbour, wrapped for this node.
  void add_key(const EpochKey& key, NodeId sender);
  /// Wraps the adopted key.
  KeyWrap wrap_key_for(const Neighbor& neighbor);

  /// A node that knows itself revoked passes the order on, and transmits nothing from this instant.
  Instant get_shutdown_time() const { return shutdown_at_; }

  Instant run_timers(Instant now);

 private:
  void load_key();
  RevocationLog::Result finish_merge(RevocationLog::Result result, Epoch sender_epoch);
  /// Returns false if the state has not changed since the last call.
  bool enter_state();
  void schedule_generation(KeyOrigin origin, Duration delay);
  bool is_final_key(const KeyCommitment& commitment) const {
    return revocations_.get_final_key_index().is_final_key(commitment);
  }
  /// Returns true if the node is a pump that awaits the final key and has opened a seal of it.
  bool adopt_sealed_key();
  void generate_own_key();
  void adopt_key(const EpochKey& key);
  void retire_previous_keys();
  /// Returns true if the checksum of the current state is durable.
  bool save_checksum();
  /// Returns true if `key`, which is for the current state, is durable.
  bool save_key(const SymmetricKey& key);
  void run_maintenance(Instant now);

  Instant generate_at_ = kNever;
  Instant replace_at_ = kNever;
  Instant retire_at_ = kNever;
  /// The epoch of a key which the node has dropped below its floor, and to which it may return.
  std::optional<Epoch> dropped_epoch_;
  Instant maintain_at_{};
  Instant shutdown_at_ = kNever;
  Environment& environment_;
  RevocationLog& revocations_;
  Links& links_;
  EpochListener& listener_;
  KeyOrigin generation_origin_ = KeyOrigin::kTimeout;
  bool is_generation_postponed_ = false;
  /// A better key than the adopted one, whose write failed and is retried at replace_at_.
  std::optional<EpochKey> replacement_;
  ReplacementLimiter replacement_limiter_;
  std::optional<SealSecret> seal_secret_;
  /// Power may have been lost between storing an order and adopting the key in its seal.
  bool needs_seal_check_ = true;
  std::uint32_t entered_revision_ = 0;
  std::uint32_t load_count_ = 0;  // The log's count at the last check against the key store.
  bool needs_checksum_ = true;
  /// The stored key is that of 0.1.0. Until it is replaced, each boot needs the pages of the
  /// corrupt and the covered orders to reproduce its digest, so maintenance must not discard them.
  bool has_key_without_summary_ = false;
  RateLimiter<kOrderCheckRate> check_budget_;
  KeyStore key_store_;
  OrderRetry order_retry_;
  Instant entered_at_{};
};

}  // namespace fieldmesh
