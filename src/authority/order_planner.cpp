#include "authority/order_planner.h"

#include "authority/order_compaction.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

/// A revocation carries a pending table of up to this many words. A larger one precedes it.
constexpr std::size_t kMaxCarriedWordCount = 8 * OrderLayout::kChunkWordCount;
/// Up to this many moves need no room for further ids, so that whole pumps can always be moved.
constexpr std::size_t kMaxUnreservedMoveCount = 2 * kMaxPumpCount;
/// Ending this many moves frees room for about 1,500 ids.
constexpr std::size_t kEndedMoveStep = 512;

bool is_plain_rotation(const OrderIntent& intent) {
  return intent.rotation_count && !intent.is_cumulative && intent.revoked_ids.empty();
}

/// True if `intent` may repeat a command whose output had OrderLedger::get_repeated_orders().
bool may_repeat_command(const OrderLedger& ledger, const OrderIntent& intent) {
  const RepeatedOrders& repeated = ledger.get_repeated_orders();
  const AssignmentRecord& record = ledger.get_assignments();
  const bool repeats_table = intent.revoked_ids.empty() && intent.table == record.table &&
                             intent.standbys.value_or(record.standbys) == record.standbys;
  return (repeated.is_from_table && repeats_table) ||
         (repeated.is_from_rotation && is_plain_rotation(intent)) ||
         (repeated.is_from_delegation && intent.delegation) ||
         std::ranges::any_of(intent.revoked_ids,
                             [&](NodeId id) { return repeated.revoked_ids.contains(id); });
}

/// Drafts the orders of one intent, and applies them to the ledger and the node of a plan.
class PlanBuilder {
 public:
  PlanBuilder(OrderPlan& plan, const OrderIntent& intent) : plan_(plan), intent_(intent) {}

  /// Returns false if the node refuses an order.
  Result<bool> add_orders() {
    const AssignmentRecord& record = plan_.ledger.get_assignments();
    RepeatedOrders repeated{
        .has_table = record.is_pending,
        .has_delegation = plan_.ledger.get_duty().is_pending() && !intent_.delegation};
    if (intent_.has_implicit_ids) repeated.order_ids = intent_.revoked_ids;
    for (const LiveOrder& order : plan_.ledger.get_live_orders()) {
      if (order.is_pending) repeated.order_ids.insert(*order.ids.begin());
    }
    const bool needs_table =
        intent_.table || (intent_.is_cumulative && record.version != 0) ||
        (!intent_.is_table_outdated &&
         (record.is_pending || !plan_.node->has_table_version(record.version) ||
          !plan_.ended_move_ids.empty() ||
          intent_.standbys.value_or(record.standbys) != record.standbys));
    if (needs_table) {
      table_ = intent_.table.value_or(record.table);
      for (const NodeId id : plan_.ended_move_ids) table_->erase(id);
    }
    if (intent_.rotation_count)
      FIELDMESH_TRY(plan_.ledger.record_rotation(*intent_.rotation_count));
    has_unsigned_rotation_ = intent_.rotation_count.has_value();
    FIELDMESH_TRY(intent_.is_cumulative ? add_cumulative_orders() : add_requested_order());
    repeated.has_table |= needs_table && !intent_.table;
    if (plan_.ledger.get_duty().is_pending()) add_delegation();
    record_repeated_orders(repeated);
    return is_stored_;
  }

 private:
  /// Keeps those of earlier commands, which the operator may repeat later.
  void record_repeated_orders(const RepeatedOrders& orders) {
    RepeatedOrders record = plan_.ledger.get_repeated_orders();
    record.is_from_rotation = orders.has_orders() && is_plain_rotation(intent_);
    record.is_from_delegation = orders.has_orders() && intent_.delegation;
    if (orders.has_orders()) {
      record.revoked_ids.insert(intent_.revoked_ids.begin(), intent_.revoked_ids.end());
      record.order_ids.insert(orders.order_ids.begin(), orders.order_ids.end());
      record.has_table |= orders.has_table;
      record.has_delegation |= orders.has_delegation;
      record.is_from_table |= intent_.table && intent_.revoked_ids.empty();
    }
    plan_.ledger.set_repeated_orders(std::move(record));
  }

