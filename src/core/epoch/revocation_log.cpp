#include "core/epoch/revocation_log.h"

#include <utility>

#include "core/epoch/id_reader.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// Bounds the flash wear from replays of old multi-chunk orders, per state and boot.
constexpr unsigned kMaxSpeculativeWriteCount = 2;

/// Adds to `state` an order with `header` and `new_id_count` ids that `state` lacks.
void add_order_counts(RevocationState& state, const OrderHeader& header,
                      std::uint32_t new_id_count) {
  state.revoked_count += new_id_count;
  state.rotation_count = std::max(state.rotation_count, header.rotation_count);
  state.assignments.add_table(header.table_id);
  state.epoch = Epoch{state.revoked_count + state.rotation_count +
                      state.assignments.get_epoch_increment() + state.duty.epoch_increment};
}

template <typename Visitor>
void visit_stored_ids(const OrderStore& store, Visitor visit) {
  visit_stored_blocks(store, nullptr, {}, [&](const IdBlock& block) {
    for (const EncodedId& id : block) visit(decode_id(id));
  });
}

/// Not inlined, so that the second filter is on the stack only during this call.
[[gnu::noinline]] bool is_filter_of_known_ids(const BloomFilter& filter, const OrderStore& store,
                                              const LostIdTracker& tracker) {
  BloomFilter known_ids;
  const auto insert_id = [&](NodeId id) { known_ids.insert_id(id); };
  visit_stored_ids(store, insert_id);
  tracker.visit_identified_ids(insert_id);
  return known_ids == filter;
}

}  // namespace

RevocationLog::RevocationLog(Flash& flash, Crypto& crypto, const RootPublicKey& root_key,
                             Observer& observer, const StateFloor& floor, StateSearch* state_search)
    : flash_(flash),
      crypto_(crypto),
      root_key_(root_key),
      observer_(observer),
      store_(flash, indexed_ids_),
      hasher_(crypto, store_, observer),
      tracker_(store_),
      floor_(floor),
      state_search_(state_search) {
  refresh_state();
  is_flash_outdated_ = state_.epoch < floor.epoch;
}

void RevocationLog::raise_floor(const StateFloor& floor, const IdChecksum& id_checksum) {
  if (floor.digest != state_.digest) tracker_.await_checksum(id_checksum);
  if (floor.epoch >= floor_.epoch) is_flash_outdated_ = false;
  floor_.raise_to(floor);
  update_lost_orders();
}

void RevocationLog::await_state(const RevocationState& state) {
  if (state.digest == state_.digest) return;
  awaited_state_ = state;
  if (is_searching() && state_search_->has_passed_state(make_query(state_.rotation_count)))
    awaited_state_.reset();
  update_lost_orders();
}

void RevocationLog::abandon_corrupt_orders(NodeId witness) {
  if (state_.epoch < floor_.epoch || summary_.get_count(witness) < floor_.get_count(witness) ||
      tracker_.has_awaited_sum(witness) || may_have_lost_id(witness))
    return;
  // Abandoning an order that the wide checksum does not cover would delete the last record of it.
  if (awaited_state_ || !tracker_.has_wide_sums_of_lost_ids() ||
      (!has_awaited_ids() && summary_.id_counts != floor_.id_counts))
    return;
  tracker_.await_checksum({});
  floor_ = summary_;
  is_loss_abandoned_ = true;
  update_lost_orders();
}

void RevocationLog::await_ids(const WideIdChecksum& checksum, bool is_abandoned) {
  has_lost_ids_ |= has_awaited_ids();  // `checksum` may lack an identified id.
  tracker_.await_wide_checksum(checksum);
  is_loss_abandoned_ = is_abandoned;
  update_lost_orders();
}

bool RevocationLog::may_have_lost_id(NodeId id) const {
  return (has_lost_ids_ && filter_.may_contain_id(id)) || tracker_.is_in_ambiguous_bucket(id) ||
         tracker_.is_lost_id(id);
}

