#include "core/storage/record_log.h"

#include <bit>
#include <utility>

#include "core/base/mix_bits.h"
#include "core/storage/crc32.h"
#include "core/storage/record_number.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

using Word = Bytes<kFlashWordBytes>;

/// Each version can read the records of the earlier ones. The version of node.json rises with it.
constexpr std::uint8_t kFormatVersion = 4;
constexpr std::size_t kPageHeaderPayloadBytes = 5;
static_assert(get_record_bytes(kPageHeaderPayloadBytes) == kPageHeaderBytes);

/// After this many failures, a wipe is retried only when something else wakes the node.
constexpr unsigned kImmediateWipeRetryCount = 8;
/// The flash wears out long before this sequence number, and a higher one could wrap.
constexpr std::uint32_t kMaxPage = INT32_MAX;
/// Bounds the search for the sequence number of a log's only page. Only keys and orders shrink to
/// one page, and this many laps hold 1.5 million keys.
constexpr std::uint32_t kMaxSearchedLapCount = 4096;

/// A flag in the type byte of a record.
constexpr std::uint8_t kHasCommitMarker = 0x80;

constexpr std::uint8_t kErasedByte = 0xFF;
constexpr Word kErasedWord{kErasedByte, kErasedByte, kErasedByte, kErasedByte};
constexpr Word kWipedWord{};

/// Covers `address`, so that a copy of a record inside a payload is not itself a record.
Word compute_checksum(std::size_t address, std::uint8_t type_byte, ByteView payload) {
  const std::uint64_t prefix =
      std::uint64_t{address} << 16U | std::uint64_t{type_byte} << 8U | payload.size();
  return encode_integer<4>(compute_crc32(payload, compute_crc32(encode_integer<6>(prefix))));
}

bool is_type_byte(std::uint8_t byte) {
  return byte % kHasCommitMarker != 0 &&
         byte % kHasCommitMarker <= to_underlying(RecordType::kLast);
}

constexpr std::uint32_t kMarkerNumberCount = 1U << 22U;
/// A completed marker stays valid with this many corrupt bits in its number.
constexpr int kMaxMarkerErrorCount = 2;
constexpr std::size_t kMinMarkedRecordBytes = get_record_bytes(0) + kCommitMarkerBytes;

/// It is never erased or wiped. A status also clears the last bit, so no corrupt byte imitates one.
Word encode_marker(std::size_t address, std::uint32_t number, std::uint8_t status) {
  Word marker =
      encode_integer<4>((static_cast<std::uint32_t>(mix_bits(address)) + number) << 2U | 1U);
  marker[0] = status;
  if (status != kInitialMarkerStatus) marker[3] &= 0xFEU;
  return marker;
}

