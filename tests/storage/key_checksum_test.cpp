// The checksum that follows the key in its log.
#include "core/epoch/key_store.h"
#include "storage/flash_faults.h"

namespace fieldmesh {
namespace {

WideIdChecksum make_checksum(std::uint32_t id_count) {
  WideIdChecksum checksum;
  for (std::uint32_t id = 1; id <= id_count; ++id) checksum.add_id(NodeId{id});
  return checksum;
}

StoredKey make_key(std::uint8_t epoch) {
  StoredKey stored{Epoch{epoch}};
  std::ranges::fill(stored.key, 0x80 + epoch);
  return stored;
}

std::size_t count_key_copies(MemoryFlash& flash, std::uint8_t epoch) {
  const auto bytes = read_region(flash, kKeyRegion);
  const SymmetricKey key = make_key(epoch).key;
  std::size_t count = 0;
  for (auto match = bytes.begin();
       (match = std::search(match, bytes.end(), key.begin(), key.end())) != bytes.end(); ++match)
    ++count;
  return count;
}

TEST(KeyChecksumTest, SurvivesRestartsAndBelongsToOneKey) {
  MemoryFlash flash;
  std::optional<KeyStore> store(flash);
  for (std::uint8_t epoch = 1; epoch <= 60; ++epoch) {
    const WideIdChecksum checksum = make_checksum(epoch * epoch);
    ASSERT_TRUE(store->save_key(make_key(epoch)));
    EXPECT_EQ(store->load_checksum().sums, WideIdChecksum{}.sums);
    ASSERT_TRUE(store->save_checksum(checksum));
    for (int boot = 0; boot < epoch % 3; ++boot) store.emplace(flash);
    const std::uint64_t written_word_count = flash.get_counters().written_word_count;
    ASSERT_TRUE(store->save_checksum(checksum));
    EXPECT_EQ(flash.get_counters().written_word_count, written_word_count);
    EXPECT_EQ(store->load_checksum().sums, checksum.sums);
    EXPECT_EQ(count_key_copies(flash, epoch), 1U);
    EXPECT_EQ(count_key_copies(flash, epoch - 1), 0U);
  }
}

TEST(KeyChecksumTest, PowerLossKeepsTheKeyAndLeavesNoWrongSum) {
  MemoryFlash original;
  {
    KeyStore store(original);
    ASSERT_TRUE(store.save_key(make_key(1)) && store.save_checksum(make_checksum(3000)));
    ASSERT_TRUE(store.save_key(make_key(2)));
  }
  const WideIdChecksum expected = make_checksum(4000);
  bool has_lost_power = true;
  for (std::uint64_t operation_count = 0; has_lost_power; ++operation_count) {
    MemoryFlash flash = original;
    flash.schedule_power_loss(operation_count);
    std::ignore = KeyStore(flash).save_checksum(expected);
    has_lost_power = flash.has_lost_power();
    flash.cycle_power(operation_count);

    KeyStore store(flash);
    const WideIdChecksum loaded = store.load_checksum();
    for (std::size_t bucket = 0; bucket < loaded.sums.size(); ++bucket)
      ASSERT_TRUE(loaded.sums[bucket] == 0 || loaded.sums[bucket] == expected.sums[bucket]);
    ASSERT_TRUE(store.save_checksum(expected));
    KeyStore restarted(flash);
    ASSERT_EQ(restarted.load_checksum().sums, expected.sums);
    ASSERT_EQ(restarted.load_key().value().epoch, Epoch{2});
    ASSERT_EQ(count_key_copies(flash, 2), 1U);
  }
}

}  // namespace
}  // namespace fieldmesh
