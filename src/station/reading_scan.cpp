#include "station/reading_scan.h"

namespace fieldmesh::station {
namespace {

std::optional<InboxCursor> find_first_cursor(const Database& database, const SiteIndex& sites,
                                             ReadingQuery query, bool is_newest_first) {
  query.filter.is_newest_first = is_newest_first;
  query.filter.max_count = 1;
  const std::vector<StoredMessage> readings = query_readings(database, sites, std::move(query));
  if (readings.empty()) return std::nullopt;
  return readings.front().message.cursor;
}

}  // namespace

ReadingScan::ReadingScan(const Database& database, const SiteIndex& sites, ReadingQuery query)
    : database_(database), sites_(sites), query_(std::move(query)) {
  const auto oldest = find_first_cursor(database_, sites_, query_, /*is_newest_first=*/false);
  const auto newest = find_first_cursor(database_, sites_, query_, /*is_newest_first=*/true);
  check_resume_cursor(database_, query_);
  const bool has_match = oldest && newest;
  query_.filter.after = InboxCursor{has_match ? to_underlying(*oldest) - 1 : 0};
  query_.filter.before = InboxCursor{has_match ? to_underlying(*newest) + 1 : 1};
  query_.filter.max_count = kBatchSize;
}

std::vector<StoredMessage> ReadingScan::read_batch() {
  if (get_remaining_cursor_count() == 0) return {};
  std::vector<StoredMessage> readings = query_readings(database_, sites_, query_);
  if (database_.query_integer<InboxCursor>("SELECT last_pruned_cursor FROM inbox_pruning") >
      query_.filter.after) {
    throw_pruned_during_export();
  }
  if (!readings.empty()) query_.filter.advance_past(readings.back().message.cursor);
  return readings;
}

std::uint64_t ReadingScan::get_remaining_cursor_count() const {
  return to_underlying(query_.filter.before) - to_underlying(query_.filter.after) - 1;
}

void throw_pruned_during_export() {
  throw ServiceError(kInternalError,
                     "readings were pruned during the export; repeat it from a later time");
}

}  // namespace fieldmesh::station
