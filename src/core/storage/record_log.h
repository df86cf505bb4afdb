// An append-only log of checksummed records in a ring of flash pages.
// docs/storage.md has the format and the recovery rules.
#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "core/storage/record_format.h"

namespace fieldmesh {

/// Ten hours of readings, at one every 30 s.
inline constexpr FlashRegion kOutboxRegion{kMessageRegion.first_page, 72};
/// Separate from the outbox, so that queued readings never block a command.
inline constexpr FlashRegion kInboxRegion{kOutboxRegion.first_page + kOutboxRegion.page_count,
                                          kMessageRegion.page_count - kOutboxRegion.page_count};
inline constexpr FlashRegion kInboxControlRegion{kInboxRegion.first_page, 4};
inline constexpr FlashRegion kInboxApplicationRegion{
    kInboxRegion.first_page + kInboxControlRegion.page_count,
    kInboxRegion.page_count - kInboxControlRegion.page_count};
/// A message log of any release discards no page unless it keeps this many. Returns 0 for the
/// others.
constexpr std::size_t get_min_retained_page_count(FlashRegion region) {
  if (region.first_page < kMessageRegion.first_page) return 0;
  return region.page_count - (region.first_page == kOutboxRegion.first_page ? 3 : 1);
}
/// A chunk's record ends with the low bytes of its head's position. Otherwise an abandoned order
/// could be completed by the chunks of the one after it.
inline constexpr std::size_t kHeadReferenceBytes = 4;

enum class LogError : std::uint8_t { kFull, kIoFailure, kUnsupportedVersion, kOutcomeUnknown };

class RecordLog {
 public:
  /// What happens at once to a page that leaves the log.
  enum class Disposal : std::uint8_t { kInvalidate, kErase };

  /// Finds the ends of the log without writing. step_maintenance() keeps `spare_page_count` pages
  /// erased. A region in another format version reads as empty and is never changed.
  RecordLog(Flash& flash, FlashRegion region, std::size_t spare_page_count);

  LogPosition get_begin() const { return get_page_begin(first_page_); }
  LogPosition get_end() const { return end_; }
  /// Pages that appends can still open, erased or not.
  std::size_t get_free_page_count() const {
    return region_.page_count - (next_page_ - first_page_);
  }

  /// Returns nullopt unless an intact record starts exactly at `position`.
  std::optional<Record> read_record(LogPosition position) const;
  /// Returns the first intact record at or after `position`, skipping torn and corrupt ones.
  std::optional<Record> find_record(LogPosition position) const;
  /// Reads part of the payload of the record at `position` without verifying its checksum.
  void read_payload(LogPosition position, std::size_t offset, MutableByteView output) const;
  /// Reads bytes of one page, whether or not they belong to an intact record.
  void read_bytes(LogPosition position, MutableByteView output) const {
    flash_.read_bytes(get_address(position), output);
  }
  /// True if an earlier release opened `page`.
  bool has_older_version(std::uint32_t page) const;

  /// Returns the status byte of the commit marker of `record`, if it is intact and has `number`.
  std::optional<std::uint8_t> read_marker_status(const Record& record, std::uint32_t number) const;
  /// True if a commit marker with at least `number` follows `position`, even if its record is
  /// corrupt.
  bool has_commit_marker(LogPosition position, std::uint32_t number) const;
  /// Durably sets the status byte. Requires that read_marker_status() returns kInitialMarkerStatus.
  [[nodiscard]] bool write_marker_status(const Record& record, std::uint32_t number,
                                         std::uint8_t status);
  /// True if pages before the first one must exist, or the log is empty.
  bool may_lack_first_page() const;