/// Returns by how much the number of the marker `word` exceeds `number`, if it can be a marker.
std::optional<std::uint32_t> find_marker_distance(const Word& word, std::size_t address,
                                                  std::uint32_t number) {
  const std::uint8_t status = word[0];
  // The halves of a written status are each other's complement.
  if (status != kInitialMarkerStatus && (status / 16U ^ status % 16U) != 15U) return std::nullopt;
  const Word first = encode_marker(address, number, status);
  const std::uint32_t distance =
      ((Reader(word).read_u32() >> 2U) - (Reader(first).read_u32() >> 2U)) % kMarkerNumberCount;
  if (word != encode_marker(address, number + distance, status)) return std::nullopt;
  return distance;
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

/// Returns the record at `address` if it was written for `logical_address`.
std::optional<Record> load_record(Flash& flash, std::size_t address, std::size_t logical_address) {
  const std::optional<RecordHeader> header = load_record_header(flash, address);
  if (!header) return std::nullopt;
  const auto [type, size] = *header;
  Record record{.type = static_cast<RecordType>(type % kHasCommitMarker),
                .has_commit_marker = type >= kHasCommitMarker};
  record.payload.resize(size);
  flash.read_bytes(address + kRecordHeaderBytes, record.payload);
  Word checksum;
  flash.read_bytes(address + get_record_bytes(size) - checksum.size(), checksum);
  if (checksum != compute_checksum(logical_address, type, record.payload)) {
    return std::nullopt;
  }
  return record;
}

ByteBuffer<kPageHeaderPayloadBytes> encode_page_header(std::uint32_t page,
                                                       std::uint8_t version = kFormatVersion) {
  ByteBuffer<kPageHeaderPayloadBytes> payload;
  Writer(payload).write_u8(version).write_u32(page);
  return payload;
}

/// True if the page is erased or discarded. No byte of a header's type, size and version is wiped
/// or erased, so their majority decides despite a corrupt byte or an interrupted erase.
bool is_unused_page(Flash& flash, std::size_t page_index) {
  Bytes<3> prefix;
  flash.read_bytes(page_index * kFlashPageBytes, prefix);
  return std::ranges::count(prefix, 0) + std::ranges::count(prefix, kErasedByte) >= 2;
}

/// True if the page is erased, or PageMap reads it as zeros. It saves scanning such pages at boot.
bool is_blank_page(Flash& flash, std::size_t page_index) {
  Word first_word;
  Word last_word;
  flash.read_bytes(page_index * kFlashPageBytes + kPageHeaderBytes, first_word);
  flash.read_bytes((page_index + 1) * kFlashPageBytes - kFlashWordBytes, last_word);
  return first_word == last_word && (first_word == kErasedWord || first_word == kWipedWord);
}

/// Returns the only address for which the bytes at `address` would be an intact record.
std::optional<std::size_t> solve_logical_address(Flash& flash, std::size_t address) {
  const std::optional<RecordHeader> header = load_record_header(flash, address);
  if (!header) return std::nullopt;
  Bytes<get_record_bytes(kMaxRecordPayloadBytes)> buffer;
  const auto bytes = MutableByteView(buffer).first(get_record_bytes(header->payload_bytes));
  flash.read_bytes(address, bytes);
  const Word logical_address =
      solve_crc32_prefix(bytes.first(kRecordHeaderBytes + header->payload_bytes),
                         Reader(bytes.last(sizeof(Word))).read_u32());
  wipe_bytes(bytes);
  return Reader(logical_address).read_u32();
}

/// Returns the first of `logical_pages` for which a record before `end_offset` was written.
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

}  // namespace

