#include "authority/order_ledger.h"

#include <algorithm>

#include "core/epoch/order.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

static_assert(OrderLedger::kMaxLiveOrderCount < kMaxStoredOrderCount);

/// The number of orders merged into a multi-chunk order when the log reaches its limit.
constexpr std::size_t kOverflowMergeCount = 16;
/// Prevents one mistyped count from exhausting the range, which cannot be undone.
constexpr std::uint32_t kMaxRotationStep = 10000;
/// The orders that a restore assumes to be missing. A reused token only slows its order down.
constexpr int kRestoreSkipCount = 4;
/// The number of consecutive replacements with moves that can be withdrawn.
constexpr std::size_t kMaxPreviousTableCount = 4;

/// Rotations and assignment tables share the range of epochs.
std::uint32_t get_max_rotation_count(std::uint32_t table_version) {
  return kMaxRotationCount -
         static_cast<std::uint32_t>(table_version * AssignmentState::kMaxTableCount);
}

bool has_common_id(const NodeIdSet& left, const NodeIdSet& right) {
  if (left.size() > right.size()) return has_common_id(right, left);
  return std::ranges::any_of(left, [&](NodeId id) { return right.contains(id); });
}

Result<> check_order_size(const AssignmentMap& table, const NodeIdSet& ids) {
  const std::size_t word_count = ids.size() + encode_table_words(table).size();
  if (word_count <= OrderLayout::kMaxWordCount) return {};
  return make_input_error(
      "an order with {} moves and {} revoked ids exceeds the size limit by {} ids; move whole "
      "pumps, or move some controllers back",
      table.size(), ids.size(), word_count - OrderLayout::kMaxWordCount);
}

}  // namespace

OrderLedger::OrderLedger(std::uint32_t rotation_count, std::vector<NodeIdSet> live_orders,
                         std::uint16_t token_index, AssignmentRecord assignments)
    : rotation_count_(rotation_count),
      token_index_(token_index),
      live_orders_(std::move(live_orders)),
      assignments_(std::move(assignments)) {
  std::ranges::stable_sort(live_orders_, {}, std::ranges::size);
  for (const NodeIdSet& order : live_orders_) revoked_ids_.insert(order.begin(), order.end());
}

Epoch OrderLedger::get_epoch() const {
  AssignmentState assignments;
  assignments.add_table({.version = assignments_.version});
  return Epoch{rotation_count_ + static_cast<std::uint32_t>(revoked_ids_.size()) +
               assignments.get_epoch_increment()};
}

Result<NodeIdSet> OrderLedger::record_revocation(const NodeIdSet& ids) {
  if (ids.empty()) return make_input_error("a revocation needs at least one id");
  if (ids.contains(kNoNode) || to_underlying(*ids.rbegin()) > kMaxNodeId) {
    return make_input_error("revoked ids must be between 1 and {}", kMaxNodeId);
  }
  const std::size_t new_id_count =
      std::ranges::count_if(ids, [&](NodeId id) { return !revoked_ids_.contains(id); });
  if (revoked_ids_.size() + new_id_count > kMaxRevokedCount) {
    return make_input_error("cannot revoke {} more ids: {} are revoked and the limit is {}",
                            new_id_count, revoked_ids_.size(), kMaxRevokedCount);
  }

  NodeIdSet listed_ids = add_overlapping_orders(ids);
  if (new_id_count == 0) return listed_ids;  // Up-to-date nodes will not store this order.

  std::erase_if(live_orders_, [&](const NodeIdSet& order) { return has_common_id(order, ids); });
  for (std::size_t count = count_orders_to_merge(listed_ids.size()); count > 0; --count) {
    listed_ids.merge(live_orders_.front());
    live_orders_.erase(live_orders_.begin());
  }
  insert_live_order(listed_ids);
  advance_token_index();
  return listed_ids;
}

// Repeating all of each overlapping order keeps live orders disjoint, which bounds their size.
NodeIdSet OrderLedger::add_overlapping_orders(const NodeIdSet& ids) const {
  NodeIdSet all_ids = ids;
  for (const NodeIdSet& order : live_orders_) {
    if (has_common_id(order, ids)) all_ids.insert(order.begin(), order.end());
  }
  return all_ids;
}

void OrderLedger::insert_live_order(const NodeIdSet& ids) {
  std::erase_if(live_orders_, [&](const NodeIdSet& order) { return has_common_id(order, ids); });
  live_orders_.insert(std::ranges::upper_bound(live_orders_, ids.size(), {}, std::ranges::size),
                      ids);
  revoked_ids_.insert(ids.begin(), ids.end());
}

