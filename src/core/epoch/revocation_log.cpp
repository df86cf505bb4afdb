#include "core/epoch/revocation_log.h"

#include <bitset>
#include <utility>

#include "core/epoch/id_reader.h"
#include "core/epoch/order_remnants.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kStateLabel = "fieldmesh revocation state:";
constexpr std::string_view kAssignmentLabel = "fieldmesh assignment state:";

/// Part of the protocol: the state digest takes one hash call for each block of this many ids.
constexpr std::size_t kDigestBlockIdCount = 340;
using IdBlock = StaticVector<EncodedId, kDigestBlockIdCount>;

/// Bounds the flash wear from replays of old multi-chunk orders, per state and boot.
constexpr unsigned kMaxSpeculativeWriteCount = 2;

/// Identifying a lost id takes up to 2 to the power of this many hash inversions.
constexpr std::size_t kMaxNewerIdCount = 8;

/// Finding the orders of an awaited state takes up to twice 2 to the power of this many digests.
constexpr std::size_t kMaxNewerOrderCount = 6;

/// Bounds the search for an awaited state among the ids of one new order: the ids that may belong
/// to it, and the sum of the id counts of the candidate states.
constexpr std::size_t kMaxOptionalIdCount = 128;
constexpr std::int64_t kMaxHashedIdCount = 1 << 18;

/// By order index.
using OrderSet = std::bitset<kMaxStoredOrderCount>;

Digest extend_digest(Crypto& crypto, const Digest& chain, std::uint32_t rotation_count,
                     std::span<const EncodedId> block) {
  const ByteView ids(reinterpret_cast<const std::uint8_t*>(block.data()), block.size_bytes());
  return crypto.compute_hash(
      {to_bytes(kStateLabel), chain, encode_integer<3>(rotation_count), ids});
}

void insert_ids(const IdBlock& ids, BloomFilter& filter) {
  for (const EncodedId& id : ids) filter.insert_id(decode_id(id));
}

/// Inserts `id` into the sorted set `ids`, which keeps the smallest. Returns false if `id` is above
/// all that it keeps.
bool insert_sorted_id(const EncodedId& id, IdBlock& ids) {
  if (ids.empty() || ids[ids.size() - 1] < id) {
    if (ids.full()) return false;
    ids.push_back(id);
    return true;
  }
  EncodedId* const position = std::lower_bound(ids.begin(), ids.end(), id);
  if (*position == id) return true;
  if (!ids.full()) ids.push_back(id);
  std::copy_backward(position, ids.end() - 1, ids.end());
  *position = id;
  return true;
}

/// Inserts the ids of `order` above `after` into the sorted set `ids`, which keeps the smallest.
/// `selected_ids` is null for all ids.
void merge_ids(const StoredOrder& order, const EncodedId& after, IdBlock& ids,
               const IdIndexSet* selected_ids = nullptr) {
  IdReader reader(order);
  if (reader.seek_id(after)) reader.skip_id();
  for (; reader.has_id(); reader.skip_id()) {
    if (selected_ids != nullptr && !(*selected_ids)[reader.get_index()]) continue;
    if (!insert_sorted_id(reader.peek_id(), ids)) return;
  }
}

/// Calls `visit` with the union of the stored ids and those of `new_order`, in ascending blocks.
/// Every block is full except the last, which may be empty. `selected_ids` restricts `new_order`.
template <typename Visitor>
void visit_id_blocks(const OrderStore& store, const StoredOrder* new_order, Visitor visit,
                     const OrderSet& skipped_orders = {}, std::span<const EncodedId> extra_ids = {},
                     const IdIndexSet* selected_ids = nullptr) {
  IdBlock block;
  for (EncodedId after{};; after = block[block.size() - 1]) {
    block.clear();
    for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
      if (!skipped_orders[order_index]) merge_ids(store.get_order(order_index), after, block);
    }
    if (new_order != nullptr) merge_ids(*new_order, after, block, selected_ids);
    for (const EncodedId& id : extra_ids) {
      if (id > after) insert_sorted_id(id, block);
    }
    visit(block);
    if (!block.full()) return;
  }
}

