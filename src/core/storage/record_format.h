// The format of the records and pages in flash, and the searches for them within one page.
// docs/storage.md describes it.
#pragma once

#include <optional>

#include "core/base/static_vector.h"
#include "core/platform/flash.h"

namespace fieldmesh {

/// Page sequence number * kFlashPageBytes + offset in the page. It increases along the log.
using LogPosition = std::uint64_t;

inline constexpr std::size_t kMaxRecordPayloadBytes = 250;
inline constexpr std::size_t kRecordHeaderBytes = 2;  // Type and payload size.
inline constexpr std::size_t kPageHeaderBytes = 12;
/// The word that commits a message's record. It follows the record once that is durable.
inline constexpr std::size_t kCommitMarkerBytes = kFlashWordBytes;
/// The value of a commit marker's status byte until RecordLog::write_marker_status().
inline constexpr std::uint8_t kInitialMarkerStatus = 0xFF;
inline constexpr std::size_t kPageCapacityBytes = kFlashPageBytes - kPageHeaderBytes;

constexpr std::uint32_t get_page(LogPosition position) {
  return static_cast<std::uint32_t>(position / kFlashPageBytes);
}

constexpr LogPosition get_page_begin(std::uint32_t page) {
  return LogPosition{page} * kFlashPageBytes;
}

constexpr std::size_t round_up_to_word(std::size_t size) {
  return (size + kFlashWordBytes - 1) / kFlashWordBytes * kFlashWordBytes;
}

/// The size in flash, with header, padding and checksum.
constexpr std::size_t get_record_bytes(std::size_t payload_bytes) {
  return round_up_to_word(kRecordHeaderBytes + payload_bytes) + sizeof(std::uint32_t);
}

/// The position of a record appended to a log that ends at `end`. A record never spans pages.
constexpr LogPosition get_append_position(LogPosition end, std::size_t payload_bytes) {
  const LogPosition remaining = (kFlashPageBytes - end % kFlashPageBytes) % kFlashPageBytes;
  return get_record_bytes(payload_bytes) <= remaining ? end : end + remaining + kPageHeaderBytes;
}

/// Part of the stored format. 0x00 (wiped) and 0xFF (erased) are never types.
enum class RecordType : std::uint8_t {
  kPageHeader = 1,
  kEpochKey = 2,
  kOrderHead = 3,
  kOrderChunk = 4,
  kOutboxMessage = 5,
  kOutboxCompletion = 6,
  kInboxMessage = 7,
  kInboxCheckpoint = 8,
  kInboxRelativeMessage = 9,
  kBootCount = 10,
  kRevokedPumps = 11,
  kRequestTags = 12,
  kIdSums = 13,
  kHolderLedger = 14,
  kSeriesHistory = 15,
  kSpilledLedger = 17,
  kInboxTaggedMessage = 18,
  /// Versions up to 0.3.0 have also written the types 16, 19 and 20, which are ignored.
  kSettings = 21,
  kLast = kSettings,
};

struct Record {
  LogPosition position = 0;
  RecordType type{};
  ByteBuffer<kMaxRecordPayloadBytes> payload;
  bool has_commit_marker = false;

  LogPosition get_end() const {
    return position + get_record_bytes(payload.size()) +
           (has_commit_marker ? kCommitMarkerBytes : 0);
  }
};

using FlashWord = Bytes<kFlashWordBytes>;

/// Each version can read the records of the earlier ones. The version of node.json rises with it.
inline constexpr std::uint8_t kLogFormatVersion = 4;
inline constexpr std::size_t kPageHeaderPayloadBytes = 5;
static_assert(get_record_bytes(kPageHeaderPayloadBytes) == kPageHeaderBytes);

/// A flag in the type byte of a record.
inline constexpr std::uint8_t kHasCommitMarker = 0x80;

inline constexpr std::uint8_t kErasedFlashByte = 0xFF;
inline constexpr FlashWord kErasedWord{kErasedFlashByte, kErasedFlashByte, kErasedFlashByte,
                                       kErasedFlashByte};
inline constexpr FlashWord kWipedWord{};

/// Covers `address`, so that a copy of a record inside a payload is not itself a record.
FlashWord compute_record_checksum(std::size_t address, std::uint8_t type_byte, ByteView payload);
/// Returns the record at `address` if it was written for `logical_address`.
std::optional<Record> load_record(Flash& flash, std::size_t address, std::size_t logical_address);
ByteBuffer<kPageHeaderPayloadBytes> encode_page_header(std::uint32_t page,
                                                       std::uint8_t version = kLogFormatVersion);
/// True if the page is erased or discarded. No byte of a header's type, size and version is wiped
/// or erased, so their majority decides despite a corrupt byte or an interrupted erase.
bool is_unused_page(Flash& flash, std::size_t page_index);
/// True if the page is erased, or PageMap reads it as zeros. It saves scanning such pages at boot.
bool is_blank_page(Flash& flash, std::size_t page_index);
/// Returns the first of `logical_pages` for which a record before `end_offset` was written.
std::optional<std::size_t> match_logical_page(Flash& flash, std::size_t page_index,
                                              std::size_t end_offset, FlashRegion logical_pages);
/// Returns the size of the shortest word-aligned prefix of a page after which all is erased.
std::size_t measure_written_bytes(Flash& flash, std::size_t page_index);
/// Returns the logical page for which the first intact record of `physical_page` was written,
/// unless none starts before `end_offset` or the page is discarded.
std::optional<std::size_t> find_logical_page(Flash& flash, std::size_t physical_page,
                                             std::size_t end_offset);
/// Returns the logical page for which the first intact record of `physical_page` was written,
/// even if the page is discarded.
std::optional<std::size_t> find_record_owner(Flash& flash, std::size_t physical_page);
/// Returns the first intact record for `logical_page` in `page_index` at or after `offset`, and
/// advances `offset` past it.
std::optional<Record> find_page_record(Flash& flash, std::size_t page_index,
                                       std::size_t logical_page, std::size_t& offset);
bool has_intact_header(Flash& flash, std::size_t logical_page);
/// Blocks for a whole durable erase. Returns false on an I/O error.
[[nodiscard]] bool erase_page(Flash& flash, std::size_t page_index);

}  // namespace fieldmesh
