#include "core/storage/record_log.h"

#include <bit>
#include <utility>

#include "core/base/mix_bits.h"
#include "core/storage/record_number.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// After this many failures, a wipe is retried only when something else wakes the node.
constexpr unsigned kImmediateWipeRetryCount = 8;
constexpr std::uint32_t kMarkerNumberCount = 1U << 22U;
/// A completed marker stays valid with this many corrupt bits in its number.
constexpr int kMaxMarkerErrorCount = 2;
constexpr std::size_t kMinMarkedRecordBytes = get_record_bytes(0) + kCommitMarkerBytes;

/// It is never erased or wiped. A status also clears the last bit, so no corrupt byte imitates one.
FlashWord encode_marker(std::size_t address, std::uint32_t number, std::uint8_t status) {
  FlashWord marker =
      encode_integer<4>((static_cast<std::uint32_t>(mix_bits(address)) + number) << 2U | 1U);
  marker[0] = status;
  if (status != kInitialMarkerStatus) marker[3] &= 0xFEU;
  return marker;
}

/// Returns by how much the number of the marker `word` exceeds `number`, if it can be a marker.
std::optional<std::uint32_t> find_marker_distance(const FlashWord& word, std::size_t address,
                                                  std::uint32_t number) {
  const std::uint8_t status = word[0];
  // The halves of a written status are each other's complement.
  if (status != kInitialMarkerStatus && (status / 16U ^ status % 16U) != 15U) return std::nullopt;
  const FlashWord first = encode_marker(address, number, status);
  const std::uint32_t distance =
      ((Reader(word).read_u32() >> 2U) - (Reader(first).read_u32() >> 2U)) % kMarkerNumberCount;
  if (word != encode_marker(address, number + distance, status)) return std::nullopt;
  return distance;
}

}  // namespace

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
  const FlashWord marker = read_word(position);
  const FlashWord expected = encode_marker(get_address(position), number, marker[0]);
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

FlashWord RecordLog::read_word(LogPosition position) const {
  FlashWord word;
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
    const FlashWord word = read_word(position);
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
  writer.write_bytes(compute_record_checksum(address, type_byte, payload));
  const bool is_written = flash_.write_bytes(address, bytes);
  wipe_bytes(bytes);
  return is_written;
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