/// Returns the rotation count with which the ids of the orders that are not in `skipped_orders`
/// reach the epoch of `state`, which has no table. It may be negative.
std::int64_t compute_rotation_count(const OrderStore& store, const OrderSet& skipped_orders,
                                    const RevocationState& state,
                                    const StoredOrder* new_order = nullptr,
                                    const IdIndexSet* selected_ids = nullptr) {
  std::int64_t rotation_count = to_underlying(state.epoch);
  const auto count_block = [&](const IdBlock& block) { rotation_count -= std::ssize(block); };
  visit_id_blocks(store, new_order, count_block, skipped_orders, {}, selected_ids);
  return rotation_count;
}

/// Returns the digest of a state without a table.
StateDigest compute_digest(Crypto& crypto, const OrderStore& store, const OrderSet& skipped_orders,
                           std::span<const EncodedId> extra_ids, std::int64_t rotation_count,
                           const StoredOrder* new_order = nullptr,
                           const IdIndexSet* selected_ids = nullptr) {
  Digest chain{};
  const auto hash_block = [&](const IdBlock& block) {
    chain = extend_digest(crypto, chain, static_cast<std::uint32_t>(rotation_count), block);
  };
  visit_id_blocks(store, new_order, hash_block, skipped_orders, extra_ids, selected_ids);
  return take_prefix<StateDigest>(chain);
}

/// True if `state`, which has no table, has exactly the ids of `new_order` and of the stored orders
/// that are not in `skipped_orders`. Its rotation count is the rest of its epoch, and at most
/// `max_rotation_count`.
bool has_same_ids(Crypto& crypto, const OrderStore& store, const OrderSet& skipped_orders,
                  const RevocationState& state, std::uint32_t max_rotation_count,
                  const StoredOrder* new_order = nullptr,
                  const IdIndexSet* selected_ids = nullptr) {
  const std::int64_t rotation_count =
      compute_rotation_count(store, skipped_orders, state, new_order, selected_ids);
  return rotation_count >= 0 && rotation_count <= max_rotation_count &&
         compute_digest(crypto, store, skipped_orders, {}, rotation_count, new_order,
                        selected_ids) == state.digest;
}

/// These are newer than any state of 0.1.0, but may have replaced some of its orders.
OrderSet find_later_versions(const OrderStore& store) {
  OrderSet orders;
  for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index)
    orders[order_index] = !store.get_order(order_index).get_header().is_version_1();
  return orders;
}

bool has_id(const OrderStore& store, const EncodedId& id, const OrderSet& skipped_orders = {}) {
  for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
    if (!skipped_orders[order_index] && store.get_order(order_index).contains_id(id)) return true;
  }
  return false;
}

