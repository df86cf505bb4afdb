// Selects the live orders that a new order absorbs.
#pragma once

#include <span>

#include "authority/order_ledger.h"

namespace fieldmesh {

/// Sets `contents.packed_words`, in `buffer`, if that makes the order smaller.
void pack_order_contents(OrderContents& contents, std::vector<std::uint8_t>& buffer);

/// Returns what an order of version 2 takes of a node's log.
std::size_t count_unpacked_bytes(std::size_t id_count);
/// Returns the most that a new order takes of it, which it does with as many seals as fit.
std::size_t count_packed_bytes(const NodeIdSet& ids);

/// Divides a live order that was recovered from overlapping ones, which may exceed
/// kMaxOrderIdCount.
std::vector<NodeIdSet> split_order_ids(NodeIdSet ids);

struct CompactionRequest {
  /// The ids of the new order.
  const NodeIdSet& ids;
  /// The live orders that list none of them, smallest first.
  std::span<const LiveOrder* const> others;
  std::size_t new_id_count = 0;
  bool has_table = false;
  /// What the order with the assignment table takes of a node's log.
  std::size_t table_bytes = 0;
};

/// Returns `request.ids` and the ids of the smallest other orders that the new one should absorb.
NodeIdSet absorb_orders(const CompactionRequest& request);

}  // namespace fieldmesh
