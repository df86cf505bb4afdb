#include "core/epoch/duty_log.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Calls `visit` with each id that the order revokes, if it is a duty order. Evidence revokes none.
template <typename Visitor>
void visit_duty_ids(const OrderHeader& header, ByteView words, Visitor visit) {
  if (header.kind != OrderKind::kDuty || header.is_evidence) return;
  for (Reader reader(words); reader.get_remaining_size() != 0;) visit(reader.read_node_id());
}

}  // namespace

template <typename Visitor>
void DutyLog::visit_orders(OrderKind kind, Visitor visit) const {
  for (std::size_t order_index = store_.get_order_count(); order_index-- > 0;) {
    if (store_.get_order_kind(order_index) == kind)
      visit(store_.get_order(order_index), order_index);
  }
}

void DutyLog::add_stored_orders(OrderKind kind, std::uint16_t serial, DutyState& key) const {
  visit_orders(kind, [&](const StoredOrder& order, std::size_t) {
    if (order.get_header().duty_serial == serial && !order.get_header().is_evidence)
      key.add_order(order.get_header(), order.read_duty_words());
  });
  if (kind == OrderKind::kDuty) apply_evidence(key);
}

void DutyLog::apply_evidence(DutyState& key) const {
  visit_orders(OrderKind::kDuty, [&](const StoredOrder& order, std::size_t) {
    if (!order.get_header().is_evidence) return;
    DutyState next = key;
    next.add_order(order.get_header(), order.read_duty_words());
    if (next.is_closed()) key.close_key();
  });
}

DutyState DutyLog::read_key(std::uint16_t serial) const {
  if (serial == state_.get_serial()) return state_;
  DutyState key;
  if (serial <= void_serial_ || serial > state_.get_serial()) return key;
  add_stored_orders(OrderKind::kDelegation, serial, key);
  add_stored_orders(OrderKind::kDuty, serial, key);
  return key;
}

bool DutyLog::is_missing_delegation(const OrderHeader& header) const {
  return header.kind == OrderKind::kDelegation && header.duty_serial > void_serial_ &&
         read_key(header.duty_serial).get_serial() == 0;
}

DutyState DutyLog::preview_key(const OrderHeader& header, ByteView words) const {
  DutyState key = read_key(header.duty_serial);
  if (header.duty_serial <= void_serial_) return key;
  key.add_order(header, words);
  // The store has orders of that serial if an earlier copy of the delegation was corrupt.
  if (header.kind == OrderKind::kDelegation)
    add_stored_orders(OrderKind::kDuty, header.duty_serial, key);
  if (header.kind == OrderKind::kDuty) apply_evidence(key);
  return key;
}

bool DutyLog::exceeds_limit(const OrderHeader& header, ByteView words) const {
  DutyState key = read_key(header.duty_serial);
  key.add_order(header, words);
  return key.is_closed();
}

bool DutyLog::has_capacity_for(const StoredOrder& order) const {
  std::size_t id_count = ids_.size();
  visit_duty_ids(order.get_header(), order.read_duty_words(), [&](NodeId id) {
    if (!contains_id(id) && !store_.contains_id(id)) ++id_count;
  });
  return id_count <= ids_.capacity();
}

DutySummary DutyLog::summarize_retired_keys(Crypto& crypto, const OrderHeader& header,
                                            ByteView words) const {
  const std::uint16_t newest_serial =
      std::max(state_.get_serial(),
               header.kind == OrderKind::kDelegation ? header.duty_serial : void_serial_);
  std::uint16_t serial = std::max(void_serial_, parse_void_serial(header, words));
  DutySummary summary = start_duty_summary(serial, newest_serial);
  while (++serial < newest_serial) {
    (serial == header.duty_serial ? preview_key(header, words) : read_key(serial))
        .add_to_summary(crypto, newest_serial, summary);
  }
  return summary;
}

DutySummary DutyLog::compute_summary(Crypto& crypto) const {
  DutySummary summary = retired_summary_;
  state_.add_to_summary(crypto, state_.get_serial(), summary);
  return summary;
}

DutySummary DutyLog::preview_summary(Crypto& crypto, const OrderHeader& header,
                                     ByteView words) const {
  const bool is_delegation = header.kind == OrderKind::kDelegation;
  DutySummary summary = is_delegation || is_late_order(header)
                            ? summarize_retired_keys(crypto, header, words)
                            : retired_summary_;
  const bool is_newest = header.duty_serial == state_.get_serial() ||
                         (is_delegation && header.duty_serial > state_.get_serial());
  const DutyState newest = is_newest ? preview_key(header, words) : state_;
  newest.add_to_summary(crypto, newest.get_serial(), summary);
  return summary;
}

