#include "flash/memory_flash.h"

#include <gtest/gtest.h>

#include <set>

namespace fieldmesh {
namespace {

using Block = Bytes<8>;

constexpr Block kErased{0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF};
constexpr Block kData{1, 2, 3, 4, 5, 6, 7, 8};

Block read_block(Flash& flash, std::size_t address) {
  Block block;
  flash.read_bytes(address, block);
  return block;
}

/// Returns the values that the block at `address` can have after power loss.
std::set<Block> collect_outcomes(const MemoryFlash& flash, std::size_t address) {
  std::set<Block> outcomes;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    MemoryFlash restarted = flash;
    restarted.cycle_power(seed);
    outcomes.insert(read_block(restarted, address));
  }
  return outcomes;
}

TEST(MemoryFlashTest, EnforcesNorRules) {
  MemoryFlash flash;
  EXPECT_EQ(read_block(flash, 0), kErased);
  ASSERT_TRUE(flash.write_bytes(0, kData));
  EXPECT_THROW(flash.write_bytes(0, kErased), std::logic_error);
  EXPECT_TRUE(flash.write_bytes(0, Block{}));
  EXPECT_THROW(flash.write_bytes(18, kData), std::logic_error);
  EXPECT_THROW(flash.write_bytes(16, Bytes<3>{}), std::logic_error);
  EXPECT_THROW(flash.write_bytes(kFlashPageCount * kFlashPageBytes - 4, kData), std::logic_error);
  ASSERT_EQ(flash.step_erase(0), EraseProgress::kInProgress);
  EXPECT_THROW(flash.write_bytes(16, kData), std::logic_error);
}

TEST(MemoryFlashTest, RefusesAThirdWriteUnlessTheSecondLeftNoTrace) {
  const ByteView word = ByteView(kData).first(kFlashWordBytes);
  constexpr Bytes<kFlashWordBytes> kZeros{};
  MemoryFlash flash;
  ASSERT_TRUE(flash.write_bytes(0, word) && flash.sync_writes());
  const Block written_once = read_block(flash, 0);
  ASSERT_TRUE(flash.write_bytes(0, kZeros));
  EXPECT_THROW(flash.write_bytes(0, kZeros), std::logic_error);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFlash restarted = flash;
    restarted.cycle_power(seed);
    if (read_block(restarted, 0) == written_once) {
      EXPECT_TRUE(restarted.write_bytes(0, kZeros));
    }
    EXPECT_THROW(restarted.write_bytes(0, kZeros), std::logic_error);
  }
  for (std::size_t step = 0; step < kEraseStepCount; ++step) flash.step_erase(0);
  EXPECT_TRUE(flash.write_bytes(0, word) && flash.write_bytes(0, kZeros));
}

TEST(MemoryFlashTest, CountsWordsAndErasesAndFreesErasedPages) {
  MemoryFlash flash;
  ASSERT_TRUE(flash.write_bytes(kFlashPageBytes, kData));
  EXPECT_LT(flash.get_allocated_bytes(), 4096U);
  while (flash.step_erase(1) == EraseProgress::kInProgress) continue;
  EXPECT_EQ(read_block(flash, kFlashPageBytes), kErased);
  EXPECT_EQ(flash.get_counters().written_word_count, 2U);
  EXPECT_EQ(flash.get_counters().erase_step_count, kEraseStepCount);
  EXPECT_EQ(flash.get_erase_count(1), 1U);
  EXPECT_EQ(flash.get_allocated_bytes(), sizeof(MemoryFlash));
}

TEST(MemoryFlashTest, SnapshotIsIndependent) {
  MemoryFlash flash;
  ASSERT_TRUE(flash.write_bytes(0, kData));
  MemoryFlash snapshot = flash;
  flash.corrupt_byte(0, 0x80);
  EXPECT_EQ(read_block(flash, 0)[0], 0x81);
  EXPECT_EQ(read_block(snapshot, 0), kData);
}

TEST(MemoryFlashTest, PowerLossDamagesOnlyUnsyncedWritesAndUnfinishedErases) {
  MemoryFlash flash;
  flash.schedule_power_loss(4);
  ASSERT_TRUE(flash.write_bytes(0, kData) && flash.write_bytes(kFlashPageBytes, kData));
  ASSERT_TRUE(flash.sync_writes());
  ASSERT_EQ(flash.step_erase(1), EraseProgress::kInProgress);
  EXPECT_FALSE(flash.write_bytes(8, kData));
  EXPECT_FALSE(flash.write_bytes(16, kData));

  EXPECT_EQ(collect_outcomes(flash, 0), std::set{kData});
  EXPECT_EQ(collect_outcomes(flash, 16), std::set{kErased});
  for (const std::size_t address : {std::size_t{8}, kFlashPageBytes}) {
    const std::set<Block> outcomes = collect_outcomes(flash, address);
    EXPECT_TRUE(outcomes.contains(kData) && outcomes.contains(kErased));
    EXPECT_GT(outcomes.size(), 2U);
  }
}

TEST(MemoryFlashTest, InjectedErrorsAreTransient) {
  MemoryFlash flash;
  flash.inject_io_errors(1, 2);
  EXPECT_TRUE(flash.sync_writes());
  EXPECT_FALSE(flash.write_bytes(0, kData));
  EXPECT_EQ(flash.step_erase(0), EraseProgress::kFailed);
  EXPECT_TRUE(flash.sync_writes());
  EXPECT_EQ(read_block(flash, 0), (Block{1, 2, 3, 4, 0xFF, 0xFF, 0xFF, 0xFF}));
}

}  // namespace
}  // namespace fieldmesh