void RevocationLog::update_lost_orders() {
  tracker_.update_sums();
  duty_log_.update_unstored_ids();
  tracker_.visit_identified_ids([this](NodeId id) { filter_.insert_id(id); });
  if (has_lost_ids_) has_lost_ids_ = !is_filter_of_known_ids(filter_, store_, tracker_);
  if ((awaited_state_ && awaited_state_->digest == state_.digest) ||
      (is_searching() && state_search_->includes_state(make_query(state_.rotation_count))))
    awaited_state_.reset();
  const bool is_below = tracker_.has_awaited_sums() || awaited_state_ ||
                        duty_log_.has_lost_delegation() || duty_log_.is_awaiting_order() ||
                        ((has_lost_ids_ || has_awaited_ids()) && !is_loss_abandoned_) ||
                        !floor_.is_reached_by(summary_) || !has_stored_all(unstored_);
  if (std::exchange(has_lost_orders_, is_below) != is_below) ++revision_;
}

bool RevocationLog::is_revoked(NodeId id) const {
  return is_stored_id(id) || duty_log_.contains_id(id) || is_unstored_id(id);
}

bool RevocationLog::is_stored_id(NodeId id) const {
  return (IdBitmap::can_hold_id(id) || filter_.may_contain_id(id)) && store_.contains_id(id);
}

std::optional<NodeId> RevocationLog::find_next_revoked(NodeId after) const {
  const std::optional<NodeId> next = find_next_stored_id(after);
  const std::span<const NodeId> duty_ids = duty_log_.get_ids();
  const auto duty_id = std::ranges::upper_bound(duty_ids, after);
  return duty_id == duty_ids.end() ? next : std::min(*duty_id, next.value_or(*duty_id));
}

std::optional<NodeId> RevocationLog::find_next_stored_id(NodeId after) const {
  std::optional<NodeId> next;
  indexed_ids_.visit_ids(after, [&next](NodeId id) {
    next = id;
    return false;
  });
  if (next) return next;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    if (!store_.has_unindexed_ids(order_index)) continue;
    const StoredOrder order = store_.get_order(order_index);
    const std::size_t id_index = order.find_upper_bound(encode_node_id(after));
    if (id_index == order.get_id_count()) continue;
    const NodeId id = decode_id(order.read_id(id_index));
    next = std::min(id, next.value_or(id));
  }
  return next;
}

std::optional<StoredOrder> RevocationLog::find_assignment_order() const {
  const AssignmentTableId table_id = state_.assignments.get_table_in_force();
  if (table_id.version == 0) return std::nullopt;
  for (std::size_t order_index = get_order_count(); order_index-- > 0;) {
    const StoredOrder order = store_.get_order(order_index);
    if (order.get_table_id() == table_id) return order;
  }
  return std::nullopt;
}

NodeId RevocationLog::resolve_pump(NodeId controller, NodeId provisioned_pump) const {
  const std::optional<StoredOrder> order = find_assignment_order();
  if (!order) return provisioned_pump;
  return follow_assignments(controller, provisioned_pump,
                            [&](NodeId id) { return order->find_assignment(id); });
}

bool RevocationLog::may_have_missed_move(AssignmentTableId previous, NodeId controller,
                                         NodeId provisioned_pump) const {
  if (!state_.assignments.get_table_in_force().may_skip_table(previous)) return false;
  const std::optional<StoredOrder> order = find_assignment_order();
  return !order || order->may_have_moved_since(previous.version, controller, provisioned_pump);
}