/// As has_same_ids(), but adds subsets of the ids of `new_order`, which `store` lacks. Such an
/// order can list the ids of a corrupt one among newer ids. Returns false at the search limits.
bool search_same_ids(Crypto& crypto, const OrderStore& store, const OrderSet& skipped_orders,
                     const StoredOrder& new_order, const RevocationState& state,
                     std::uint32_t max_rotation_count) {
  if (has_same_ids(crypto, store, skipped_orders, state, max_rotation_count, &new_order))
    return true;
  // The ids that no stored order lists are the likeliest, and come first.
  StaticVector<EncodedId, kMaxOptionalIdCount> optional_ids;
  const auto is_optional = [&](const EncodedId& id, bool is_stored) {
    return has_id(store, id) == is_stored && !has_id(store, id, skipped_orders);
  };
  const auto collect_ids = [&](bool is_stored) {
    for (std::size_t index = 0; index < new_order.get_id_count() && !optional_ids.full(); ++index) {
      const EncodedId id = new_order.read_id(index);
      if (is_optional(id, is_stored)) optional_ids.push_back(id);
    }
  };
  collect_ids(false);
  const std::size_t unstored_count = optional_ids.size();
  collect_ids(true);

  const std::int64_t remaining_epoch = compute_rotation_count(store, skipped_orders, state);
  std::int64_t id_budget = kMaxHashedIdCount;
  const auto is_size_possible = [&](std::size_t subset_size) {
    const std::int64_t rotation_count = remaining_epoch - static_cast<std::int64_t>(subset_size);
    return id_budget > 0 && rotation_count >= 0 && rotation_count <= max_rotation_count;
  };
  const auto is_match = [&](std::span<const EncodedId> subset) {
    const std::int64_t rotation_count = remaining_epoch - std::ssize(subset);
    // One hash call costs about as much as 32 ids.
    id_budget -= 32 + to_underlying(state.epoch) - rotation_count;
    return compute_digest(crypto, store, skipped_orders, subset, rotation_count) == state.digest;
  };
  const auto search_subsets = [&](std::size_t subset_size, std::size_t max_subset_count) {
    std::array<bool, kMaxOptionalIdCount> flags{};
    const std::span is_selected = std::span(flags).first(optional_ids.size());
    std::ranges::fill(is_selected.first(subset_size), true);
    for (; max_subset_count > 0 && is_size_possible(subset_size); --max_subset_count) {
      StaticVector<EncodedId, kMaxOptionalIdCount> subset;
      for (std::size_t index = 0; index < optional_ids.size(); ++index) {
        if (is_selected[index]) subset.push_back(optional_ids[index]);
      }
      if (is_match(subset)) return true;
      if (!std::ranges::prev_permutation(is_selected).found) break;
    }
    return false;
  };
  if (search_subsets(0, 1) || search_subsets(unstored_count, 1)) return true;
  // Most orders revoke one id, which may be beyond the capacity of `optional_ids`.
  for (const bool is_stored : {false, true}) {
    for (std::size_t index = 0; index < new_order.get_id_count() && is_size_possible(1); ++index) {
      const EncodedId id = new_order.read_id(index);
      if (is_optional(id, is_stored) && is_match(std::span(&id, 1))) return true;
    }
  }
  // The sizes with the fewest subsets come first.
  for (std::size_t size = 0; 2 * size <= optional_ids.size(); ++size) {
    if (search_subsets(size, SIZE_MAX) || search_subsets(optional_ids.size() - size, SIZE_MAX))
      return true;
  }
  return false;
}

/// As search_same_ids(), but starts with the ids of `new_order` that remain of corrupt orders. It
/// then adds or removes ever more ids, because corruption destroys some and other bytes imitate
/// some.
bool search_remnant_ids(Flash& flash, Crypto& crypto, const OrderStore& store,
                        const OrderSet& skipped_orders, const StoredOrder& new_order,
                        const RevocationState& state, std::uint32_t max_rotation_count) {
  IdIndexSet selected_ids = find_remnant_ids(flash, new_order);
  if (selected_ids.none()) return false;
  std::int64_t id_budget = kMaxHashedIdCount;
  const auto is_match = [&](std::span<const std::uint16_t> toggled_indexes) {
    const auto toggle_ids = [&] {
      for (const std::uint16_t index : toggled_indexes) selected_ids[index].flip();
    };
    id_budget -= 32 + std::int64_t{to_underlying(state.epoch)};
    toggle_ids();
    const bool is_same = has_same_ids(crypto, store, skipped_orders, state, max_rotation_count,
                                      &new_order, &selected_ids);
    toggle_ids();
    return is_same;
  };
  if (is_match({})) return true;
  StaticVector<std::uint16_t, kMaxOptionalIdCount> optional_indexes;
  for (const bool is_selected : {false, true}) {
    for (std::uint16_t index = 0; index < new_order.get_id_count() && id_budget > 0; ++index) {
      if (selected_ids[index] != is_selected ||
          has_id(store, new_order.read_id(index), skipped_orders))
        continue;
      if (is_match(std::span(&index, 1))) return true;
      if (!optional_indexes.full()) optional_indexes.push_back(index);
    }
  }
  for (std::size_t size = 2; size <= optional_indexes.size() && id_budget > 0; ++size) {
    std::array<bool, kMaxOptionalIdCount> flags{};
    const std::span is_toggled = std::span(flags).first(optional_indexes.size());
    std::ranges::fill(is_toggled.first(size), true);
    for (bool has_subset = true; has_subset && id_budget > 0;
         has_subset = std::ranges::prev_permutation(is_toggled).found) {
      StaticVector<std::uint16_t, kMaxOptionalIdCount> subset;
      for (std::size_t index = 0; index < optional_indexes.size(); ++index) {
        if (is_toggled[index]) subset.push_back(optional_indexes[index]);
      }
      if (is_match(subset)) return true;
    }
  }
  return false;
}

