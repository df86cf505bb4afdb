#include "station/reading_merge.h"

#include <list>

#include "core/storage/record_log.h"
#include "pump_store/stored_coverage.h"

namespace fieldmesh::station {
namespace {

/// The usual difference between the clocks of two pumps that have received the same reading.
constexpr auto kMaxPumpClockOffset = 24h;
/// A reading can arrive again only while it is in its controller's log. This is twice the messages
/// that the log holds at most, because a standby that becomes the owner stores them again.
constexpr std::size_t kMaxCopyDistance =
    2 * kOutboxRegion.page_count * kPageCapacityBytes / get_record_bytes(sizeof(MessageId));
constexpr int kFirstCoverageVersion = 6;

/// The cache holds the last page of each controller of a full pump.
constexpr const char* kCopiesSchema = R"sql(
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
PRAGMA temp_store = FILE;
CREATE TABLE copies (
  source INTEGER, stream INTEGER, sequence INTEGER,
  rank INTEGER, time_ms INTEGER, database_index INTEGER, cursor INTEGER,
  read_mask INTEGER,  -- get_database_bit() of each database whose copy has been read.
  PRIMARY KEY (source, stream, sequence)
) WITHOUT ROWID;
BEGIN;
)sql";

/// The copy with the lowest rank is exported. A clock that was never set comes last.
WallTime rank_copy(const StoredMessage& reading) {
  constexpr std::chrono::years kUnsetClockPenalty{1000};
  if (reading.received_at >= kEarliestValidWallTime) return reading.received_at;
  return reading.received_at + kUnsetClockPenalty;
}

/// The copies of a database without a bit count as unread.
std::uint64_t get_database_bit(std::size_t index) { return index < 64 ? 1ULL << index : 0; }

}  // namespace

// For an empty path, SQLite creates a temporary file.
ReadingMerge::ReadingMerge(std::span<const Database> databases, const SiteIndex& sites,
                           const ReadingQuery& query, const ProgressHandler& on_progress) try
    : databases_(databases), sites_(sites), copies_("", Database::Access::kReadWrite) {
  copies_.execute_script(kCopiesSchema);
  const WallTime earliest_sent_at = insert_copies(query, on_progress);
  if (query.filter.received) delete_outranked_copies(query, earliest_sent_at);
  remaining_count_ = copies_.query_integer<std::uint64_t>("SELECT count(*) FROM copies");
  sorted_copies_ = copies_.start_query(
      "SELECT database_index, cursor FROM copies ORDER BY time_ms, source, sequence, stream");
} catch (const DiskFullError&) {
  throw ServiceError(kInternalError,
                     "no space for the temporary file of the merge; set TMPDIR to a directory with "
                     "100 bytes for each reading, or export a shorter period");
}

WallTime ReadingMerge::insert_copies(const ReadingQuery& query,
                                     const ProgressHandler& on_progress) {
  std::list<ReadingScan> scans;
  std::size_t total_count = 0;
  for (const Database& database : databases_)
    total_count += scans.emplace_back(database, sites_, query).get_remaining_cursor_count();

  WallTime earliest_sent_at = WallTime::max();
  std::size_t done_count = 0;
  for (std::size_t database_index = 0; ReadingScan & scan : scans) {
    done_count += scan.get_remaining_cursor_count();
    for (std::vector<StoredMessage> batch; !(batch = scan.read_batch()).empty();) {
      for (const StoredMessage& reading : batch) {
        const InboxMessage& message = reading.message;
        const std::optional<WallTime> sent_at = to_wall_time(message.sent_at);
        if (!sent_at || reading.received_at < kEarliestValidWallTime) {
          undated_sources_.insert(message.source);
        } else {
          earliest_sent_at = std::min(earliest_sent_at, *sent_at);
        }
        copies_.execute_statement(
            "INSERT INTO copies VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8) "
            "ON CONFLICT DO UPDATE SET rank = min(rank, ?4), time_ms = iif(?4 < rank, ?5, time_ms),"
            "  database_index = iif(?4 < rank, ?6, database_index),"
            "  cursor = iif(?4 < rank, ?7, cursor),"
            "  read_mask = read_mask | ?8",
            message.source, message.id.stream, message.id.sequence, rank_copy(reading),
            sent_at.value_or(reading.received_at), database_index, message.cursor,
            get_database_bit(database_index));
      }
      on_progress(done_count - scan.get_remaining_cursor_count(), total_count);
    }
    ++database_index;
  }
  return earliest_sent_at;
}

