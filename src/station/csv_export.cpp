#include "station/csv_export.h"

#include <fmt/compile.h>

#include "host/csv_text.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

constexpr std::array kReadingColumns{"cursor",     "received_at", "site",
                                     "controller", "message_id",  "payload",
                                     "text",       "unordered",   "sent_at"};
constexpr std::array kDecodeColumns{"other_values", "decode_error"};

}  // namespace

CsvFormat::CsvFormat(const std::vector<std::shared_ptr<const CodecSet>>& codec_sets) {
  for (const auto& codecs : codec_sets) {
    has_codecs_ = has_codecs_ || !codecs->is_empty();
    for (const CodecColumn& column : codecs->get_columns()) {
      if (column_indexes_.try_emplace(column, columns_.size()).second) columns_.push_back(column);
    }
  }
}

std::string CsvFormat::format_header() const {
  // Excel needs the byte order mark to recognize UTF-8.
  std::string header = fmt::format("\uFEFF{}", fmt::join(kReadingColumns, ","));
  std::set<std::string> labels(kReadingColumns.begin(), kReadingColumns.end());
  labels.insert(kDecodeColumns.begin(), kDecodeColumns.end());
  for (const auto& [name, unit] : columns_) {
    std::string label = unit.empty() ? name : fmt::format("{} ({})", name, unit);
    // A reader that selects columns by name would take one of two for the other.
    while (!labels.insert(label).second) label += " value";
    header += ',' + quote_csv_text(label);
  }
  if (has_codecs_) header += fmt::format(",{}", fmt::join(kDecodeColumns, ","));
  return header + "\r\n";
}

// Without the 0x, a spreadsheet program would convert a payload such as 0012 or 1e10 to a number.
void CsvFormat::append_row(const StoredMessage& reading, const SiteIndex& sites,
                           const CodecSet& codecs, std::string& rows) const {
  const InboxMessage& message = reading.message;
  const auto text = get_payload_text(message.payload);
  const std::optional<WallTime> sent_at = to_wall_time(message.sent_at);
  fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{},{},{},{},{},0x{},{},{:d},{}"),
                 to_underlying(reading.reading_cursor), format_time(reading.received_at),
                 quote_csv_text(get_site_name(reading, sites)), to_underlying(message.source),
                 client::format_message_id(message.id), encode_hex(message.payload),
                 text ? quote_csv_text(*text) : "", message.kind == MessageKind::kUnordered,
                 sent_at ? format_time(*sent_at) : "");
  if (has_codecs_) append_value_cells(codecs.decode_message(message), rows);
  rows += "\r\n";
}

void CsvFormat::append_value_cells(const DecodedPayload& decoded, std::string& rows) const {
  std::vector<std::optional<double>> cells(columns_.size());
  std::string others;
  for (const auto& [name, value, unit] : decoded.values) {
    if (const auto column = column_indexes_.find({name, unit}); column != column_indexes_.end()) {
      cells[column->second] = value;
    } else {
      others += fmt::format("{}{} {}{}{}", others.empty() ? "" : " | ", name, value,
                            unit.empty() ? "" : " ", unit);
    }
  }
  for (const std::optional<double>& cell : cells) {
    rows += ',';
    if (cell) rows += fmt::to_string(*cell);
  }
  // These names are the codec's own, so no cell can start a formula.
  rows += fmt::format(",{},{}", others, quote_csv_text(decoded.error));
}

CsvExport::CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
                     std::shared_ptr<const CodecSet> codecs, const QueryParameters& parameters,
                     const client::BootHistory& boots)
    : database_(std::move(database)),
      sites_(std::move(sites)),
      codecs_(std::move(codecs)),
      scan_(database_, *sites_, parse_reading_query(parameters, *sites_, database_, boots)) {}

std::string CsvExport::read_chunk() {
  if (std::exchange(is_header_due_, false)) return format_.format_header();
  std::string rows;
  for (const StoredMessage& reading : scan_.read_batch())
    format_.append_row(reading, *sites_, *codecs_, rows);
  return rows;
}

}  // namespace fieldmesh::station
