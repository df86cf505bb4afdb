#include "pump_store/inbox_query.h"

#include <gmock/gmock.h>

#include <random>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

std::vector<StoredMessage> scan_messages(std::vector<StoredMessage> messages,
                                         const InboxFilter& filter) {
  std::erase_if(messages, [&filter](const StoredMessage& stored) {
    const TimeRange times = filter.received.value_or(TimeRange{});
    return stored.message.cursor <= filter.after || stored.message.cursor >= filter.before ||
           (!filter.sources.empty() && !filter.sources.contains(stored.message.source)) ||
           stored.received_at < times.begin || stored.received_at >= times.end;
  });
  if (filter.is_newest_first) std::reverse(messages.begin(), messages.end());
  messages.resize(std::min(messages.size(), filter.max_count));
  return messages;
}

MATCHER(HasSameCursorAndTime, "") {
  const auto& [actual, expected] = arg;
  return actual.message.cursor == expected.message.cursor &&
         actual.received_at == expected.received_at;
}

TEST(InboxQueryTest, MatchesFullScanDespiteClockStepsAndPruning) {
  constexpr std::uint32_t kMessageCount = 120;
  std::mt19937 random(1);
  const auto draw_below = [&random](std::uint32_t bound) {
    return static_cast<std::uint32_t>(random() % bound);
  };
  SqliteFixture fixture;
  std::vector<StoredMessage> messages;
  for (std::uint32_t cursor = 1; cursor <= kMessageCount; ++cursor) {
    fixture.clock.time += cursor % 25 == 0 ? -300s : 10s * draw_below(5);
    messages.push_back({make_message(cursor, 1 + draw_below(3)), fixture.clock.time});
    ASSERT_TRUE(fixture.store->commit_batch({.messages = {messages.back().message}}));
  }

  const Database reader(fixture.path, Database::Access::kReadOnly);
  std::size_t matched_count = 0;
  for (int query_index = 1; query_index <= 4000; ++query_index) {
    if (query_index % 80 == 0) {
      ASSERT_EQ(fixture.store->prune_inbox(InboxCursor{kMessageCount}, 1).value(), 1);
      messages.erase(messages.begin());
    }
    InboxFilter filter{.is_newest_first = draw_below(2) == 0,
                       .max_count = draw_below(query_index % 3 == 0 ? 4 : 100)};
    if (draw_below(3) == 0) filter.after = InboxCursor{draw_below(kMessageCount)};
    if (draw_below(3) == 0) filter.before = InboxCursor{draw_below(kMessageCount)};
    while (draw_below(2) == 0) filter.sources.insert(NodeId{1 + draw_below(4)});
    const WallTime begin = kStartTime - 100s + 10s * draw_below(170);
    if (draw_below(4) != 0) filter.received = {begin, begin + 10s * draw_below(60)};

    const auto expected = scan_messages(messages, filter);
    ASSERT_THAT(query_inbox(reader, filter), testing::Pointwise(HasSameCursorAndTime(), expected));
    matched_count += expected.size();
  }
  EXPECT_GT(matched_count, 5000);
}

/// One reading in each of 20,000 minutes, from the sources 7 and then 8.
struct InboxQueryCostTest : testing::Test, SqliteFixture {
  static constexpr int kMinuteCount = 20'000;

  InboxQueryCostTest() {
    database.execute_statement(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < ?1) "
        "INSERT INTO inbox (cursor, source, stream, sequence, kind, received_at_ms, payload) "
        "SELECT n, 7 + (n > ?1 * 0.9), 1, n, 0, ?2 + n * 60000, x'' FROM series",
        kMinuteCount, kStartTime);
    database.execute_statement(
        "INSERT INTO inbox_minutes SELECT cursor, received_at_ms FROM inbox");
  }

  /// Returns the number of SQLite instructions for reading every page of `filter`.
  std::size_t count_paging_instructions(InboxFilter filter) {
    counter.take_count();
    filter.max_count = 100;
    for (std::vector<StoredMessage> page; !(page = query_inbox(database, filter)).empty();)
      filter.advance_past(page.back().message.cursor);
    return counter.take_count();
  }

  Database database{path, Database::Access::kReadWrite};
  InstructionCounter counter{database};
};

TEST_F(InboxQueryCostTest, PagingByTimeCostsAboutAsMuchAsPagingByCursor) {
  const TimeRange middle{kStartTime + 2000min, kStartTime + 17000min};
  for (const bool is_newest_first : {false, true}) {
    for (const auto& sources : {std::set<NodeId>{}, std::set{NodeId{7}, NodeId{8}}}) {
      InboxFilter filter{.sources = sources, .is_newest_first = is_newest_first};
      const std::size_t count_by_cursor = count_paging_instructions(filter);
      filter.received = middle;
      EXPECT_LT(count_paging_instructions(filter), 2 * count_by_cursor);
    }
  }
}

TEST_F(InboxQueryCostTest, ShortPeriodIsFoundWithoutAScan) {
  const TimeRange hour{kStartTime + 10000min, kStartTime + 10060min};
  EXPECT_LT(count_paging_instructions({.received = hour}), kMinuteCount);
}

// Pruning asks this for each boot of the host.
TEST_F(InboxQueryCostTest, LongPeriodIsScannedOnlyBetweenTheCursors) {
  EXPECT_LT(count_paging_instructions({.after = InboxCursor{100},
                                       .before = InboxCursor{400},
                                       .received = TimeRange{kStartTime + 1000min}}),
            kMinuteCount);
}

}  // namespace
}  // namespace fieldmesh