void ReadingMerge::delete_outranked_copies(const ReadingQuery& query, WallTime earliest_sent_at) {
  const TimeRange period = *query.filter.received;
  ReadingQuery earlier = query;
  earlier.filter.received = {
      std::max(earliest_sent_at - kMaxPumpClockOffset, kEarliestValidWallTime), period.begin};
  for (const Database& database : databases_) delete_copies(database, earlier);

  // No send time bounds the receive times of the remaining copies, so search by controller.
  for (NodeId source = find_next_source(kNoNode); source != kNoNode;
       source = find_next_source(source)) {
    for (std::size_t index = 0; index < databases_.size(); ++index) {
      if (undated_sources_.contains(source) || has_unread_copy(index, source))
        delete_source_copies(databases_[index], query, source);
    }
  }
}

NodeId ReadingMerge::find_next_source(NodeId after) const {
  return copies_.query_integer<NodeId>("SELECT min(source) FROM copies WHERE source > ?", after);
}

bool ReadingMerge::has_unread_copy(std::size_t database_index, NodeId source) const {
  const Database& database = databases_[database_index];
  if (database.query_integer<int>("PRAGMA user_version") < kFirstCoverageVersion) return false;
  return std::ranges::any_of(load_coverage(database, source), [&](const StoredInterval& interval) {
    return interval.is_held() &&
           copies_.query_integer<bool>(
               "SELECT 1 FROM copies WHERE source = ?1 AND stream BETWEEN ?2 AND ?2 | ((1 << ?3) - "
               "1)"
               " AND sequence >= ?4 AND sequence < ?5 AND read_mask & ?6 = 0",
               source, get_series(interval.first.stream), kStreamIndexBitCount,
               interval.first.sequence, interval.end, get_database_bit(database_index));
  });
}

void ReadingMerge::delete_source_copies(const Database& database, ReadingQuery query,
                                        NodeId source) {
  const TimeRange period = *query.filter.received;
  if (query.site) query.site->devices = {source};
  query.filter.sources = {source};
  query.filter.is_newest_first = true;
  query.filter.received = {
      period.begin >= kEarliestValidWallTime ? kEarliestValidWallTime : WallTime{}, period.begin};
  delete_copies(database, query, kMaxCopyDistance);
  // A copy of any later period outranks one that a pump has received under an unset clock.
  if (copies_.query_integer<bool>("SELECT 1 FROM copies WHERE source = ? AND rank >= ?", source,
                                  rank_copy({}))) {
    query.filter.received = {std::max(period.end, kEarliestValidWallTime)};
    delete_copies(database, query);
  }
}

void ReadingMerge::delete_copies(const Database& database, ReadingQuery query,
                                 std::size_t max_count) {
  if (query.filter.received->begin >= query.filter.received->end) return;
  // Not a ReadingScan: pruning may remove these readings, which are not exported.
  query.filter.max_count = ReadingScan::kBatchSize;
  std::vector<StoredMessage> batch;
  for (std::size_t count = 0;
       count < max_count && !(batch = query_readings(database, sites_, query)).empty();
       count += batch.size()) {
    for (const StoredMessage& reading : batch) {
      const InboxMessage& message = reading.message;
      copies_.execute_statement(
          "DELETE FROM copies WHERE source = ? AND stream = ? AND sequence = ? AND rank > ?",
          message.source, message.id.stream, message.id.sequence, rank_copy(reading));
    }
    query.filter.advance_past(batch.back().message.cursor);
  }
}

std::vector<StoredMessage> ReadingMerge::read_batch() {
  // For each database, the index in the batch of each of its cursors.
  std::map<std::size_t, std::map<InboxCursor, std::size_t>> batch_indexes;
  std::vector<StoredMessage> batch(
      std::min<std::uint64_t>(remaining_count_, ReadingScan::kBatchSize));
  for (std::size_t index = 0; index < batch.size() && sorted_copies_->fetch_row(); ++index) {
    batch_indexes[sorted_copies_->get_integer<std::size_t>(0)]
                 [sorted_copies_->get_integer<InboxCursor>(1)] = index;
  }
  remaining_count_ -= batch.size();
  database_indexes_.resize(batch.size());

  for (const auto& [database_index, indexes] : batch_indexes) {
    const Database& database = databases_[database_index];
    std::vector<InboxCursor> cursors;
    for (const auto& [cursor, index] : indexes) cursors.push_back(cursor);
    std::vector<StoredMessage> readings = load_messages(database, cursors);
    if (readings.size() != cursors.size()) throw_pruned_during_export();
    for (StoredMessage& reading : readings) {
      bound_send_time(database, sites_, reading);
      const std::size_t index = indexes.at(reading.message.cursor);
      batch[index] = reading;
      database_indexes_[index] = database_index;
    }
  }
  return batch;
}

}  // namespace fieldmesh::station
