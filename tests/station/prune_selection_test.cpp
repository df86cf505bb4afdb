#include "station/prune_selection.h"

#include <gtest/gtest.h>

#include "support/pump_store_fixture.h"

namespace fieldmesh::station {
namespace {

using std::chrono::days;

/// Messages 1 to 3 arrive on days 0, 10 and 20 of host boot 1.
struct PruneSelectionTest : testing::Test, SqliteFixture {
  PruneSelectionTest() {
    for (std::uint32_t cursor = 1; cursor <= 3; ++cursor, clock.time += days{10})
      EXPECT_TRUE(store->commit_batch({.messages = {make_message(cursor)}}));
    database.execute_statement("DELETE FROM clock_runs");
    database.execute_statement("INSERT INTO clock_runs VALUES (1, ?1, 1, ?1)", kStartTime);
  }

  std::optional<InboxCursor> find_doubtful_on_day_100(int cutoff_day, HostBoot boot) const {
    return find_first_doubtful_cursor(database, kStartTime + days{cutoff_day}, boot,
                                      kStartTime + days{100});
  }

  Database database{path, Database::Access::kReadWrite};
};

TEST_F(PruneSelectionTest, UptimeWithoutMessagesCountsAsAge) {
  EXPECT_EQ(find_doubtful_on_day_100(15, {1, kStartTime}), std::nullopt);
}

TEST_F(PruneSelectionTest, StepDoesNotCountAsAge) {
  EXPECT_EQ(find_doubtful_on_day_100(55, {1, kStartTime + days{50}}), InboxCursor{2});
}

TEST_F(PruneSelectionTest, TimeBetweenBootsDoesNotCountAsAge) {
  EXPECT_EQ(find_doubtful_on_day_100(85, {2, kStartTime}), InboxCursor{2});
  database.execute_statement("INSERT INTO clock_runs VALUES (3, ?1, 2, ?1)", kStartTime + days{20});
  EXPECT_EQ(find_doubtful_on_day_100(15, {2, kStartTime + days{20}}), InboxCursor{2});
  EXPECT_EQ(find_doubtful_on_day_100(21, {2, kStartTime + days{20}}), std::nullopt);
}

/// Message N arrives 30 minutes after message N - 1 by the wall clock, in one run.
struct RetentionTest : testing::Test, SqliteFixture {
  static constexpr std::uint32_t kMessageCount = 61;

  RetentionTest() {
    for (std::uint32_t cursor = 1; cursor <= kMessageCount; ++cursor, clock.time += 30min)
      EXPECT_TRUE(store->commit_batch({.messages = {make_message(cursor)}}));
    database.execute_statement("DELETE FROM clock_runs");
    insert_run(1, 1, kStartTime);
  }

  void insert_run(int cursor, int boot_id, WallTime started_at) {
    database.execute_statement("INSERT INTO clock_runs VALUES (?, ?, ?, ?)", cursor,
                               WallTime{kStartTime + (cursor - 1) * 30min}, boot_id, started_at);
  }
  InboxCursor find_last_cursor() const {
    return find_last_prunable_cursor(database, days{1}, clock.time);
  }

  Database database{path, Database::Access::kReadWrite};
};

TEST_F(RetentionTest, ShortStepsDoNotCountAsAge) {
  EXPECT_EQ(find_last_cursor(), InboxCursor{10});
  for (int index = 1; index <= 3; ++index) insert_run(40 + index, 1, kStartTime + index * 30min);
  EXPECT_EQ(find_last_cursor(), InboxCursor{7});
}

TEST_F(RetentionTest, ShortIntervalsAroundRebootsDoNotCountAsAge) {
  for (int boot_id = 2; boot_id <= 5; ++boot_id) insert_run(40 + boot_id, boot_id, kStartTime);
  EXPECT_EQ(find_last_cursor(), InboxCursor{6});
}

}  // namespace
}  // namespace fieldmesh::station