/// True if the ids of `store` and of `new_order` provably include those of `state`.
bool completes_state(Flash& flash, Crypto& crypto, const OrderStore& store,
                     const StoredOrder& new_order, const RevocationState& state,
                     std::uint32_t max_rotation_count) {
  const OrderSet later_versions = find_later_versions(store);
  const auto search_ids = [&](const OrderSet& skipped_orders) {
    return search_remnant_ids(flash, crypto, store, skipped_orders, new_order, state,
                              max_rotation_count) ||
           search_same_ids(crypto, store, skipped_orders, new_order, state, max_rotation_count);
  };
  return search_ids(later_versions) || (later_versions.any() && search_ids({}));
}

/// True if `order` lists ids and may be one of the orders that produced `state`.
bool may_belong_to_state(const StoredOrder& order, const RevocationState& state) {
  return order.get_header().is_version_1() && order.get_id_count() != 0 &&
         order.get_id_count() + order.get_rotation_count() <= to_underlying(state.epoch);
}

/// Calls `visit` with the ids in `bucket` of each order, oldest order first.
template <typename Checksum, typename Visitor>
void visit_bucket(const OrderStore& store, std::size_t bucket, Visitor visit) {
  for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
    const StoredOrder order = store.get_order(order_index);
    for (std::size_t id_index = 0; id_index < order.get_id_count(); ++id_index) {
      const NodeId id = decode_id(order.read_id(id_index));
      if (Checksum::get_bucket(id) == bucket) visit(id);
    }
  }
}

template <typename Checksum>
IdSpan span_bucket(const OrderStore& store, std::size_t bucket) {
  IdSpan span;
  visit_bucket<Checksum>(store, bucket, [&span](NodeId id) { span.add_id(id); });
  return span;
}

/// Returns the only id of `sum` that `bucket` has lost. Returns kNoNode if it has lost several, or
/// if more than kMaxNewerIdCount of its ids are newer than `sum`.
NodeId find_lost_id(const OrderStore& store, std::size_t bucket, std::uint64_t sum) {
  IdSpan span;
  StaticVector<std::uint64_t, kMaxNewerIdCount> newest_hashes;
  visit_bucket<WideIdChecksum>(store, bucket, [&](NodeId id) {
    if (span.add_id(id)) sum ^= newest_hashes.push_back_evicting(mix_bits(to_underlying(id)));
  });
  // A Gray code enumerates the subsets of the newest ids.
  for (unsigned step = 1;; ++step) {
    const NodeId id = WideIdChecksum::decode_sum(sum);
    if (id != kNoNode && WideIdChecksum::get_bucket(id) == bucket) return id;
    if (step == 1U << newest_hashes.size()) return kNoNode;
    sum ^= newest_hashes[std::countr_zero(step)];
  }
}

/// Clears each sum of `awaited` whose ids are stored. Returns true if none remains.
template <typename Checksum>
bool verify_checksum(const OrderStore& store, Checksum& awaited) {
  bool is_verified = true;
  for (std::size_t bucket = 0; bucket < Checksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = awaited.sums[bucket];
    if (sum != 0 && span_bucket<Checksum>(store, bucket).contains_sum(sum)) sum = 0;
    is_verified &= sum == 0;
  }
  return is_verified;
}

}  // namespace

RevocationLog::RevocationLog(Flash& flash, Crypto& crypto, const RootPublicKey& root_key,
                             Observer& observer, const StateFloor& floor)
    : flash_(flash),
      crypto_(crypto),
      root_key_(root_key),
      observer_(observer),
      store_(flash),
      floor_(floor) {
  refresh_state();
  is_flash_outdated_ = state_.epoch < floor.epoch;
}

void RevocationLog::raise_floor(const StateFloor& floor, const IdChecksum& id_checksum) {
  if (floor.digest != state_.digest) awaited_checksum_ = id_checksum;
  if (floor.epoch >= floor_.epoch) is_flash_outdated_ = false;
  floor_.raise_to(floor);
  update_lost_orders();
}

