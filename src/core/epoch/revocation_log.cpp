#include "core/epoch/revocation_log.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kStateLabel = "fieldmesh revocation state:";

/// Part of the protocol: the state digest takes one hash call for each block of this many ids.
constexpr std::size_t kDigestBlockIdCount = 340;
using IdBlock = StaticVector<EncodedId, kDigestBlockIdCount>;

/// Bounds the flash wear from replays of old multi-chunk orders, per state and boot.
constexpr unsigned kMaxSpeculativeWriteCount = 2;

NodeId decode_id(const EncodedId& id) { return Reader(id).read_node_id(); }

Digest extend_digest(Crypto& crypto, const Digest& chain, std::uint32_t rotation_count,
                     ByteView ids) {
  return crypto.compute_hash(
      {to_bytes(kStateLabel), chain, encode_integer<3>(rotation_count), ids});
}

void insert_ids(const IdBlock& ids, BloomFilter& filter) {
  for (const EncodedId& id : ids) filter.insert_id(decode_id(id));
}

/// Inserts the ids of `order` above `after` into the sorted set `ids`, which keeps the smallest.
void merge_ids(const StoredOrder& order, const EncodedId& after, IdBlock& ids) {
  for (std::size_t index = order.find_upper_bound(after); index < order.get_id_count(); ++index) {
    const EncodedId id = order.read_id(index);
    EncodedId* const position = std::lower_bound(ids.begin(), ids.end(), id);
    if (position == ids.end() && ids.full()) return;
    if (position != ids.end() && *position == id) continue;
    if (!ids.full()) ids.push_back(id);
    std::copy_backward(position, ids.end() - 1, ids.end());
    *position = id;
  }
}

/// Calls `visit` with the union of the stored ids and those of `new_order`, in ascending blocks.
/// Every block is full except the last, which may be empty.
template <typename Visitor>
void visit_id_blocks(const OrderStore& store, const StoredOrder* new_order, Visitor visit) {
  IdBlock block;
  for (EncodedId after{};; after = block[block.size() - 1]) {
    block.clear();
    for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
      merge_ids(store.get_order(order_index), after, block);
    }
    if (new_order != nullptr) merge_ids(*new_order, after, block);
    visit(block);
    if (!block.full()) return;
  }
}

}  // namespace

RevocationLog::RevocationLog(Flash& flash, Crypto& crypto, const RootPublicKey& root_key,
                             Observer& observer)
    : crypto_(crypto), root_key_(root_key), observer_(observer), store_(flash) {
  refresh_state();
}

bool RevocationLog::is_revoked(NodeId id) const {
  if (!filter_.may_contain_id(id)) return false;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    if (store_.get_order(order_index).contains_id(encode_node_id(id))) return true;
  }
  return false;
}

std::optional<NodeId> RevocationLog::find_next_revoked(NodeId after) const {
  std::optional<NodeId> next;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    const StoredOrder order = store_.get_order(order_index);
    const std::size_t id_index = order.find_upper_bound(encode_node_id(after));
    if (id_index == order.get_id_count()) continue;
    const NodeId id = decode_id(order.read_id(id_index));
    next = std::min(id, next.value_or(id));
  }
  return next;
}

RevocationState RevocationLog::preview_state(const OrderHead& head) const {
  assert(head.chunk_count == 1);
  const StoredOrder order(head, head.bytes);
  return compute_state(&order);
}

StateDigest RevocationLog::compute_empty_digest() const {
  return take_prefix<StateDigest>(extend_digest(crypto_, {}, 0, {}));
}

RevocationLog::Result RevocationLog::add_order(ByteView order) {
  const auto head = verify_order(crypto_, root_key_, order);
  if (!head) return tl::unexpected(head.error());
  return add_verified_order(*head, order);
}

