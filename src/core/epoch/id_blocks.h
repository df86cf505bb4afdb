// The union of several orders' ids, as ascending blocks.
#pragma once

#include "core/epoch/order_store.h"

namespace fieldmesh {

/// Part of the protocol: a hash chain takes one hash call for each block of this many ids.
inline constexpr std::size_t kDigestBlockIdCount = 340;
using IdBlock = StaticVector<EncodedId, kDigestBlockIdCount>;

/// The ids above this one are not in an IdBitmap.
inline constexpr EncodedId kLastIndexedId = encode_id(kIndexedIdLimit - 1);

/// Inserts `id` into the sorted set `ids`, which keeps the smallest. Returns false if `id` is above
/// all that it keeps.
bool insert_sorted_id(const EncodedId& id, IdBlock& ids);
/// Inserts the ids of `order` above `after`, as insert_sorted_id() does.
void merge_ids(const StoredOrder& order, const EncodedId& after, IdBlock& ids);
/// Fills the empty `ids` with the smallest ids of `store` above `after`.
void read_stored_ids(const OrderStore& store, const EncodedId& after, IdBlock& ids);

/// Calls `visit` with ascending blocks of the ids above `after`. Every block is full except the
/// last, which may be empty. `fill` inserts the ids above its first argument into its second.
template <typename Filler, typename Visitor>
void visit_id_blocks(EncodedId after, Filler fill, Visitor visit) {
  IdBlock block;
  for (;; after = block[block.size() - 1]) {
    block.clear();
    fill(after, block);
    visit(block);
    if (!block.full()) return;
  }
}

/// As visit_id_blocks(), for the stored ids and those of `new_order`, which may be null.
template <typename Visitor>
void visit_stored_blocks(const OrderStore& store, const StoredOrder* new_order,
                         const EncodedId& after, Visitor visit) {
  const auto fill_block = [&](const EncodedId& previous, IdBlock& block) {
    read_stored_ids(store, previous, block);
    if (new_order != nullptr) merge_ids(*new_order, previous, block);
  };
  visit_id_blocks(after, fill_block, visit);
}

}  // namespace fieldmesh
