#include "station/service/csv_export.h"

#include <fmt/compile.h>

#include "host/csv_text.h"
#include "station/service/time_text.h"

namespace fieldmesh::station {
namespace {

/// Excel needs the byte order mark to recognize UTF-8.
constexpr const char* kHeader =
    "\uFEFFcursor,received_at,site,controller,message_id,payload,text,unordered,sent_at\r\n";
constexpr std::size_t kChunkRowCount = 1000;

std::optional<InboxCursor> find_first_cursor(const Database& database, const SiteIndex& sites,
                                             ReadingQuery query, bool is_newest_first) {
  query.filter.is_newest_first = is_newest_first;
  query.filter.max_count = 1;
  const std::vector<StoredMessage> readings = query_readings(database, sites, std::move(query));
  if (readings.empty()) return std::nullopt;
  return readings.front().message.cursor;
}

}  // namespace

CsvExport::CsvExport(Database database, std::shared_ptr<const SiteIndex> sites,
                     const QueryParameters& parameters)
    : database_(std::move(database)),
      sites_(std::move(sites)),
      query_(parse_reading_query(parameters, *sites_, database_)) {
  const auto oldest = find_first_cursor(database_, *sites_, query_, /*is_newest_first=*/false);
  const auto newest = find_first_cursor(database_, *sites_, query_, /*is_newest_first=*/true);
  check_resume_cursor(database_, query_);
  const bool has_match = oldest && newest;
  query_.filter.after = InboxCursor{has_match ? to_underlying(*oldest) - 1 : 0};
  query_.filter.before = InboxCursor{has_match ? to_underlying(*newest) + 1 : 1};
  query_.filter.max_count = kChunkRowCount;
}

std::string CsvExport::read_chunk() {
  if (std::exchange(is_header_due_, false)) return kHeader;
  if (get_remaining_cursor_count() == 0) return {};

  const std::vector<StoredMessage> readings = query_readings(database_, *sites_, query_);
  if (database_.query_integer<InboxCursor>("SELECT last_pruned_cursor FROM inbox_pruning") >
      query_.filter.after) {
    throw ServiceError(kInternalError,
                       "readings were pruned during the export; repeat it from a later time");
  }
  std::string chunk;
  for (const StoredMessage& reading : readings) {
    append_row(reading, chunk);
    query_.advance_past(reading.message.cursor);
  }
  return chunk;
}

std::uint64_t CsvExport::get_remaining_cursor_count() const {
  return to_underlying(query_.filter.before) - to_underlying(query_.filter.after) - 1;
}

// Without the 0x, a spreadsheet program would convert a payload such as 0012 or 1e10 to a number.
void CsvExport::append_row(const StoredMessage& reading, std::string& chunk) const {
  const InboxMessage& message = reading.message;
  const auto text = get_payload_text(message.payload);
  const std::optional<WallTime> sent_at = to_wall_time(message.sent_at);
  fmt::format_to(std::back_inserter(chunk), FMT_COMPILE("{},{},{},{},{},0x{},{},{:d},{}\r\n"),
                 to_underlying(reading.reading_cursor), format_time(reading.received_at),
                 quote_csv_text(get_site_name(reading, *sites_)), to_underlying(message.source),
                 client::format_message_id(message.id), encode_hex(message.payload),
                 text ? quote_csv_text(*text) : "", message.kind == MessageKind::kUnordered,
                 sent_at ? format_time(*sent_at) : "");
}

}  // namespace fieldmesh::station
