#include "pump_store/inbox_query.h"

#include <fmt/format.h>

#include <numeric>

#include "host/text.h"
#include "pump_store/inbox_checks.h"

namespace fieldmesh {
namespace {

/// SQLite's integers are signed.
constexpr InboxCursor kCursorLimit{INT64_MAX};
/// The most messages that a query by time reads before it checks whether it has left its range.
constexpr std::size_t kMaxScanCount = 1024;

constexpr const char* kSelectMessages =
    "SELECT cursor, source, stream, sequence, kind, payload, received_at_ms, sent_at_ms, error_ms, "
    "previous_distance, checksum FROM inbox LEFT JOIN inbox_details USING (cursor)";
constexpr int kPreviousDistanceColumn = 9;
constexpr int kChecksumColumn = 10;

StoredMessage read_message(const Database& database, const Query& row) {
  row.verify_checksum(kChecksumColumn, "inbox");
  if (row.get_integer<std::uint64_t>(4) > to_underlying(MessageKind::kStandby)) {
    database.throw_damage(fmt::format("the row of inbox with cursor={} has an invalid kind",
                                      row.get_integer<std::int64_t>(0)));
  }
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

/// Returns 0 if it is unknown.
InboxCursor get_previous_source_cursor(const Query& row) {
  const auto distance = row.get_integer<std::uint64_t>(kPreviousDistanceColumn);
  return InboxCursor{distance == 0 ? 0 : row.get_integer<std::uint64_t>(0) - distance};
}

/// The messages of `source`, or of all sources, beyond one cursor.
class InboxScan {
 public:
  InboxScan(const Database& database, std::optional<NodeId> source, InboxCursor start,
            bool is_newest_first)
      : database_(database),
        source_(source),
        position_(start),
        is_newest_first_(is_newest_first),
        query_(database.start_query(
            fmt::format("{} WHERE cursor {} ? {} ORDER BY cursor {}", kSelectMessages,
                        is_newest_first ? "<" : ">", source ? "AND source = ?" : "",
                        is_newest_first ? "DESC" : "ASC"),
            start)) {
    if (source) query_.bind_value(*source);
  }

  /// Throws CorruptDatabaseError if the message is damaged or out of order.
  std::optional<StoredMessage> read_next_message() {
    if (!query_.fetch_row()) return std::nullopt;
    const StoredMessage stored = read_message(database_, query_);
    const InboxCursor cursor = stored.message.cursor;
    if (is_newest_first_ ? cursor >= position_ : cursor <= position_) {
      database_.throw_damage(
          fmt::format("the row of inbox with cursor={} is out of order", to_underlying(cursor)));
    }
    position_ = cursor;
    return stored;
  }

  /// Returns the cursor that precedes the last result of read_next_message() among those messages.
  InboxCursor get_predecessor() const {
    return source_ ? get_previous_source_cursor(query_) : InboxCursor{to_underlying(position_) - 1};
  }

 private:
  const Database& database_;
  std::optional<NodeId> source_;
  InboxCursor position_;
  bool is_newest_first_;
  Query query_;
};

// A damaged page can hide rows without an error. So each message must have the one before it as its
// predecessor, and the last one must be what another table says.

void append_oldest_messages(const Database& database, const InboxFilter& filter,
                            std::optional<NodeId> source, std::vector<StoredMessage>& messages) {
  InboxScan scan(database, source, filter.after, /*is_newest_first=*/false);
  InboxCursor position = filter.after;
  for (std::size_t count = 0; count < filter.max_count; ++count) {
    if (to_underlying(position) + 1 >= to_underlying(filter.before)) return;
    const std::optional<StoredMessage> stored = scan.read_next_message();
    const InboxCursor predecessor =
        stored ? scan.get_predecessor() : find_last_written_cursor(database, source);
    if (predecessor > position) check_skipped_cursor(database, predecessor, source);
    if (!stored || stored->message.cursor >= filter.before) return;
    position = messages.emplace_back(*stored).message.cursor;
  }
}

/// Returns the last cursor before `before` that `source`, or any source, has; 0 if it is unknown.
InboxCursor find_expected_cursor(const Database& database, std::optional<NodeId> source,
                                 InboxCursor before) {
  const InboxCursor last = find_last_written_cursor(database, source);
  if (last < before) return last;
  if (!source) return InboxCursor{to_underlying(before) - 1};
  InboxScan scan(database, source, InboxCursor{to_underlying(before) - 1}, false);
  return scan.read_next_message() ? scan.get_predecessor() : last;
}

void append_newest_messages(const Database& database, const InboxFilter& filter,
                            std::optional<NodeId> source, std::vector<StoredMessage>& messages) {
  InboxCursor expected = find_expected_cursor(database, source, filter.before);
  InboxScan scan(database, source, filter.before, /*is_newest_first=*/true);
  for (std::size_t count = 0; count < filter.max_count; ++count) {
    const std::optional<StoredMessage> stored = scan.read_next_message();
    const InboxCursor cursor = stored ? stored->message.cursor : InboxCursor{};
    if (expected > std::max(cursor, filter.after)) check_skipped_cursor(database, expected, source);
    if (!stored || cursor <= filter.after) return;
    messages.push_back(*stored);
    expected = scan.get_predecessor();
  }
}

void assign_reading_cursors(const Database& database, std::vector<StoredMessage>& messages) {
  if (messages.empty()) return;
  const client::CursorRanges ranges = load_cursor_ranges(database);
  for (StoredMessage& stored : messages)
    stored.reading_cursor = to_reading_cursor(ranges, stored.message.cursor);
}

/// Ignores `filter.received`.
std::vector<StoredMessage> scan_messages(const Database& database, InboxFilter filter) {
  filter.before = std::min(filter.before, kCursorLimit);
  if (filter.after >= filter.before) return {};
  const ReadSnapshot snapshot(database);
  const auto append_messages =
      filter.is_newest_first ? append_newest_messages : append_oldest_messages;
  std::vector<StoredMessage> messages;
  if (filter.sources.empty()) append_messages(database, filter, std::nullopt, messages);
  for (const NodeId source : filter.sources) append_messages(database, filter, source, messages);
  assign_reading_cursors(database, messages);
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
bool seek_indexed_run(const Database& database, InboxFilter& filter, TimeRange minutes) {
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

/// Returns a message in `minutes` without using `inbox_minutes`. Unless the clock has stepped back,
/// it is the next one in the filter's order.
std::optional<InboxCursor> bisect_next_message(const Database& database, const InboxFilter& filter,
                                               TimeRange minutes) {
  const auto query_cursor = [&](const char* sql) {
    return database.query_integer<std::uint64_t>(sql);
  };
  const auto query_time = [&](std::uint64_t cursor) {
    return WallTime{WallTime::duration{database.query_integer<std::int64_t>(
        "SELECT received_at_ms FROM inbox WHERE cursor = ?", cursor)}};
  };
  const std::uint64_t begin =
      std::max(to_underlying(filter.after) + 1, query_cursor("SELECT min(cursor) FROM inbox"));
  const std::uint64_t end =
      std::min(to_underlying(filter.before), query_cursor("SELECT max(cursor) + 1 FROM inbox"));
  const WallTime boundary = filter.is_newest_first ? minutes.end : minutes.begin;
  std::uint64_t low = begin;
  for (std::uint64_t high = end; low < high;) {
    const std::uint64_t middle = std::midpoint(low, high);
    if (query_time(middle) < boundary) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  const std::uint64_t cursor = filter.is_newest_first ? low - 1 : low;
  if (cursor < begin || cursor >= end || !minutes.contains_time(query_time(cursor)))
    return std::nullopt;
  return InboxCursor{cursor};
}

/// As seek_indexed_run(), but a damaged row of `inbox_minutes` hides no message.
bool seek_next_run(const Database& database, InboxFilter& filter, TimeRange minutes) {
  std::optional<InboxCursor> next;
  try_store_access([&] { next = bisect_next_message(database, filter, minutes); });
  const bool has_run = seek_indexed_run(database, filter, minutes);
  if (!next) return has_run;
  if (filter.is_newest_first) {
    filter.before =
        std::max(has_run ? filter.before : InboxCursor{}, InboxCursor{to_underlying(*next) + 1});
  } else {
    filter.after =
        std::min(has_run ? filter.after : kCursorLimit, InboxCursor{to_underlying(*next) - 1});
  }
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
    std::vector<StoredMessage> messages;
    try {
      messages = scan_messages(database, scan);
    } catch (const CorruptDatabaseError&) {
      // A shorter scan ends before the damage, and a seek skips it if it is outside `minutes`.
      const auto bounds = std::pair(scan.after, std::min(scan.before, kCursorLimit));
      if (!seek_next_run(database, scan, minutes)) break;
      if (bounds != std::pair(scan.after, std::min(scan.before, kCursorLimit))) continue;
      if (scan.max_count == 1) throw;
      scan.max_count /= 2;
      continue;
    }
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
  const ReadSnapshot snapshot(database);
  Query query = database.start_query(
      fmt::format("{} WHERE cursor IN (SELECT value FROM json_each(CAST(? AS TEXT)))",
                  kSelectMessages),
      to_bytes(client::Json(cursors).dump()));
  std::vector<StoredMessage> messages;
  while (query.fetch_row()) messages.push_back(read_message(database, query));
  assign_reading_cursors(database, messages);
  return messages;
}

}  // namespace fieldmesh
