#include "station/csv_export.h"

#include <fmt/compile.h>

#include "host/csv_text.h"
#include "station/time_text.h"

namespace fieldmesh::station {
namespace {

void append_value_cells(const InboxMessage& message, const SiteIndex& sites, const CodecSet& codecs,
                        std::string& row) {
  const PayloadCodec* codec = codecs.find_codec(message.source, sites);
  DecodedPayload decoded = codec ? codec->decode_payload(message.payload) : DecodedPayload{};
  for (const auto& [name, unit] : codecs.get_columns()) {
    row += ',';
    const auto value = std::ranges::find(decoded.values, name, &DecodedValue::name);
    if (value == decoded.values.end()) continue;
    row += fmt::to_string(value->value);
    decoded.values.erase(value);
  }
  std::string others;
  for (const auto& [name, value, unit] : decoded.values)
    others += fmt::format("{}{} {}{}{}", others.empty() ? "" : " | ", name, value,
                          unit.empty() ? "" : " ", unit);
  // These names are the codec's own, so no cell can start a formula.
  row += fmt::format(",{},{}", others, quote_csv_text(decoded.error));
}

}  // namespace

std::string format_csv_header(const CodecSet& codecs) {
  // Excel needs the byte order mark to recognize UTF-8.
  std::string header =
      "\uFEFFcursor,received_at,site,controller,message_id,payload,text,unordered,sent_at";
  for (const auto& [name, unit] : codecs.get_columns())
    header += ',' + quote_csv_text(unit.empty() ? name : fmt::format("{} ({})", name, unit));
  return header + (codecs.is_empty() ? "\r\n" : ",other_values,decode_error\r\n");
}

// Without the 0x, a spreadsheet program would convert a payload such as 0012 or 1e10 to a number.
std::string format_csv_rows(const std::vector<StoredMessage>& readings, const SiteIndex& sites,
                            const CodecSet& codecs) {
  std::string rows;
  for (const StoredMessage& reading : readings) {
    const InboxMessage& message = reading.message;
    const auto text = get_payload_text(message.payload);
    const std::optional<WallTime> sent_at = to_wall_time(message.sent_at);
    fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{},{},{},{},{},0x{},{},{:d},{}"),
                   to_underlying(reading.reading_cursor), format_time(reading.received_at),
                   quote_csv_text(get_site_name(reading, sites)), to_underlying(message.source),
                   client::format_message_id(message.id), encode_hex(message.payload),
                   text ? quote_csv_text(*text) : "", message.kind == MessageKind::kUnordered,
                   sent_at ? format_time(*sent_at) : "");
    if (!codecs.is_empty()) append_value_cells(message, sites, codecs, rows);
    rows += "\r\n";
  }
  return rows;
}

CsvExport::CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
                     std::shared_ptr<const CodecSet> codecs, const QueryParameters& parameters,
                     const client::BootHistory& boots)
    : database_(std::move(database)),
      sites_(std::move(sites)),
      codecs_(std::move(codecs)),
      scan_(database_, *sites_, parse_reading_query(parameters, *sites_, database_, boots)) {}

std::string CsvExport::read_chunk() {
  if (std::exchange(is_header_due_, false)) return format_csv_header(*codecs_);
  return format_csv_rows(scan_.read_batch(), *sites_, *codecs_);
}

}  // namespace fieldmesh::station
