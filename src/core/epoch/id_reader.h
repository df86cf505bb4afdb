#pragma once

#include "core/epoch/stored_order.h"

namespace fieldmesh {

/// Reads the revoked ids of one order in ascending order. It reads a chunk at a time, because
/// locating an id on flash costs as much as reading thirty.
class IdReader {
 public:
  /// `order` must outlive the reader.
  explicit IdReader(const StoredOrder& order) : order_(order) {}

  bool has_id() const { return index_ < order_.get_id_count(); }
  std::size_t get_index() const { return index_; }
  /// Requires has_id().
  const EncodedId& peek_id() {
    if (index_ - run_index_ >= run_.size()) {
      run_index_ = index_;
      order_.read_ids(index_, run_);
    }
    return run_[index_ - run_index_];
  }
  void skip_id() { ++index_; }
  /// Advances to the first id that is not below `id`, and returns true if it equals `id`.
  bool seek_id(const EncodedId& id);

 private:
  const StoredOrder& order_;
  std::size_t index_ = 0;
  /// `run_` holds the ids from this index.
  std::size_t run_index_ = 0;
  IdRun run_;
};

/// Calls `visit` with each revoked id of `order`, in ascending order.
template <typename Visitor>
void visit_order_ids(const StoredOrder& order, Visitor visit) {
  IdRun ids;
  for (std::size_t index = 0; index < order.get_id_count(); index += ids.size()) {
    order.read_ids(index, ids);
    for (const EncodedId& id : ids) visit(decode_id(id));
  }
}

}  // namespace fieldmesh
