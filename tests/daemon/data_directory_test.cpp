#include "daemon/data_directory.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace fieldmesh::daemon
