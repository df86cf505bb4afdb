// Reads stored messages by cursor, source and receive time, on any connection to the database.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/message.h"
#include "pump_store/reading_cursor.h"

namespace fieldmesh {

struct StoredMessage {
  InboxMessage message;
  WallTime received_at;
  /// If the send time is unknown, a time that it is not before. query_inbox() leaves it empty.
  std::optional<WallTime> earliest_sent_at;
  ReadingCursor reading_cursor{};
};

/// The half-open interval [begin, end).
struct TimeRange {
  WallTime begin{};
  WallTime end = WallTime::max();

  bool contains_time(WallTime time) const { return time >= begin && time < end; }
};

struct InboxFilter {
  /// Both bounds are exclusive.
  InboxCursor after{};
  InboxCursor before{UINT64_MAX};
  /// Empty selects every source.
  std::set<NodeId> sources;
  std::optional<TimeRange> received;
  bool is_newest_first = false;
  std::size_t max_count = 1000;

  /// Excludes `cursor` and everything before it in the filter's order.
  void advance_past(InboxCursor cursor) { (is_newest_first ? before : after) = cursor; }
};

/// A query that continues inside `filter.received` takes no longer than one without it. Throws
/// CorruptDatabaseError instead of returning a damaged message, or omitting or repeating one.
/// Damage outside the minutes of `filter.received` matters only in the message that follows them.
std::vector<StoredMessage> query_inbox(const Database& database, const InboxFilter& filter);
/// Returns those of `cursors` that exist, in any order.
std::vector<StoredMessage> load_messages(const Database& database,
                                         const std::vector<InboxCursor>& cursors);

}  // namespace fieldmesh