/// Calls `visit` with each id of `order` that is not stored. Not inlined, so that its buffers leave
/// the stack before the caller hashes a state.
template <typename Visitor>
[[gnu::noinline]] void RevocationLog::visit_new_ids(const StoredOrder& order, Visitor visit) const {
  IdReader reader(order);
  // Merging with the stored ids is faster than searching for each, unless the order has few.
  const bool is_searched = order.get_chunk_count() == 1;
  for (; reader.has_id() && (is_searched || reader.peek_id() <= kLastIndexedId); reader.skip_id()) {
    const NodeId id = decode_id(reader.peek_id());
    if (!is_stored_id(id)) visit(id);
  }
  if (!reader.has_id()) return;
  visit_stored_blocks(store_, nullptr, kLastIndexedId, [&](const IdBlock& known_ids) {
    for (; reader.has_id(); reader.skip_id()) {
      const EncodedId& id = reader.peek_id();
      if (known_ids.full() && id > known_ids[known_ids.size() - 1]) return;
      if (!std::ranges::binary_search(known_ids, id)) visit(decode_id(id));
    }
  });
}

RevocationState RevocationLog::count_state(const StoredOrder& order) const {
  std::uint32_t new_id_count = 0;
  visit_new_ids(order, [&new_id_count](NodeId) { ++new_id_count; });
  RevocationState state = state_;
  state.digest = {};
  state.duty = preview_duty_summary(order.get_header(), order.read_duty_words());
  add_order_counts(state, order.get_header(), new_id_count);
  return state;
}

DutySummary RevocationLog::preview_duty_summary(const OrderHeader& header,
                                                ByteView duty_words) const {
  if (header.kind == OrderKind::kRoot) return state_.duty;
  return duty_log_.preview_summary(crypto_, header, duty_words);
}

/// Not inlined, so that the key's state is not on the stack during the signature check.
[[gnu::noinline]] RootPublicKey RevocationLog::read_signer_key(const OrderHeader& header) const {
  if (header.kind != OrderKind::kDuty) return root_key_;
  return duty_log_.read_key(header.duty_serial).get_delegation().public_key;
}

bool RevocationLog::would_close_duty_key(const OrderHead& head) const {
  return head.kind == OrderKind::kDuty && duty_log_.exceeds_limit(head, head.duty_words);
}

Epoch RevocationLog::preview_epoch(const OrderHead& head) const {
  assert(head.chunk_count == 1);
  return count_state({head, head.bytes}).epoch;
}

RevocationState RevocationLog::preview_state(const OrderHead& head) const {
  assert(head.chunk_count == 1);
  const StoredOrder order(head, head.bytes);
  RevocationState state = count_state(order);
  state.digest = hasher_.compute_digest(state, &order);
  return state;
}

StateDigest RevocationLog::compute_empty_digest() const {
  return take_prefix<StateDigest>(extend_digest(crypto_, {}, 0, {}));
}

RevocationLog::Result RevocationLog::add_order(ByteView order) {
  auto head = parse_order(order);
  if (!head) return tl::unexpected(head.error());
  if (head->kind == OrderKind::kDuty) {
    // The order was acceptable when the flash refused it.
    if (duty_log_.has_unstored_id(*head, head->duty_words) && head->chunk_count == 1)
      return add_head(*head);
    if (duty_log_.is_late_order(*head)) return tl::unexpected(OrderError::kDutyKeyNotInForce);
    if (const auto refusal = duty_log_.find_refusal(*head)) return tl::unexpected(*refusal);
  }
  head = verify_order(crypto_, read_signer_key(*head), order);
  if (!head) return tl::unexpected(head.error());
  if (head->is_evidence || would_close_duty_key(*head))
    return tl::unexpected(OrderError::kDutyLimitExceeded);
  return add_verified_order(*head, order);
}

RevocationLog::Result RevocationLog::add_refused_order(ByteView order) {
  const OrderHead head = *parse_order(order);
  if (would_close_duty_key(head)) return add_evidence(head);
  if (head.is_evidence) return OrderOutcome::kRedundant;
  return add_verified_order(head, order);
}

