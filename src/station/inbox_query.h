// Reads stored messages by cursor, source and receive time, on any connection to the database.
#pragma once

#include <optional>
#include <vector>

#include "core/message.h"
#include "station/reading_cursor.h"

namespace fieldmesh::station {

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
};

struct InboxFilter {
  /// Both bounds are exclusive.
  InboxCursor after{};
  InboxCursor before{UINT64_MAX};
  std::optional<NodeId> source;
  std::optional<TimeRange> received;
  bool is_newest_first = false;
  std::size_t max_count = 1000;
};

std::vector<StoredMessage> query_inbox(const Database& database, const InboxFilter& filter);

}  // namespace fieldmesh::station
