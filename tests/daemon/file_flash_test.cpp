#include "daemon/file_flash.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "support/temporary_directory.h"

namespace fieldmesh::daemon {
namespace {

using Word = Bytes<kFlashWordBytes>;
constexpr Word kErasedWord{0xFF, 0xFF, 0xFF, 0xFF};

struct FileFlashTest : testing::Test {
  Word read_word_from_file(std::size_t address) {
    Word word{};
    FileFlash::open_image(path).value().read_bytes(address, word);
    return word;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "flash.bin";
  FileFlash flash = FileFlash::open_image(path).value();
};

TEST_F(FileFlashTest, WritesOnlyClearBitsAndEraseAffectsOnePage) {
  ASSERT_TRUE(flash.write_bytes(kFlashPageBytes - kFlashWordBytes, Word{}));
  ASSERT_TRUE(flash.write_bytes(kFlashPageBytes, Word{0x0F, 0xFF, 0x00, 0x33}));
  ASSERT_TRUE(flash.write_bytes(kFlashPageBytes, Word{0xF1, 0x12, 0xFF, 0x33}));
  ASSERT_EQ(flash.step_erase(0), EraseProgress::kComplete);
  ASSERT_TRUE(flash.sync_writes());

  EXPECT_EQ(read_word_from_file(kFlashPageBytes - kFlashWordBytes), kErasedWord);
  EXPECT_EQ(read_word_from_file(kFlashPageBytes), (Word{0x01, 0x12, 0x00, 0x33}));
  EXPECT_EQ(read_word_from_file(FileFlash::kImageBytes - kFlashWordBytes), kErasedWord);
}

TEST_F(FileFlashTest, SyncFailsUntilTheFileMatchesTheImageAgain) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit one_page{kFlashPageBytes, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &one_page), 0);
  const bool is_written = flash.write_bytes(2 * kFlashPageBytes, Word{});
  const bool is_synced = flash.sync_writes();
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);

  EXPECT_FALSE(is_written);
  EXPECT_FALSE(is_synced);
  EXPECT_TRUE(flash.get_error());
  EXPECT_TRUE(flash.sync_writes());
  EXPECT_FALSE(flash.get_error());
  EXPECT_EQ(read_word_from_file(2 * kFlashPageBytes), Word{});
}

TEST_F(FileFlashTest, LeavesImageOfAnotherSizeUnchanged) {
  for (const std::size_t size : {std::size_t{0}, kFlashPageBytes, FileFlash::kImageBytes + 1}) {
    std::filesystem::resize_file(path, size);
    EXPECT_FALSE(FileFlash::open_image(path));
    EXPECT_EQ(std::filesystem::file_size(path), size);
  }
}

}  // namespace
}  // namespace fieldmesh::daemon
