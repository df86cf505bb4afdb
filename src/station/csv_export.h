#pragma once

#include "station/codec_set.h"
#include "station/reading_scan.h"

namespace fieldmesh::station {

/// The CSV text of readings, with a column for each name and unit that some codec declares.
class CsvFormat {
 public:
  explicit CsvFormat(const std::vector<std::shared_ptr<const CodecSet>>& codec_sets);

  std::string format_header() const;
  /// `codecs` is one of the constructor's.
  void append_row(const StoredMessage& reading, const SiteIndex& sites, const CodecSet& codecs,
                  std::string& rows) const;

 private:
  void append_value_cells(const DecodedPayload& decoded, std::string& rows) const;

  bool has_codecs_ = false;
  std::vector<CodecColumn> columns_;
  std::map<CodecColumn, std::size_t> column_indexes_;
};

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
  CsvFormat format_{{codecs_}};
  ReadingScan scan_;
  bool is_header_due_ = true;
};

}  // namespace fieldmesh::station