Result<NodeIdSet> OrderLedger::record_assignments(const AssignmentMap& table, const NodeIdSet& ids,
                                                  const NodeIdSet& redundant_ids) {
  OrderLedger next = *this;
  NodeIdSet listed_ids;
  if (!ids.empty()) {
    FIELDMESH_TRY_ASSIGN(listed_ids, next.record_revocation(ids));
  }
  listed_ids.insert(assignments_.order_ids.begin(), assignments_.order_ids.end());
  FIELDMESH_TRY(check_order_size(table, listed_ids));
  if (table != assignments_.table || assignments_.skipped_version_count != 0) {
    const std::uint32_t version = assignments_.version + assignments_.skipped_version_count + 1;
    if (version > UINT16_MAX || rotation_count_ > get_max_rotation_count(version)) {
      return make_input_error("assignment version {} exceeds the range of epochs", version);
    }
    next.assignments_ = {.table = table, .version = static_cast<std::uint16_t>(version)};
    std::vector<AssignmentMap>& tables = next.assignments_.previous_tables;
    tables = assignments_.previous_tables;
    if (tables.size() == kMaxPreviousTableCount) tables.erase(tables.begin());
    tables.push_back(assignments_.table);
    AssignmentHistory& history = next.assignments_.history;
    history.base_version = next.assignments_.version;
    if (assignments_.skipped_version_count == 0) {
      history = assignments_.history;
      history.record_table(assignments_.table, table, next.assignments_.version, redundant_ids);
    }
    history.ancestry = assignments_.history.ancestry;
    // No node needs version 0, which has no table.
    history.ancestry.record_table(assignments_.table,
                                  version - std::max<std::uint16_t>(assignments_.version, 1));
    if (next.token_index_ == token_index_) next.advance_token_index();
  }
  next.assignments_.order_ids = listed_ids;
  *this = std::move(next);
  return listed_ids;
}

Result<> OrderLedger::withdraw_revocation(NodeId id) {
  if (revoked_ids_.erase(id) == 0) return make_input_error("id {} is not revoked", id);
  assignments_.order_ids.erase(id);
  for (NodeIdSet& order : live_orders_) order.erase(id);
  std::erase_if(live_orders_, std::ranges::empty);
  std::ranges::stable_sort(live_orders_, {}, std::ranges::size);
  return {};
}

void OrderLedger::withdraw_table() {
  assignments_.table = assignments_.previous_tables.back();
  assignments_.previous_tables.pop_back();
}

Result<> OrderLedger::record_rotation(std::uint32_t rotation_count) {
  const std::uint32_t max_count =
      std::min(rotation_count_ + kMaxRotationStep, get_max_rotation_count(assignments_.version));
  if (rotation_count <= rotation_count_ || rotation_count > max_count) {
    return make_input_error("rotation count {} must be above the current count {} and at most {}",
                            rotation_count, rotation_count_, max_count);
  }
  rotation_count_ = rotation_count;
  advance_token_index();
  return {};
}

Result<> OrderLedger::record_cumulative_order() {
  FIELDMESH_TRY(check_order_size(assignments_.table, revoked_ids_));
  if (!revoked_ids_.empty()) live_orders_ = {revoked_ids_};
  if (assignments_.version != 0) assignments_.order_ids = revoked_ids_;
  return {};
}

std::optional<std::uint16_t> OrderLedger::get_order_token_index() const {
  if (token_index_ == 0 || token_index_ == kMaxTokenIndex) return std::nullopt;
  return token_index_;
}

void OrderLedger::advance_token_index() {
  token_index_ =
      static_cast<std::uint16_t>(std::min<int>(token_index_ + kTokenIndexStep, kMaxTokenIndex));
}

void OrderLedger::record_restore() {
  for (int count = 0; count < kRestoreSkipCount; ++count) advance_token_index();
}

void OrderLedger::merge_order(const OrderHead& head, ByteView order) {
  NodeIdSet ids;
  for (std::size_t index = 0; index < head.id_count; ++index) {
    ids.insert(read_revoked_id(order, head.get_layout(), index));
  }
  merge_revocation(ids);
  rotation_count_ = std::max(rotation_count_, head.rotation_count);
  if (head.token) token_index_ = std::max(token_index_, head.token->index);
  if (head.table_id.version == 0 || head.table_id.version < assignments_.version) return;
  const StoredOrder stored(head, order);
  assignments_ = {
      .table = read_assignments(stored),
      .version = head.table_id.version,
      .order_ids = std::move(ids),
      .history = {.base_version = head.table_id.version, .ancestry = read_ancestry(stored)}};
}

void OrderLedger::drop_diverged_table(AssignmentTableId table_in_force) {
  if (assignments_.history.ancestry.has_diverged_from(table_in_force, assignments_.version))
    assignments_ = {};
}

void OrderLedger::merge_revocation(const NodeIdSet& ids) {
  if (!ids.empty()) insert_live_order(add_overlapping_orders(ids));
}

void OrderLedger::skip_table_versions() { assignments_.skipped_version_count = kRestoreSkipCount; }

/// Returns how many of the smallest live orders an order of `new_id_count` ids should absorb.
std::size_t OrderLedger::count_orders_to_merge(std::size_t new_id_count) const {
  if (live_orders_.size() >= kMaxLiveOrderCount) return kOverflowMergeCount;

  std::size_t order_count = 0;
  std::size_t id_count = new_id_count;
  for (const NodeIdSet& order : live_orders_) {
    if (id_count + order.size() > OrderLayout::kMaxSingleChunkIdCount) break;
    id_count += order.size();
    ++order_count;
  }
  // Merging is deferred while the head has room for another order of the same size.
  return id_count + new_id_count > OrderLayout::kMaxSingleChunkIdCount ? order_count : 0;
}

}  // namespace fieldmesh