void RevocationLog::await_state(const RevocationState& state) {
  if (state.digest == state_.digest) return;
  // If the node stopped between an order and its key, the log still has the orders that it covers.
  std::optional<LogPosition> end = store_.find_newest_position();
  for (std::size_t age = 0; end && age < kMaxNewerOrderCount; ++age) {
    const OrderStore earlier(flash_, end);
    if (has_same_ids(crypto_, earlier, {}, state, state_.rotation_count)) return;
    if (age == 0 &&
        completes_state(flash_, crypto_, earlier, store_.get_order(get_order_count() - 1), state,
                        state_.rotation_count))
      return;
    end = earlier.find_newest_position();
  }
  awaited_state_ = state;
  update_lost_orders();
}

bool RevocationLog::includes_state(const RevocationState& state) const {
  for (const OrderSet& candidate : {find_later_versions(store_), OrderSet{}}) {
    OrderSet skipped_orders = candidate;
    StaticVector<std::size_t, kMaxNewerOrderCount> newest_indexes;
    for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
      if (!skipped_orders[order_index] && store_.get_order(order_index).get_id_count() != 0)
        newest_indexes.push_back_evicting(order_index);
    }
    // A Gray code enumerates the subsets of the newest orders.
    for (unsigned step = 1;; ++step) {
      if (has_same_ids(crypto_, store_, skipped_orders, state, state_.rotation_count)) return true;
      if (step == 1U << newest_indexes.size()) break;
      const std::size_t order_index = newest_indexes[std::countr_zero(step)];
      skipped_orders[order_index] = !skipped_orders[order_index];
    }
  }
  return false;
}

void RevocationLog::abandon_corrupt_orders(NodeId witness) {
  if (state_.epoch < floor_.epoch || summary_.get_count(witness) < floor_.get_count(witness) ||
      awaited_checksum_.get_sum(witness) != 0 || may_have_lost_id(witness))
    return;
  if (awaited_state_ || !has_sums_of_lost_ids()) return;
  awaited_checksum_ = {};
  floor_ = summary_;
  is_loss_abandoned_ = true;
  update_lost_orders();
}

/// False if the floor proves a loss that the wide checksum does not cover. Abandoning such an order
/// would delete the last record of its ids.
bool RevocationLog::has_sums_of_lost_ids() const {
  static_assert(WideIdChecksum::kBucketCount % IdChecksum::kBucketCount == 0);
  IdChecksum uncovered = awaited_checksum_;
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    if (awaited_wide_checksum_.sums[bucket] != 0)
      uncovered.sums[bucket % IdChecksum::kBucketCount] = 0;
  }
  return uncovered.sums == IdChecksum{}.sums &&
         (has_awaited_ids_ || summary_.id_counts == floor_.id_counts);
}

WideIdChecksum RevocationLog::compute_wide_checksum() const {
  WideIdChecksum checksum = awaited_wide_checksum_;
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = checksum.sums[bucket];
    const bool is_ambiguous =
        has_awaited_ids_ && sum != 0 && WideIdChecksum::decode_sum(sum) == kNoNode;
    if (!is_ambiguous) sum ^= wide_checksum_.sums[bucket];
  }
  return checksum;
}

void RevocationLog::await_ids(const WideIdChecksum& checksum, bool is_abandoned) {
  has_lost_ids_ |= has_awaited_ids_;  // `checksum` may lack an identified id.
  // Most buckets are unchanged, and need no elimination.
  std::ranges::transform(
      wide_checksum_.sums, checksum.sums, awaited_wide_checksum_.sums.begin(),
      [](std::uint64_t stored_sum, std::uint64_t sum) { return stored_sum == sum ? 0 : sum; });
  has_awaited_ids_ = true;
  is_loss_abandoned_ = is_abandoned;
  update_lost_orders();
}

bool RevocationLog::may_have_lost_id(NodeId id) const {
  return (has_lost_ids_ && filter_.may_contain_id(id)) || is_in_ambiguous_bucket(id) ||
         is_lost_id(id);
}

