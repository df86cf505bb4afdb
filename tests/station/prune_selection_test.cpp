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

}  // namespace
}  // namespace fieldmesh::station
