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
    const Database database(path, Database::Access::kReadOnly);
    return to_underlying(translate_reading_cursor(database, cursor).value().cursor);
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
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(4)}, .has_lost_messages = true}));
  EXPECT_EQ(translate_cursor(ReadingCursor{3}), 2);
  const ReadingCursor cursor = get_reading_cursor(4);
  ASSERT_TRUE(store->commit_batch({.messages = {make_message(5)}, .has_lost_messages = true}));
  EXPECT_EQ(get_reading_cursor(4), cursor);
}

}  // namespace
}  // namespace fieldmesh::station
