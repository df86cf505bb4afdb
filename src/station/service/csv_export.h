#pragma once

#include "station/service/reading_query.h"

namespace fieldmesh::station {

/// Converts the readings that exist at its construction to CSV. It holds no database snapshot
/// between chunks, so a slow consumer cannot make the write-ahead log grow.
class CsvExport {
 public:
  /// `parameters` are as for parse_reading_query(), but `limit` is ignored.
  CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
            const QueryParameters& parameters);

  /// Returns the header, then whole rows, then an empty string. Throws ServiceError if rows that
  /// were still to be exported may have been pruned.
  std::string read_chunk();
  /// An upper bound on the rows that are left.
  std::uint64_t get_remaining_cursor_count() const;

 private:
  void append_row(const StoredMessage& reading, std::string& chunk) const;

  Database database_;
  std::shared_ptr<const SiteIndex> sites_;
  ReadingQuery query_;
  bool is_header_due_ = true;
};

}  // namespace fieldmesh::station
