#include "core/epoch/stored_order.h"

#include "core/epoch/id_reader.h"
#include "core/wire/codec.h"

namespace fieldmesh {

static_assert(OrderLayout(OrderLayout::kMaxWordCount).get_chunk_size(1) == kMaxOrderChunkBytes,
              "all chunks between the head and the last one must have the maximum size");

namespace {

std::size_t get_chunk_payload_bytes(OrderLayout layout, std::size_t chunk_index) {
  return layout.get_chunk_size(chunk_index) + (chunk_index == 0 ? 0 : kHeadReferenceBytes);
}

}  // namespace

std::size_t count_stored_bytes(OrderLayout layout) {
  std::size_t total = 0;
  for (std::size_t chunk_index = 0; chunk_index < layout.get_chunk_count(); ++chunk_index) {
    total += get_record_bytes(get_chunk_payload_bytes(layout, chunk_index));
  }
  return total;
}

tl::expected<LogPosition, LogError> append_order_chunk(RecordLog& log,
                                                       std::optional<LogPosition> head_position,
                                                       ByteView chunk) {
  if (!head_position) return log.append_record(RecordType::kOrderHead, chunk);
  ByteBuffer<kMaxOrderChunkBytes + kHeadReferenceBytes> payload(chunk);
  Writer(payload).write_bytes(encode_integer<kHeadReferenceBytes>(*head_position));
  const auto position = log.append_record(RecordType::kOrderChunk, payload);
  if (!position) return position;
  return *head_position;
}

StoredOrder::StoredOrder(const RecordLog& log, LogPosition head_position, ByteView unwritten_chunk)
    : log_(&log), head_position_(head_position), unwritten_suffix_(unwritten_chunk) {
  Bytes<OrderLayout::kMaxParsedBytes> bytes;
  log.read_payload(head_position, 0, bytes);
  header_ = parse_order_header(bytes).value_or(OrderHeader{});  // is_intact() reports corruption.
}

StoredOrder::StoredOrder(const OrderHead& head, ByteView order)
    : unwritten_suffix_(order), header_(static_cast<const OrderHeader&>(head)) {}

OrderId StoredOrder::read_order_id(std::uint8_t salt) const {
  OrderId id;
  log_->read_payload(head_position_,
                     get_payload_bytes(0) - sizeof(Signature) + header_.get_id_offset(salt), id);
  return id;
}

EncodedId StoredOrder::read_id(std::size_t word_index) const {
  if (header_.is_packed() && word_index >= OrderLayout::kPackedHeadIdCount) {
    IdRun ids;
    read_ids(word_index, ids);
    return ids[0];
  }
  return read_word(word_index);
}

EncodedId StoredOrder::read_word(std::size_t word_index) const {
  EncodedId id;
  read_words(word_index, id);
  return id;
}

void StoredOrder::read_ids(std::size_t first_index, IdRun& ids) const {
  if (!header_.is_packed() || first_index < OrderLayout::kPackedHeadIdCount) {
    ids.resize(std::min(get_layout().find_chunk_end(first_index), get_id_count()) - first_index);
    return read_words(first_index, {reinterpret_cast<std::uint8_t*>(ids.begin()),
                                    ids.size() * sizeof(EncodedId)});
  }
  // The second word of a chunk is the index of its first id, followed by its id count.
  const auto key = encode_id(static_cast<std::uint32_t>(first_index << 8U | UINT8_MAX));
  const auto chunk_first_index = read_packed_chunk(1, key, ids);
  if (!chunk_first_index || first_index - *chunk_first_index >= ids.size())
    return ids.assign(std::array<EncodedId, 1>{});  // is_intact() reports corruption.
  const std::size_t skipped_count = first_index - *chunk_first_index;
  std::shift_left(ids.begin(), ids.end(), static_cast<std::ptrdiff_t>(skipped_count));
  ids.resize(std::min(ids.size() - skipped_count, get_id_count() - first_index));
}

std::optional<std::size_t> StoredOrder::read_packed_chunk(std::size_t word_offset,
                                                          const EncodedId& key, IdRun& ids) const {
  const auto get_first_word = [](std::size_t chunk_index) {
    return OrderLayout::kPackedHeadIdCount + (chunk_index - 1) * OrderLayout::kChunkWordCount;
  };
  std::size_t low = 1;
  for (std::size_t high = get_chunk_count(); low + 1 < high;) {
    const std::size_t middle = (low + high) / 2;
    if (get_first_word(middle) + word_offset >= header_.packed_word_count) return std::nullopt;
    EncodedId word;
    read_words(get_first_word(middle) + word_offset, word);
    (word <= key ? low : high) = middle;
  }
  const std::size_t first_word = get_first_word(low);
  const std::size_t size = (get_layout().find_chunk_end(first_word) - first_word) * kRevokedIdBytes;
  if (size < kRiceHeaderBytes) return std::nullopt;
  RiceHeader header;
  read_words(first_word, header);
  ByteBuffer<kMaxOrderChunkBytes> bits;
  bits.resize(size - kRiceHeaderBytes);
  read_words(first_word, bits, kRiceHeaderBytes);
  return unpack_ids(header, bits, ids);
}

void StoredOrder::read_words(std::size_t first_index, MutableByteView output,
                             std::size_t byte_offset) const {
  const OrderLayout layout = get_layout();
  const std::size_t offset = layout.get_word_offset(first_index) + byte_offset;
  const std::size_t offset_from_end = layout.get_total_size() - offset;
  if (offset_from_end <= unwritten_suffix_.size()) {
    std::ranges::copy(unwritten_suffix_.last(offset_from_end).first(output.size()), output.begin());
    return;
  }
  const std::size_t head_bytes = layout.get_chunk_size(0);
  const std::size_t chunk_index =
      offset < head_bytes ? 0 : 1 + (offset - head_bytes) / kMaxOrderChunkBytes;
  log_->read_payload(get_chunk_position(chunk_index), offset - layout.get_chunk_offset(chunk_index),
                     output);
}

std::size_t StoredOrder::find_upper_bound(const EncodedId& id, std::size_t low,
                                          std::size_t high) const {
  constexpr std::size_t kHeadIdCount = OrderLayout::kPackedHeadIdCount;
  if (header_.is_packed() && high > kHeadIdCount) {
    if (low >= kHeadIdCount || read_word(kHeadIdCount - 1) <= id) {
      IdRun ids;
      const std::optional<std::size_t> first_index = read_packed_chunk(0, id, ids);
      if (!first_index) return high;
      const auto count = static_cast<std::size_t>(std::ranges::upper_bound(ids, id) - ids.begin());
      return std::clamp(*first_index + count, low, high);
    }
    high = kHeadIdCount;
  }
  while (low < high) {
    const std::size_t middle = (low + high) / 2;
    if (read_word(middle) <= id) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

bool StoredOrder::contains_id(const EncodedId& id) const {
  if (header_.is_packed() && read_word(OrderLayout::kPackedHeadIdCount - 1) < id) {
    IdRun ids;
    return read_packed_chunk(0, id, ids) && std::ranges::binary_search(ids, id);
  }
  const std::size_t upper_bound = find_upper_bound(id);
  return upper_bound != 0 && read_word(upper_bound - 1) == id;
}

std::optional<AssignmentGroup> StoredOrder::read_group(std::size_t word_index) const {
  const std::optional<AssignmentGroup> group = read_any_group(word_index);
  return group && group->pump_id != kNoNode ? group : std::nullopt;
}

std::optional<AssignmentGroup> StoredOrder::read_any_group(std::size_t word_index) const {
  const std::size_t word_count = header_.id_count + header_.table_word_count;
  const std::size_t begin_index = word_index + 2;
  if (begin_index > word_count) return std::nullopt;
  const std::size_t id_count = Reader(read_id(word_index + 1)).read_u24();
  return AssignmentGroup{decode_id(read_id(word_index)), begin_index,
                         std::min(begin_index + id_count, word_count)};
}

bool StoredOrder::is_in_group(const AssignmentGroup& group, NodeId id) const {
  const EncodedId encoded_id = encode_node_id(id);
  const std::size_t index = find_upper_bound(encoded_id, group.begin_index, group.end_index);
  return index != group.begin_index && read_id(index - 1) == encoded_id;
}

std::optional<NodeId> StoredOrder::find_assignment(NodeId id) const {
  for (auto group = read_group(get_id_count()); group; group = read_group(group->end_index)) {
    if (is_in_group(*group, id)) return group->pump_id;
  }
  return std::nullopt;
}

bool StoredOrder::may_have_moved_since(std::uint16_t version, NodeId controller,
                                       NodeId provisioned_pump) const {
  if (version >= get_table_id().version) return true;
  bool is_covered = false;
  bool has_changed = false;
  for (auto group = read_any_group(get_id_count()); group;
       group = read_any_group(group->end_index)) {
    if (group->pump_id != kNoNode || group->begin_index == group->end_index) continue;
    if (Reader(read_id(group->begin_index++)).read_u24() <= version) {
      is_covered = true;
      continue;
    }
    if (provisioned_pump == kNoNode) return true;
    const auto find_entry = [&](NodeId id) {
      has_changed |= is_in_group(*group, id);
      return find_assignment(id);
    };
    follow_assignments(controller, provisioned_pump, find_entry);
    // A table without the controller's own entry has followed that of its pump.
    follow_assignments(provisioned_pump, provisioned_pump, find_entry);
  }
  return has_changed || !is_covered;
}

DutyWords StoredOrder::read_duty_words() const {
  DutyWords words;
  words.resize(header_.count_duty_bytes());
  if (!words.empty()) read_words(0, words);
  return words;
}

bool StoredOrder::covers_duty_words(const StoredOrder& other) const {
  if (header_.kind != other.header_.kind) return false;
  if (header_.duty_serial != other.header_.duty_serial)
    return parse_void_serial(header_, read_duty_words()) >= other.header_.duty_serial;
  return header_.is_evidence == other.header_.is_evidence &&
         std::ranges::equal(read_duty_words(), other.read_duty_words());
}

bool StoredOrder::covers_order(const StoredOrder& other) const {
  if (other.header_.kind != OrderKind::kRoot && !covers_duty_words(other)) return false;
  AssignmentState assignments;
  assignments.add_table(get_table_id());
  if (assignments.add_table(other.get_table_id())) return false;
  if (other.header_.rotation_count > header_.rotation_count ||
      other.header_.id_count > header_.id_count)
    return false;
  IdReader own_ids(*this);
  for (IdReader other_ids(other); other_ids.has_id(); other_ids.skip_id()) {
    if (!own_ids.seek_id(other_ids.peek_id())) return false;
  }
  return true;
}

LogPosition StoredOrder::get_end() const {
  const std::size_t last_index = get_chunk_count() - 1;
  return get_chunk_position(last_index) + get_record_bytes(get_payload_bytes(last_index));
}

std::optional<OrderChunk> StoredOrder::read_chunk(std::size_t chunk_index) const {
  if (chunk_index >= get_chunk_count()) return std::nullopt;
  const std::optional<Record> record = log_->read_record(get_chunk_position(chunk_index));
  const RecordType type = chunk_index == 0 ? RecordType::kOrderHead : RecordType::kOrderChunk;
  if (!record || record->type != type) return std::nullopt;
  Reader reader(record->payload);
  const OrderChunk chunk(reader.read_view(get_layout().get_chunk_size(chunk_index)));
  if (chunk_index != 0 && reader.read_u32() != static_cast<std::uint32_t>(head_position_)) {
    return std::nullopt;
  }
  return reader.is_complete() ? std::optional(chunk) : std::nullopt;
}

bool StoredOrder::is_intact() const {
  for (std::size_t chunk_index = 0; chunk_index < get_chunk_count(); ++chunk_index) {
    if (!read_chunk(chunk_index)) return false;
  }
  return true;
}

std::size_t StoredOrder::get_payload_bytes(std::size_t chunk_index) const {
  return get_chunk_payload_bytes(get_layout(), chunk_index);
}

LogPosition StoredOrder::get_chunk_position(std::size_t chunk_index) const {
  if (chunk_index == 0) return head_position_;
  LogPosition end = head_position_ + get_record_bytes(get_payload_bytes(0));
  for (std::size_t remaining_count = chunk_index - 1; remaining_count != 0;) {
    end = get_append_position(end, get_payload_bytes(1));
    const auto free_bytes = static_cast<std::size_t>(kFlashPageBytes - end % kFlashPageBytes);
    const std::size_t count_in_page = std::min(remaining_count, free_bytes / kMaxChunkRecordBytes);
    end += count_in_page * kMaxChunkRecordBytes;
    remaining_count -= count_in_page;
  }
  return get_append_position(end, get_payload_bytes(chunk_index));
}

}  // namespace fieldmesh
