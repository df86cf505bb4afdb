// The part of RecordLog that finds the ends of the log at boot, despite corrupt page headers.
#include <bit>
#include <utility>

#include "core/storage/record_log.h"
#include "core/storage/record_number.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

/// The flash wears out long before this sequence number, and a higher one could wrap.
constexpr std::uint32_t kMaxPage = INT32_MAX;
/// Bounds the search for the sequence number of a log's only page. Only keys and orders shrink to
/// one page, and this many laps hold 1.5 million keys.
constexpr std::uint32_t kMaxSearchedLapCount = 4096;

}  // namespace

void RecordLog::load_page_headers() {
  for (std::uint32_t slot = 0; slot < region_.page_count; ++slot) {
    const std::size_t address = get_address(get_page_begin(slot));
    const std::optional<Record> header = load_record(flash_, address, address);
    if (!header || header->type != RecordType::kPageHeader) continue;
    Reader reader(header->payload);
    if (reader.read_u8() > kLogFormatVersion) {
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
                                version <= kLogFormatVersion;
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
  FlashWord stored_page;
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
      find_checksum_version(page).value_or(is_field_plausible ? version_field : kLogFormatVersion);
  return version >= 1 && version < kLogFormatVersion;
}

std::optional<std::uint8_t> RecordLog::find_checksum_version(std::uint32_t page) const {
  const std::size_t address = get_address(get_page_begin(page));
  FlashWord checksum;
  flash_.read_bytes(address + kPageHeaderBytes - checksum.size(), checksum);
  for (std::uint8_t version = 1; version <= kLogFormatVersion; ++version) {
    const auto payload = encode_page_header(page, version);
    if (checksum ==
        compute_record_checksum(address, to_underlying(RecordType::kPageHeader), payload))
      return version;
  }
  return std::nullopt;
}

int RecordLog::score_page_header(std::uint32_t page) const {
  if (find_checksum_version(page)) return 2;
  FlashWord stored_page;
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

}  // namespace fieldmesh
