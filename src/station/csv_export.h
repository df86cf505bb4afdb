#pragma once

#include "station/codec_set.h"
#include "station/reading_scan.h"

namespace fieldmesh::station {

std::string format_csv_header(const CodecSet& codecs);
std::string format_csv_rows(const std::vector<StoredMessage>& readings, const SiteIndex& sites,
                            const CodecSet& codecs);

/// Converts the readings of a ReadingScan to CSV.
class CsvExport {
 public:
  /// `parameters` and `boots` are as for parse_reading_query(), but `limit` is ignored.
  CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
            std::shared_ptr<const CodecSet> codecs, const QueryParameters& parameters,
            const client::BootHistory& boots = {});
  CsvExport(const CsvExport&) = delete;
  CsvExport& operator=(const CsvExport&) = delete;

  /// Returns the header, then whole rows, then an empty string. Throws as
  /// ReadingScan::read_batch().
  std::string read_chunk();

 private:
  Database database_;
  std::shared_ptr<const SiteIndex> sites_;
  std::shared_ptr<const CodecSet> codecs_;
  ReadingScan scan_;
  bool is_header_due_ = true;
};

}  // namespace fieldmesh::station
