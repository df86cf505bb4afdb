#include "daemon/data_directory.h"

#include <gmock/gmock.h>

#include <thread>

#include "pump_store/system_wall_clock.h"
#include "support/temporary_directory.h"

namespace fieldmesh::daemon {
namespace {

using client::BootId;
using testing::HasSubstr;

struct DataDirectoryTest : testing::Test {
  Result<DataDirectory> open_directory() { return DataDirectory::open_directory(path, identity); }
  std::string get_open_error() {
    const auto directory = open_directory();
    return directory ? "" : directory.error().message;
  }

  TemporaryDirectory parent;
  std::filesystem::path path = parent.get_path() / "data/7";
  Identity identity{.certificate = {.id = NodeId{7}}};
};

TEST_F(DataDirectoryTest, IsPrivateAndExclusive) {
  const auto directory = open_directory();
  ASSERT_TRUE(directory);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
  EXPECT_THAT(get_open_error(), HasSubstr("in use"));
}

TEST_F(DataDirectoryTest, RefusesAnotherIdentity) {
  ASSERT_TRUE(open_directory());
  identity.certificate.public_key[0] = 1;
  EXPECT_THAT(get_open_error(), HasSubstr("another device key"));
  identity.certificate.id = NodeId{8};
  EXPECT_THAT(get_open_error(), HasSubstr("belongs to node 7, not"));
  identity.root_key[0] = 1;
  EXPECT_THAT(get_open_error(), HasSubstr("another network"));
}

TEST_F(DataDirectoryTest, RefusesStoresWithoutValidManifest) {
  ASSERT_TRUE(write_file_atomically(open_directory().value().get_flash_path(), "data"));
  ASSERT_TRUE(write_file_atomically(path / "node.json", "{"));
  EXPECT_THAT(get_open_error(), HasSubstr("not a valid"));
  std::filesystem::remove(path / "node.json");
  EXPECT_THAT(get_open_error(), HasSubstr("is missing"));
}

TEST_F(DataDirectoryTest, BootHistoryBoundsCursorsFromEarlierBoots) {
  ASSERT_TRUE(open_directory().value().record_boot({BootId{1}, InboxCursor{0}}));
  ASSERT_TRUE(open_directory().value().record_boot({BootId{2}, InboxCursor{50}}));
  ASSERT_TRUE(open_directory().value().record_boot({BootId{3}, InboxCursor{20}}));
  const BootHistory boots = open_directory().value().get_boots();

  EXPECT_EQ(find_shared_cursor(boots, BootId{3}, InboxCursor{60}), InboxCursor{60});
  EXPECT_EQ(find_shared_cursor(boots, BootId{1}, InboxCursor{10}), InboxCursor{10});
  EXPECT_EQ(find_shared_cursor(boots, BootId{1}, InboxCursor{40}), InboxCursor{20});
  EXPECT_EQ(find_shared_cursor(boots, BootId{9}, InboxCursor{10}), InboxCursor{0});
}

struct UnanchoredDirectoryTest : DataDirectoryTest {
  /// Writes a pump's files as version 0.1.0 leaves them, and returns a time during its last run.
  WallTime write_released_files() {
    EXPECT_TRUE(open_directory());  // A controller's directory has no anchor either.
    identity.certificate.role = Role::kPump;
    std::this_thread::sleep_for(20ms);
    const WallTime contact_time = get_system_time();
    for (const char* name : {"flash.bin", "station.db", "http.token"})
      EXPECT_TRUE(write_file_atomically(path / name, "old"));
    return contact_time;
  }
  bool is_restored(WallTime last_contact_at) {
    DataDirectory directory = open_directory().value();
    EXPECT_TRUE(directory.detect_unanchored_restore(last_contact_at));
    return directory.is_restored();
  }
};

TEST_F(UnanchoredDirectoryTest, OriginalIsCurrentAndKeepsItsToken) {
  EXPECT_FALSE(is_restored(write_released_files()));
  EXPECT_FALSE(is_restored(WallTime{}));
  EXPECT_EQ(read_file(path / "http.token").value(), "old");
}

TEST_F(UnanchoredDirectoryTest, OriginalStaysCurrentIfItsAnchorCannotBeSaved) {
  const WallTime contact_time = write_released_files();
  std::filesystem::create_directories(path / "anchor.1/obstacle");
  {
    DataDirectory directory = open_directory().value();
    std::this_thread::sleep_for(20ms);
    // As upgrade_manifest() does to a manifest of version 1.
    ASSERT_TRUE(overwrite_file(path / "node.json", read_file(path / "node.json").value()));
    ASSERT_TRUE(directory.detect_unanchored_restore(contact_time));
  }
  EXPECT_FALSE(is_restored(contact_time));
  EXPECT_EQ(read_file(path / "http.token").value(), "old");
}

TEST_F(UnanchoredDirectoryTest, CopyIsRestoredAndGetsANewToken) {
  const WallTime now = write_released_files();
  EXPECT_TRUE(is_restored(now - 1h));
  EXPECT_TRUE(is_restored(now));
  EXPECT_NE(read_file(path / "http.token").value(), "old");
}

TEST_F(UnanchoredDirectoryTest, CopyUnderASlowClockIsRestored) {
  EXPECT_TRUE(is_restored(write_released_files() + 1h));
}

}  // namespace
}  // namespace fieldmesh::daemon
