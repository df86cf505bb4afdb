#include "authority/order_ledger.h"

#include <algorithm>

#include "core/epoch/order.h"

namespace fieldmesh {
namespace {

static_assert(OrderLedger::kMaxLiveOrderCount < kMaxStoredOrderCount);

/// The number of orders merged into a multi-chunk order when the log reaches its limit.
constexpr std::size_t kOverflowMergeCount = 16;
/// Prevents one mistyped count from exhausting the range, which cannot be undone.
constexpr std::uint32_t kMaxRotationStep = 10000;
/// The orders that a restore assumes to be missing. A reused token only slows its order down.
constexpr int kRestoreSkipCount = 4;

bool has_common_id(const NodeIdSet& left, const NodeIdSet& right) {
  if (left.size() > right.size()) return has_common_id(right, left);
  return std::ranges::any_of(left, [&](NodeId id) { return right.contains(id); });
}

}  // namespace

OrderLedger::OrderLedger(std::uint32_t rotation_count, std::vector<NodeIdSet> live_orders,
                         std::uint16_t token_index)
    : rotation_count_(rotation_count),
      token_index_(token_index),
      live_orders_(std::move(live_orders)) {
  std::ranges::stable_sort(live_orders_, {}, std::ranges::size);
  for (const NodeIdSet& order : live_orders_) revoked_ids_.insert(order.begin(), order.end());
}

Epoch OrderLedger::get_epoch() const {
  return Epoch{rotation_count_ + static_cast<std::uint32_t>(revoked_ids_.size())};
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

  // Repeating all of each overlapping order keeps live orders disjoint, which bounds their size.
  const auto is_overlapping = [&](const NodeIdSet& order) { return has_common_id(order, ids); };
  NodeIdSet listed_ids = ids;
  for (const NodeIdSet& order : live_orders_) {
    if (is_overlapping(order)) listed_ids.insert(order.begin(), order.end());
  }
  if (new_id_count == 0) return listed_ids;  // Up-to-date nodes will not store this order.

  std::erase_if(live_orders_, is_overlapping);
  for (std::size_t count = count_orders_to_merge(listed_ids.size()); count > 0; --count) {
    listed_ids.merge(live_orders_.front());
    live_orders_.erase(live_orders_.begin());
  }
  live_orders_.insert(
      std::ranges::upper_bound(live_orders_, listed_ids.size(), {}, std::ranges::size), listed_ids);
  revoked_ids_.insert(ids.begin(), ids.end());
  advance_token_index();
  return listed_ids;
}

Result<> OrderLedger::record_rotation(std::uint32_t rotation_count) {
  const std::uint32_t max_count = std::min(rotation_count_ + kMaxRotationStep, kMaxRotationCount);
  if (rotation_count <= rotation_count_ || rotation_count > max_count) {
    return make_input_error("rotation count {} must be above the current count {} and at most {}",
                            rotation_count, rotation_count_, max_count);
  }
  rotation_count_ = rotation_count;
  advance_token_index();
  return {};
}

void OrderLedger::record_cumulative_order() {
  if (!revoked_ids_.empty()) live_orders_ = {revoked_ids_};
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