  Result<> add_requested_order() {
    const bool is_table_carried =
        table_ && (intent_.table ||
                   (!intent_.revoked_ids.empty() &&
                    intent_.revoked_ids.size() + count_table_words() <= kMaxCarriedWordCount));
    const auto record_request = [&](OrderLedger& ledger) -> Result<NodeIdSet> {
      if (is_table_carried) return record_table(ledger, intent_.revoked_ids);
      if (intent_.revoked_ids.empty() && (intent_.rotation_count || intent_.delegation)) return {};
      return ledger.record_revocation(intent_.revoked_ids);
    };
    if (std::ranges::any_of(plan_.ledger.get_live_orders(), &LiveOrder::is_pending)) {
      // The other orders of this plan may list some of the pending ones.
      OrderLedger later_ledger = plan_.ledger;
      if (table_ && !is_table_carried) FIELDMESH_TRY(record_table(later_ledger, {}));
      FIELDMESH_TRY(record_request(later_ledger));
      FIELDMESH_TRY(add_pending_orders(later_ledger));
    }
    if (table_ && !is_table_carried) {
      FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, record_table(plan_.ledger, {}));
      FIELDMESH_TRY(add_repeated_order(draft_root_order(ids, plan_.ledger.get_assignments())));
    }
    FIELDMESH_TRY_ASSIGN(const NodeIdSet ids, record_request(plan_.ledger));
    if (is_table_carried) {
      add_order(draft_root_order(ids, plan_.ledger.get_assignments()));
    } else if (!ids.empty() || has_unsigned_rotation_) {
      add_order(draft_root_order(ids));
    }
    if (const auto& request = intent_.delegation) {
      FIELDMESH_TRY(plan_.ledger.record_delegation(request->delegation, request->pump_ids,
                                                   request->void_serial));
      add_delegation();
    }
    return {};
  }

  Result<> add_cumulative_orders() {
    OrderLedger& ledger = plan_.ledger;
    if (table_) FIELDMESH_TRY(record_table(ledger, {}));
    bool is_table_added = !table_;
    if (ledger.get_revoked_ids().size() <= kMaxOrderIdCount) {
      FIELDMESH_TRY(ledger.record_cumulative_order());
      const bool has_table = ledger.fits_in_one_order();
      add_order(draft_root_order(ledger.get_revoked_ids(),
                                 has_table ? ledger.get_assignments() : AssignmentRecord{}));
      is_table_added |= has_table;
    } else {
      const std::vector<LiveOrder> orders = ledger.get_live_orders();
      FIELDMESH_TRY(add_pending_orders(OrderLedger(ledger)));
      for (const LiveOrder& order : orders) {
        if (order.is_pending) continue;
        for (const NodeIdSet& ids : split_order_ids(order.ids)) add_order(draft_root_order(ids));
      }
    }
    const AssignmentRecord& record = ledger.get_assignments();
    if (!is_table_added) add_order(draft_root_order(record.order_ids, record));
    if (ledger.get_duty().get_serial() != 0) add_delegation();
    return {};
  }

  /// Repeats the live orders that are pending in `source`.
  Result<> add_pending_orders(const OrderLedger& source) {
    for (const LiveOrder& order : source.get_live_orders()) {
      if (!order.is_pending) continue;
      plan_.ledger.record_repetition(order.ids);
      FIELDMESH_TRY(add_repeated_order(draft_root_order(order.ids)));
    }
    return {};
  }

  /// Nodes pass on only an order that changes their state, so it raises the rotation count.
  Result<> add_repeated_order(OrderDraft draft) {
    if (!has_unsigned_rotation_)
      FIELDMESH_TRY(plan_.ledger.record_rotation(plan_.ledger.get_rotation_count() + 1));
    add_order(std::move(draft));
    return {};
  }

  void add_delegation() {
    const DutyLedger& duty = plan_.ledger.get_duty();
    add_order(draft_delegation(duty.get_newest(), duty.get_void_serial()));
    plan_.ledger.set_delegation_pending(false);
  }

  void add_order(OrderDraft draft) {
    draft.rotation_count = plan_.ledger.get_rotation_count();
    draft.token_index = plan_.ledger.get_order_token_index();
    has_unsigned_rotation_ = false;
    is_stored_ = is_stored_ && plan_.node->apply_order(draft);
    plan_.orders.push_back({std::move(draft), plan_.node->get_log().get_state().digest});
  }

  Result<NodeIdSet> record_table(OrderLedger& ledger, const NodeIdSet& ids) const {
    return ledger.record_assignments(table_.value_or(AssignmentMap{}), ids, intent_.redundant_ids,
                                     intent_.standbys, /*is_requested=*/intent_.table.has_value());
  }

  std::size_t count_table_words() const {
    const AssignmentRecord& record = plan_.ledger.get_assignments();
    return record.order_ids.size() + encode_table_words(table_.value_or(AssignmentMap{}),
                                                        intent_.standbys.value_or(record.standbys))
                                         .size();
  }

  OrderPlan& plan_;
  const OrderIntent& intent_;
  /// The table that one of the orders must carry.
  std::optional<AssignmentMap> table_;
  bool has_unsigned_rotation_ = false;
  bool is_stored_ = true;
};

std::size_t count_log_bytes(const OrderPlan& plan) {
  return plan.node->count_root_order_bytes() + plan.ledger.get_assignments().retained_bytes +
         plan.ledger.get_duty().count_retired_bytes();
}

bool is_cancellation(const OrderIntent& intent) {
  return intent.delegation && intent.delegation->delegation.id_limit == 0;
}

/// New moves leave room for one full revocation, so that the next one need not end them.
std::size_t count_reserved_bytes(const OrderLedger& ledger, const OrderIntent& intent) {
  const bool adds_moves = intent.table && intent.revoked_ids.empty() &&
                          intent.table->size() > kMaxUnreservedMoveCount &&
                          intent.table->size() > ledger.get_assignments().table.size();
  if (!adds_moves) return 0;
  const std::size_t id_count = kMaxRevokedCount - ledger.get_revoked_ids().size();
  return std::min(id_count, kMaxOrderIdCount) * OrderLedger::kFullStateBytes / kMaxRevokedCount;
}

