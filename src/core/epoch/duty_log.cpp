#include "core/epoch/duty_log.h"

#include "core/wire/codec.h"

namespace fieldmesh {

template <typename Visitor>
void DutyLog::visit_orders(OrderKind kind, Visitor visit) const {
  for (std::size_t order_index = store_.get_order_count(); order_index-- > 0;) {
    if (store_.get_order_kind(order_index) == kind)
      visit(store_.get_order(order_index), order_index);
  }
}

void DutyLog::add_stored_ids(DutyState& state) const {
  visit_orders(OrderKind::kDuty, [&state](const StoredOrder& order, std::size_t) {
    state.add_order(order.get_header(), order.read_duty_words());
  });
}

DutyState DutyLog::preview_state(const OrderHeader& header, ByteView words) const {
  DutyState next = state_;
  next.add_order(header, words);
  // The store has orders of that serial if an earlier copy of the delegation was corrupt.
  if (next.get_serial() != state_.get_serial()) add_stored_ids(next);
  return next;
}

std::optional<OrderError> DutyLog::find_refusal(const OrderHead& head) const {
  if (!state_.is_in_force(head.duty_serial)) return OrderError::kDutyKeyNotInForce;
  bool is_delegated = false;
  visit_orders(OrderKind::kDelegation, [&](const StoredOrder& order, std::size_t) {
    is_delegated |= order.get_header().duty_serial == head.duty_serial &&
                    are_ids_delegated(order, head.duty_words);
  });
  return is_delegated ? std::nullopt : std::optional(OrderError::kIdNotDelegated);
}

bool DutyLog::proves_new_state(const OrderHead& head) const {
  DutyState next = state_;
  if (!next.add_order(head, head.duty_words)) return false;
  // Evidence waits for the orders that its sender has applied, so that both refuse the same ids.
  return head.kind != OrderKind::kDuty ||
         ((!head.is_evidence || next.is_closed()) && !find_refusal(head));
}

void DutyLog::load_orders() {
  state_ = {};
  visit_orders(OrderKind::kDelegation, [this](const StoredOrder& order, std::size_t) {
    state_.add_order(order.get_header(), order.read_duty_words());
  });
  add_stored_ids(state_);
  for (const NodeId id : state_.get_ids()) insert_id(id);
  visit_orders(OrderKind::kDuty, [this](const StoredOrder& order, std::size_t) {
    exclude_ids(order);
    loaded_serial_ = std::max(loaded_serial_, order.get_header().duty_serial);
  });
}

void DutyLog::apply_order(const StoredOrder& order, Observer& observer) {
  if (order.get_header().kind == OrderKind::kRoot) return;
  state_ = preview_state(order.get_header(), order.read_duty_words());
  for (const NodeId id : state_.get_ids()) {
    if (insert_id(id)) observer.on_revocation(id);
  }
}

void DutyLog::exclude_ids(const StoredOrder& order) {
  if (order.get_header().kind != OrderKind::kDuty || order.get_header().is_evidence) return;
  const DutyWords ids = order.read_duty_words();
  for (Reader reader(ids); reader.get_remaining_size() != 0;) insert_id(reader.read_node_id());
}

bool DutyLog::insert_id(NodeId id) {
  if (ids_.full() || contains_id(id) || store_.contains_id(id)) return false;
  ids_.insert_sorted(id);
  return true;
}

void DutyLog::drop_obsolete_orders() {
  for (NodeId* id = ids_.begin(); id != ids_.end();)
    id = store_.contains_id(*id) ? ids_.erase(id) : id + 1;
  visit_orders(OrderKind::kDuty, [this](const StoredOrder& order, std::size_t order_index) {
    // A corrupt order may only seem obsolete.
    if (order.get_header().duty_serial >= state_.get_serial() || !order.is_intact()) return;
    const DutyWords ids = order.get_header().is_evidence ? DutyWords{} : order.read_duty_words();
    for (Reader reader(ids); reader.get_remaining_size() != 0;) {
      if (!store_.contains_id(reader.read_node_id())) return;
    }
    store_.drop_order(order_index);
  });
}

}  // namespace fieldmesh
