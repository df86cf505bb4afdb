// What the delegations and the duty orders of an OrderStore mean: a DutyState for each key that is
// not void, and the ids that the node refuses because of them.
//
// Those are the ids of these states, and all that were in one before its key was closed or void.
// The state's digest does not cover the latter, so other nodes of that state may lack them.
#pragma once

#include "core/epoch/duty_state.h"
#include "core/epoch/order_store.h"
#include "core/observer.h"

namespace fieldmesh {

class DutyLog {
 public:
  explicit DutyLog(OrderStore& store) : store_(store) {}

  /// The key of the newest delegation.
  const DutyState& get_state() const { return state_; }
  /// The keys up to this serial are void. Those between it and the newest are retired.
  std::uint16_t get_void_serial() const { return void_serial_; }
  /// The result has serial 0 if the key is void, or if the store lacks its delegation.
  DutyState read_key(std::uint16_t serial) const;
  DutySummary compute_summary(Crypto& crypto) const;
  /// The ids that only duty keys have revoked, ascending.
  std::span<const NodeId> get_ids() const { return ids_; }
  bool contains_id(NodeId id) const {
    return !ids_.empty() && std::ranges::binary_search(ids_, id);
  }

  /// True for an id of a verified duty order that could not be stored.
  bool is_unstored_id(NodeId id) const {
    return std::ranges::count(unstored_ids_, id, &UnstoredId::id) != 0;
  }
  /// True for a duty order that lists such an id, and has the serial of the refused order.
  bool has_unstored_id(const OrderHeader& header, ByteView words) const;
  /// True if the state lacks such an id. The ids of a void key are not part of any state.
  bool is_awaiting_order() const;

  /// True if a stored duty order proves that its delegation is corrupt.
  bool has_lost_delegation() const { return loaded_serial_ > state_.get_serial(); }

  /// True for a duty order of an earlier key than the newest. Only a neighbour may supply it.
  bool is_late_order(const OrderHeader& header) const {
    return header.kind == OrderKind::kDuty && header.duty_serial < state_.get_serial();
  }
  /// True for a delegation that the store lacks and that is not void. That of a retired key does
  /// not change the state, but verifies the late orders that do.
  bool is_missing_delegation(const OrderHeader& header) const;
  /// Returns what the key of an order's serial would become. `words` are its OrderHead::duty_words.
  DutyState preview_key(const OrderHeader& header, ByteView words) const;
  /// True if the duty order closes its key without the help of stored evidence, or finds it closed.
  bool exceeds_limit(const OrderHeader& header, ByteView words) const;
  /// Returns what compute_summary() would become.
  DutySummary preview_summary(Crypto& crypto, const OrderHeader& header, ByteView words) const;
  /// Returns why its key may not sign the duty order `head`, whatever its limit.
  std::optional<OrderError> find_refusal(const OrderHead& head) const;
  /// True if `head`, if genuine, is acceptable and changes the state, or is a missing delegation.
  bool proves_new_state(const OrderHead& head) const;
  /// False if get_ids() lacks the room for the ids that `order` would add to it.
  bool has_capacity_for(const StoredOrder& order) const;

  /// Recomputes the state after the store has loaded its orders. It keeps every id.
  void load_orders(Crypto& crypto);
  /// Adds a verified order that the store has not indexed yet. `observer` gets its new ids.
  void apply_order(Crypto& crypto, const StoredOrder& order, Observer& observer);
  /// Records the ids of a verified order that could not be stored. Returns true if one is new.
  bool add_unstored_ids(const OrderHeader& header, ByteView words);
  /// Forgets those that a stored order now revokes, and those of a closed key.
  void update_unstored_ids();
  /// Forgets the ids that the root has revoked too, and the orders that then have no effect.
  void drop_obsolete_orders();

 private:
  struct UnstoredId {
    NodeId id{};
    std::uint16_t serial = 0;

    bool operator==(const UnstoredId&) const = default;
  };

  template <typename Visitor>
  void visit_orders(OrderKind kind, Visitor visit) const;
  void add_stored_orders(OrderKind kind, std::uint16_t serial, DutyState& key) const;
  /// Closes `key` if a stored evidence exceeds its limit. Until then that evidence has no effect,
  /// as while an order that it has exceeded the limit with is corrupt.
  void apply_evidence(DutyState& key) const;
  /// Summarizes all but the newest key, as they would be after an order.
  DutySummary summarize_retired_keys(Crypto& crypto, const OrderHeader& header,
                                     ByteView words) const;
  /// Returns true if `id` is new.
  bool insert_id(NodeId id);
  bool is_resolved(const UnstoredId& unstored) const;

  OrderStore& store_;
  DutyState state_;
  /// Cached, so that an order of the newest key hashes no other key.
  DutySummary retired_summary_;
  std::uint16_t void_serial_ = 0;
  std::uint16_t loaded_serial_ = 0;  // The highest of the duty orders that were loaded.
  StaticVector<NodeId, kMaxHeldDutyIdCount> ids_;  // Each is in a stored order.
  /// The newest ones. While it is full, the node's lack of a key excludes the others.
  StaticVector<UnstoredId, kMaxDutyIdCount> unstored_ids_;
};

}  // namespace fieldmesh
