#include "station/reading_cursor.h"

#include <gtest/gtest.h>

#include "station/station_fixture.h"

namespace fieldmesh::station {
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
    return to_underlying(
        translate_reading_cursor(store->list_cursor_ranges(), cursor).value().cursor);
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

TEST_F(ReadingCursorTest, LossThatAControllerRevealsRenumbersThisBootOnce) {
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(3)}}));
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(4)}, .refilling_ids = {NodeId{7}}}));
  EXPECT_EQ(translate_cursor(ReadingCursor{3}), 2);
  const client::CursorRanges ranges = store->list_cursor_ranges();
  EXPECT_TRUE(translate_reading_cursor(ranges, ReadingCursor{3}).value().may_be_renumbered);
  EXPECT_FALSE(translate_reading_cursor(ranges, ReadingCursor{4}).value().may_be_renumbered);
  const ReadingCursor cursor = get_reading_cursor(4);
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(5)}, .refilling_ids = {NodeId{7}}}));
  EXPECT_EQ(get_reading_cursor(4), cursor);
}

TEST_F(ReadingCursorTest, OnlyAControllerThatHadCaughtUpRevealsAFurtherLoss) {
  store->start_cursor_range();
  ASSERT_TRUE(
      store->commit_batch({.messages = {make_message(3)}, .controllers = {{NodeId{7}, {1}}}}));
  reopen_store();
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(4)}}));
  const ReadingCursor cursor = get_reading_cursor(4);
  ASSERT_TRUE(store->commit_batch({.refilling_ids = {NodeId{8}}}));
  EXPECT_EQ(get_reading_cursor(4), cursor);
  ASSERT_TRUE(store->commit_batch({.refilling_ids = {NodeId{7}}}));
  EXPECT_EQ(translate_cursor(cursor), 3);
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
}  // namespace fieldmesh::station
