#include "pump_store/reading_cursor.h"

#include <gtest/gtest.h>

#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

struct ReadingCursorTest : testing::Test, SqliteFixture {
  ReadingCursorTest() {
    EXPECT_TRUE(store->commit_batch({.messages = {make_message(1), make_message(2)}}));
    reopen_store();
  }

  ReadingCursor get_reading_cursor(std::uint64_t cursor) const {
    return to_reading_cursor(Database(path, Database::Access::kReadOnly), InboxCursor{cursor});
  }
  std::uint64_t translate_cursor(ReadingCursor cursor) const {
    return to_underlying(translate_reading_cursor(store->list_cursor_ranges(), cursor).cursor);
  }
};

TEST_F(ReadingCursorTest, LostCursorResumesAtTheLastSharedMessage) {
  store->start_cursor_range();
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(3), make_message(4)}}));
  EXPECT_EQ(get_reading_cursor(2), ReadingCursor{2});
  EXPECT_EQ(translate_cursor(ReadingCursor{1}), 1);
  EXPECT_EQ(translate_cursor(ReadingCursor{4}), 2);
  EXPECT_EQ(translate_cursor(get_reading_cursor(3)), 3);
}

TEST_F(ReadingCursorTest, EachStartKeepsEarlierCursorsAndOnlyAStartWithMessagesKeepsItsRange) {
  std::vector<ReadingCursor> cursors;
  for (std::uint32_t cursor = 3; cursor <= 5; ++cursor) {
    for (int start_index = 0; start_index < 2; ++start_index) {
      reopen_store();
      store->start_cursor_range();  // The clock stands still.
    }
    ASSERT_TRUE(store->commit_batch({.messages = {make_message(cursor)}}));
    cursors.push_back(get_reading_cursor(cursor));
  }
  EXPECT_EQ(store->list_cursor_ranges().size(), 3);
  EXPECT_TRUE(std::ranges::is_sorted(cursors));
  for (std::uint32_t cursor = 3; cursor <= 5; ++cursor) {
    EXPECT_EQ(get_reading_cursor(cursor), cursors[cursor - 3]);
    EXPECT_EQ(translate_cursor(cursors[cursor - 3]), cursor);
  }
}

TEST(CursorRangeTest, EachReplacementOfADatabaseHasLargerCursors) {
  ReadingCursor previous_cursor{};
  for (int index = 0; index < 10; ++index) {
    SqliteFixture fixture;
    fixture.clock.time += std::chrono::seconds(index);
    fixture.store->start_cursor_range();
    const ReadingCursor cursor =
        client::to_reading_cursor(fixture.store->list_cursor_ranges(), InboxCursor{1});
    EXPECT_GT(cursor, std::exchange(previous_cursor, cursor));
  }
}

}  // namespace
}  // namespace fieldmesh
