#include <gmock/gmock.h>

#include "core/transport/field_codec.h"
#include "host/file.h"
#include "pump/controller_record.h"
#include "pump_store/stored_coverage.h"
#include "station/coverage_json.h"
#include "station/reading_alarms.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh::station {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Builds a database of schema 2 with a controller's record of version 1. Streams are named by
/// their series.
struct RangeMigrationTest : testing::Test, SqliteFixture {
  RangeMigrationTest() {
    store.reset();
    EXPECT_TRUE(write_file_atomically(path, ""));
    database.emplace(path, Database::Access::kReadWrite);
    database->execute_script(std::string(kMigrationToVersion1) + kMigrationToVersion2 +
                             "PRAGMA application_id = 0x464D5348; PRAGMA user_version = 2");
  }

  static StreamId make_stream(std::uint64_t series) { return StreamId{series << 12U}; }

  /// With `has_send_time`, each is sent at kStartTime plus its sequence number in seconds.
  void insert_readings(std::uint64_t series, int first, int end, bool has_send_time = true) {
    database->execute_statement(
        "WITH RECURSIVE numbers(n) AS (SELECT ?2 UNION ALL SELECT n + 1 FROM numbers "
        "WHERE n + 1 < ?3) INSERT INTO inbox "
        "SELECT NULL, 7, ?1, n, 0, ?4, x'', iif(?5, ?4 + n * 1000, NULL) FROM numbers",
        make_stream(series), first, end, kStartTime, has_send_time);
  }

  void close_stream(std::uint64_t series, int begin, int end,
                    std::uint32_t ordered_end = UINT32_MAX) {
    database->execute_statement("INSERT INTO closed_streams VALUES (7, ?, ?, ?, ?)",
                                make_stream(series), begin, ordered_end, end);
  }

  void open_stream(std::uint64_t series, std::uint32_t begin, std::uint32_t end) {
    ByteBuffer<200> record;
    Writer(record)
        .write_u8(1)
        .write_bytes(Bytes<2 * sizeof(SymmetricKey) + 2>{})
        .write_bytes(encode_message_id({make_stream(series), SequenceNumber{end}}))
        .write_bytes(encode_message_id({make_stream(series), SequenceNumber{end - 1}}))
        .write_u32(begin)
        .write_u32(UINT32_MAX)
        .write_bytes(Bytes<5 + 12 + 8 + 1 + 3 + sizeof(StateDigest)>{});
    database->execute_statement("INSERT INTO controllers VALUES (7, ?)", record);
  }

  /// Writes a record without an open stream, as a former pump of the controller has. Version 2,
  /// without `is_revoked`, is that of 0.2.0.
  void write_backfill_record(std::uint64_t series, std::uint32_t begin, std::uint32_t end,
                             std::optional<bool> is_revoked) {
    ByteBuffer<18> ranges;
    Writer(ranges)
        .write_u16(1)
        .write_bytes(encode_message_id({make_stream(series), SequenceNumber{begin}}))
        .write_u32(end);
    ByteBuffer<500> record;
    Writer(record)
        .write_u8(is_revoked ? 4 : 2)
        .write_bytes(Bytes<2 * sizeof(SymmetricKey) + 2 + 12 + 12 + 4 + 4>{})
        .write_bytes(Bytes<5 + 12 + 8 + 1 + 3 + sizeof(StateDigest) + 9 + 28 + 10>{})
        .write_bytes(ranges);
    if (is_revoked) {
      Writer(record).write_bytes(Bytes<6>{});
      ControllerRecord{}.clones.write_state(record);
      Writer(record)
          .write_bytes(Bytes<14>{})
          .write_bytes(ranges)
          .write_bytes(Bytes<34 + 4>{})
          .write_u8(*is_revoked ? 1 : 0)
          .write_bytes(Bytes<15 + 4>{});
    }
    database->execute_statement("INSERT INTO controllers VALUES (7, ?)", record);
  }

