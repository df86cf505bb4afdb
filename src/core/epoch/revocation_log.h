// The node's durable revocation state, with the orders that prove it, in kOrderRegion.
//
//   Predicate           True for an id that                              The node then
//   is_revoked()        a stored or a refused order lists                refuses it
//   is_excluded()       is revoked, or that a corrupt order has listed   refuses it
//   may_have_lost_id()  a corrupt order has or may have listed           only exchanges orders
//   may_be_revoked()    any of these may hold for; it reads no flash     asks one of the others
#pragma once

#include "core/epoch/duty_log.h"
#include "core/epoch/final_key.h"
#include "core/epoch/lost_id_tracker.h"
#include "core/epoch/order.h"
#include "core/epoch/order_store.h"
#include "core/epoch/state_hasher.h"
#include "core/epoch/state_search.h"
#include "core/epoch/unstored_state.h"
#include "core/observer.h"
#include "core/platform/platform.h"
#include "core/storage/bloom_filter.h"

namespace fieldmesh {

enum class OrderOutcome : std::uint8_t {
  kApplied,     // Verified and durable; the state has changed.
  kRedundant,   // The state already covers it.
  kIncomplete,  // More chunks are expected.
};

/// The next chunk of the order that is partly received.
struct ExpectedChunk {
  OrderId order_id{};
  std::size_t chunk_index = 0;

  bool operator==(const ExpectedChunk&) const = default;
};

class RevocationLog {
 public:
  using Result = tl::expected<OrderOutcome, OrderError>;

  /// Loads the stored orders. `observer` gets on_revocation() for each id that a later order adds.
  RevocationLog(Flash& flash, Crypto& crypto, const RootPublicKey& root_key, Observer& observer,
                const StateFloor& floor = {}, StateSearch* state_search = nullptr);

  /// Any non-const call may find corrupt orders. The state then falls to that of the intact ones.
  const RevocationState& get_state() const { return state_; }
  const FinalKeyIndex& get_final_key_index() const { return final_key_index_; }
  const DutyLog& get_duty_log() const { return duty_log_; }
  /// The number of ids that find_next_revoked() enumerates.
  std::uint32_t count_revoked_ids() const {
    return state_.revoked_count + static_cast<std::uint32_t>(duty_log_.get_ids().size());
  }
  /// True while the state lacks an order that the node has verified: one that is corrupt, or that
  /// could not be stored. The node must then hold no key, and only fetch orders.
  bool has_lost_orders() const { return has_lost_orders_; }
  /// True if has_lost_orders(), or if the node has stopped waiting for a corrupt order that has not
  /// returned.
  bool is_missing_orders() const { return has_lost_orders_ || has_lost_ids_ || has_awaited_ids(); }
  /// True if `id` is revoked, or if the checksum proves that a corrupt order revokes it.
  bool is_excluded(NodeId id) const { return is_revoked(id) || tracker_.is_lost_id(id); }
  /// True if a corrupt order revokes `id` or may do so, like any id of a bucket that has lost
  /// several. The node exchanges orders with such an id, but no key, traffic or payload.
  bool may_have_lost_id(NodeId id) const;
  /// False if either end is excluded, or may be and is not `own_id`.
  bool may_forward_packet(NodeId origin, NodeId destination, NodeId own_id) const {
    const auto is_refused = [&](NodeId id) {
      return id == own_id ? is_excluded(id) : is_revoked(id) || may_have_lost_id(id);
    };
    return !is_refused(origin) && !is_refused(destination);
  }
  /// True if may_have_lost_id() can hold for an id that is not revoked.
  bool has_suspected_ids() const { return has_lost_ids_ || tracker_.has_ambiguous_buckets(); }
  /// Increases whenever the orders are loaded again, because one is corrupt.
  std::uint32_t get_load_count() const { return load_count_; }
  /// Increases whenever get_state(), has_lost_orders() or is_revoked() changes.
  std::uint32_t get_revision() const { return revision_; }
  /// Bounds every state that the node has stored. It describes get_state() unless orders are lost.
  const StateFloor& get_floor() const { return floor_; }
  /// True if the constructor's `floor` is above every state that the flash has a record of. Newer
  /// orders can reach that floor without its ids, so the host must treat the node as restored.
  bool is_flash_outdated() const { return is_flash_outdated_; }
  /// Describes the ids of get_state().
  const IdChecksum& get_id_checksum() const { return tracker_.get_id_checksum(); }
  /// Reports a state that another store proves the node to have had.
  void raise_floor(const StateFloor& floor, const IdChecksum& id_checksum);
  /// Reports a state whose ids no checksum describes. The node has lost orders until it is in that
  /// state, or the StateSearch finds it among the stored ids. step_maintenance() may discard the
  /// pages that the search needs.
  void await_state(const RevocationState& state);
  /// Covers the stored and the identified ids, and keeps the sums of the other incomplete buckets.
  WideIdChecksum compute_wide_checksum() const { return tracker_.compute_wide_checksum(); }
  /// Reports a result of compute_wide_checksum(). `is_abandoned` says that the node has had a key
  /// for its present state, and so has already stopped waiting for any id that is missing.
  void await_ids(const WideIdChecksum& checksum, bool is_abandoned);
  bool has_awaited_ids() const { return tracker_.has_awaited_ids(); }
  /// Stops waiting for the corrupt orders, because `witness` lacks them too. Their known ids stay
  /// excluded. Does nothing if they may revoke `witness`, if the epoch would have fallen, or if the
  /// wide checksum lacks their ids.
  void abandon_corrupt_orders(NodeId witness);