RevocationLog::Result RevocationLog::add_head(const OrderHead& head) {
  // A retired key's state is read from flash.
  if (duty_log_.is_late_order(head)) drop_corrupt_orders();
  if (is_known_redundant(head)) return OrderOutcome::kRedundant;
  if (is_known_oversized(head)) return tl::unexpected(OrderError::kLimitExceeded);
  if (!verify_order_head(crypto_, read_signer_key(head), head)) {
    return tl::unexpected(OrderError::kBadSignature);
  }
  if (would_close_duty_key(head)) return add_evidence(head);
  if (head.chunk_count == 1) return add_verified_order(head, head.bytes);
  store_.abandon_order();
  const bool is_written = should_write_order(head);
  const bool has_failed = is_written && (!begin_order(head) || !store_.append_chunk(head.bytes));
  RevocationState next = state_;
  next.duty = preview_duty_summary(head, head.duty_words);
  add_order_counts(next, head, 0);
  const StateFloor floor{
      .epoch = next.epoch, .rotation_count = next.rotation_count, .id_counts = summary_.id_counts};
  partial_order_ = PartialOrder{head.id,          ChunkVerifier(head),
                                head.chunk_count, is_written && !has_failed,
                                has_failed,       {floor}};
  collect_new_ids(head.ids, partial_order_->unstored);
  return OrderOutcome::kIncomplete;
}

/// Not inlined, so that the copy of the head is on the stack only during this call.
[[gnu::noinline]] RevocationLog::Result RevocationLog::add_evidence(const OrderHead& head) {
  const OrderChunk bytes = mark_as_evidence(head);
  return add_verified_order(*parse_order_head(bytes), bytes);
}

RevocationLog::Result RevocationLog::add_chunk(ByteView chunk) {
  if (!partial_order_) return tl::unexpected(OrderError::kUnexpectedChunk);
  const auto verified = partial_order_->verifier.verify_chunk(crypto_, chunk);
  if (!verified) return tl::unexpected(verified.error());
  const ByteView ids = view_id_bytes(*verified);
  collect_new_ids(ids, partial_order_->unstored);
  const Result result =
      partial_order_->is_written ? store_verified_chunk(chunk) : search_verified_ids(ids);
  if (result != OrderOutcome::kIncomplete) {
    if (result == OrderOutcome::kRedundant) last_redundant_order_ = partial_order_->id;
    if (result == tl::unexpected(OrderError::kLimitExceeded))
      oversized_orders_.push_back_evicting(Reader(partial_order_->id).read_u32());
    partial_order_.reset();
    store_.abandon_order();
  }
  return result;
}

bool RevocationLog::is_genuine_last_chunk(ByteView chunk) const {
  return is_expecting_last_chunk() && partial_order_->is_written &&
         ChunkVerifier(partial_order_->verifier).verify_chunk(crypto_, chunk).has_value();
}

std::optional<ExpectedChunk> RevocationLog::get_expected_chunk() const {
  if (!partial_order_) return std::nullopt;
  return ExpectedChunk{partial_order_->id, partial_order_->verifier.get_next_index()};
}

bool RevocationLog::is_expecting_last_chunk() const {
  return partial_order_ &&
         partial_order_->verifier.get_next_index() + 1 == partial_order_->chunk_count;
}

std::size_t RevocationLog::get_readable_order_count() const {
  return get_order_count() + (partial_order_ && partial_order_->is_written ? 1 : 0);
}

std::optional<std::size_t> RevocationLog::find_readable_order(const OrderId& id) const {
  if (partial_order_ && partial_order_->is_written && partial_order_->id == id)
    return get_order_count();
  return find_order(id);
}

OrderId RevocationLog::get_order_id(std::size_t order_index, std::uint8_t salt) const {
  if (order_index == get_order_count()) return partial_order_->id;
  return store_.get_order(order_index).read_order_id(salt);
}

std::optional<std::size_t> RevocationLog::find_order(const OrderId& id) const {
  return store_.find_order(id);
}

