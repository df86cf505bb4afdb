// Random access to an order whose chunks are consecutive records of a RecordLog.
#pragma once

#include "core/epoch/order.h"
#include "core/storage/record_log.h"

namespace fieldmesh {

/// The word indexes of the ids that an assignment table maps to one pump.
struct AssignmentGroup {
  NodeId pump_id{};
  std::size_t begin_index = 0;
  std::size_t end_index = 0;
};

inline constexpr std::size_t kMaxChunkRecordBytes =
    get_record_bytes(kMaxOrderChunkBytes + kHeadReferenceBytes);
inline constexpr std::size_t kChunksPerPage = kPageCapacityBytes / kMaxChunkRecordBytes;

/// The total size of the records of an order with `layout`.
std::size_t count_stored_bytes(OrderLayout layout);

/// Appends one chunk of the order at `head_position`, or its head if that is nullopt. Returns the
/// position of the head.
[[nodiscard]] tl::expected<LogPosition, LogError> append_order_chunk(
    RecordLog& log, std::optional<LogPosition> head_position, ByteView chunk);

/// Only read_chunk() and is_intact() verify checksums.
class StoredOrder {
 public:
  /// `unwritten_chunk`, if not empty, is the order's last chunk, which is not in `log` yet.
  StoredOrder(const RecordLog& log, LogPosition head_position, ByteView unwritten_chunk = {});
  /// Views a whole encoded order that is not in a log yet.
  StoredOrder(const OrderHead& head, ByteView order);

  const OrderHeader& get_header() const { return header_; }
  std::uint32_t get_rotation_count() const { return header_.rotation_count; }
  std::size_t get_id_count() const { return header_.id_count; }
  /// A `salt` other than 0 gives the order's key in an OrderFilter with that salt.
  OrderId read_order_id(std::uint8_t salt = 0) const;
  /// The revoked ids are the first get_id_count() words. Use an IdReader for several of them.
  EncodedId read_id(std::size_t word_index) const;
  /// Reads the revoked ids from `first_index` to the end of its chunk.
  void read_ids(std::size_t first_index, IdRun& ids) const;
  /// Returns the index of the first id above `id`, or get_id_count().
  std::size_t find_upper_bound(const EncodedId& id) const {
    return find_upper_bound(id, 0, get_id_count());
  }
  /// Searches only the words in [low, high), which ascend.
  std::size_t find_upper_bound(const EncodedId& id, std::size_t low, std::size_t high) const;
  bool contains_id(const EncodedId& id) const;
  AssignmentTableId get_table_id() const { return header_.table_id; }
  /// The first group starts at get_id_count(), and each further one at the end of the previous.
  std::optional<AssignmentGroup> read_group(std::size_t word_index) const;
  /// As read_group(), but also returns the history.
  std::optional<AssignmentGroup> read_any_group(std::size_t word_index) const;
  bool is_in_group(const AssignmentGroup& group, NodeId id) const;
  /// Returns the table's entry for `id`.
  std::optional<NodeId> find_assignment(NodeId id) const;
  /// False if the table's history shows that no table after `version` has given `controller`
  /// another pump than both that table and this one do. `provisioned_pump` is kNoNode if it is
  /// unknown.
  bool may_have_moved_since(std::uint16_t version, NodeId controller,
                            NodeId provisioned_pump) const;
  /// As OrderHead::duty_words.
  DutyWords read_duty_words() const;
  /// True if `other` adds nothing to this order.
  bool covers_order(const StoredOrder& other) const;

  std::size_t count_stored_bytes() const { return fieldmesh::count_stored_bytes(get_layout()); }
  LogPosition get_end() const;
  std::optional<OrderChunk> read_chunk(std::size_t chunk_index) const;
  bool is_intact() const;
  std::size_t get_chunk_count() const { return get_layout().get_chunk_count(); }

 private:
  OrderLayout get_layout() const { return header_.get_layout(); }
  /// As read_id(), for a word that is not packed. It needs no IdRun on the stack.
  EncodedId read_word(std::size_t word_index) const;
  /// Reads bytes of one chunk, starting `byte_offset` after the start of word `first_index`.
  void read_words(std::size_t first_index, MutableByteView output,
                  std::size_t byte_offset = 0) const;
  /// Decodes the last packed chunk whose word `word_offset` is at most `key`, or else the first.
  /// Returns the index of its first id, or nullopt if it is corrupt.
  std::optional<std::size_t> read_packed_chunk(std::size_t word_offset, const EncodedId& key,
                                               IdRun& ids) const;
  bool covers_duty_words(const StoredOrder& other) const;
  std::size_t get_payload_bytes(std::size_t chunk_index) const;
  LogPosition get_chunk_position(std::size_t chunk_index) const;

  const RecordLog* log_ = nullptr;
  LogPosition head_position_ = 0;
  ByteView unwritten_suffix_;
  OrderHeader header_;
};

}  // namespace fieldmesh
