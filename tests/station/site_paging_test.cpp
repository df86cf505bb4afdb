#include <gtest/gtest.h>

#include "station/reading_query.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh::station {
namespace {

TEST(SitePagingTest, CommitBetweenTheQueriesOfTwoDevicesSkipsNothing) {
  SqliteFixture fixture;
  ASSERT_TRUE(fixture.store->commit_batch({.messages = {make_message(1, 7)}}));
  const Database database(fixture.path, Database::Access::kReadOnly);
  // Runs when the query of the first device has ended.
  sqlite3_trace_v2(
      database.get_handle(), SQLITE_TRACE_PROFILE,
      [](unsigned, void* context, void* statement, void*) {
        SqlitePumpStore& store = *static_cast<SqlitePumpStore*>(context);
        const std::string_view sql = sqlite3_sql(static_cast<sqlite3_stmt*>(statement));
        if (sql.find("source = ?") != sql.npos && store.get_last_inbox_cursor() == InboxCursor{1}) {
          EXPECT_TRUE(store.commit_batch({.messages = {make_message(2, 7), make_message(3, 8)}}));
        }
        return 0;
      },
      &fixture.store.value());
  const SiteIndex sites({Site{.id = NodeId{8}, .replaced_ids = {NodeId{7}}}});
  ReadingQuery query = parse_reading_query({{"site", "8"}}, sites, database);
  std::vector<std::uint64_t> cursors;
  for (int page = 0; page < 2; ++page) {
    for (const StoredMessage& reading : query_readings(database, sites, query)) {
      cursors.push_back(to_underlying(reading.message.cursor));
      query.filter.advance_past(reading.message.cursor);
    }
  }
  EXPECT_EQ(cursors, (std::vector<std::uint64_t>{1, 2, 3}));
}

}  // namespace
}  // namespace fieldmesh::station
