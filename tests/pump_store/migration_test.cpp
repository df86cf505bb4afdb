#include <gtest/gtest.h>

#include "host/file.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

struct MigrationTest : testing::Test, SqliteFixture {
  /// Replaces the fixture's database with one of version 1 that holds one reading.
  MigrationTest() {
    store.reset();
    EXPECT_TRUE(write_file_atomically(path, ""));
    Database database(path, Database::Access::kReadWrite);
    database.execute_script(kMigrationToVersion1);
    database.execute_script(
        "PRAGMA application_id = 0x464D5348; PRAGMA user_version = 1;"
        "INSERT INTO inbox VALUES (1, 7, 9, 0, 0, 1000, x'2A')");
  }

  int read_integer(std::string_view sql) const {
    return Database(path, Database::Access::kReadOnly).query_integer<int>(sql);
  }
};

TEST_F(MigrationTest, KeepsTheRowsOfVersion1) {
  reopen_store();
  EXPECT_EQ(read_integer("PRAGMA user_version"), kSchemaVersion);
  EXPECT_EQ(store->read_inbox(InboxCursor{0}).value().payload[0], 0x2A);
  EXPECT_TRUE(store->commit_batch({.messages = {make_message(2)}}));
}

TEST_F(MigrationTest, KeepsTheRowsOfVersion3WhoseTableVersionIsUnknown) {
  Database(path, Database::Access::kReadWrite)
      .execute_script(std::string(kMigrationToVersion2) + kMigrationToVersion3 +
                      "PRAGMA user_version = 3; INSERT INTO borrowed_ids VALUES (5);"
                      "INSERT INTO commands VALUES (1, 17, 9, 0, 0, x'2B', 0, 1, 0, 0, NULL)");
  reopen_store();
  EXPECT_EQ(read_integer("PRAGMA user_version"), kSchemaVersion);
  EXPECT_EQ(store->read_inbox(InboxCursor{0}).value().payload[0], 0x2A);
  EXPECT_EQ(store->load_queued_commands().at(0).payload[0], 0x2B);
  EXPECT_EQ(store->load_assigned_ids(), std::set{NodeId{5}});
  EXPECT_EQ(store->load_table_version(), std::nullopt);
  EXPECT_TRUE(store->commit_batch({.table_version = 2}));
  EXPECT_EQ(store->load_table_version(), 2);
}

TEST_F(MigrationTest, KeepsTheRowsOfVersion4) {
  Database(path, Database::Access::kReadWrite)
      .execute_script(std::string(kMigrationToVersion2) + kMigrationToVersion3 +
                      kMigrationToVersion4 +
                      "PRAGMA user_version = 4; INSERT INTO assignment_table VALUES (9)");
  reopen_store();
  EXPECT_EQ(read_integer("PRAGMA user_version"), kSchemaVersion);
  EXPECT_EQ(store->read_inbox(InboxCursor{0}).value().payload[0], 0x2A);
  EXPECT_EQ(store->load_table_version(), 9);
}

TEST_F(MigrationTest, RecognizesTheRetryOfAGroupMember) {
  Database(path, Database::Access::kReadWrite)
      .execute_script(
          "INSERT INTO commands VALUES (1, 17, 9, 0, 1, x'', 0, 1, 1, 0, CAST('é/x/17' AS BLOB))");
  reopen_store();
  EXPECT_TRUE(store->find_request("é/x/17"));
  EXPECT_TRUE(store->find_request(std::string("é/x\x1f") + "17"));
  EXPECT_FALSE(store->find_request(std::string("é\x1f") + "17"));
}

TEST_F(MigrationTest, FailedMigrationLeavesVersion1) {
  Database(path, Database::Access::kReadWrite)
      .execute_script("ALTER TABLE inbox ADD COLUMN sent_at_ms INTEGER");
  EXPECT_FALSE(open_station_database(path));
  EXPECT_EQ(read_integer("PRAGMA user_version"), 1);
  EXPECT_EQ(read_integer("SELECT count(*) FROM inbox"), 1);
}

}  // namespace
}  // namespace fieldmesh