  /// Returns once the record is durable. It erases only if no spare page is left. After a failure
  /// the record can still appear at the next boot, unless a later append has succeeded. With
  /// `marker_number` it gets a commit marker, and can appear only after kOutcomeUnknown.
  [[nodiscard]] tl::expected<LogPosition, LogError> append_record(
      RecordType type, ByteView payload, std::optional<std::uint32_t> marker_number = {});
  [[nodiscard]] bool sync_writes() { return flash_.sync_writes(); }
  /// Durably zeroes the record of a failed append, if any, as the next append would.
  bool wipe_failed_append();
  /// Durably zeroes the written words in [begin, end), except page headers. Flash allows two writes
  /// to a word, so no earlier wipe of the range may have been interrupted.
  [[nodiscard]] bool wipe_range(LogPosition begin, LogPosition end);
  /// Returns the first word that wipe_range() would write, or `end`.
  LogPosition find_unwiped_word(LogPosition begin, LogPosition end) const;
  /// Appends an empty page. A page must be free, and no failed append may await its wipe.
  [[nodiscard]] bool open_page();
  /// Frees every page except that of `position`, and blocks until they are erased.
  [[nodiscard]] bool erase_other_pages(LogPosition position);
  /// Frees the pages that end at or before `position`, except the last page of the log. A freed
  /// page reappears at the next boot unless maintenance has discarded it.
  void release_pages_before(LogPosition position);
  /// Durably frees the pages that start at or after `position`, except the first page of the log.
  [[nodiscard]] bool discard_pages_after(LogPosition position,
                                         Disposal disposal = Disposal::kInvalidate);

  /// Runs one step of preparing spare pages or discarding freed ones. Returns false if there was
  /// nothing to do or it failed.
  bool step_maintenance();

 private:
  std::size_t get_page_index(std::uint32_t page) const;
  std::size_t get_address(LogPosition position) const;
  bool write_record(std::size_t address, RecordType type, ByteView payload,
                    bool has_commit_marker = false);
  /// As read_record(), including a record whose commit marker was never written.
  std::optional<Record> read_written_record(LogPosition position) const;
  Bytes<kFlashWordBytes> read_word(LogPosition position) const;
  bool write_marker(LogPosition position, std::uint32_t number, std::uint8_t status);
  void load_page_headers();
  /// Extends the log at both ends by the pages whose headers are corrupt.
  void recover_damaged_pages();
  void recover_only_page();
  /// Adds the oldest page of a message log if it looks discarded, but the log is too short for
  /// that.
  void recover_first_page();
  /// Decides whether the damaged page at the index of next_page_ is that page or one of the
  /// previous lap.
  bool has_opened_next_page() const;
  /// True if the index of `page` has an intact record and a corrupt header, and is not discarded.
  bool is_damaged_page(std::uint32_t page) const;
  /// True if the index of `page` has a corrupt header, and records that prove it to be newer than a
  /// page of the log.
  bool is_newer_page(std::uint32_t page) const;
  bool is_full_page(std::uint32_t page) const;
  /// Returns the format version for which the stored checksum is that of `page`'s header.
  std::optional<std::uint8_t> find_checksum_version(std::uint32_t page) const;
  /// Returns 2 if the stored checksum is that of `page`, 1 if only the sequence number is, or 0.
  int score_page_header(std::uint32_t page) const;
  void recover_end();
  bool discard_page(std::uint32_t page, Disposal disposal);
  bool discard_released_page(Disposal disposal);
  bool finish_erase();
  bool step_spare_page();

  Flash& flash_;
  FlashRegion region_;
  std::size_t spare_page_count_;
  // The log holds the pages with sequence numbers in [first_page_, next_page_). They are followed
  // by erased_page_count_ erased pages and, if is_erasing_, by a partly erased one.
  std::uint32_t first_page_ = 0;
  std::uint32_t next_page_ = 0;
  std::uint32_t erased_page_count_ = 0;
  bool is_erasing_ = false;
  bool has_unsupported_version_ = false;
  bool has_failed_marker_ = false;  // The failed append may have written its commit marker.
  LogPosition end_ = 0;
  LogPosition failed_append_end_ = 0;  // Nonzero while a failed append awaits wiping.
  unsigned wipe_failure_count_ = 0;
  std::uint32_t first_undiscarded_page_ = 0;  // At most first_page_.
};

}  // namespace fieldmesh
