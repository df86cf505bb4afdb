#include "station/inbox_query.h"

#include <fmt/format.h>

namespace fieldmesh::station {
namespace {

/// SQLite's integers are signed.
constexpr InboxCursor kCursorLimit{INT64_MAX};

struct CursorRange {
  InboxCursor after{};
  InboxCursor before = kCursorLimit;
};

/// Returns bounds that enclose every message of `times`, even if the wall clock has stepped.
CursorRange find_cursor_range(const Database& database, const TimeRange& times) {
  Query query = database.start_query(
      "SELECT first_run - 1,"
      "  coalesce((SELECT min(first_cursor) FROM inbox_minutes WHERE first_cursor > last_run), ?) "
      "FROM (SELECT min(first_cursor) AS first_run, max(first_cursor) AS last_run"
      "      FROM inbox_minutes WHERE minute_ms >= ? AND minute_ms < ?) "
      "WHERE first_run IS NOT NULL",
      kCursorLimit, WallTime{std::chrono::floor<std::chrono::minutes>(times.begin)}, times.end);
  if (!query.fetch_row()) return {.after = kCursorLimit};
  return {query.get_integer<InboxCursor>(0), query.get_integer<InboxCursor>(1)};
}

StoredMessage read_message(const Query& row) {
  return {.message = {.cursor = row.get_integer<InboxCursor>(0),
                      .source = row.get_integer<NodeId>(1),
                      .id = {row.get_integer<StreamId>(2), row.get_integer<SequenceNumber>(3)},
                      .kind = row.get_integer<MessageKind>(4),
                      .payload = Payload(row.get_blob(5, kMaxPayloadBytes)),
                      .sent_at = to_pump_time(row.get_time(7).time_since_epoch())},
          .received_at = row.get_time(6)};
}

}  // namespace

std::vector<StoredMessage> query_inbox(const Database& database, const InboxFilter& filter) {
  const CursorRange range =
      filter.received ? find_cursor_range(database, *filter.received) : CursorRange{};
  Query query = database.start_query(
      fmt::format(
          "SELECT cursor, source, stream, sequence, kind, payload, received_at_ms, sent_at_ms "
          "FROM inbox WHERE cursor > ? AND cursor < ? {} {} ORDER BY cursor {}",
          filter.source ? "AND source = ?" : "",
          filter.received ? "AND received_at_ms >= ? AND received_at_ms < ?" : "",
          filter.is_newest_first ? "DESC" : "ASC"),
      std::clamp(filter.after, range.after, kCursorLimit), std::min(filter.before, range.before));
  if (filter.source) query.bind_value(*filter.source);
  if (filter.received) {
    query.bind_value(filter.received->begin);
    query.bind_value(filter.received->end);
  }

  std::vector<StoredMessage> messages;
  client::CursorRanges ranges;
  while (messages.size() < filter.max_count && query.fetch_row()) {
    if (messages.empty()) ranges = load_cursor_ranges(database);  // In the snapshot of `query`.
    StoredMessage& stored = messages.emplace_back(read_message(query));
    stored.reading_cursor = to_reading_cursor(ranges, stored.message.cursor);
  }
  return messages;
}

}  // namespace fieldmesh::station
