#include "core/storage/record_number.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// The payload formats are in docs/storage.md.
std::optional<std::uint64_t> get_number(const Record& record) {
  Reader reader(record.payload);
  switch (record.type) {
    case RecordType::kEpochKey:
      reader.read_u64();  // The key has 16 bytes.
      reader.read_u64();
      return reader.read_u24();
    case RecordType::kOutboxMessage:
      reader.read_u64();  // The stream.
      return reader.read_u32();
    case RecordType::kOutboxCompletion:
      return reader.read_u32();
    case RecordType::kInboxMessage:
    case RecordType::kInboxTaggedMessage:
    case RecordType::kInboxCheckpoint:
      return reader.read_u64();
    default:
      return std::nullopt;
  }
}

/// Returns the first number in `page_index` for which `is_match(type, number)` is true.
template <typename Predicate>
std::optional<std::uint64_t> find_number(Flash& flash, std::size_t page_index,
                                         std::size_t logical_page, Predicate is_match) {
  std::size_t offset = kPageHeaderBytes;
  while (auto record = find_page_record(flash, page_index, logical_page, offset)) {
    const std::optional<std::uint64_t> number = get_number(*record);
    wipe_bytes(record->payload);
    if (number && is_match(record->type, *number)) return number;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> find_first_number(Flash& flash, std::size_t page_index,
                                               std::size_t logical_page) {
  // A completion has the number of an earlier message, so discarded messages can be above it.
  const auto is_lower_bound = [](RecordType type, std::uint64_t /*number*/) {
    return type != RecordType::kOutboxCompletion;
  };
  return find_number(flash, page_index, logical_page, is_lower_bound);
}

std::optional<std::uint64_t> find_lowest_number(Flash& flash, FlashRegion region) {
  std::optional<std::uint64_t> lowest_number;
  for (std::size_t page = region.first_page; page < region.first_page + region.page_count; ++page) {
    if (!has_intact_header(flash, page)) continue;
    const auto number = find_first_number(flash, page, page);
    if (number) lowest_number = std::min(*number, lowest_number.value_or(*number));
  }
  return lowest_number;
}

bool has_newer_record(Flash& flash, std::size_t page_index, std::size_t logical_page,
                      std::optional<std::uint64_t> lowest_number) {
  const auto is_newer = [&](RecordType type, std::uint64_t number) {
    return lowest_number ? number > *lowest_number : type == RecordType::kEpochKey;
  };
  return find_number(flash, page_index, logical_page, is_newer).has_value();
}

std::optional<std::uint32_t> find_head_page(Flash& flash, std::size_t logical_page) {
  std::size_t offset = kPageHeaderBytes;
  while (auto record = find_page_record(flash, logical_page, logical_page, offset)) {
    if (record->type == RecordType::kOrderChunk && record->payload.size() >= kHeadReferenceBytes) {
      return get_page(Reader(ByteView(record->payload).last(kHeadReferenceBytes)).read_u32());
    }
    wipe_bytes(record->payload);
  }
  return std::nullopt;
}

}  // namespace fieldmesh
