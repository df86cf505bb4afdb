#pragma once

#include "station/service/reading_scan.h"

namespace fieldmesh::station {

/// Excel needs the byte order mark to recognize UTF-8.
inline constexpr const char* kReadingCsvHeader =
    "\uFEFFcursor,received_at,site,controller,message_id,payload,text,unordered,sent_at\r\n";

std::string format_csv_rows(const std::vector<StoredMessage>& readings, const SiteIndex& sites);

/// Converts the readings of a ReadingScan to CSV.
class CsvExport {
 public:
  /// `parameters` and `boots` are as for parse_reading_query(), but `limit` is ignored.
  CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
            const QueryParameters& parameters, const client::BootHistory& boots = {});
  CsvExport(const CsvExport&) = delete;
  CsvExport& operator=(const CsvExport&) = delete;

  /// Returns the header, then whole rows, then an empty string. Throws as
  /// ReadingScan::read_batch().
  std::string read_chunk();

 private:
  Database database_;
  std::shared_ptr<const SiteIndex> sites_;
  ReadingScan scan_;
  bool is_header_due_ = true;
};

}  // namespace fieldmesh::station