/// Returns false if nodes lack the room. If `may_exceed_limit`, a log that is already above
/// OrderLedger::kMaxLiveOrderBytes takes what needs no further room of that limit.
Result<bool> build_plan(OrderPlan& plan, const OrderIntent& intent, bool may_exceed_limit) {
  if (!plan.node->has_all_revocations()) return false;
  const std::size_t initial_bytes = count_log_bytes(plan);
  const std::size_t initial_retired_bytes = plan.ledger.get_duty().count_retired_bytes();
  const std::size_t reserved_bytes = count_reserved_bytes(plan.ledger, intent);
  FIELDMESH_TRY_ASSIGN(const bool is_stored, PlanBuilder(plan, intent).add_orders());
  std::size_t log_bytes = count_log_bytes(plan) + reserved_bytes;
  // The rest of a node's log is for a rotation, and for the orders of the key that was in force.
  if (const std::size_t retired_bytes = plan.ledger.get_duty().count_retired_bytes();
      is_cancellation(intent) && retired_bytes > initial_retired_bytes)
    log_bytes -= retired_bytes - initial_retired_bytes;
  const bool needs_room = !intent.revoked_ids.empty() || intent.table ||
                          (intent.delegation && !is_cancellation(intent));
  return is_stored && (log_bytes <= OrderLedger::kMaxLiveOrderBytes ||
                       (may_exceed_limit && (log_bytes <= initial_bytes || !needs_room)));
}

Result<OrderPlan> make_full_log_error(const OrderLedger& ledger, const OrderIntent& intent) {
  const DutyLedger& duty = ledger.get_duty();
  std::vector<std::string> remedies;
  const std::size_t move_count = intent.table.value_or(ledger.get_assignments().table).size();
  if (move_count > kMaxUnreservedMoveCount)
    remedies.emplace_back("move whole pumps, or move some controllers back");
  if (intent.delegation ? duty.get_serial() != 0 : duty.count_retired_bytes() != 0) {
    remedies.push_back(
        fmt::format("check that `fieldmesh lockout` says Yes or Up to date, and {} --void {}",
                    intent.delegation ? "add" : "run `fieldmesh authority cancel-duty-key` with",
                    duty.get_serial()));
  }
  return make_input_error(
      "nodes have no room for the order: with {} revoked ids, {} moves and {} duty key(s), the "
      "orders would take over {} bytes on each node{}{}",
      ledger.get_revoked_ids().size(), move_count, duty.get_records().size(),
      OrderLedger::kMaxLiveOrderBytes, remedies.empty() ? "" : "; ", fmt::join(remedies, "; or "));
}

}  // namespace

NodeIdSet OrderPlan::list_ids() const {
  NodeIdSet ids;
  for (const PlannedOrder& order : orders)
    ids.insert(order.draft.ids.begin(), order.draft.ids.end());
  return ids;
}

bool OrderPlan::has_table() const {
  return std::ranges::any_of(
      orders, [](const PlannedOrder& order) { return order.draft.table_version != 0; });
}

Result<OrderPlan> plan_orders(const OrderLedger& ledger, const OrderIntent& intent,
                              std::unique_ptr<NodeModel> node) {
  OrderLedger compacted_ledger = ledger;
  if (may_repeat_command(ledger, intent)) compacted_ledger.requeue_repeated_orders();
  OrderPlan plan{.ledger = compacted_ledger,
                 .node = node ? std::move(node) : std::make_unique<NodeModel>(ledger)};
  const bool is_table_stored = plan.node->has_table_version(ledger.get_assignments().version);
  FIELDMESH_TRY_ASSIGN(bool has_room,
                       build_plan(plan, intent, /*may_exceed_limit=*/is_table_stored));
  if (has_room) return plan;

  const bool may_end_moves = intent.delegation
                                 ? is_cancellation(intent)
                                 : !intent.revoked_ids.empty() || intent.rotation_count;
  const std::size_t max_ended_count = may_end_moves ? intent.endable_ids.size() : 0;
  if (!is_table_stored) compacted_ledger.record_pending_table();
  for (std::size_t ended_count = 0; !has_room;) {
    if (!compacted_ledger.merge_smallest_orders()) {
      if (ended_count == max_ended_count) return make_full_log_error(ledger, intent);
      ended_count = std::min(ended_count + kEndedMoveStep, max_ended_count);
    }
    const auto ended_ids = std::span(intent.endable_ids).first(ended_count);
    plan = {.ledger = compacted_ledger,
            .node = std::make_unique<NodeModel>(compacted_ledger),
            .ended_move_ids = {ended_ids.begin(), ended_ids.end()}};
    FIELDMESH_TRY_ASSIGN(has_room, build_plan(plan, intent, /*may_exceed_limit=*/false));
  }
  return plan;
}

}  // namespace fieldmesh
