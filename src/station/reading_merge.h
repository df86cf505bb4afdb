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
  /// Returns the index of the database that has the reading at `batch_index` of the last batch.
  std::size_t get_database_index(std::size_t batch_index) const {
    return database_indexes_.at(batch_index);
  }

 private:
  /// Returns a time before which none of the inserted readings was sent, except for those of
  /// `undated_sources_`.
  WallTime insert_copies(const ReadingQuery& query, const ProgressHandler& on_progress);
  /// Deletes the readings whose first copy is outside the period of `query`.
  void delete_outranked_copies(const ReadingQuery& query, WallTime earliest_sent_at);
  /// Returns kNoNode after the last one.
  NodeId find_next_source(NodeId after) const;
  /// True if the database's coverage has a reading that insert_copies() has read only elsewhere.
  bool has_unread_copy(std::size_t database_index, NodeId source) const;
  /// As delete_outranked_copies(), for one source and the copies in `database`.
  void delete_source_copies(const Database& database, ReadingQuery query, NodeId source);
  /// Deletes the copies that the first `max_count` readings of `query` outrank.
  void delete_copies(const Database& database, ReadingQuery query,
                     std::size_t max_count = SIZE_MAX);

  std::span<const Database> databases_;
  const SiteIndex& sites_;
  Database copies_;
  /// The sources with a reading that has no send time, or was received under an unset clock.
  std::set<NodeId> undated_sources_;
  std::optional<Query> sorted_copies_;
  std::uint64_t remaining_count_ = 0;
  std::vector<std::size_t> database_indexes_;
};

}  // namespace fieldmesh::station
