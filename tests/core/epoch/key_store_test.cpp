#include "core/epoch/key_store.h"

#include "core/storage/page_map.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh {
namespace {

/// Every 4 consecutive bytes of the key identify `epoch`, which is below 1024.
StoredKey make_key(std::uint32_t epoch) {
  StoredKey stored{Epoch{epoch}, StateDigest{1, 2, 3}};
  for (std::size_t index = 0; index < stored.key.size(); ++index) {
    stored.key[index] =
        static_cast<std::uint8_t>(index % 2 ? 0x80 + epoch / 32 : 0xA0 + epoch % 32);
  }
  return stored;
}

bool contains_key_fragment(MemoryFlash& flash, std::uint32_t epoch) {
  const auto bytes = read_region(flash, kKeyRegion);
  const SymmetricKey key = make_key(epoch).key;
  return std::search(bytes.begin(), bytes.end(), key.begin(), key.begin() + 4) != bytes.end();
}

TEST(KeyStoreTest, SaveWipesPredecessorWithoutErasing) {
  MemoryFlash flash;
  KeyStore store(flash);
  EXPECT_FALSE(store.load_key());
  for (std::uint32_t epoch = 1; epoch <= 500; ++epoch) {
    finish_maintenance(store);
    const FlashCounters before = flash.get_counters();
    ASSERT_TRUE(store.save_key(make_key(epoch)));
    ASSERT_LE(flash.get_counters().written_word_count - before.written_word_count,
              32 + kPageHeaderBytes / kFlashWordBytes);
    ASSERT_EQ(flash.get_counters().erase_step_count, before.erase_step_count);
    ASSERT_TRUE(contains_key_fragment(flash, epoch));
    ASSERT_FALSE(contains_key_fragment(flash, epoch - 1));
  }
  const StoredKey loaded = KeyStore(flash).load_key().value();
  EXPECT_EQ(loaded.epoch, Epoch{500});
  EXPECT_EQ(loaded.state_digest, make_key(500).state_digest);
  EXPECT_TRUE(loaded.key == make_key(500).key);
}

TEST(KeyStoreTest, PowerLossLeavesExactlyOneKey) {
  constexpr std::uint32_t kInitialEpoch = 147;
  // A boot erases the other pages, so a save needs an erase only after a whole lap.
  constexpr std::uint32_t kSaveCount = kKeyRegion.page_count * kFlashPageBytes / kKeyRecordBytes;
  MemoryFlash initial;
  KeyStore initial_store(initial);
  for (std::uint32_t epoch = 1; epoch <= kInitialEpoch; ++epoch) {
    ASSERT_TRUE(initial_store.save_key(make_key(epoch)));
  }
  ASSERT_TRUE(KeyStore(initial).load_key());
  bool has_save_erased = false;
  std::uint32_t confirmed = 0;
  interrupt_each_operation(
      initial, 8,
      [&](MemoryFlash& flash) {
        KeyStore store(flash);
        const auto erase_step_count = flash.get_counters().erase_step_count;
        confirmed = kInitialEpoch;
        while (confirmed < kInitialEpoch + kSaveCount && store.save_key(make_key(confirmed + 1)))
          ++confirmed;
        has_save_erased |= flash.get_counters().erase_step_count > erase_step_count;
      },
      [&](MemoryFlash& flash) {
        KeyStore store(flash);
        const std::uint32_t epoch = to_underlying(store.load_key().value().epoch);
        EXPECT_TRUE(epoch == confirmed || epoch == confirmed + 1);
        EXPECT_TRUE(store.load_key()->key == make_key(epoch).key);
        EXPECT_FALSE(contains_key_fragment(flash, epoch - 1));
        EXPECT_FALSE(contains_key_fragment(flash, epoch + 1));
        EXPECT_TRUE(store.save_key(make_key(1000)));
        EXPECT_EQ(KeyStore(flash).load_key().value().epoch, Epoch{1000});
      });
  EXPECT_TRUE(has_save_erased);
}

TEST(KeyStoreTest, RepeatedPowerLossDuringRecoveryKeepsTheKeyAndWritesNoWordThrice) {
  MemoryFlash flash;
  std::mt19937_64 random(1);
  std::uint32_t confirmed = 0;
  for (int boot_index = 0; boot_index < 3000 && confirmed < 1000; ++boot_index) {
    flash.cycle_power(random());
    flash.schedule_power_loss(random() % 100);
    PageMap pages(flash);
    KeyStore store(pages);
    const std::uint32_t epoch = to_underlying(store.load_key().value_or(make_key(0)).epoch);
    ASSERT_TRUE(epoch == confirmed || epoch == confirmed + 1) << "boot " << boot_index;
    confirmed = store.save_key(make_key(epoch + 1)) ? epoch + 1 : epoch;
    finish_maintenance(store);
  }
  EXPECT_GT(confirmed, 100);
}

TEST(KeyStoreTest, SaveAfterIoErrorWipesEveryEarlierKey) {
  for (std::uint64_t skipped_count = 0; skipped_count < 8; ++skipped_count) {
    MemoryFlash flash;
    KeyStore store(flash);
    ASSERT_TRUE(store.save_key(make_key(1)));
    flash.inject_io_errors(skipped_count, 1);
    EXPECT_FALSE(store.save_key(make_key(2)));
    EXPECT_TRUE(store.save_key(make_key(3)));
    EXPECT_FALSE(contains_key_fragment(flash, 1) || contains_key_fragment(flash, 2));
  }
}

TEST(KeyStoreTest, CorruptKeyDoesNotRestorePredecessor) {
  MemoryFlash flash;
  KeyStore store(flash);
  ASSERT_TRUE(store.save_key(make_key(1)) && store.save_key(make_key(2)));
  flash.corrupt_byte(kPageHeaderBytes + kKeyRecordBytes + kRecordHeaderBytes, 0x01);
  EXPECT_FALSE(store.load_key());
  EXPECT_FALSE(KeyStore(flash).load_key());
}

}  // namespace
}  // namespace fieldmesh