  /// Includes the first ids of verified orders that could not be stored.
  bool is_revoked(NodeId id) const;
  bool may_be_revoked(NodeId id) const {
    const bool is_exact = IdBitmap::can_hold_id(id) && !has_lost_ids_;
    return (is_exact ? indexed_ids_.contains_id(id) : filter_.may_contain_id(id)) ||
           duty_log_.contains_id(id) || is_unstored_id(id) || tracker_.is_in_awaited_bucket(id);
  }
  /// Returns the smallest id of the root or a duty key above `after`. Start an enumeration with
  /// kNoNode.
  std::optional<NodeId> find_next_revoked(NodeId after) const;

  /// Returns the order whose assignment table is in force. Any non-const call invalidates it.
  std::optional<StoredOrder> find_assignment_order() const;
  /// Returns the pump of `controller`, whose identity names `provisioned_pump`.
  NodeId resolve_pump(NodeId controller, NodeId provisioned_pump) const;
  /// True if a table between `previous` and the one in force may have temporarily assigned
  /// `controller` to a pump that neither gives it. `provisioned_pump` is kNoNode if it is unknown.
  bool may_have_missed_move(AssignmentTableId previous, NodeId controller,
                            NodeId provisioned_pump) const;

  /// Returns the state that a single-chunk order would produce. It verifies and stores nothing.
  RevocationState preview_state(const OrderHead& head) const;
  /// Returns the epoch of that state. It only searches for the order's own ids.
  Epoch preview_epoch(const OrderHead& head) const;

  /// Returns the digest of the state of epoch 0.
  StateDigest compute_empty_digest() const;
  /// True if `head` alone shows that its order, if genuine, adds to the state or names its final
  /// key.
  bool proves_new_state(const OrderHead& head) const;

  /// Verifies and stores a whole encoded order. The signature is checked before redundancy. It
  /// refuses a late duty order, and one past its key's limit, which add_head() stores as evidence.
  [[nodiscard]] Result add_order(ByteView order);
  /// Stores a whole order that had the result kStorageFailure. It is not verified again, so it also
  /// counts if its duty key has been retired or made void since.
  [[nodiscard]] Result add_refused_order(ByteView order);
  /// Starts an order; if it verifies, it replaces one that is partly received. A stored order,
  /// or a single-chunk order that adds nothing, is kRedundant without a signature check.
  [[nodiscard]] Result add_head(const OrderHead& head);
  /// Continues with the chunk that get_expected_chunk() names. After kIncomplete there may be
  /// none: the order then has to be added again from its head.
  [[nodiscard]] Result add_chunk(ByteView chunk);
  std::optional<ExpectedChunk> get_expected_chunk() const;
  /// The epoch with the ids that the partly received order has added so far.
  Epoch get_partial_epoch() const {
    return partial_order_ ? partial_order_->unstored.floor.epoch : state_.epoch;
  }
  bool is_expecting_last_chunk() const;
  /// True if `chunk` completes the order that is partly written. It stores nothing.
  bool is_genuine_last_chunk(ByteView chunk) const;

  /// Orders are indexed oldest first. Applying one drops those that it covers. After a restart, an
  /// order that compaction has moved counts as added when it was moved.
  std::size_t get_order_count() const { return store_.get_order_count(); }
  std::optional<std::size_t> find_order(const OrderId& id) const;
  /// The readable orders are the stored ones, followed by the one that is partly written, if any.
  std::size_t get_readable_order_count() const;
  std::optional<std::size_t> find_readable_order(const OrderId& id) const;
  /// `salt` is as in StoredOrder::read_order_id().
  OrderId get_order_id(std::size_t order_index, std::uint8_t salt = 0) const;
  bool is_delegation(std::size_t order_index) const {
    return order_index < get_order_count() &&
           store_.get_order_kind(order_index) == OrderKind::kDelegation;
  }
  /// Returns nullopt if the chunk does not exist, has not arrived or is corrupt.
  std::optional<OrderChunk> read_chunk(std::size_t order_index, std::size_t chunk_index) const;

