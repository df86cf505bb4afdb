#include "daemon/tag_archive_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace fieldmesh::daemon {
namespace {

struct TagArchiveFileTest : testing::Test {
  TagArchiveFile open_archive() const { return TagArchiveFile::open_archive(path).value(); }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "request_tags";
};

TEST_F(TagArchiveFileTest, TagsAfterATornWriteSurviveARestart) {
  for (const std::uint64_t tag : {7, 3, 7, 5}) {
    TagArchiveFile archive = open_archive();
    archive.add_tag(tag);
    archive.save_tags();
    if (tag == 3) std::ofstream(path, std::ios::app) << "abc";
  }
  const TagArchiveFile archive = open_archive();
  for (std::uint64_t tag = 1; tag < 9; ++tag)
    EXPECT_EQ(archive.contains_tag(tag), tag == 3 || tag == 5 || tag == 7) << tag;
  EXPECT_EQ(std::filesystem::file_size(path), 24U);
}

TEST_F(TagArchiveFileTest, FailedWriteIsRepeated) {
  path = directory.get_path() / "missing" / "request_tags";
  TagArchiveFile archive = open_archive();
  archive.add_tag(7);
  archive.save_tags();
  EXPECT_TRUE(archive.contains_tag(7));
  std::filesystem::create_directory(path.parent_path());
  archive.retry_save(Instant{});
  EXPECT_TRUE(open_archive().contains_tag(7));
}

}  // namespace
}  // namespace fieldmesh::daemon