RevocationLog::Result RevocationLog::add_head(const OrderHead& head) {
  if (is_known_redundant(head)) return OrderOutcome::kRedundant;
  if (!verify_order_head(crypto_, root_key_, head)) {
    return tl::unexpected(OrderError::kBadSignature);
  }
  if (head.chunk_count == 1) return add_verified_order(head, head.bytes);
  store_.abandon_order();
  const bool is_written = should_write_order(head);
  if (is_written && (!begin_order(head) || !store_.append_chunk(head.bytes))) {
    return tl::unexpected(OrderError::kStorageFailure);
  }
  partial_order_ = PartialOrder{head.id, ChunkVerifier(head), head.chunk_count, is_written};
  return OrderOutcome::kIncomplete;
}

RevocationLog::Result RevocationLog::add_chunk(ByteView chunk) {
  if (!partial_order_) return tl::unexpected(OrderError::kUnexpectedChunk);
  const auto verified = partial_order_->verifier.verify_chunk(crypto_, chunk);
  if (!verified) return tl::unexpected(verified.error());
  const Result result =
      partial_order_->is_written ? store_verified_chunk(chunk) : search_verified_chunk(chunk);
  if (result != OrderOutcome::kIncomplete) {
    if (result == OrderOutcome::kRedundant) last_redundant_order_ = partial_order_->id;
    partial_order_.reset();
    store_.abandon_order();
  }
  return result;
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

OrderId RevocationLog::get_order_id(std::size_t order_index) const {
  if (order_index == get_order_count()) return partial_order_->id;
  return store_.get_order(order_index).read_order_id();
}

std::optional<std::size_t> RevocationLog::find_order(const OrderId& id) const {
  for (std::size_t order_index = get_order_count(); order_index-- > 0;) {
    if (get_order_id(order_index) == id) return order_index;
  }
  return std::nullopt;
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
  load_count_ = store_.get_load_count();
  last_redundant_order_.reset();
  visit_id_blocks(store_, nullptr, [this](const IdBlock& block) { insert_ids(block, filter_); });
  has_lost_orders_ = true;  // Until set_state() finds otherwise.
  set_state(compute_state(nullptr));
}

void RevocationLog::set_state(const RevocationState& state) {
  state_ = state;
  speculative_write_count_ = 0;
  highest_revoked_count_ = std::max(highest_revoked_count_, state.revoked_count);
  highest_rotation_count_ = std::max(highest_rotation_count_, state.rotation_count);
  if (!has_lost_orders_ || state.revoked_count < highest_revoked_count_ ||
      state.rotation_count < highest_rotation_count_) {
    return;
  }
  // A newer order can restore the count without the lost ids.
  BloomFilter stored_ids;
  visit_id_blocks(store_, nullptr, [&](const IdBlock& block) { insert_ids(block, stored_ids); });
  has_lost_orders_ = stored_ids != filter_;
}

RevocationState RevocationLog::compute_state(const StoredOrder* new_order) const {
  RevocationState state;
  state.rotation_count = new_order != nullptr ? new_order->get_rotation_count() : 0;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    state.rotation_count =
        std::max(state.rotation_count, store_.get_order(order_index).get_rotation_count());
  }
  Digest chain{};
  visit_id_blocks(store_, new_order, [&](const IdBlock& block) {
    const ByteView ids(reinterpret_cast<const std::uint8_t*>(block.data()),
                       block.size() * sizeof(EncodedId));
    chain = extend_digest(crypto_, chain, state.rotation_count, ids);
    state.revoked_count += static_cast<std::uint32_t>(block.size());
  });
  state.digest = take_prefix<StateDigest>(chain);
  state.epoch = Epoch{state.revoked_count + state.rotation_count};
  return state;
}

bool RevocationLog::has_new_id(ByteView ids) const {
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    if (!is_revoked(reader.read_node_id())) return true;
  }
  return false;
}

bool RevocationLog::proves_new_state(const OrderHead& head) const {
  return head.rotation_count > state_.rotation_count || head.id_count > state_.revoked_count ||
         has_new_id(head.ids);
}

bool RevocationLog::is_known_redundant(const OrderHead& head) const {
  if (head.chunk_count > 1) return head.id == last_redundant_order_ || find_order(head.id);
  return head.rotation_count <= state_.rotation_count && !has_new_id(head.ids);
}

