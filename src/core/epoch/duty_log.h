// What the delegations and the duty orders of an OrderStore mean: their DutyState, and the ids that
// the node refuses because of them.
//
// Those are the ids of the state, and all that were in it before its key was closed or replaced.
// The state's digest does not cover the latter, so other nodes of that state may lack them.
#pragma once

#include "core/epoch/duty_state.h"
#include "core/epoch/order_store.h"
#include "core/observer.h"

namespace fieldmesh {

class DutyLog {
 public:
  explicit DutyLog(OrderStore& store) : store_(store) {}

  const DutyState& get_state() const { return state_; }
  /// The ids that only duty keys have revoked, ascending.
  std::span<const NodeId> get_ids() const { return ids_; }
  bool contains_id(NodeId id) const {
    return !ids_.empty() && std::ranges::binary_search(ids_, id);
  }
  /// True if `id` is in get_ids(), but not in the state.
  bool is_local_id(NodeId id) const {
    return contains_id(id) && !std::ranges::binary_search(state_.get_ids(), id);
  }

  /// True if a stored duty order proves that its delegation is corrupt.
  bool has_lost_delegation() const { return loaded_serial_ > state_.get_serial(); }

  /// Returns the state that an order would produce. `words` are its OrderHead::duty_words.
  DutyState preview_state(const OrderHeader& header, ByteView words) const;
  /// Returns why the key in force may not sign the duty order `head`, whatever its limit.
  std::optional<OrderError> find_refusal(const OrderHead& head) const;
  /// True if `head`, if genuine, is acceptable and changes the state.
  bool proves_new_state(const OrderHead& head) const;
  bool has_capacity_for(const OrderHeader& header) const {
    return header.kind != OrderKind::kDuty || header.is_evidence ||
           ids_.size() + header.duty_word_count <= ids_.capacity();
  }

  /// Recomputes the state after the store has loaded its orders. It keeps every id.
  void load_orders();
  /// Adds a verified order, and reports its new ids to `observer`.
  void apply_order(const StoredOrder& order, Observer& observer);
  /// Adds only the ids of a verified order that could not be stored.
  void exclude_ids(const StoredOrder& order);
  /// Forgets the ids that the root has revoked too, and the orders that then have no effect.
  void drop_obsolete_orders();

 private:
  template <typename Visitor>
  void visit_orders(OrderKind kind, Visitor visit) const;
  void add_stored_ids(DutyState& state) const;
  /// Returns true if `id` is new.
  bool insert_id(NodeId id);

  OrderStore& store_;
  DutyState state_;
  std::uint16_t loaded_serial_ = 0;  // The highest of the duty orders that were loaded.
  StaticVector<NodeId, kMaxHeldDutyIdCount> ids_;
};

}  // namespace fieldmesh
