#include "migration/first_release_state.h"

#include <bitset>

#include "core/epoch/id_reader.h"
#include "core/epoch/state_hasher.h"
#include "migration/order_remnants.h"

namespace fieldmesh {
namespace {

/// Finding the orders of an awaited state takes up to twice 2 to the power of this many digests.
constexpr std::size_t kMaxNewerOrderCount = 6;

/// Bounds the search for an awaited state among the ids of one new order: the ids that may belong
/// to it, and the sum of the id counts of the candidate states.
constexpr std::size_t kMaxOptionalIdCount = 128;
constexpr std::int64_t kMaxHashedIdCount = 1 << 18;

/// By order index.
using OrderSet = std::bitset<kMaxStoredOrderCount>;

/// As merge_ids(), for the ids of `order` whose indexes are in `selected_ids`.
void merge_selected_ids(const StoredOrder& order, const IdIndexSet& selected_ids,
                        const EncodedId& after, IdBlock& ids) {
  IdReader reader(order);
  if (reader.seek_id(after)) reader.skip_id();
  for (; reader.has_id(); reader.skip_id()) {
    if (selected_ids[reader.get_index()] && !insert_sorted_id(reader.peek_id(), ids)) return;
  }
}

/// As visit_stored_blocks(), without `skipped_orders` and with `extra_ids`. `selected_ids`
/// restricts `new_order`.
template <typename Visitor>
void visit_selected_blocks(const OrderStore& store, const StoredOrder* new_order, Visitor visit,
                           const OrderSet& skipped_orders, std::span<const EncodedId> extra_ids,
                           const IdIndexSet* selected_ids) {
  const auto fill_block = [&](const EncodedId& after, IdBlock& block) {
    for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
      if (!skipped_orders[order_index]) merge_ids(store.get_order(order_index), after, block);
    }
    if (selected_ids != nullptr) {
      merge_selected_ids(*new_order, *selected_ids, after, block);
    } else if (new_order != nullptr) {
      merge_ids(*new_order, after, block);
    }
    for (const EncodedId& id : extra_ids) {
      if (id > after) insert_sorted_id(id, block);
    }
  };
  visit_id_blocks({}, fill_block, visit);
}

/// Returns the rotation count with which the ids of the orders that are not in `skipped_orders`
/// reach the epoch of `state`, which has no table. It may be negative.
std::int64_t compute_rotation_count(const OrderStore& store, const OrderSet& skipped_orders,
                                    const RevocationState& state,
                                    const StoredOrder* new_order = nullptr,
                                    const IdIndexSet* selected_ids = nullptr) {
  std::int64_t rotation_count = to_underlying(state.epoch);
  const auto count_block = [&](const IdBlock& block) { rotation_count -= std::ssize(block); };
  visit_selected_blocks(store, new_order, count_block, skipped_orders, {}, selected_ids);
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
  visit_selected_blocks(store, new_order, hash_block, skipped_orders, extra_ids, selected_ids);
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

/// True if the ids of `store` and of `new_order`, which `store` lacks, include those of `state`.
bool search_with_order(Flash& flash, Crypto& crypto, const OrderStore& store,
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

}  // namespace

bool FirstReleaseStateSearch::may_belong_to_state(const StoredOrder& order,
                                                  const RevocationState& state) {
  return order.get_header().is_version_1() && order.get_id_count() != 0 &&
         order.get_id_count() + order.get_rotation_count() <= to_underlying(state.epoch);
}

bool FirstReleaseStateSearch::includes_state(const Query& query) {
  const auto& [flash, store, state, max_rotation_count] = query;
  for (const OrderSet& candidate : {find_later_versions(store), OrderSet{}}) {
    OrderSet skipped_orders = candidate;
    StaticVector<std::size_t, kMaxNewerOrderCount> newest_indexes;
    for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
      if (!skipped_orders[order_index] && store.get_order(order_index).get_id_count() != 0)
        newest_indexes.push_back_evicting(order_index);
    }
    // A Gray code enumerates the subsets of the newest orders.
    for (unsigned step = 1;; ++step) {
      if (has_same_ids(crypto_, store, skipped_orders, state, max_rotation_count)) return true;
      if (step == 1U << newest_indexes.size()) break;
      const std::size_t order_index = newest_indexes[std::countr_zero(step)];
      skipped_orders[order_index] = !skipped_orders[order_index];
    }
  }
  return false;
}

bool FirstReleaseStateSearch::has_passed_state(const Query& query) {
  const auto& [flash, store, state, max_rotation_count] = query;
  std::optional<LogPosition> end = store.find_newest_position();
  for (std::size_t age = 0; end && age < kMaxNewerOrderCount; ++age) {
    const OrderStore earlier(flash, *end);
    if (has_same_ids(crypto_, earlier, {}, state, max_rotation_count)) return true;
    if (age == 0 &&
        search_with_order(flash, crypto_, earlier, store.get_order(store.get_order_count() - 1),
                          state, max_rotation_count))
      return true;
    end = earlier.find_newest_position();
  }
  return false;
}

bool FirstReleaseStateSearch::completes_state(const Query& query, const StoredOrder& order) {
  unproven_digest_.reset();
  return search_with_order(query.flash, crypto_, query.store, order, query.state,
                           query.max_rotation_count);
}

bool FirstReleaseStateSearch::would_hide_state(const Query& query, const StoredOrder& order,
                                               const StateDigest& next_digest) {
  if (may_belong_to_state(order, query.state)) return false;
  for (std::size_t order_index = 0; order_index < query.store.get_order_count(); ++order_index) {
    const StoredOrder stored = query.store.get_order(order_index);
    if (!may_belong_to_state(stored, query.state) || !order.covers_order(stored)) continue;
    if (unproven_digest_ != next_digest && completes_state(query, order)) return false;
    unproven_digest_ = next_digest;
    return true;
  }
  return false;
}

}  // namespace fieldmesh
