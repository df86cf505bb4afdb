#include "station/inbox_query.h"

#include <gmock/gmock.h>

#include <random>

#include "station/station_fixture.h"

namespace fieldmesh::station {
namespace {

std::vector<StoredMessage> scan_messages(std::vector<StoredMessage> messages,
                                         const InboxFilter& filter) {
  std::erase_if(messages, [&filter](const StoredMessage& stored) {
    const TimeRange times = filter.received.value_or(TimeRange{});
    return stored.message.cursor <= filter.after || stored.message.cursor >= filter.before ||
           (filter.source && stored.message.source != filter.source) ||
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
  for (int query_index = 1; query_index <= 2000; ++query_index) {
    if (query_index % 40 == 0) {
      ASSERT_EQ(fixture.store->prune_inbox(InboxCursor{kMessageCount}, 1).value(), 1);
      messages.erase(messages.begin());
    }
    InboxFilter filter{.is_newest_first = draw_below(2) == 0, .max_count = draw_below(100)};
    if (draw_below(3) == 0) filter.after = InboxCursor{draw_below(kMessageCount)};
    if (draw_below(3) == 0) filter.before = InboxCursor{draw_below(kMessageCount)};
    if (draw_below(2) == 0) filter.source = NodeId{1 + draw_below(4)};
    const WallTime begin = kStartTime - 100s + 10s * draw_below(170);
    if (draw_below(4) != 0) filter.received = {begin, begin + 10s * draw_below(60)};

    const auto expected = scan_messages(messages, filter);
    ASSERT_THAT(query_inbox(reader, filter), testing::Pointwise(HasSameCursorAndTime(), expected));
    matched_count += expected.size();
  }
  EXPECT_GT(matched_count, 5000);
}

}  // namespace
}  // namespace fieldmesh::station
