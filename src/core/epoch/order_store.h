// The orders in kOrderRegion: their index, their space and its compaction. It verifies nothing.
//
// An order counts once the record of its last chunk is durable. Dropping one writes nothing: the
// order that covers it is later in the log, so loading drops it again.
#pragma once

#include "core/epoch/id_bitmap.h"
#include "core/epoch/stored_order.h"

namespace fieldmesh {

class OrderStore {
 public:
  /// Keeps `indexed_ids` equal to the ids of the stored orders that it can hold.
  OrderStore(Flash& flash, IdBitmap& indexed_ids);
  /// Has only the orders before `end`. It must not be changed, and has no indexed ids.
  OrderStore(Flash& flash, LogPosition end);

  std::size_t get_order_count() const { return entries_.size(); }
  StoredOrder get_order(std::size_t order_index) const;
  OrderKind get_order_kind(std::size_t order_index) const {
    return OrderKind{entries_[order_index].kind};
  }
  std::optional<std::size_t> find_order(const OrderId& id) const;
  std::optional<LogPosition> find_newest_position() const {
    if (entries_.empty()) return std::nullopt;
    return get_head_position(get_order_count() - 1);
  }

  const IdBitmap& get_indexed_ids() const { return *indexed_ids_; }
  /// True if the order lists an id that the bitmap cannot hold.
  bool has_unindexed_ids(std::size_t order_index) const {
    return entries_[order_index].has_unindexed_ids;
  }
  bool has_unindexed_ids() const;
  /// Reads flash only for an id that the bitmap cannot hold.
  bool contains_id(NodeId id) const;

  std::size_t count_covered_orders(const StoredOrder& order) const;
  /// True if `order` fits beside the stored orders that it does not cover.
  bool has_capacity_for(const StoredOrder& order) const;
  /// Abandons any unfinished order and makes room for a new one.
  [[nodiscard]] bool begin_order(std::size_t chunk_count);
  /// Appends the next chunk of the new order. After a failure, call begin_order() again.
  [[nodiscard]] bool append_chunk(ByteView chunk);
  /// Views the new order when all chunks but `last_chunk`, and at least one, are appended.
  StoredOrder view_new_order(ByteView last_chunk) const;
  /// Indexes the new order, whose chunks are all appended, and drops the orders that it covers.
  /// `has_stored_ids` is false if no stored order lists any of its ids.
  void finish_order(bool has_stored_ids);
  void abandon_order() { new_head_position_.reset(); }
  /// Drops an order without ids. Loading may bring it back.
  void drop_order(std::size_t order_index);

  /// Verifies every checksum and, if one fails, loads the intact orders as a boot would.
  void drop_corrupt_orders();
  /// As drop_corrupt_orders(), for the newest orders, up to about one page. step_maintenance()
  /// checks the others after each new order.
  void check_newest_orders();
  /// Increases whenever corrupt orders are dropped, which compaction can also cause.
  std::uint32_t get_load_count() const { return load_count_; }

  /// Erases for one step or copies one chunk. Returns false if there was nothing to do or it
  /// failed.
  bool step_maintenance();

 private:
  struct IndexEntry {
    /// The low 16 bits of the head's position in words, which identify it within the region.
    std::uint16_t head_word = 0;
    /// The first byte of the OrderId, so that a search reads few orders.
    std::uint8_t id_prefix = 0;
    bool has_ids : 1 = false;
    bool has_unindexed_ids : 1 = false;
    std::uint8_t kind : 2 = 0;  // An OrderKind.
  };

  /// An order that is being copied from the start of the log to its end.
  struct Relocation {
    std::size_t order_index = 0;
    std::size_t chunk_index = 0;
    std::optional<LogPosition> head_position;
  };

  LogPosition get_head_position(std::size_t order_index) const;
  void load_orders(std::optional<LogPosition> end = {});
  /// Returns false if the index is full. `has_stored_ids` is as in finish_order(), if it is known.
  bool index_order(LogPosition head_position, std::optional<bool> has_stored_ids);
  void rebuild_indexed_ids();
  void step_check();
  std::size_t find_first_in_log() const;
  void release_unused_pages();
  bool step_compaction();
  /// Returns where the log would end without the copies of the orders of its oldest page.
  LogPosition find_originals_end() const;
  /// Returns that position if failed or interrupted copies have made these take more than a page.
  std::optional<LogPosition> find_rollback_position() const;
  bool copy_next_chunk();

  RecordLog log_;
  IdBitmap* indexed_ids_ = nullptr;
  StaticVector<IndexEntry, kMaxStoredOrderCount> entries_;
  std::size_t stored_bytes_ = 0;
  /// The oldest orders that have not been checked since the last new one.
  std::size_t unchecked_count_ = 0;
  std::optional<LogPosition> new_head_position_;
  std::optional<Relocation> relocation_;
  /// False from a rollback until the next failure. Any boot may follow an interrupted copy.
  bool may_have_failed_copies_ = true;
  std::uint32_t load_count_ = 0;
};

}  // namespace fieldmesh