std::optional<OrderChunk> RevocationLog::read_chunk(std::size_t order_index,
                                                    std::size_t chunk_index) const {
  if (order_index < get_order_count()) return store_.get_order(order_index).read_chunk(chunk_index);
  if (chunk_index >= partial_order_->verifier.get_next_index()) return std::nullopt;
  return store_.view_new_order({}).read_chunk(chunk_index);
}

void RevocationLog::drop_corrupt_orders() {
  store_.drop_corrupt_orders();
  refresh_state();
}

bool RevocationLog::step_maintenance() {
  const bool has_progressed = store_.step_maintenance();
  refresh_state();
  return has_progressed;
}

/// Recomputes the state and the filter if the store has loaded its orders since the last call.
void RevocationLog::refresh_state() {
  if (load_count_ == store_.get_load_count()) return;
  const bool is_reload = std::exchange(load_count_, store_.get_load_count()) != 0;
  last_redundant_order_.reset();
  oversized_orders_.clear();
  summary_.id_counts = {};
  tracker_.clear_stored_ids();
  hasher_.invalidate_all();
  duty_log_.load_orders(crypto_);
  RevocationState state{.duty = duty_log_.compute_summary(crypto_)};
  visit_stored_ids(store_, [&](NodeId id) {
    summarize_id(id);
    ++state.revoked_count;
  });
  observer_.on_ids_loaded(state.revoked_count);
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    add_order_counts(state, store_.get_order(order_index).get_header(), 0);
  }
  is_loss_abandoned_ = false;
  has_lost_ids_ = is_reload;  // Until update_lost_orders() finds otherwise.
  set_state(state);
}

void RevocationLog::summarize_id(NodeId id) {
  filter_.insert_id(id);
  summary_.count_id(id);
  tracker_.add_stored_id(id);
}

void RevocationLog::set_state(RevocationState state) {
  state.digest = hasher_.compute_digest(state, nullptr);
  if (state.digest != state_.digest) ++revision_;
  state_ = state;
  duty_log_.drop_obsolete_orders();
  final_key_index_.scan_orders(store_, state.digest);
  summary_ = {state.epoch, state.digest, state.rotation_count, summary_.id_counts};
  speculative_write_count_ = 0;
  for (NodeId* id = unstored_.ids.begin(); id != unstored_.ids.end();) {
    id = is_stored_id(*id) ? unstored_.ids.erase(id) : id + 1;
  }
  floor_.raise_to(summary_);
  update_lost_orders();
}

void RevocationLog::collect_new_ids(ByteView ids, UnstoredState& unstored) const {
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    const NodeId id = reader.read_node_id();
    if (is_stored_id(id)) continue;
    unstored.floor.epoch = Epoch{to_underlying(unstored.floor.epoch) + 1};
    unstored.floor.count_id(id);
    unstored.insert_id(id);
  }
}

void RevocationLog::exclude_unstored_order(const StoredOrder& order, const RevocationState& next) {
  const DutyWords duty_words = order.read_duty_words();
  if (duty_log_.add_unstored_ids(order.get_header(), duty_words)) ++revision_;
  // The root may revoke the same ids instead, which gives a state that is not above `next`.
  if (duty_log_.has_unstored_id(order.get_header(), duty_words)) return update_lost_orders();
  UnstoredState unstored{
      {next.epoch, hasher_.compute_digest(next, &order), next.rotation_count, summary_.id_counts}};
  visit_new_ids(order, [&unstored](NodeId id) {
    unstored.floor.count_id(id);
    unstored.insert_id(id);
  });
  exclude_unstored_state(unstored);
}

void RevocationLog::exclude_unstored_state(const UnstoredState& unstored) {
  unstored_.floor.raise_to(unstored.floor);
  for (const NodeId id : unstored.ids) {
    if (unstored_.insert_id(id)) ++revision_;
  }
  update_lost_orders();
}