  void prune_through(int cursor) {
    database->execute_statement("UPDATE inbox_pruning SET last_pruned_cursor = ?", cursor);
    database->execute_statement("DELETE FROM inbox WHERE cursor <= ?", cursor);
  }

  void migrate_database() {
    database.reset();
    reopen_store();
    database.emplace(path, Database::Access::kReadOnly);
  }

  /// Returns "SERIES:FIRST-END STATE" for each range.
  std::vector<std::string> list_ranges() const {
    std::vector<std::string> texts;
    for (const ReadingRange& range : store->load_ranges(NodeId{7})) {
      texts.push_back(fmt::format("{}:{}-{} {}", to_underlying(range.first.stream) >> 12U,
                                  to_underlying(range.first.sequence), to_underlying(range.end),
                                  range.state == RangeState::kStored      ? "stored"
                                  : range.state == RangeState::kUnordered ? "unordered"
                                                                          : "migrated"));
    }
    return texts;
  }

  std::vector<StoredInterval> list_stored_intervals() const {
    std::vector<StoredInterval> intervals = load_coverage(*database, NodeId{7});
    std::erase_if(intervals, [](const StoredInterval& interval) {
      return interval.state != CoverageState::kComplete;
    });
    return intervals;
  }

  std::optional<Database> database;
};

TEST_F(RangeMigrationTest, StreamsBecomeRangesAndHolesRaiseNoAlarm) {
  close_stream(1, 10, 20, /*ordered_end=*/15);
  close_stream(2, 30, 35);  // It was reopened.
  open_stream(2, 30, 40);
  insert_readings(1, 10, 20);
  insert_readings(2, 30, 40);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("0:0-10 migrated", "0:20-30 migrated", "1:10-15 stored",
                                         "1:15-20 unordered", "2:30-40 stored"));
  EXPECT_EQ(query_gaps(*database, SiteIndex()).dump(), R"({"gaps":[],"uncounted_gaps":[]})");
}

TEST_F(RangeMigrationTest, GapsStayAsHistory) {
  database->execute_statement("INSERT INTO gaps VALUES (7, 4096, 10, 10, ?)", kStartTime);
  open_stream(1, 10, 20);
  migrate_database();
  const Json gaps = query_gaps(*database, SiteIndex()).at("gaps");
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].at("message_count"), 10);
  EXPECT_EQ(gaps[0].at("next_message_id"), "0000000000001000-10");
  EXPECT_EQ(load_reading_losses(*database, kStartTime + 24h).recently_lost_count, 10);
  const ReadingLosses losses = load_reading_losses(*database, kStartTime + 169h);
  EXPECT_THAT(losses.ids_with_loss, IsEmpty());
  EXPECT_EQ(losses.lost_count, 10);
}

TEST_F(RangeMigrationTest, ReadingsBeforeASkipOfTheFirstReleaseGetTheirRange) {
  insert_readings(1, 0, 5, /*has_send_time=*/false);
  insert_readings(1, 6, 9, /*has_send_time=*/false);
  open_stream(1, 6, 9);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("0:5-6 migrated", "1:0-5 stored", "1:6-9 stored"));
}

TEST_F(RangeMigrationTest, RangesGetTheSendTimesOfTheirEnds) {
  for (int series = 1; series <= 5; ++series) {
    insert_readings(series, 100 * (series - 1), 100 * series);
    close_stream(series, 100 * (series - 1), 100 * series);
  }
  open_stream(6, 500, 500);
  migrate_database();
  const std::vector<StoredInterval> intervals = list_stored_intervals();
  ASSERT_EQ(intervals.size(), 5);
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(to_wall_time(intervals[index].from), kStartTime + 100s * index);
    EXPECT_EQ(to_wall_time(intervals[index].to), kStartTime + 100s * index + 99s);
    EXPECT_FALSE(intervals[index].is_pruned);
  }
}