  /// Runs about 2 ms of erasing or compaction, so that adding an order rarely waits for either.
  /// Returns false, at negligible cost, if there was nothing to do.
  bool step_maintenance();
  /// Verifies the checksum of every stored order.
  void drop_corrupt_orders();

 private:
  struct PartialOrder {
    OrderId id;
    ChunkVerifier verifier;
    std::size_t chunk_count;
    /// If false, the chunks are only searched for a new id, which causes no flash wear.
    bool is_written;
    bool has_write_failed;
    UnstoredState unstored;  // What the chunks so far add.
  };

  void refresh_state();
  template <typename Visitor>
  void visit_new_ids(const StoredOrder& order, Visitor visit) const;
  /// Returns the state that `order` would produce, without its digest.
  RevocationState count_state(const StoredOrder& order) const;
  DutySummary preview_duty_summary(const OrderHeader& header, ByteView duty_words) const;
  RootPublicKey read_signer_key(const OrderHeader& header) const;
  bool would_close_duty_key(const OrderHead& head) const;
  Result add_evidence(const OrderHead& head);
  std::optional<NodeId> find_next_stored_id(NodeId after) const;
  bool is_stored_id(NodeId id) const;
  bool is_unstored_id(NodeId id) const {
    return unstored_.contains_id(id) || duty_log_.is_unstored_id(id);
  }
  bool has_new_id(ByteView ids) const;
  bool is_known_redundant(const OrderHead& head) const;
  bool is_known_oversized(const OrderHead& head) const;
  bool should_write_order(const OrderHead& head);
  bool is_worth_storing(const OrderId& id, const StoredOrder& order,
                        const RevocationState& next) const;
  bool is_searching() const { return awaited_state_ && state_search_ != nullptr; }
  StateSearch::Query make_query(std::uint32_t max_rotation_count) const {
    return {flash_, store_, *awaited_state_, max_rotation_count};
  }
  Result search_verified_ids(ByteView ids);
  void summarize_id(NodeId id);
  /// Computes the digest of `state`, which the stored orders have.
  void set_state(RevocationState state);
  void update_lost_orders();
  bool has_stored_all(const UnstoredState& unstored) const {
    return unstored.ids.empty() && unstored.floor.is_reached_by(summary_);
  }
  void collect_new_ids(ByteView ids, UnstoredState& unstored) const;
  /// These raise the floor by what a verified order would have added.
  void exclude_unstored_order(const StoredOrder& order, const RevocationState& next);
  void exclude_unstored_state(const UnstoredState& unstored);
  bool begin_order(const OrderHead& head);
  tl::expected<RevocationState, OrderError> evaluate_order(const StoredOrder& order);
  Result add_verified_order(const OrderHead& head, ByteView bytes);
  Result store_verified_chunk(ByteView chunk);
  OrderOutcome apply_order(const StoredOrder& order, const RevocationState& next);

  Flash& flash_;
  Crypto& crypto_;
  RootPublicKey root_key_;
  Observer& observer_;
  IdBitmap indexed_ids_;
  OrderStore store_;
  DutyLog duty_log_{store_};
  StateHasher hasher_;
  LostIdTracker tracker_;
  std::uint32_t load_count_ = 0;  // The store's load count that state_ and filter_ reflect.
  RevocationState state_;
  FinalKeyIndex final_key_index_;
  std::uint32_t revision_ = 0;
  bool has_lost_orders_ = false;
  bool has_lost_ids_ = false;  // filter_ has ids that are neither stored nor identified.
  BloomFilter filter_;         // Never cleared.
  StateFloor summary_;         // Describes state_ exactly.
  StateFloor floor_;
  bool is_loss_abandoned_ = false;
  bool is_flash_outdated_ = false;
  /// Only its epoch and digest are known.
  std::optional<RevocationState> awaited_state_;
  StateSearch* state_search_;
  UnstoredState unstored_;
  /// Orders written since the last change of state although their heads added nothing.
  unsigned speculative_write_count_ = 0;
  /// An order that was searched and has a new id. It is written when it arrives again.
  std::optional<OrderId> last_useful_order_;
  std::optional<PartialOrder> partial_order_;
  /// A multi-chunk order that added nothing. Remembering it saves receiving it again.
  std::optional<OrderId> last_redundant_order_;
  /// The id prefixes of the multi-chunk orders that have exceeded a limit since the last stored
  /// one. A neighbour offers them for ever, and each attempt would write them again.
  StaticVector<std::uint32_t, 16> oversized_orders_;
};

}  // namespace fieldmesh