/// Searching first means receiving a useful order twice, so a few are written without evidence.
bool RevocationLog::should_write_order(const OrderHead& head) {
  if (proves_new_state(head) || head.id == last_useful_order_) return true;
  if (speculative_write_count_ == kMaxSpeculativeWriteCount) return false;
  ++speculative_write_count_;
  return true;
}

/// An order that adds nothing still compacts the log if it replaces several others.
bool RevocationLog::is_worth_storing(const StoredOrder& order, const RevocationState& next) const {
  return next.epoch != state_.epoch ||
         (store_.count_covered_orders(order) > 1 && store_.has_capacity_for(order));
}

bool RevocationLog::begin_order(const OrderHead& head) {
  partial_order_.reset();
  const bool has_room = store_.begin_order(head.chunk_count);
  refresh_state();
  return has_room;
}

/// Returns the state that storing `order` would produce, or why it cannot be stored.
tl::expected<RevocationState, OrderError> RevocationLog::evaluate_order(const StoredOrder& order) {
  drop_corrupt_orders();
  const RevocationState next = compute_state(&order);
  if (next.epoch != state_.epoch &&
      (next.revoked_count > kMaxRevokedCount || !store_.has_capacity_for(order))) {
    speculative_write_count_ = 0;  // The order that compacts the log may add nothing.
    return tl::unexpected(OrderError::kLimitExceeded);
  }
  return next;
}

RevocationLog::Result RevocationLog::add_verified_order(const OrderHead& head, ByteView bytes) {
  const StoredOrder order(head, bytes);
  const auto next = evaluate_order(order);
  if (!next) return tl::unexpected(next.error());
  if (!is_worth_storing(order, *next)) return OrderOutcome::kRedundant;
  bool is_stored = begin_order(head);
  for (std::size_t chunk_index = 0; is_stored && chunk_index < head.chunk_count; ++chunk_index) {
    is_stored = store_.append_chunk(head.get_layout().get_chunk(bytes, chunk_index));
  }
  if (!is_stored) return tl::unexpected(OrderError::kStorageFailure);
  return apply_order(order, *next);
}

RevocationLog::Result RevocationLog::search_verified_chunk(ByteView chunk) {
  const bool is_last = partial_order_->verifier.is_complete();
  if (!has_new_id(is_last ? chunk : chunk.first(chunk.size() - sizeof(ChunkHash)))) {
    return is_last ? OrderOutcome::kRedundant : OrderOutcome::kIncomplete;
  }
  last_useful_order_ = partial_order_->id;
  partial_order_.reset();
  return OrderOutcome::kIncomplete;
}

RevocationLog::Result RevocationLog::store_verified_chunk(ByteView chunk) {
  if (!partial_order_->verifier.is_complete()) {
    if (!store_.append_chunk(chunk)) return tl::unexpected(OrderError::kStorageFailure);
    return OrderOutcome::kIncomplete;
  }
  // Writing the last chunk commits the order, so a redundant or refused order is left without it.
  const StoredOrder order = store_.view_new_order(chunk);
  const auto next = evaluate_order(order);
  if (!next) return tl::unexpected(next.error());
  if (!is_worth_storing(order, *next)) return OrderOutcome::kRedundant;
  if (!store_.append_chunk(chunk)) return tl::unexpected(OrderError::kStorageFailure);
  return apply_order(order, *next);
}

/// `order` is durable but not indexed yet, so its new ids are those that the store lacks.
OrderOutcome RevocationLog::apply_order(const StoredOrder& order, const RevocationState& next) {
  std::size_t id_index = 0;
  visit_id_blocks(store_, nullptr, [&](const IdBlock& known_ids) {
    for (; id_index < order.get_id_count(); ++id_index) {
      const EncodedId id = order.read_id(id_index);
      if (known_ids.full() && id > known_ids[known_ids.size() - 1]) return;
      if (std::binary_search(known_ids.begin(), known_ids.end(), id)) continue;
      filter_.insert_id(decode_id(id));
      observer_.on_revocation(decode_id(id));
    }
  });
  store_.finish_order();
  if (next.epoch == state_.epoch) return OrderOutcome::kRedundant;
  set_state(next);
  return OrderOutcome::kApplied;
}

}  // namespace fieldmesh