std::size_t measure_written_bytes(Flash& flash, std::size_t page_index) {
  Bytes<256> block;
  for (std::size_t end = kFlashPageBytes; end != 0; end -= block.size()) {
    flash.read_bytes(page_index * kFlashPageBytes + end - block.size(), block);
    const auto last_written = std::find_if(block.rbegin(), block.rend(),
                                           [](std::uint8_t byte) { return byte != kErasedByte; });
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

RecordLog::RecordLog(Flash& flash, FlashRegion region, std::size_t spare_page_count)
    : flash_(flash), region_(region), spare_page_count_(spare_page_count) {
  load_page_headers();
  if (!has_unsupported_version_) recover_damaged_pages();
  recover_first_page();
  first_undiscarded_page_ = first_page_;
  if (next_page_ == 0) return;
  recover_end();
  // A page that looks discarded is lost once it is the oldest, so it takes no further records.
  // Nor does a page of an older version, whose programs would misread them.
  if (is_unused_page(flash_, get_page_index(next_page_ - 1)) || has_older_version(next_page_ - 1)) {
    end_ = get_page_begin(next_page_);
  }
}

std::optional<Record> RecordLog::read_record(LogPosition position) const {
  std::optional<Record> record = read_written_record(position);
  if (record && record->has_commit_marker &&
      read_word(record->get_end() - kCommitMarkerBytes) == kErasedWord) {
    record.reset();
  }
  return record;
}

std::optional<Record> RecordLog::read_written_record(LogPosition position) const {
  if (position < get_begin() || position >= end_ || position % kFlashPageBytes < kPageHeaderBytes) {
    return std::nullopt;
  }
  const std::size_t address = get_address(position);
  std::optional<Record> record = load_record(flash_, address, address);
  if (record) record->position = position;
  return record;
}

std::optional<Record> RecordLog::find_record(LogPosition position) const {
  for (position = std::max(position, get_begin()); position < end_; position += kFlashWordBytes) {
    if (std::optional<Record> record = read_record(position)) return record;
  }
  return std::nullopt;
}

void RecordLog::read_payload(LogPosition position, std::size_t offset,
                             MutableByteView output) const {
  flash_.read_bytes(get_address(position) + kRecordHeaderBytes + offset, output);
}

std::optional<std::uint8_t> RecordLog::read_marker_status(const Record& record,
                                                          std::uint32_t number) const {
  if (!record.has_commit_marker) return std::nullopt;
  const LogPosition position = record.get_end() - kCommitMarkerBytes;
  const Word marker = read_word(position);
  const Word expected = encode_marker(get_address(position), number, marker[0]);
  const std::uint32_t errors = Reader(marker).read_u32() ^ Reader(expected).read_u32();
  const int max_error_count =
      marker[0] == kInitialMarkerStatus || errors % 2 == 1 ? 0 : kMaxMarkerErrorCount;
  if (std::popcount(errors) > max_error_count) return std::nullopt;
  return marker[0];
}

bool RecordLog::has_commit_marker(LogPosition position, std::uint32_t number) const {
  const LogPosition begin = std::max(position, get_begin());
  for (position = begin; position < end_; position += kFlashWordBytes) {
    // A payload may contain the bytes of a marker.
    if (const auto record = read_written_record(position)) {
      position = record->get_end() - kFlashWordBytes;
      if (!record->has_commit_marker) continue;
    }
    // A later marker proves this one, if the messages between them fit before it.
    const auto distance = find_marker_distance(read_word(position), get_address(position), number);
    if (distance && *distance <= (position - begin) / kMinMarkedRecordBytes) return true;
  }
  return false;
}

bool RecordLog::write_marker_status(const Record& record, std::uint32_t number,
                                    std::uint8_t status) {
  return write_marker(record.get_end() - kCommitMarkerBytes, number, status);
}

bool RecordLog::write_marker(LogPosition position, std::uint32_t number, std::uint8_t status) {
  const std::size_t address = get_address(position);
  return flash_.write_bytes(address, encode_marker(address, number, status)) &&
         flash_.sync_writes();
}

Word RecordLog::read_word(LogPosition position) const {
  Word word;
  flash_.read_bytes(get_address(position), word);
  return word;
}

bool RecordLog::may_lack_first_page() const {
  return (first_page_ != 0 || next_page_ == 0) && !has_unsupported_version_ &&
         next_page_ - first_page_ < get_min_retained_page_count(region_);
}

tl::expected<LogPosition, LogError> RecordLog::append_record(
    RecordType type, ByteView payload, std::optional<std::uint32_t> marker_number) {
  if (has_unsupported_version_) return tl::unexpected(LogError::kUnsupportedVersion);
  if (!wipe_failed_append()) return tl::unexpected(LogError::kIoFailure);
  const std::size_t size = payload.size() + (marker_number ? kCommitMarkerBytes : 0);
  const LogPosition position = get_append_position(end_, size);
  if (get_page(position) == next_page_) {
    if (get_free_page_count() == 0) return tl::unexpected(LogError::kFull);
    if (!open_page()) return tl::unexpected(LogError::kIoFailure);
  }
  const LogPosition record_end = position + get_record_bytes(size);
  const bool is_written =
      write_record(get_address(position), type, payload, marker_number.has_value()) &&
      flash_.sync_writes();
  if (!is_written || (marker_number && !write_marker(record_end - kCommitMarkerBytes,
                                                     *marker_number, kInitialMarkerStatus))) {
    failed_append_end_ = record_end;
    has_failed_marker_ = is_written;
    wipe_failure_count_ = 0;
    const bool is_wiped = wipe_failed_append();  // Maintenance and the next append retry it.
    return tl::unexpected(is_written && !is_wiped ? LogError::kOutcomeUnknown
                                                  : LogError::kIoFailure);
  }
  end_ = record_end;
  return position;
}

LogPosition RecordLog::find_unwiped_word(LogPosition begin, LogPosition end) const {
  for (LogPosition position = begin; position < end; position += kFlashWordBytes) {
    if (position % kFlashPageBytes < kPageHeaderBytes) continue;
    const Word word = read_word(position);
    if (word != kErasedWord && word != kWipedWord) return position;
  }
  return end;
}

bool RecordLog::wipe_range(LogPosition begin, LogPosition end) {
  for (LogPosition position = find_unwiped_word(begin, end); position < end;
       position = find_unwiped_word(position + kFlashWordBytes, end)) {
    if (!flash_.write_bytes(get_address(position), kWipedWord)) return false;
  }
  return begin >= end || flash_.sync_writes();
}

void RecordLog::release_pages_before(LogPosition position) {
  if (next_page_ != 0) first_page_ = std::clamp(get_page(position), first_page_, next_page_ - 1);
}

bool RecordLog::discard_pages_after(LogPosition position, Disposal disposal) {
  if (!wipe_failed_append()) return false;
  // Newest first, so that power loss leaves no gap in the sequence numbers.
  while (next_page_ > first_page_ + 1 && get_page_begin(next_page_ - 1) >= position) {
    if (!finish_erase()) return false;
    // Closes the page: if discarding it fails, its header may be invalid nevertheless.
    end_ = get_page_begin(next_page_);
    if (!discard_page(next_page_ - 1, disposal)) return false;
    end_ = get_page_begin(--next_page_);
    erased_page_count_ = 0;
  }
  return true;
}

bool RecordLog::erase_other_pages(LogPosition position) {
  if (!finish_erase() || !discard_pages_after(position, Disposal::kErase)) return false;
  release_pages_before(position);
  while (first_undiscarded_page_ != first_page_) {
    if (!discard_released_page(Disposal::kErase)) return false;
  }
  return true;
}

bool RecordLog::step_maintenance() {
  if (has_unsupported_version_) return false;
  // A record whose append was refused must not be found by the next boot.
  if (!wipe_failed_append()) return ++wipe_failure_count_ < kImmediateWipeRetryCount;
  if (next_page_ == 0 && erased_page_count_ != 0) return open_page();
  const bool needs_spare_page =
      erased_page_count_ < std::min(spare_page_count_, get_free_page_count());
  return needs_spare_page ? step_spare_page() : discard_released_page(Disposal::kInvalidate);
}

std::size_t RecordLog::get_page_index(std::uint32_t page) const {
  return region_.first_page + page % region_.page_count;
}

std::size_t RecordLog::get_address(LogPosition position) const {
  return get_page_index(get_page(position)) * kFlashPageBytes +
         static_cast<std::size_t>(position % kFlashPageBytes);
}

bool RecordLog::write_record(std::size_t address, RecordType type, ByteView payload,
                             bool has_commit_marker) {
  ByteBuffer<get_record_bytes(kMaxRecordPayloadBytes)> bytes;
  Writer writer(bytes);
  const std::uint8_t type_byte = to_underlying(type) | (has_commit_marker ? kHasCommitMarker : 0);
  writer.write_u8(type_byte).write_u8(static_cast<std::uint8_t>(payload.size()));
  writer.write_bytes(payload);
  bytes.resize(round_up_to_word(bytes.size()));
  writer.write_bytes(compute_checksum(address, type_byte, payload));
  const bool is_written = flash_.write_bytes(address, bytes);
  wipe_bytes(bytes);
  return is_written;
}

void RecordLog::load_page_headers() {
  for (std::uint32_t slot = 0; slot < region_.page_count; ++slot) {
    const std::size_t address = get_address(get_page_begin(slot));
    const std::optional<Record> header = load_record(flash_, address, address);
    if (!header || header->type != RecordType::kPageHeader) continue;
    Reader reader(header->payload);
    if (reader.read_u8() > kFormatVersion) {
      has_unsupported_version_ = true;
      first_page_ = next_page_ = 0;
      return;
    }
    const std::uint32_t page = reader.read_u32();
    if (page > kMaxPage || page % region_.page_count != slot) continue;
    first_page_ = next_page_ == 0 ? page : std::min(first_page_, page);
    next_page_ = std::max(next_page_, page + 1);
  }
  const auto page_count = static_cast<std::uint32_t>(region_.page_count);
  if (next_page_ - first_page_ > page_count) first_page_ = next_page_ - page_count;
}

/// A damaged page between two intact ones is in the log already.
void RecordLog::recover_damaged_pages() {
  if (next_page_ == 0) recover_only_page();
  if (next_page_ == 0) return;
  // A newer page can follow a destroyed one. If left out, it would join the log at a later boot.
  for (std::uint32_t page = next_page_; page < first_page_ + region_.page_count; ++page) {
    if (is_newer_page(page)) next_page_ = page + 1;
  }
  while (get_free_page_count() != 0 && is_damaged_page(next_page_) && has_opened_next_page()) {
    ++next_page_;
  }
  // A power loss after opening a page leaves the key in the one before it.
  if (get_free_page_count() != 0 && first_page_ != 0 && !find_lowest_number(flash_, region_) &&
      is_newer_page(first_page_ - 1)) {
    --first_page_;
  }
  while (get_free_page_count() != 0 && first_page_ != 0 && is_damaged_page(first_page_ - 1)) {
    // Records out of order would hide more than one page.
    const bool may_be_last = get_free_page_count() == 1 && is_full_page(next_page_ - 1) &&
                             !find_lowest_number(flash_, region_);
    if (may_be_last && score_page_header(first_page_ - 1) == 0) return;
    --first_page_;
  }
}

void RecordLog::recover_only_page() {
  for (std::uint32_t slot = 0; slot < region_.page_count; ++slot) {
    if (!is_damaged_page(slot) && !is_newer_page(slot)) continue;
    // An order's head is less than one lap before its chunks.
    std::uint32_t best_page = find_head_page(flash_, get_page_index(slot)).value_or(0);
    while (best_page % region_.page_count != slot) ++best_page;
    int best_score = 0;
    for (std::uint32_t lap = 0; lap < kMaxSearchedLapCount; ++lap) {
      const auto page = static_cast<std::uint32_t>(slot + lap * region_.page_count);
      if (const int score = score_page_header(page); score > best_score) {
        best_page = page;
        best_score = score;
      }
    }
    if (best_page < next_page_) continue;
    first_page_ = best_page;
    next_page_ = best_page + 1;
  }
}

void RecordLog::recover_first_page() {
  if (!may_lack_first_page()) return;
  const std::uint32_t page = next_page_ == 0 ? 0 : first_page_ - 1;
  const std::size_t page_index = get_page_index(page);
  std::size_t offset = kPageHeaderBytes;
  if (!find_page_record(flash_, page_index, page_index, offset)) return;
  first_page_ = page;
  next_page_ = std::max(next_page_, page + 1);
}

bool RecordLog::has_opened_next_page() const {
  const auto page_count = static_cast<std::uint32_t>(region_.page_count);
  const int score = score_page_header(next_page_);
  const int previous_score =
      next_page_ < page_count ? 0 : score_page_header(next_page_ - page_count);
  if (score != previous_score) return score > previous_score;
  // An undiscarded page of the previous lap is followed by the log's first page, without a gap.
  Bytes<3> prefix;
  flash_.read_bytes(get_address(get_page_begin(next_page_)), prefix);
  const auto [type, size, version] = prefix;
  const bool is_prefix_intact = RecordType{type} == RecordType::kPageHeader &&
                                size == kPageHeaderPayloadBytes && version >= 1 &&
                                version <= kFormatVersion;
  if (is_prefix_intact && !is_damaged_page(next_page_ + 1) && get_free_page_count() > 1)
    return true;
  // Only the last page of a log, or of a format version, has room for a record.
  return (is_full_page(next_page_ - 1) || has_older_version(next_page_ - 1)) &&
         (next_page_ < page_count || !is_full_page(next_page_));
}

bool RecordLog::is_damaged_page(std::uint32_t page) const {
  const std::size_t page_index = get_page_index(page);
  return !has_intact_header(flash_, page_index) && !is_unused_page(flash_, page_index) &&
         match_logical_page(flash_, page_index, kFlashPageBytes, {page_index, 1});
}

bool RecordLog::is_newer_page(std::uint32_t page) const {
  const std::size_t page_index = get_page_index(page);
  if (is_blank_page(flash_, page_index) || has_intact_header(flash_, page_index)) return false;
  // Numbers restart if a log loses all its pages, so a header that names another lap has priority.
  Word stored_page;
  flash_.read_bytes(page_index * kFlashPageBytes + kFlashWordBytes, stored_page);
  const std::uint32_t named_page = Reader(stored_page).read_u24();
  if (next_page_ != 0 && named_page != page && get_page_index(named_page) == page_index &&
      score_page_header(named_page) == 2)
    return false;
  return has_newer_record(flash_, page_index, page_index, find_lowest_number(flash_, region_));
}

bool RecordLog::is_full_page(std::uint32_t page) const {
  return kFlashPageBytes - measure_written_bytes(flash_, get_page_index(page)) <
         get_record_bytes(kMaxRecordPayloadBytes);
}

bool RecordLog::has_older_version(std::uint32_t page) const {
  Bytes<3> prefix;
  flash_.read_bytes(get_address(get_page_begin(page)), prefix);
  const auto [type, size, version_field] = prefix;
  // After two corrupt bytes, the version field says nothing.
  const bool is_field_plausible =
      RecordType{type} == RecordType::kPageHeader || size == kPageHeaderPayloadBytes;
  const std::uint8_t version =
      find_checksum_version(page).value_or(is_field_plausible ? version_field : kFormatVersion);
  return version >= 1 && version < kFormatVersion;
}

std::optional<std::uint8_t> RecordLog::find_checksum_version(std::uint32_t page) const {
  const std::size_t address = get_address(get_page_begin(page));
  Word checksum;
  flash_.read_bytes(address + kPageHeaderBytes - checksum.size(), checksum);
  for (std::uint8_t version = 1; version <= kFormatVersion; ++version) {
    const auto payload = encode_page_header(page, version);
    if (checksum == compute_checksum(address, to_underlying(RecordType::kPageHeader), payload))
      return version;
  }
  return std::nullopt;
}

int RecordLog::score_page_header(std::uint32_t page) const {
  if (find_checksum_version(page)) return 2;
  Word stored_page;
  flash_.read_bytes(get_address(get_page_begin(page)) + kRecordHeaderBytes + 1, stored_page);
  return Reader(stored_page).read_u32() == page ? 1 : 0;
}

void RecordLog::recover_end() {
  const LogPosition page_begin = get_page_begin(next_page_ - 1);
  end_ = page_begin +
         std::max(kPageHeaderBytes, measure_written_bytes(flash_, get_page_index(next_page_ - 1)));
  // The last record can end in words that read as erased. An unwritten commit marker must stay so.
  for (LogPosition position = page_begin; position < end_;) {
    const auto record = read_written_record(position);
    position = record ? record->get_end() : position + kFlashWordBytes;
    end_ = std::max(end_, position);
  }
}

/// Zeroes the first word of an intact header. That of a damaged header may have had its second
/// write in an interrupted call, so its page is erased instead.
bool RecordLog::discard_page(std::uint32_t page, Disposal disposal) {
  const std::size_t page_index = get_page_index(page);
  if (has_intact_header(flash_, page_index) &&
      !flash_.write_bytes(page_index * kFlashPageBytes, kWipedWord)) {
    return false;
  }
  if (!flash_.sync_writes()) return false;
  const bool needs_erase = disposal == Disposal::kErase || !is_unused_page(flash_, page_index);
  if (needs_erase && !erase_page(flash_, page_index)) return false;
  flash_.release_page(page_index);
  return true;
}

bool RecordLog::finish_erase() {
  while (is_erasing_) {
    if (!step_spare_page()) return false;
  }
  return true;
}

/// Lets other logs use the physical page.
bool RecordLog::discard_released_page(Disposal disposal) {
  if (first_undiscarded_page_ == first_page_) return false;
  const bool is_reused =
      first_undiscarded_page_ + region_.page_count < next_page_ + erased_page_count_;
  if (!is_reused && !discard_page(first_undiscarded_page_, disposal)) return false;
  ++first_undiscarded_page_;
  return true;
}

bool RecordLog::step_spare_page() {
  const std::uint32_t page = next_page_ + erased_page_count_;
  if (is_erasing_) {
    const EraseProgress progress = flash_.step_erase(get_page_index(page));
    if (progress == EraseProgress::kInProgress) return true;
    if (progress == EraseProgress::kFailed || !flash_.sync_writes()) return false;
    is_erasing_ = false;
  } else if (measure_written_bytes(flash_, get_page_index(page)) != 0) {
    // An interrupted erase must not leave a valid header in front of undefined contents.
    is_erasing_ = discard_page(page, Disposal::kInvalidate);
    return is_erasing_;
  }
  ++erased_page_count_;
  return true;
}

bool RecordLog::open_page() {
  while (erased_page_count_ == 0) {
    if (!step_spare_page()) return false;
  }
  const auto header = encode_page_header(next_page_);
  const LogPosition page_begin = get_page_begin(next_page_);
  // A record that outlived its page header would be outside the log, where nothing wipes it.
  if (!write_record(get_address(page_begin), RecordType::kPageHeader, header) ||
      !flash_.sync_writes()) {
    erased_page_count_ = 0;  // Writing the header again would use the write that discards it.
    return false;
  }
  end_ = page_begin + kPageHeaderBytes;
  ++next_page_;
  --erased_page_count_;
  return true;
}

bool RecordLog::wipe_failed_append() {
  if (failed_append_end_ == 0) return true;
  // A marker that outlived its record would count as a lost message.
  if (has_failed_marker_ &&
      !wipe_range(failed_append_end_ - kCommitMarkerBytes, failed_append_end_))
    return false;
  has_failed_marker_ = false;
  if (!wipe_range(end_, failed_append_end_)) return false;
  end_ = std::exchange(failed_append_end_, 0);
  return true;
}

}  // namespace fieldmesh
