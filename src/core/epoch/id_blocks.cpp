#include "core/epoch/id_blocks.h"

#include "core/epoch/id_reader.h"

namespace fieldmesh {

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

void merge_ids(const StoredOrder& order, const EncodedId& after, IdBlock& ids) {
  IdReader reader(order);
  if (reader.seek_id(after)) reader.skip_id();
  for (; reader.has_id(); reader.skip_id()) {
    if (!insert_sorted_id(reader.peek_id(), ids)) return;
  }
}

void read_stored_ids(const OrderStore& store, const EncodedId& after, IdBlock& ids) {
  std::size_t id_count = 0;
  store.get_indexed_ids().visit_ids(decode_id(after), [&](NodeId id) {
    ids[id_count++] = encode_id(to_underlying(id));
    return id_count < IdBlock::capacity();
  });
  ids.resize(id_count);
  if (ids.full()) return;
  for (std::size_t order_index = 0; order_index < store.get_order_count(); ++order_index) {
    if (store.has_unindexed_ids(order_index))
      merge_ids(store.get_order(order_index), std::max(after, kLastIndexedId), ids);
  }
}

}  // namespace fieldmesh
