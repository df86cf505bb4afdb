#include "core/storage/record_format.h"

#include "core/storage/crc32.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

bool is_type_byte(std::uint8_t byte) {
  return byte % kHasCommitMarker != 0 &&
         byte % kHasCommitMarker <= to_underlying(RecordType::kLast);
}

struct RecordHeader {
  std::uint8_t type_byte = 0;
  std::uint8_t payload_bytes = 0;
};

/// Returns nullopt unless the bytes at `address` can start a record that ends in their page.
std::optional<RecordHeader> load_record_header(Flash& flash, std::size_t address) {
  Bytes<kRecordHeaderBytes> header;
  flash.read_bytes(address, header);
  const auto [type, size] = header;
  if (!is_type_byte(type) || size > kMaxRecordPayloadBytes) return std::nullopt;
  const std::size_t marker_bytes = type >= kHasCommitMarker ? kCommitMarkerBytes : 0;
  if (address % kFlashPageBytes + get_record_bytes(size) + marker_bytes > kFlashPageBytes) {
    return std::nullopt;
  }
  return RecordHeader{type, size};
}

/// Returns the only address for which the bytes at `address` would be an intact record.
std::optional<std::size_t> solve_logical_address(Flash& flash, std::size_t address) {
  const std::optional<RecordHeader> header = load_record_header(flash, address);
  if (!header) return std::nullopt;
  Bytes<get_record_bytes(kMaxRecordPayloadBytes)> buffer;
  const auto bytes = MutableByteView(buffer).first(get_record_bytes(header->payload_bytes));
  flash.read_bytes(address, bytes);
  const FlashWord logical_address =
      solve_crc32_prefix(bytes.first(kRecordHeaderBytes + header->payload_bytes),
                         Reader(bytes.last(sizeof(FlashWord))).read_u32());
  wipe_bytes(bytes);
  return Reader(logical_address).read_u32();
}

}  // namespace

FlashWord compute_record_checksum(std::size_t address, std::uint8_t type_byte, ByteView payload) {
  const std::uint64_t prefix =
      std::uint64_t{address} << 16U | std::uint64_t{type_byte} << 8U | payload.size();
  return encode_integer<4>(compute_crc32(payload, compute_crc32(encode_integer<6>(prefix))));
}

std::optional<Record> load_record(Flash& flash, std::size_t address, std::size_t logical_address) {
  const std::optional<RecordHeader> header = load_record_header(flash, address);
  if (!header) return std::nullopt;
  const auto [type, size] = *header;
  Record record{.type = static_cast<RecordType>(type % kHasCommitMarker),
                .has_commit_marker = type >= kHasCommitMarker};
  record.payload.resize(size);
  flash.read_bytes(address + kRecordHeaderBytes, record.payload);
  FlashWord checksum;
  flash.read_bytes(address + get_record_bytes(size) - checksum.size(), checksum);
  if (checksum != compute_record_checksum(logical_address, type, record.payload)) {
    return std::nullopt;
  }
  return record;
}

ByteBuffer<kPageHeaderPayloadBytes> encode_page_header(std::uint32_t page, std::uint8_t version) {
  ByteBuffer<kPageHeaderPayloadBytes> payload;
  Writer(payload).write_u8(version).write_u32(page);
  return payload;
}

bool is_unused_page(Flash& flash, std::size_t page_index) {
  Bytes<3> prefix;
  flash.read_bytes(page_index * kFlashPageBytes, prefix);
  return std::ranges::count(prefix, 0) + std::ranges::count(prefix, kErasedFlashByte) >= 2;
}

bool is_blank_page(Flash& flash, std::size_t page_index) {
  FlashWord first_word;
  FlashWord last_word;
  flash.read_bytes(page_index * kFlashPageBytes + kPageHeaderBytes, first_word);
  flash.read_bytes((page_index + 1) * kFlashPageBytes - kFlashWordBytes, last_word);
  return first_word == last_word && (first_word == kErasedWord || first_word == kWipedWord);
}

std::optional<std::size_t> match_logical_page(Flash& flash, std::size_t page_index,
                                              std::size_t end_offset, FlashRegion logical_pages) {
  for (std::size_t offset = 0; offset < end_offset; offset += kFlashWordBytes) {
    const auto address = solve_logical_address(flash, page_index * kFlashPageBytes + offset);
    if (!address || *address % kFlashPageBytes != offset) continue;
    const std::size_t logical_page = *address / kFlashPageBytes;
    if (logical_page >= logical_pages.first_page &&
        logical_page < logical_pages.first_page + logical_pages.page_count) {
      return logical_page;
    }
  }
  return std::nullopt;
}

std::size_t measure_written_bytes(Flash& flash, std::size_t page_index) {
  Bytes<256> block;
  for (std::size_t end = kFlashPageBytes; end != 0; end -= block.size()) {
    flash.read_bytes(page_index * kFlashPageBytes + end - block.size(), block);
    const auto last_written = std::find_if(
        block.rbegin(), block.rend(), [](std::uint8_t byte) { return byte != kErasedFlashByte; });
    if (last_written != block.rend())
      return round_up_to_word(end - (last_written - block.rbegin()));
  }
  return 0;
}

std::optional<std::size_t> find_logical_page(Flash& flash, std::size_t physical_page,
                                             std::size_t end_offset) {
  if (is_unused_page(flash, physical_page)) return std::nullopt;
  return match_logical_page(flash, physical_page, end_offset, {0, kFlashPageCount});
}

std::optional<std::size_t> find_record_owner(Flash& flash, std::size_t physical_page) {
  if (is_blank_page(flash, physical_page)) return std::nullopt;
  return match_logical_page(flash, physical_page, kFlashPageBytes, {0, kFlashPageCount});
}

std::optional<Record> find_page_record(Flash& flash, std::size_t page_index,
                                       std::size_t logical_page, std::size_t& offset) {
  if (is_blank_page(flash, page_index)) return std::nullopt;
  for (; offset < kFlashPageBytes; offset += kFlashWordBytes) {
    std::optional<Record> record = load_record(flash, page_index * kFlashPageBytes + offset,
                                               logical_page * kFlashPageBytes + offset);
    if (!record) continue;
    offset += get_record_bytes(record->payload.size());
    return record;
  }
  return std::nullopt;
}

bool has_intact_header(Flash& flash, std::size_t logical_page) {
  const std::size_t address = logical_page * kFlashPageBytes;
  return load_record(flash, address, address).has_value();
}

bool erase_page(Flash& flash, std::size_t page_index) {
  EraseProgress progress = EraseProgress::kInProgress;
  while (progress == EraseProgress::kInProgress) progress = flash.step_erase(page_index);
  return progress == EraseProgress::kComplete && flash.sync_writes();
}

}  // namespace fieldmesh
