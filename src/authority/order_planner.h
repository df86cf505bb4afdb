// Turns what the operator asks for into orders that nodes can store.
//
// A node that has every submitted order, and then receives those of a plan in sequence, stores each
// of them and ends in the state of the plan's ledger. So a plan first repeats what the nodes may
// lack after a withdrawal, or after the loss of the output that the intent may repeat. If the
// NodeModel has no room, it compacts the log, then ends moves for a revocation or a rotation, and
// otherwise fails.
#pragma once

#include "authority/node_model.h"

namespace fieldmesh {

struct DelegationRequest {
  /// Empty in a cancellation.
  Delegation delegation;
  NodeIdSet pump_ids;
  /// The keys up to this serial become void.
  std::uint16_t void_serial = 0;
};

/// What the operator asks for.
struct OrderIntent {
  NodeIdSet revoked_ids;
  std::optional<AssignmentMap> table;
  /// As in AssignmentHistory::record_table().
  NodeIdSet redundant_ids;
  /// If empty, those of the last table stay.
  std::optional<StandbyMap> standbys;
  /// Must exceed the current count.
  std::optional<std::uint32_t> rotation_count;
  /// Requires `rotation_count`. Repeats every revoked id, the table and the last delegation.
  bool is_cumulative = false;
  /// Its order is the last.
  std::optional<DelegationRequest> delegation;
  /// The ids whose moves may end if there is no other way to make room, in that sequence.
  std::vector<NodeId> endable_ids;
  /// The nodes may have a newer table than the ledger, so the plan adds none of its own accord.
  bool is_table_outdated = false;
  /// A repetition of the command would not have `revoked_ids`, because the ledger revokes them
  /// then.
  bool has_implicit_ids = false;
};

struct PlannedOrder {
  OrderDraft draft;
  /// Of a node that has this order and all earlier ones.
  StateDigest state_digest{};
};

struct OrderPlan {
  /// Not empty.
  std::vector<PlannedOrder> orders;
  OrderLedger ledger;
  /// It has applied `orders`.
  std::unique_ptr<NodeModel> node;
  /// Those of OrderIntent::endable_ids whose moves the orders end.
  std::vector<NodeId> ended_move_ids;

  NodeIdSet list_ids() const;
  bool has_table() const;
};

/// `node` is empty, or the model of `ledger`, which saves building it.
[[nodiscard]] Result<OrderPlan> plan_orders(const OrderLedger& ledger, const OrderIntent& intent,
                                            std::unique_ptr<NodeModel> node = {});

}  // namespace fieldmesh
