#pragma once

#include <span>

#include "station/reading_scan.h"

namespace fieldmesh::station {

/// Reads the readings of several databases, each once, by send time or else by receive time.
///
/// Of the copies of a reading it takes the one that was received first, and `query.filter.received`
/// selects by that copy, so adjacent periods share no reading. The ids are sorted in a temporary
/// file, so its memory does not depend on their number.
class ReadingMerge {
 public:
  using ProgressHandler = std::function<void(std::size_t done_count, std::size_t total_count)>;

  /// `databases` and `sites` must outlive the merge. `query` must have no cursor.
  ReadingMerge(std::span<const Database> databases, const SiteIndex& sites,
               const ReadingQuery& query, const ProgressHandler& on_progress);
  ReadingMerge(const ReadingMerge&) = delete;
  ReadingMerge& operator=(const ReadingMerge&) = delete;

  /// As in ReadingScan.
  std::vector<StoredMessage> read_batch();
  std::uint64_t get_remaining_cursor_count() const { return remaining_count_; }

 private:
  /// Returns a time before which none of the inserted readings was sent.
  WallTime insert_copies(const ReadingQuery& query, const ProgressHandler& on_progress);
  void delete_copies(const ReadingQuery& query);

  std::span<const Database> databases_;
  const SiteIndex& sites_;
  Database copies_;
  std::optional<Query> sorted_copies_;
  std::uint64_t remaining_count_ = 0;
};

}  // namespace fieldmesh::station