bool RevocationLog::has_new_id(ByteView ids) const {
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    if (!is_stored_id(reader.read_node_id())) return true;
  }
  return false;
}

bool RevocationLog::proves_new_state(const OrderHead& head) const {
  return head.rotation_count > state_.rotation_count || head.id_count > state_.revoked_count ||
         AssignmentState(state_.assignments).add_table(head.table_id) || has_new_id(head.ids) ||
         final_key_index_.would_gain_key(head) || duty_log_.proves_new_state(head);
}

bool RevocationLog::is_known_redundant(const OrderHead& head) const {
  if (head.chunk_count > 1) return head.id == last_redundant_order_ || find_order(head.id);
  return !proves_new_state(head);
}

bool RevocationLog::is_known_oversized(const OrderHead& head) const {
  if (head.chunk_count == 1) return false;
  if (std::ranges::count(oversized_orders_, Reader(head.id).read_u32()) != 0) return true;
  // After so many refusals, only an order that may replace the whole log gets an attempt. If no
  // order can be that large, so does one that may replace any other.
  if (!oversized_orders_.full() || head.id_count >= state_.revoked_count) return false;
  bool has_stored_id = false;
  for (Reader reader(head.ids); reader.get_remaining_size() != 0;)
    has_stored_id |= is_stored_id(reader.read_node_id());
  return state_.revoked_count <= kMaxOrderIdCount || !has_stored_id;
}

/// Searching first means receiving a useful order twice, so a few are written without evidence.
bool RevocationLog::should_write_order(const OrderHead& head) {
  if (proves_new_state(head) || head.id == last_useful_order_) return true;
  if (speculative_write_count_ == kMaxSpeculativeWriteCount) return false;
  ++speculative_write_count_;
  return true;
}

/// An order that adds nothing still compacts the log if it replaces several others. If it may
/// belong to the awaited state, it shows which of the stored ids are old.
bool RevocationLog::is_worth_storing(const OrderId& id, const StoredOrder& order,
                                     const RevocationState& next) const {
  if (next.epoch != state_.epoch) return true;
  const bool is_evidence = is_searching() &&
                           state_search_->may_belong_to_state(order, *awaited_state_) &&
                           !find_order(id);
  return (is_evidence || final_key_index_.would_gain_key(order.get_header()) ||
          duty_log_.is_missing_delegation(order.get_header()) ||
          (duty_log_.has_unstored_id(order.get_header(), order.read_duty_words()) &&
           duty_log_.has_capacity_for(order)) ||
          store_.count_covered_orders(order) > 1) &&
         store_.has_capacity_for(order);
}

bool RevocationLog::begin_order(const OrderHead& head) {
  partial_order_.reset();
  const bool has_room = store_.begin_order(head.chunk_count);
  refresh_state();
  return has_room;
}

/// As count_state(), or returns why `order` cannot be stored.
tl::expected<RevocationState, OrderError> RevocationLog::evaluate_order(const StoredOrder& order) {
  // The next state has its indexed ids from RAM, and only the others from the stored orders.
  if (store_.has_unindexed_ids() || awaited_state_ ||
      order.get_header().kind == OrderKind::kDelegation) {
    store_.drop_corrupt_orders();
  } else {
    store_.check_newest_orders();
  }
  refresh_state();
  const RevocationState next = count_state(order);
  const bool is_reachable =
      next.revoked_count <= kMaxRevokedCount && to_underlying(next.epoch) <= kMaxEpoch;
  if ((next.epoch != state_.epoch &&
       (!is_reachable || !store_.has_capacity_for(order) || !duty_log_.has_capacity_for(order))) ||
      (is_searching() && state_search_->would_hide_state(make_query(next.rotation_count), order,
                                                         hasher_.compute_digest(next, &order)))) {
    speculative_write_count_ = 0;  // The order that compacts the log may add nothing.
    // Without a new id the key stays secret, and the node may never have room for the order.
    const bool is_revocation =
        next.revoked_count != state_.revoked_count || order.get_header().kind == OrderKind::kDuty;
    if (is_reachable && is_revocation) exclude_unstored_order(order, next);
    return tl::unexpected(OrderError::kLimitExceeded);
  }
  return next;
}