bool RevocationLog::has_suspected_ids() const {
  const auto is_ambiguous = [](std::uint64_t sum) {
    return sum != 0 && WideIdChecksum::decode_sum(sum) == kNoNode;
  };
  return has_lost_ids_ ||
         (has_awaited_ids_ && std::ranges::any_of(awaited_wide_checksum_.sums, is_ambiguous));
}

bool RevocationLog::is_lost_id(NodeId id) const {
  if (!is_in_awaited_bucket(id)) return false;
  if (!is_in_ambiguous_bucket(id)) return id == get_identified_id(id);
  const std::size_t bucket = WideIdChecksum::get_bucket(id);
  const std::uint64_t sum = awaited_wide_checksum_.get_sum(id);
  // If `id` is one of two lost ids, removing it from the sum identifies the other.
  if (find_lost_id(store_, bucket, sum ^ mix_bits(to_underlying(id))) != kNoNode) return true;
  IdSpan span = span_bucket<WideIdChecksum>(store_, bucket);
  span.add_id(id);
  return span.contains_sum(sum);
}

void RevocationLog::identify_lost_ids() {
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = awaited_wide_checksum_.sums[bucket];
    if (sum == 0) continue;
    NodeId id = WideIdChecksum::decode_sum(sum);
    if (id == kNoNode) id = find_lost_id(store_, bucket, sum);
    if (id == kNoNode) continue;
    sum = mix_bits(to_underlying(id));
    filter_.insert_id(id);
  }
}

void RevocationLog::update_lost_orders() {
  has_awaited_ids_ = has_awaited_ids_ && !verify_checksum(store_, awaited_wide_checksum_);
  if (has_awaited_ids_) identify_lost_ids();
  if (has_lost_ids_) {
    BloomFilter known_ids;
    visit_id_blocks(store_, nullptr, [&](const IdBlock& block) { insert_ids(block, known_ids); });
    for (const std::uint64_t sum : awaited_wide_checksum_.sums) {
      if (const NodeId id = WideIdChecksum::decode_sum(sum); id != kNoNode) known_ids.insert_id(id);
    }
    has_lost_ids_ = known_ids != filter_;
  }
  if (awaited_state_ && includes_state(*awaited_state_)) awaited_state_.reset();
  const bool is_below = !verify_checksum(store_, awaited_checksum_) || awaited_state_ ||
                        ((has_lost_ids_ || has_awaited_ids_) && !is_loss_abandoned_) ||
                        !floor_.is_reached_by(summary_) || !has_stored_all(unstored_);
  if (std::exchange(has_lost_orders_, is_below) != is_below) ++revision_;
}

bool RevocationLog::is_revoked(NodeId id) const {
  return is_stored_id(id) || unstored_.contains_id(id);
}

