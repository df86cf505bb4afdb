#include "station/reading_merge.h"

#include <list>

namespace fieldmesh::station {
namespace {

/// Covers the difference between the clocks of two pumps that have received the same reading.
constexpr auto kMaxPumpClockOffset = 24h;

/// The cache holds the last page of each controller of a full pump.
constexpr const char* kCopiesSchema = R"sql(
PRAGMA journal_mode = OFF;
PRAGMA cache_size = -32768;
PRAGMA temp_store = FILE;
CREATE TABLE copies (
  source INTEGER, stream INTEGER, sequence INTEGER,
  rank INTEGER, time_ms INTEGER, database_index INTEGER, cursor INTEGER,
  PRIMARY KEY (source, stream, sequence)
) WITHOUT ROWID;
BEGIN;
)sql";

/// The copy with the lowest rank is exported. A clock that was never set comes last.
WallTime rank_copy(const StoredMessage& reading) {
  return reading.received_at < kEarliestValidWallTime ? WallTime::max() : reading.received_at;
}

}  // namespace

// For an empty path, SQLite creates a temporary file.
ReadingMerge::ReadingMerge(std::span<const Database> databases, const SiteIndex& sites,
                           const ReadingQuery& query, const ProgressHandler& on_progress) try
    : databases_(databases), sites_(sites), copies_("", Database::Access::kReadWrite) {
  copies_.execute_script(kCopiesSchema);
  const WallTime earliest_sent_at = insert_copies(query, on_progress);
  if (query.filter.received) {
    ReadingQuery earlier = query;
    earlier.filter.received = {
        std::max(earliest_sent_at - kMaxPumpClockOffset, kEarliestValidWallTime),
        query.filter.received->begin};
    delete_copies(earlier);
  }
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
        earliest_sent_at = std::min(earliest_sent_at, sent_at.value_or(WallTime{}));
        copies_.execute_statement(
            "INSERT INTO copies VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE "
            "SET rank = ?4, time_ms = ?5, database_index = ?6, cursor = ?7 WHERE ?4 < rank",
            message.source, message.id.stream, message.id.sequence, rank_copy(reading),
            sent_at.value_or(reading.received_at), database_index, message.cursor);
      }
      on_progress(done_count - scan.get_remaining_cursor_count(), total_count);
    }
    ++database_index;
  }
  return earliest_sent_at;
}

void ReadingMerge::delete_copies(const ReadingQuery& query) {
  if (query.filter.received->begin >= query.filter.received->end) return;
  for (const Database& database : databases_) {
    // Not a ReadingScan: pruning may remove these readings, which are not exported.
    ReadingQuery page = query;
    page.filter.max_count = ReadingScan::kBatchSize;
    for (std::vector<StoredMessage> batch;
         !(batch = query_readings(database, sites_, page)).empty();) {
      for (const StoredMessage& reading : batch) {
        const InboxMessage& message = reading.message;
        copies_.execute_statement(
            "DELETE FROM copies WHERE source = ? AND stream = ? AND sequence = ?", message.source,
            message.id.stream, message.id.sequence);
      }
      page.filter.advance_past(batch.back().message.cursor);
    }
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

  for (const auto& [database_index, indexes] : batch_indexes) {
    const Database& database = databases_[database_index];
    std::vector<InboxCursor> cursors;
    for (const auto& [cursor, index] : indexes) cursors.push_back(cursor);
    std::vector<StoredMessage> readings = load_messages(database, cursors);
    if (readings.size() != cursors.size()) throw_pruned_during_export();
    for (StoredMessage& reading : readings) {
      bound_send_time(database, sites_, reading);
      batch[indexes.at(reading.message.cursor)] = reading;
    }
  }
  return batch;
}

}  // namespace fieldmesh::station
