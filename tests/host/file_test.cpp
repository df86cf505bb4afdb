#include "host/file.h"

#include <gmock/gmock.h>

#include "authority/authority.h"
#include "host/error_message.h"
#include "host/identity_file.h"
#include "host/site_list.h"

namespace fieldmesh {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class FileTest : public testing::Test {
 protected:
  ~FileTest() override { fs::remove_all(directory); }

  std::string name_template = testing::TempDir() + "fieldmesh-XXXXXX";
  const fs::path directory = ::mkdtemp(name_template.data());
  const fs::path path = directory / "file";
  const Identity identity =
      Authority({}, {}).derive_identity({.id = NodeId{7}, .pump_id = NodeId{1}});
};

TEST_F(FileTest, ReplacesAFileOnlyIfAllowedAndLeavesNoTemporaryFile) {
  ASSERT_TRUE(write_file_atomically(path, "first"));
  ASSERT_TRUE(write_file_atomically(path, "second"));
  EXPECT_FALSE(write_file_atomically(path, "third", {.overwrite = false}));
  EXPECT_EQ(read_file(path).value(), "second");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 1);
}

TEST_F(FileTest, RefusesAFileOverTheSizeLimit) {
  ASSERT_TRUE(write_file_atomically(path, "12345"));
  EXPECT_TRUE(read_file(path, 5));
  EXPECT_THAT(get_error_message(read_file(path, 4)), HasSubstr("limit of 4 bytes"));
}

TEST_F(FileTest, CreatesNestedDirectories) {
  ASSERT_TRUE(ensure_directory(directory / "a/b/", kSecretDirectoryMode));
  EXPECT_EQ(fs::status(directory / "a/b").permissions(), fs::perms::owner_all);
}

TEST_F(FileTest, HoldsALockUntilItIsDestroyed) {
  {
    const auto lock = lock_path(directory);
    EXPECT_THAT(get_error_message(lock_path(directory)), HasSubstr("in use"));
  }
  EXPECT_TRUE(lock_path(directory));
}

TEST_F(FileTest, SavesAnIdentityReadableOnlyByItsOwner) {
  ASSERT_TRUE(save_identity(path, identity));
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const Identity loaded = load_identity(path).value();
  EXPECT_EQ(loaded.certificate, identity.certificate);
  EXPECT_EQ(loaded.private_key, identity.private_key);
  EXPECT_EQ(loaded.initial_epoch_key, identity.initial_epoch_key);
  EXPECT_EQ(loaded.pump_id, NodeId{1});
}

TEST_F(FileTest, DetectsEveryCorruptedOrTruncatedIdentity) {
  const std::string text = format_identity(identity);
  for (std::size_t index = 0; index + 1 < text.size(); ++index) {
    std::string corrupted = text;
    corrupted[index] = text[index] == 'A' ? 'B' : 'A';
    for (const std::string& contents : {corrupted, text.substr(0, index)}) {
      fs::remove(path);
      ASSERT_TRUE(write_file_atomically(path, contents, {.sync = false}));
      EXPECT_FALSE(load_identity(path)) << contents;
    }
  }
}

TEST_F(FileTest, RoundTripsASiteListAndRejectsANewerVersion) {
  const std::vector<Site> sites = {{.id = NodeId{1}, .role = Role::kPump},
                                   {.id = NodeId{9},
                                    .name = "=\"A\"<b>",
                                    .position = {{0.1, 2}},
                                    .geo_position = {{52.6, -2.1}},
                                    .pump_id = NodeId{1},
                                    .replaced_ids = {NodeId{2}},
                                    .public_key = PublicKey{9}}};
  ASSERT_TRUE(save_site_list(path, sites));
  EXPECT_EQ(load_site_list(path).value(), sites);
  ASSERT_TRUE(write_file_atomically(path, R"({"format": "fieldmesh-sites", "version": 4})"));
  EXPECT_THAT(get_error_message(load_site_list(path)), HasSubstr("format version 4"));
}

}  // namespace
}  // namespace fieldmesh