bool RevocationLog::is_stored_id(NodeId id) const {
  return filter_.may_contain_id(id) && has_id(store_, encode_node_id(id));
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

Epoch RevocationLog::preview_epoch(const OrderHead& head) const {
  assert(head.chunk_count == 1);
  std::uint32_t revoked_count = state_.revoked_count;
  for (Reader reader(head.ids); reader.get_remaining_size() != 0;) {
    if (!is_stored_id(reader.read_node_id())) ++revoked_count;
  }
  AssignmentState assignments = state_.assignments;
  assignments.add_table(head.table_id);
  return Epoch{revoked_count + std::max(head.rotation_count, state_.rotation_count) +
               assignments.get_epoch_increment()};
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
  if (is_known_oversized(head)) return tl::unexpected(OrderError::kLimitExceeded);
  if (!verify_order_head(crypto_, root_key_, head)) {
    return tl::unexpected(OrderError::kBadSignature);
  }
  if (head.chunk_count == 1) return add_verified_order(head, head.bytes);
  store_.abandon_order();
  const bool is_written = should_write_order(head);
  const bool has_failed = is_written && (!begin_order(head) || !store_.append_chunk(head.bytes));
  const auto id_count = std::max(static_cast<std::uint32_t>(head.id_count), state_.revoked_count);
  const std::uint32_t rotation_count = std::max(head.rotation_count, state_.rotation_count);
  AssignmentState assignments = state_.assignments;
  assignments.add_table(head.table_id);
  const StateFloor floor{
      .epoch = Epoch{id_count + rotation_count + assignments.get_epoch_increment()},
      .rotation_count = rotation_count,
      .id_counts = summary_.id_counts};
  partial_order_ = PartialOrder{head.id,          ChunkVerifier(head),
                                head.chunk_count, is_written && !has_failed,
                                has_failed,       {floor}};
  collect_new_ids(head.ids, partial_order_->unstored);
  return OrderOutcome::kIncomplete;
}

RevocationLog::Result RevocationLog::add_chunk(ByteView chunk) {
  if (!partial_order_) return tl::unexpected(OrderError::kUnexpectedChunk);
  const auto verified = partial_order_->verifier.verify_chunk(crypto_, chunk);
  if (!verified) return tl::unexpected(verified.error());
  collect_new_ids(*verified, partial_order_->unstored);
  const Result result =
      partial_order_->is_written ? store_verified_chunk(chunk) : search_verified_ids(*verified);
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

OrderId RevocationLog::get_order_id(std::size_t order_index) const {
  if (order_index == get_order_count()) return partial_order_->id;
  return store_.get_order(order_index).read_order_id();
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
  load_count_ = store_.get_load_count();
  last_redundant_order_.reset();
  oversized_orders_.clear();
  summary_.id_counts = {};
  id_checksum_ = {};
  wide_checksum_ = {};
  visit_id_blocks(store_, nullptr, [this](const IdBlock& block) {
    for (const EncodedId& id : block) summarize_id(decode_id(id));
  });
  is_loss_abandoned_ = false;
  has_lost_ids_ = true;  // Until update_lost_orders() finds otherwise.
  set_state(compute_state(nullptr));
}

void RevocationLog::summarize_id(NodeId id) {
  filter_.insert_id(id);
  summary_.count_id(id);
  id_checksum_.add_id(id);
  wide_checksum_.add_id(id);
}

void RevocationLog::set_state(const RevocationState& state) {
  if (state.digest != state_.digest) ++revision_;
  state_ = state;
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
    unstored.floor.count_id(id);
    unstored.insert_id(id);
  }
}

void RevocationLog::exclude_unstored_order(const StoredOrder& order, const RevocationState& next) {
  UnstoredState unstored{{next.epoch, next.digest, next.rotation_count, summary_.id_counts}};
  for (std::size_t id_index = 0; id_index < order.get_id_count(); ++id_index) {
    collect_new_ids(order.read_id(id_index), unstored);
  }
  exclude_unstored_state(unstored);
}

void RevocationLog::exclude_unstored_state(const UnstoredState& unstored) {
  unstored_.floor.raise_to(unstored.floor);
  for (const NodeId id : unstored.ids) {
    if (unstored_.insert_id(id)) ++revision_;
  }
  update_lost_orders();
}

RevocationState RevocationLog::compute_state(const StoredOrder* new_order) const {
  RevocationState state;
  const auto merge_header = [&state](const StoredOrder& order) {
    state.rotation_count = std::max(state.rotation_count, order.get_rotation_count());
    state.assignments.add_table(order.get_table_id());
  };
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    merge_header(store_.get_order(order_index));
  }
  if (new_order != nullptr) merge_header(*new_order);
  Digest chain{};
  visit_id_blocks(store_, new_order, [&](const IdBlock& block) {
    chain = extend_digest(crypto_, chain, state.rotation_count, block);
    state.revoked_count += static_cast<std::uint32_t>(block.size());
  });
  const std::uint32_t increment = state.assignments.get_epoch_increment();
  if (increment != 0) {
    chain =
        crypto_.compute_hash({to_bytes(kAssignmentLabel), chain, state.assignments.encode_state()});
  }
  state.digest = take_prefix<StateDigest>(chain);
  state.epoch = Epoch{state.revoked_count + state.rotation_count + increment};
  return state;
}

bool RevocationLog::has_new_id(ByteView ids) const {
  for (Reader reader(ids); reader.get_remaining_size() != 0;) {
    if (!is_stored_id(reader.read_node_id())) return true;
  }
  return false;
}

