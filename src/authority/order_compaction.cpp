#include "authority/order_compaction.h"

#include "core/epoch/stored_order.h"

namespace fieldmesh {
namespace {

/// The number of orders merged into a multi-chunk order when the log reaches its limit.
constexpr std::size_t kOverflowMergeCount = 16;
/// A multi-chunk order absorbs the orders of up to twice its size once there are this many.
constexpr std::size_t kTierOrderCount = 7;
/// From the first size of the log on, any order absorbs others to reach the second.
constexpr std::size_t kCompactionStartBytes = 72'000;
constexpr std::size_t kCompactionTargetBytes = 68'000;
/// A smaller saving does not justify a slower revocation, unless the log is full.
constexpr std::size_t kMinSavedBytes = 2000;

/// The new order, and the number of other orders that it has absorbed.
class MergedOrder {
 public:
  explicit MergedOrder(const CompactionRequest& request) : request_(&request), ids_(request.ids) {}

  const NodeIdSet& get_ids() const { return ids_; }
  std::span<const LiveOrder* const> get_others() const {
    return request_->others.subspan(absorbed_count_);
  }
  /// Returns false if there is no other order, or if the result would exceed kMaxOrderIdCount.
  bool absorb_smallest_order() {
    if (get_others().empty()) return false;
    const NodeIdSet& other = get_others().front()->ids;
    if (ids_.size() + other.size() > kMaxOrderIdCount) return false;
    ids_.insert(other.begin(), other.end());
    ++absorbed_count_;
    return true;
  }
  void absorb_orders(std::size_t order_count) {
    while (order_count > 0 && absorb_smallest_order()) --order_count;
  }
  std::size_t count_log_bytes() const {
    std::size_t total = request_->table_bytes + count_packed_bytes(ids_);
    for (const LiveOrder* order : get_others()) total += order->stored_bytes;
    return total;
  }

 private:
  const CompactionRequest* request_;
  NodeIdSet ids_;
  std::size_t absorbed_count_ = 0;
};

void fill_head(MergedOrder& merged) {
  const std::size_t own_id_count = merged.get_ids().size();
  std::size_t order_count = 0;
  std::size_t id_count = own_id_count;
  for (const LiveOrder* order : merged.get_others()) {
    if (id_count + order->ids.size() > OrderLayout::kMaxSingleChunkIdCount) break;
    id_count += order->ids.size();
    ++order_count;
  }
  // Merging is deferred while the head has room for another order of the same size.
  if (id_count + own_id_count > OrderLayout::kMaxSingleChunkIdCount)
    merged.absorb_orders(order_count);
}

void merge_tiers(MergedOrder& merged) {
  for (std::size_t id_count = 0; id_count != merged.get_ids().size();) {
    id_count = merged.get_ids().size();
    const std::size_t order_count = std::ranges::count_if(
        merged.get_others(),
        [&](const LiveOrder* order) { return order->ids.size() <= 2 * id_count; });
    if (order_count >= kTierOrderCount) merged.absorb_orders(order_count);
  }
}

void free_log_bytes(MergedOrder& merged) {
  const std::size_t initial_bytes = merged.count_log_bytes();
  if (initial_bytes <= kCompactionStartBytes) return;
  // One pass over all ids of the order for each absorbed one would be quadratic.
  MergedOrder candidate = merged;
  std::size_t log_bytes = initial_bytes;
  for (std::size_t measured_count = 0;
       log_bytes > kCompactionTargetBytes && measured_count != candidate.get_ids().size();) {
    measured_count = candidate.get_ids().size();
    while (8 * candidate.get_ids().size() <= 9 * measured_count &&
           candidate.absorb_smallest_order()) {
    }
    log_bytes = candidate.count_log_bytes();
  }
  if (log_bytes + kMinSavedBytes <= initial_bytes ||
      (initial_bytes > OrderLedger::kMaxLiveOrderBytes && log_bytes < initial_bytes))
    merged = std::move(candidate);
}

}  // namespace

void pack_order_contents(OrderContents& contents, std::vector<std::uint8_t>& buffer) {
  if (contents.table_version != 0) return;
  buffer.resize(contents.ids.size() * kRevokedIdBytes);
  contents.packed_words = pack_order_ids(contents.ids, buffer);
}

std::size_t count_unpacked_bytes(std::size_t id_count) {
  return count_stored_bytes(OrderLayout(id_count));
}

std::size_t count_packed_bytes(const NodeIdSet& ids) {
  const std::vector<NodeId> id_list(ids.begin(), ids.end());
  OrderContents contents{.ids = id_list};
  std::vector<std::uint8_t> buffer;
  pack_order_contents(contents, buffer);
  return count_stored_bytes(
      contents.get_layout(OrderLayout::count_extension_bytes(contents.count_seal_capacity())));
}

std::vector<NodeIdSet> split_order_ids(NodeIdSet ids) {
  std::vector<NodeIdSet> parts;
  while (ids.size() > kMaxOrderIdCount) {
    NodeIdSet& part = parts.emplace_back();
    while (part.size() < kMaxOrderIdCount) part.insert(part.end(), ids.extract(ids.begin()));
  }
  parts.push_back(std::move(ids));
  return parts;
}

NodeIdSet absorb_orders(const CompactionRequest& request) {
  MergedOrder merged(request);
  // An order with a table replaces the previous one, so it does not lengthen a node's log.
  if (!request.has_table && request.others.size() >= OrderLedger::kMaxLiveOrderCount) {
    merged.absorb_orders(kOverflowMergeCount);
  } else {
    fill_head(merged);
  }
  if (!request.has_table) {
    if (request.new_id_count > OrderLayout::kMaxSingleChunkIdCount) merge_tiers(merged);
    free_log_bytes(merged);
  }
  return merged.get_ids();
}

}  // namespace fieldmesh
