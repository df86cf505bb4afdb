#pragma once

#include "station/reading_query.h"

namespace fieldmesh::station {

/// Reads the matching readings that exist at its construction, in batches. It holds no database
/// snapshot between them, so a slow consumer cannot make the write-ahead log grow.
class ReadingScan {
 public:
  static constexpr std::size_t kBatchSize = 1000;

  /// `database` and `sites` must outlive the scan. `query.filter.max_count` is ignored.
  ReadingScan(const Database& database, const SiteIndex& sites, ReadingQuery query);

  /// Returns an empty batch at the end. Throws ServiceError if readings that were still to be
  /// returned may have been pruned.
  std::vector<StoredMessage> read_batch();
  /// An upper bound on the readings that are left.
  std::uint64_t get_remaining_cursor_count() const;

 private:
  const Database& database_;
  const SiteIndex& sites_;
  ReadingQuery query_;
};

[[noreturn]] void throw_pruned_during_export();

}  // namespace fieldmesh::station