std::optional<OrderError> DutyLog::find_refusal(const OrderHead& head) const {
  if (!read_key(head.duty_serial).is_open()) return OrderError::kDutyKeyNotInForce;
  bool is_delegated = false;
  visit_orders(OrderKind::kDelegation, [&](const StoredOrder& order, std::size_t) {
    is_delegated |= order.get_header().duty_serial == head.duty_serial &&
                    are_ids_delegated(order, head.duty_words);
  });
  return is_delegated ? std::nullopt : std::optional(OrderError::kIdNotDelegated);
}

bool DutyLog::proves_new_state(const OrderHead& head) const {
  if (head.duty_serial <= void_serial_) return false;
  DutyState key = read_key(head.duty_serial);
  if (!key.add_order(head, head.duty_words))
    return parse_void_serial(head, head.duty_words) > void_serial_;
  // Evidence waits for the orders that its sender has applied, so that both refuse the same ids.
  return head.kind != OrderKind::kDuty ||
         ((!head.is_evidence || key.is_closed()) && !find_refusal(head));
}

void DutyLog::load_orders(Crypto& crypto) {
  state_ = {};
  void_serial_ = 0;
  visit_orders(OrderKind::kDelegation, [this](const StoredOrder& order, std::size_t) {
    const DutyWords words = order.read_duty_words();
    state_.add_order(order.get_header(), words);
    void_serial_ = std::max(void_serial_, parse_void_serial(order.get_header(), words));
  });
  add_stored_orders(OrderKind::kDuty, state_.get_serial(), state_);
  retired_summary_ = summarize_retired_keys(crypto, {}, {});
  for (std::uint16_t serial = state_.get_serial(); serial > void_serial_; --serial) {
    const DutyState key = read_key(serial);
    for (const NodeId id : key.get_ids()) insert_id(id);
  }
  visit_orders(OrderKind::kDuty, [this](const StoredOrder& order, std::size_t) {
    visit_duty_ids(order.get_header(), order.read_duty_words(),
                   [this](NodeId id) { insert_id(id); });
    loaded_serial_ = std::max(loaded_serial_, order.get_header().duty_serial);
  });
}

void DutyLog::apply_order(Crypto& crypto, const StoredOrder& order, Observer& observer) {
  const OrderHeader& header = order.get_header();
  if (header.kind == OrderKind::kRoot) return;
  const DutyWords words = order.read_duty_words();
  if (header.kind == OrderKind::kDelegation || is_late_order(header))
    retired_summary_ = summarize_retired_keys(crypto, header, words);
  const DutyState key = preview_key(header, words);
  if (key.get_serial() >= state_.get_serial()) state_ = key;
  void_serial_ = std::max(void_serial_, parse_void_serial(header, words));
  const auto add_id = [&](NodeId id) {
    if (insert_id(id)) observer.on_revocation(id);
  };
  for (const NodeId id : key.get_ids()) add_id(id);
  visit_duty_ids(header, words, add_id);  // The key may have become void since the verification.
}

bool DutyLog::has_unstored_id(const OrderHeader& header, ByteView words) const {
  bool has_id = false;
  visit_duty_ids(header, words, [&](NodeId id) {
    has_id |= std::ranges::count(unstored_ids_, UnstoredId{id, header.duty_serial}) != 0;
  });
  return has_id;
}

bool DutyLog::is_awaiting_order() const {
  return std::ranges::any_of(
      unstored_ids_, [this](const UnstoredId& unstored) { return unstored.serial > void_serial_; });
}

bool DutyLog::add_unstored_ids(const OrderHeader& header, ByteView words) {
  bool has_new_id = false;
  visit_duty_ids(header, words, [&](NodeId id) {
    const UnstoredId unstored{id, header.duty_serial};
    if (is_resolved(unstored) || std::ranges::count(unstored_ids_, unstored) != 0) return;
    unstored_ids_.push_back_evicting(unstored);
    has_new_id = true;
  });
  return has_new_id;
}

void DutyLog::update_unstored_ids() {
  for (UnstoredId* unstored = unstored_ids_.begin(); unstored != unstored_ids_.end();)
    unstored = is_resolved(*unstored) ? unstored_ids_.erase(unstored) : unstored + 1;
}

bool DutyLog::is_resolved(const UnstoredId& unstored) const {
  if (store_.contains_id(unstored.id)) return true;
  if (unstored.serial <= void_serial_) return contains_id(unstored.id);
  const DutyState key = read_key(unstored.serial);
  return key.is_closed() || std::ranges::binary_search(key.get_ids(), unstored.id);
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
    if (order.get_header().duty_serial > void_serial_ || !order.is_intact()) return;
    const DutyWords ids = order.get_header().is_evidence ? DutyWords{} : order.read_duty_words();
    for (Reader reader(ids); reader.get_remaining_size() != 0;) {
      if (!store_.contains_id(reader.read_node_id())) return;
    }
    store_.drop_order(order_index);
  });
}

}  // namespace fieldmesh
