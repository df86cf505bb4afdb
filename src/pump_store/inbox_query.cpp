#include "pump_store/inbox_query.h"

#include <fmt/format.h>

#include "host/text.h"

namespace fieldmesh {
namespace {

/// SQLite's integers are signed.
constexpr InboxCursor kCursorLimit{INT64_MAX};
/// The most messages that a query by time reads before it checks whether it has left its range.
constexpr std::size_t kMaxScanCount = 1024;

constexpr const char* kSelectMessages =
    "SELECT cursor, source, stream, sequence, kind, payload, received_at_ms, sent_at_ms, error_ms "
    "FROM inbox LEFT JOIN send_time_errors USING (cursor)";

StoredMessage read_message(const Query& row) {
  return {.message = {.cursor = row.get_integer<InboxCursor>(0),
                      .source = row.get_integer<NodeId>(1),
                      .id = {row.get_integer<StreamId>(2), row.get_integer<SequenceNumber>(3)},
                      .kind = row.get_integer<MessageKind>(4),
                      .payload = Payload(row.get_blob(5, kMaxPayloadBytes)),
                      .sent_at = to_pump_time(row.get_time(7).time_since_epoch()),
                      .sent_error =
                          decltype(InboxMessage::sent_error){row.get_integer<std::uint32_t>(8)}},
          .received_at = row.get_time(6)};
}

void append_rows(const Database& database, Query& query, std::size_t max_count,
                 std::vector<StoredMessage>& messages) {
  client::CursorRanges ranges;
  for (std::size_t count = 0; count < max_count && query.fetch_row(); ++count) {
    if (count == 0) ranges = load_cursor_ranges(database);  // In the snapshot of `query`.
    StoredMessage& stored = messages.emplace_back(read_message(query));
    stored.reading_cursor = to_reading_cursor(ranges, stored.message.cursor);
  }
}

/// Ignores `filter.sources` and `filter.received`.
void append_messages(const Database& database, const InboxFilter& filter,
                     std::optional<NodeId> source, std::vector<StoredMessage>& messages) {
  Query query = database.start_query(
      fmt::format("{} WHERE cursor > ? AND cursor < ? {} ORDER BY cursor {}", kSelectMessages,
                  source ? "AND source = ?" : "", filter.is_newest_first ? "DESC" : "ASC"),
      std::min(filter.after, kCursorLimit), std::min(filter.before, kCursorLimit));
  if (source) query.bind_value(*source);
  append_rows(database, query, filter.max_count, messages);
}

/// Ignores `filter.received`.
std::vector<StoredMessage> scan_messages(const Database& database, InboxFilter filter) {
  std::vector<StoredMessage> messages;
  if (filter.sources.empty()) append_messages(database, filter, std::nullopt, messages);
  if (filter.sources.size() > 1) {
    // Each source has its own query, and a message that arrives between two would be skipped.
    filter.before = std::min(
        filter.before, database.query_integer<InboxCursor>("SELECT max(cursor) + 1 FROM inbox"));
  }
  for (const NodeId source : filter.sources) append_messages(database, filter, source, messages);
  if (filter.sources.size() <= 1) return messages;
  std::ranges::sort(messages, {},
                    [](const StoredMessage& stored) { return stored.message.cursor; });
  if (filter.is_newest_first) std::ranges::reverse(messages);
  messages.resize(std::min(messages.size(), filter.max_count));
  return messages;
}

/// Returns the first cursor of the next run of `inbox_minutes`, in the filter's order, whose minute
/// is in `minutes`. The clock may have stepped, so only a scan can find it: one in cursor order is
/// short if that run is near, and one in time order if `minutes` is short. They alternate.
std::optional<InboxCursor> find_next_run(const Database& database, const InboxFilter& filter,
                                         TimeRange minutes) {
  // The run in which `after` lies may continue beyond it.
  const auto first_run = database.query_integer<InboxCursor>(
      "SELECT max(first_cursor) FROM inbox_minutes WHERE first_cursor <= ?", filter.after);
  const InboxCursor before = std::min(filter.before, kCursorLimit);
  Query by_cursor = database.start_query(
      fmt::format("SELECT first_cursor, minute_ms FROM inbox_minutes "
                  "WHERE first_cursor >= ? AND first_cursor < ? ORDER BY first_cursor {}",
                  filter.is_newest_first ? "DESC" : "ASC"),
      first_run, before);
  Query by_time = database.start_query(
      "SELECT first_cursor FROM inbox_minutes WHERE minute_ms >= ? AND minute_ms < ?",
      minutes.begin, minutes.end);
  std::optional<InboxCursor> nearest;
  while (by_time.fetch_row()) {
    const auto run = by_time.get_integer<InboxCursor>(0);
    if (run >= first_run && run < before &&
        (!nearest || (run > *nearest) == filter.is_newest_first))
      nearest = run;
    if (!by_cursor.fetch_row()) return std::nullopt;
    if (minutes.contains_time(by_cursor.get_time(1))) return by_cursor.get_integer<InboxCursor>(0);
  }
  return nearest;
}

/// Advances `filter` to find_next_run(). Returns false if there is none.
bool seek_next_run(const Database& database, InboxFilter& filter, TimeRange minutes) {
  const std::optional<InboxCursor> run = find_next_run(database, filter, minutes);
  if (!run) return false;
  if (!filter.is_newest_first) {
    filter.after = std::max(filter.after, InboxCursor{to_underlying(*run) - 1});
    return true;
  }
  filter.before = std::min(
      filter.before,
      database.query_integer<InboxCursor>(
          "SELECT coalesce(min(first_cursor), ?) FROM inbox_minutes WHERE first_cursor > ?",
          kCursorLimit, *run));
  return true;
}

}  // namespace

std::vector<StoredMessage> query_inbox(const Database& database, const InboxFilter& filter) {
  if (!filter.received) return scan_messages(database, filter);
  const TimeRange minutes{std::chrono::floor<std::chrono::minutes>(filter.received->begin),
                          filter.received->end};
  std::vector<StoredMessage> matches;
  InboxFilter scan = filter;
  scan.max_count = std::min(filter.max_count, kMaxScanCount);
  while (matches.size() < filter.max_count) {
    const std::vector<StoredMessage> messages = scan_messages(database, scan);
    for (const StoredMessage& stored : messages) {
      if (matches.size() < filter.max_count && filter.received->contains_time(stored.received_at))
        matches.push_back(stored);
    }
    if (messages.size() < scan.max_count || matches.size() == filter.max_count) break;
    scan.advance_past(messages.back().message.cursor);
    scan.max_count = std::min(2 * scan.max_count, kMaxScanCount);
    if (!minutes.contains_time(messages.back().received_at) &&
        !seek_next_run(database, scan, minutes)) {
      break;
    }
  }
  return matches;
}

std::vector<StoredMessage> load_messages(const Database& database,
                                         const std::vector<InboxCursor>& cursors) {
  Query query = database.start_query(
      fmt::format("{} WHERE cursor IN (SELECT value FROM json_each(CAST(? AS TEXT)))",
                  kSelectMessages),
      to_bytes(client::Json(cursors).dump()));
  std::vector<StoredMessage> messages;
  append_rows(database, query, cursors.size(), messages);
  return messages;
}

}  // namespace fieldmesh
