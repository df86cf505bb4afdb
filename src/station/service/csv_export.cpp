#include "station/service/csv_export.h"

#include <fmt/compile.h>

#include "host/csv_text.h"
#include "station/service/time_text.h"

namespace fieldmesh::station {

// Without the 0x, a spreadsheet program would convert a payload such as 0012 or 1e10 to a number.
std::string format_csv_rows(const std::vector<StoredMessage>& readings, const SiteIndex& sites) {
  std::string rows;
  for (const StoredMessage& reading : readings) {
    const InboxMessage& message = reading.message;
    const auto text = get_payload_text(message.payload);
    const std::optional<WallTime> sent_at = to_wall_time(message.sent_at);
    fmt::format_to(std::back_inserter(rows), FMT_COMPILE("{},{},{},{},{},0x{},{},{:d},{}\r\n"),
                   to_underlying(reading.reading_cursor), format_time(reading.received_at),
                   quote_csv_text(get_site_name(reading, sites)), to_underlying(message.source),
                   client::format_message_id(message.id), encode_hex(message.payload),
                   text ? quote_csv_text(*text) : "", message.kind == MessageKind::kUnordered,
                   sent_at ? format_time(*sent_at) : "");
  }
  return rows;
}

CsvExport::CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
                     const QueryParameters& parameters, const client::BootHistory& boots)
    : database_(std::move(database)),
      sites_(std::move(sites)),
      scan_(database_, *sites_, parse_reading_query(parameters, *sites_, database_, boots)) {}

std::string CsvExport::read_chunk() {
  if (std::exchange(is_header_due_, false)) return kReadingCsvHeader;
  return format_csv_rows(scan_.read_batch(), *sites_);
}

}  // namespace fieldmesh::station