bool RevocationLog::proves_new_state(const OrderHead& head) const {
  return head.rotation_count > state_.rotation_count || head.id_count > state_.revoked_count ||
         AssignmentState(state_.assignments).add_table(head.table_id) || has_new_id(head.ids);
}

bool RevocationLog::is_known_redundant(const OrderHead& head) const {
  if (head.chunk_count > 1) return head.id == last_redundant_order_ || find_order(head.id);
  return !proves_new_state(head);
}

bool RevocationLog::is_known_oversized(const OrderHead& head) const {
  // After so many refusals, only an order that may replace the whole log gets an attempt.
  return head.chunk_count > 1 &&
         (std::ranges::count(oversized_orders_, Reader(head.id).read_u32()) != 0 ||
          (oversized_orders_.full() && head.id_count < state_.revoked_count));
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
  const bool is_evidence =
      awaited_state_ && may_belong_to_state(order, *awaited_state_) && !find_order(id);
  return (is_evidence || store_.count_covered_orders(order) > 1) && store_.has_capacity_for(order);
}

/// True if `order` would drop orders of the awaited state without completing it. The lost order
/// could then no longer reproduce the digest.
bool RevocationLog::would_hide_awaited_state(const StoredOrder& order,
                                             const RevocationState& next) {
  if (!awaited_state_ || may_belong_to_state(order, *awaited_state_)) return false;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    const StoredOrder stored = store_.get_order(order_index);
    if (!may_belong_to_state(stored, *awaited_state_) || !order.covers_order(stored)) continue;
    if (unproven_digest_ != next.digest &&
        completes_state(flash_, crypto_, store_, order, *awaited_state_, next.rotation_count))
      return false;
    unproven_digest_ = next.digest;
    return true;
  }
  return false;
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
  if ((next.epoch != state_.epoch &&
       (next.revoked_count > kMaxRevokedCount || !store_.has_capacity_for(order))) ||
      would_hide_awaited_state(order, next)) {
    speculative_write_count_ = 0;  // The order that compacts the log may add nothing.
    // No node can ever reach a state with too many ids.
    if (next.revoked_count <= kMaxRevokedCount) exclude_unstored_order(order, next);
    return tl::unexpected(OrderError::kLimitExceeded);
  }
  return next;
}

RevocationLog::Result RevocationLog::add_verified_order(const OrderHead& head, ByteView bytes) {
  const StoredOrder order(head, bytes);
  const auto next = evaluate_order(order);
  if (!next) return tl::unexpected(next.error());
  if (!is_worth_storing(head.id, order, *next)) return OrderOutcome::kRedundant;
  bool is_stored = begin_order(head);
  for (std::size_t chunk_index = 0; is_stored && chunk_index < head.chunk_count; ++chunk_index) {
    is_stored = store_.append_chunk(head.get_layout().get_chunk(bytes, chunk_index));
  }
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
  IdReader reader(order);
  const auto add_new_ids = [&](const IdBlock& known_ids) {
    for (; reader.has_id(); reader.skip_id()) {
      const EncodedId& id = reader.peek_id();
      if (known_ids.full() && id > known_ids[known_ids.size() - 1]) return;
      if (std::binary_search(known_ids.begin(), known_ids.end(), id)) continue;
      summarize_id(decode_id(id));
      observer_.on_revocation(decode_id(id));
    }
  };
  const bool has_stored_ids = next.revoked_count - state_.revoked_count != order.get_id_count();
  if (has_stored_ids) {
    visit_id_blocks(store_, nullptr, add_new_ids);
  } else {
    add_new_ids({});
  }
  // The orders that `order` covers show which of its ids are old, so the search precedes their
  // drop.
  if (awaited_state_ &&
      completes_state(flash_, crypto_, store_, order, *awaited_state_, next.rotation_count))
    awaited_state_.reset();
  store_.finish_order(has_stored_ids);
  unproven_digest_.reset();
  oversized_orders_.clear();
  if (next.epoch == state_.epoch) {
    update_lost_orders();
    return OrderOutcome::kRedundant;
  }
  set_state(next);
  return OrderOutcome::kApplied;
}

}  // namespace fieldmesh
