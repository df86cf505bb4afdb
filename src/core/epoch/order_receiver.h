// Decides which received chunks are worth verifying, and merges them into the node's state.
//
// A forged head costs a signature check, and a genuine one that nobody completes displaces the one
// order that can be partly received. Both are bounded here, for broadcasts and answers alike, in a
// way that never lets such a head use up what a later genuine order needs.
#pragma once

#include "core/epoch/key_manager.h"
#include "core/epoch/order_messages.h"

namespace fieldmesh {

/// How a chunk relates to what the node has.
enum class ChunkRelation : std::uint8_t {
  kKnown,
  kUnknownHead,
  kExpected,  // It continues the partly received order.
  kAfterGap,
};

class OrderReceiver {
 public:
  static constexpr int kForgeryCredit = 12;

  OrderReceiver(Environment& environment, KeyManager& key_manager)
      : environment_(environment),
        key_manager_(key_manager),
        revocations_(key_manager.get_revocations()) {}

  ChunkRelation classify_chunk(const ExpectedChunk& position) const;
  /// Returns the head in `message` if it is worth a signature check. `source` is the neighbour that
  /// answers a request, or null for a broadcast.
  std::optional<OrderHead> admit_head(const OrderChunkMessage& message, const Neighbor* source);
  /// Verifies and stores a head that admit_head() accepts, or the expected chunk. Returns nullopt
  /// if the chunk is refused or adds nothing. The order may revoke and remove `source`.
  std::optional<OrderOutcome> merge_chunk(const OrderChunkMessage& message, const Neighbor* source);
  /// A chunk of the partly received order has arrived, and will be merged later.
  void record_progress();
  /// An order's token is in use, so honest neighbours may relay a few forgeries before checking
  /// them. Those do not count against the budget.
  void expect_forgeries() { forgery_credit_ = kForgeryCredit; }
  /// False while forgeries have used up the signature checks for `source`, or for broadcasts.
  bool can_check_signature(const Neighbor* source);

  /// Counts the stored orders, and a partial one that is growing and arrives for the first time.
  /// Passing on any other would let two heads that nobody completes circulate for ever.
  std::size_t get_shared_order_count() const;
  /// The first of the orders that have arrived last, from neighbours that had further ones. It is
  /// past the end of the log if there are none.
  std::size_t find_backlog_index() const {
    return revocations_.find_readable_order(backlog_.first_id).value_or(SIZE_MAX);
  }

 private:
  struct PartialOrder {
    Instant started_at{};
    Instant stalls_at{};
    std::uint16_t token_index = 0;
    bool proves_new_state = false;
    bool is_first_arrival = false;
    bool fits_in_burst = false;
  };

  /// Orders that arrive in a row. It only affects the sequence of answers.
  struct Backlog {
    OrderId first_id{};
    /// The highest that their senders have claimed.
    Epoch epoch{};
    Instant expires_at{};
  };

  /// A table index can pass to another neighbour, which starts with a full budget.
  struct SourceBudget {
    NodeId source_id{};
    RateLimiter<kForgeryRate> limiter;
  };

  bool is_partial_order_growing() const;
  /// True if a streamed head must wait, because it would discard a long order that soon completes.
  bool is_partial_order_protected() const;
  bool may_start_partial_order(const OrderHead& head, bool is_requested) const;
  void start_partial_order(const OrderHead& head);
  bool has_seen_head(const OrderId& id) const;
  void record_forgery(const OrderHead& head, const Neighbor* source);
  ChunkHash hash_head(const OrderHead& head) const;
  RateLimiter<kForgeryRate>& get_forgery_budget(const Neighbor* source);

  Environment& environment_;
  KeyManager& key_manager_;
  const RevocationLog& revocations_;
  PartialOrder partial_;
  /// After each applied order, one requested head may displace a short partial order until then.
  /// Otherwise one lost chunk would make a node that lacks many orders refuse whole answers.
  Instant displaceable_until_{};
  /// After each applied order, one head that it may have displaced counts as a first arrival.
  bool may_repeat_head_ = false;
  Backlog backlog_;
  /// Several neighbours relay the same forgery before they have checked it.
  StaticVector<ChunkHash, 4> recent_forgeries_;
  int forgery_credit_ = 0;
  RateLimiter<kForgeryRate> broadcast_forgery_budget_;
  PerNeighbor<SourceBudget> source_forgery_budgets_{};
  /// The id prefixes of the multi-chunk heads that have been verified since the boot.
  StaticVector<std::uint32_t, 64> seen_heads_;
};

}  // namespace fieldmesh