TEST_F(RangeMigrationTest, ReadingsThatWerePrunedAreNotComplete) {
  close_stream(1, 0, 10);
  insert_readings(2, 15, 20);
  close_stream(2, 10, 20);
  insert_readings(3, 20, 30);
  open_stream(3, 20, 30);
  database->execute_statement("UPDATE inbox_pruning SET last_pruned_cursor = 15");
  database->execute_statement("UPDATE inbox SET cursor = cursor + 15");
  migrate_database();
  std::vector<std::pair<bool, std::size_t>> parts;
  for (const StoredInterval& interval : list_stored_intervals())
    parts.emplace_back(interval.is_pruned, interval.get_count());
  EXPECT_THAT(parts, ElementsAre(std::pair(true, 10), std::pair(true, 5), std::pair(false, 5),
                                 std::pair(false, 10)));
}

TEST_F(RangeMigrationTest, ReadingsDiscardedAtARevocationAreNotComplete) {
  insert_readings(1, 0, 100);
  close_stream(1, 0, 100);
  insert_readings(2, 100, 20'000);
  open_stream(2, 100, 20'005);
  migrate_database();
  EXPECT_THAT(list_ranges(),
              ElementsAre("0:20000-20005 migrated", "1:0-100 stored", "2:100-20000 stored"));
  EXPECT_EQ(to_wall_time(list_stored_intervals().back().to), kStartTime + 19'999s);
  EXPECT_EQ(query_gaps(*database, SiteIndex()).dump(), R"({"gaps":[],"uncounted_gaps":[]})");
}

TEST_F(RangeMigrationTest, DiscardedReadingsOfAClosedStreamAreNotComplete) {
  insert_readings(1, 0, 10);
  close_stream(1, 0, 10);
  insert_readings(2, 10, 18);
  close_stream(2, 10, 20);
  open_stream(3, 20, 22);
  prune_through(12);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("0:18-22 migrated", "1:0-10 stored", "2:10-18 stored"));
}

TEST_F(RangeMigrationTest, DiscardedFirstReadingsAreNotComplete) {
  open_stream(1, 0, 3);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("0:0-3 migrated"));
}

TEST_F(RangeMigrationTest, DiscardedBackfillIsNotComplete) {
  insert_readings(1, 0, 8);
  write_backfill_record(1, 0, 10, /*is_revoked=*/true);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("1:0-8 unordered"));
}

TEST_F(RangeMigrationTest, DiscardedBackfillIsNotCompleteIfTheRecordOmitsTheRevocation) {
  insert_readings(1, 0, 8);
  write_backfill_record(1, 0, 10, /*is_revoked=*/std::nullopt);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("1:0-8 stored"));
}

TEST_F(RangeMigrationTest, WhollyDiscardedBackfillAfterALongHistoryIsNotComplete) {
  insert_readings(2, 20, 14'000);
  close_stream(2, 20, 14'000);
  write_backfill_record(1, 0, 3, /*is_revoked=*/std::nullopt);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("2:20-14000 stored"));
}

// A backfilled valve report has no inbox row.
TEST_F(RangeMigrationTest, BackfillOfAControllerThatIsNotRevokedKeepsItsRange) {
  insert_readings(1, 0, 8);
  write_backfill_record(1, 0, 10, /*is_revoked=*/false);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("1:0-10 unordered"));
}

// Without the range, the pump would store these readings again.
TEST_F(RangeMigrationTest, PrunedLastReadingsKeepTheirRange) {
  insert_readings(1, 0, 10);
  open_stream(1, 0, 10);
  prune_through(10);
  migrate_database();
  EXPECT_THAT(list_ranges(), ElementsAre("1:0-10 stored"));
}

TEST_F(RangeMigrationTest, MalformedRecordLeavesTheDatabaseUnchanged) {
  database->execute_statement("INSERT INTO controllers VALUES (7, x'0100')");
  EXPECT_THAT(open_station_database(path).error().message, testing::HasSubstr("controller 7"));
  EXPECT_EQ(database->query_integer<int>("PRAGMA user_version"), 2);
}

}  // namespace
}  // namespace fieldmesh::station
