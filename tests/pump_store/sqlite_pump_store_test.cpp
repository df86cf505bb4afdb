#include <gmock/gmock.h>

#include "host/file.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

using testing::HasSubstr;

struct SqlitePumpStoreTest : testing::Test, SqliteFixture {
  void expect_open_to_fail(std::string_view expected_reason) {
    store.reset();
    const std::string contents = read_file(path).value();
    const auto database = open_station_database(path);
    ASSERT_FALSE(database);
    EXPECT_THAT(database.error().message, HasSubstr(expected_reason));
    EXPECT_TRUE(read_file(path).value() == contents);
  }
};

PumpBatch make_batch(std::uint32_t cursor) {
  return {.messages = {make_message(cursor, 7, std::string(kMaxPayloadBytes, 'x'))},
          .controllers = {{NodeId{7}, {static_cast<std::uint8_t>(cursor)}}}};
}

TEST_F(SqlitePumpStoreTest, OpensPrivateWithFullySynchronousWriteAheadLog) {
  store.reset();
  const Database database = open_station_database(path).value();
  EXPECT_TRUE(database.query_integer<bool>("SELECT journal_mode = 'wal' FROM pragma_journal_mode"));
  EXPECT_EQ(database.query_integer<int>("PRAGMA synchronous"), 2);
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms{kSecretFileMode}) << entry;
  }
}

TEST_F(SqlitePumpStoreTest, FullDatabaseAppliesNothingAndRecovers) {
  store.reset();
  Database database = open_station_database(path).value();
  sqlite3* connection = database.get_handle();
  database.execute_script("PRAGMA max_page_count = 1");  // SQLite raises it to the current size.
  store.emplace(std::move(database), clock, 0);

  std::uint32_t stored_count = 0;
  while (store->commit_batch(make_batch(stored_count + 1))) ASSERT_LT(++stored_count, 255);
  EXPECT_THAT(store->get_commit_error(), HasSubstr("full"));
  EXPECT_EQ(store->get_last_inbox_cursor(), InboxCursor{stored_count});
  EXPECT_FALSE(store->read_inbox(InboxCursor{stored_count}));
  EXPECT_EQ(store->load_controllers().at(0).bytes.at(0), stored_count);

  sqlite3_exec(connection, "PRAGMA max_page_count = 1000", nullptr, nullptr, nullptr);
  EXPECT_TRUE(store->commit_batch(make_batch(stored_count + 1)));
  reopen_store();
  EXPECT_EQ(store->get_last_inbox_cursor(), InboxCursor{stored_count + 1});
}

TEST_F(SqlitePumpStoreTest, RollsBackPartlyWrittenBatch) {
  EXPECT_FALSE(store->commit_batch({.messages = {make_message(1), make_message(1)}}));
  EXPECT_FALSE(store->read_inbox(InboxCursor{0}));
  EXPECT_TRUE(store->commit_batch(make_batch(1)));
}

TEST_F(SqlitePumpStoreTest, ReserveRefusesMessagesButAllowsCommandsAndPruning) {
  ASSERT_TRUE(store->commit_batch(make_batch(1)));
  reopen_store(/*reserved_bytes=*/UINTMAX_MAX);
  EXPECT_FALSE(store->commit_batch(make_batch(2)));
  EXPECT_THAT(store->get_commit_error(), HasSubstr("the disk is full"));
  EXPECT_TRUE(store->commit_batch({.commands = {{.destination = NodeId{7}}}}));
  EXPECT_EQ(store->prune_inbox(InboxCursor{1}, 10).value(), 1);
}

TEST_F(SqlitePumpStoreTest, PruningKeepsDuplicateMarksAndCursor) {
  for (std::uint32_t cursor = 1; cursor <= 5; ++cursor) {
    ASSERT_TRUE(store->commit_batch(make_batch(cursor)));
  }
  EXPECT_EQ(store->prune_inbox(InboxCursor{3}, 2).value(), 2);
  EXPECT_EQ(store->prune_inbox(InboxCursor{3}, 2).value(), 1);
  EXPECT_EQ(store->prune_inbox(InboxCursor{1}, 2).value(), 0);
  EXPECT_EQ(store->read_inbox(InboxCursor{0}).value().cursor, InboxCursor{4});
  EXPECT_EQ(store->prune_inbox(InboxCursor{UINT64_MAX}, UINT32_MAX).value(), 2);

  reopen_store();
  EXPECT_EQ(store->get_last_inbox_cursor(), InboxCursor{5});
  EXPECT_EQ(store->load_controllers().at(0).bytes.at(0), 5);
}

TEST_F(SqlitePumpStoreTest, LeavesDamagedFileUnchanged) {
  store.reset();
  const std::string valid = read_file(path).value();
  const std::pair<std::string, std::string_view> cases[] = {
      {"", "truncated"},
      {std::string(8192, 'x'), "not a database"},
      {valid.substr(0, 8192), "malformed"},
      {std::string(valid).replace(4096, 4096, 4096, 'x'), "malformed"}};
  for (const auto& [contents, expected_reason] : cases) {
    ASSERT_TRUE(write_file_atomically(path, contents));
    expect_open_to_fail(expected_reason);
  }
}

TEST_F(SqlitePumpStoreTest, KeepsTheFilesThatReopeningOnFullDiskNeeds) {
  store.reset();
  EXPECT_GT(std::filesystem::file_size(path.native() + "-shm"), 0);
  std::filesystem::remove(path);
  EXPECT_TRUE(open_station_database(path)) << "an empty write-ahead log holds no data";
}

TEST_F(SqlitePumpStoreTest, RefusesOtherSchemaVersion) {
  Database(path, Database::Access::kReadWrite).execute_script("PRAGMA user_version = 99");
  expect_open_to_fail("schema version 99");
}

TEST_F(SqlitePumpStoreTest, RefusesDatabaseOfAnotherApplication) {
  Database(path, Database::Access::kReadWrite).execute_script("PRAGMA application_id = 0");
  expect_open_to_fail("not a fieldmesh station database");
}

TEST_F(SqlitePumpStoreTest, RefusesWriteAheadLogWithoutDatabase) {
  store.reset();
  std::filesystem::rename(path, path.native() + "-wal");
  EXPECT_FALSE(open_station_database(path));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(SqlitePumpStoreTest, DamagedRowThrowsInsteadOfAppearingAbsent) {
  ASSERT_TRUE(store->commit_batch(make_batch(1)));
  Database(path, Database::Access::kReadWrite)
      .execute_script("UPDATE inbox SET payload = zeroblob(201)");
  EXPECT_THROW(store->read_inbox(InboxCursor{0}), DatabaseError);
}

}  // namespace
}  // namespace fieldmesh