RevocationLog::Result RevocationLog::add_verified_order(const OrderHead& head, ByteView bytes) {
  const StoredOrder order(head, bytes);
  auto next = evaluate_order(order);
  if (!next) return tl::unexpected(next.error());
  if (!is_worth_storing(head.id, order, *next)) return OrderOutcome::kRedundant;
  const std::uint32_t load_count = load_count_;
  bool is_stored = begin_order(head);
  for (std::size_t chunk_index = 0; is_stored && chunk_index < head.chunk_count; ++chunk_index) {
    is_stored = store_.append_chunk(head.get_layout().get_chunk(bytes, chunk_index));
  }
  // Making room may have dropped a corrupt order, whose ids `next` counts.
  if (load_count_ != load_count) next = count_state(order);
  if (is_stored) return apply_order(order, *next);
  exclude_unstored_order(order, *next);
  return tl::unexpected(OrderError::kStorageFailure);
}

RevocationLog::Result RevocationLog::search_verified_ids(ByteView ids) {
  const bool is_last = partial_order_->verifier.is_complete();
  if (partial_order_->has_write_failed) {
    if (!is_last) return OrderOutcome::kIncomplete;
    if (has_stored_all(partial_order_->unstored)) return OrderOutcome::kRedundant;
    exclude_unstored_state(partial_order_->unstored);
    return tl::unexpected(OrderError::kStorageFailure);
  }
  if (!has_new_id(ids)) return is_last ? OrderOutcome::kRedundant : OrderOutcome::kIncomplete;
  last_useful_order_ = partial_order_->id;
  partial_order_.reset();
  return OrderOutcome::kIncomplete;
}

RevocationLog::Result RevocationLog::store_verified_chunk(ByteView chunk) {
  if (!partial_order_->verifier.is_complete()) {
    partial_order_->is_written = store_.append_chunk(chunk);
    partial_order_->has_write_failed = !partial_order_->is_written;
    return OrderOutcome::kIncomplete;
  }
  // Writing the last chunk commits the order, so a redundant or refused order is left without it.
  const StoredOrder order = store_.view_new_order(chunk);
  const auto next = evaluate_order(order);
  if (!next) return tl::unexpected(next.error());
  if (!is_worth_storing(partial_order_->id, order, *next)) return OrderOutcome::kRedundant;
  if (store_.append_chunk(chunk)) return apply_order(order, *next);
  exclude_unstored_order(order, *next);
  return tl::unexpected(OrderError::kStorageFailure);
}

/// `order` is durable but not indexed yet, so its new ids are those that the store lacks.
OrderOutcome RevocationLog::apply_order(const StoredOrder& order, const RevocationState& next) {
  visit_new_ids(order, [this](NodeId id) {
    summarize_id(id);
    hasher_.invalidate_id(id);
    if (!duty_log_.contains_id(id)) observer_.on_revocation(id);
  });
  duty_log_.apply_order(crypto_, order, observer_);
  const bool has_stored_ids = next.revoked_count - state_.revoked_count != order.get_id_count();
  // The orders that `order` covers show which of its ids are old, so the search precedes their
  // drop.
  if (is_searching() && state_search_->completes_state(make_query(next.rotation_count), order))
    awaited_state_.reset();
  store_.finish_order(has_stored_ids);
  oversized_orders_.clear();
  if (next.epoch == state_.epoch) {
    final_key_index_.scan_orders(store_, state_.digest);
    update_lost_orders();
    return OrderOutcome::kRedundant;
  }
  set_state(next);
  return OrderOutcome::kApplied;
}

}  // namespace fieldmesh
