// The checksum of the revoked ids, which shares the page of the key.
#include "core/epoch/key_store.h"
#include "support/storage/flash_faults.h"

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

TEST(KeyChecksumTest, SurvivesRestartsAndKeyChanges) {
  MemoryFlash flash;
  std::optional<KeyStore> store(flash);
  for (std::uint8_t epoch = 1; epoch <= 60; ++epoch) {
    const WideIdChecksum checksum = make_checksum(epoch * epoch);
    ASSERT_TRUE(store->save_key(make_key(epoch)));
    EXPECT_EQ(store->load_checksum().sums, make_checksum((epoch - 1) * (epoch - 1)).sums);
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

TEST(KeyChecksumTest, OneNewIdWritesOneSumAfterMaintenance) {
  MemoryFlash flash;
  KeyStore store(flash);
  ASSERT_TRUE(store.save_checksum(make_checksum(4000)));
  for (std::uint8_t epoch = 1; epoch <= 60; ++epoch) {
    ASSERT_TRUE(store.save_key(make_key(epoch)));
    while (store.step_maintenance()) {
    }
    const std::uint64_t written_word_count = flash.get_counters().written_word_count;
    ASSERT_TRUE(store.save_checksum(make_checksum(4000 + epoch)));
    EXPECT_EQ(flash.get_counters().written_word_count - written_word_count, 4U);
  }
  EXPECT_EQ(KeyStore(flash).load_checksum().sums, make_checksum(4060).sums);
}

/// The parameter is the number of keys that follow the first checksum. 15 fill its page.
class ChecksumFaultTest : public testing::TestWithParam<int> {
 protected:
  void save_previous_state(KeyStore& store) const {
    ASSERT_TRUE(store.save_checksum(previous));
    for (std::uint8_t epoch = 1; epoch <= last_epoch; ++epoch)
      ASSERT_TRUE(store.save_key(make_key(epoch)));
  }
  bool save_state(KeyStore& store) const {
    return store.save_checksum(expected) && store.save_key(make_key(last_epoch + 1));
  }
  void expect_previous_or_expected_state(const KeyStore& store) const {
    const WideIdChecksum loaded = store.load_checksum();
    const Epoch epoch = store.load_key().value_or(StoredKey{}).epoch;
    ASSERT_GE(epoch, Epoch{last_epoch});
    for (std::size_t bucket = 0; bucket < loaded.sums.size(); ++bucket) {
      ASSERT_TRUE(loaded.sums[bucket] == expected.sums[bucket] ||
                  (loaded.sums[bucket] == previous.sums[bucket] && epoch == Epoch{last_epoch}));
    }
  }
  void expect_successful_retry(KeyStore& store, MemoryFlash& flash) const {
    expect_previous_or_expected_state(store);
    const std::optional<StoredKey> key = store.load_key();
    ASSERT_TRUE(store.save_checksum(expected));
    if (key) {
      ASSERT_EQ(store.load_key().value().key, key->key);
      ASSERT_EQ(count_key_copies(flash, static_cast<std::uint8_t>(key->epoch)), 1U);
    }
    ASSERT_TRUE(store.save_key(make_key(last_epoch + 1)));
    const KeyStore restarted(flash);
    ASSERT_EQ(restarted.load_checksum().sums, expected.sums);
    ASSERT_EQ(restarted.load_key().value().key, make_key(last_epoch + 1).key);
    ASSERT_EQ(count_key_copies(flash, last_epoch + 1), 1U);
    ASSERT_EQ(count_key_copies(flash, last_epoch), 0U);
  }

  const std::uint8_t last_epoch = static_cast<std::uint8_t>(GetParam());
  const WideIdChecksum previous = make_checksum(3000);
  WideIdChecksum expected;
};
INSTANTIATE_TEST_SUITE_P(KeyCounts, ChecksumFaultTest, testing::Values(0, 2, 15));

TEST_P(ChecksumFaultTest, PowerLossKeepsTheKeyAndEverySum) {
  for (const std::uint32_t id_count : {3001, 4000}) {
    expected = make_checksum(id_count);
    bool has_lost_power = true;
    for (std::uint64_t operation_count = 0; has_lost_power && !HasFailure(); ++operation_count) {
      MemoryFlash flash;
      KeyStore interrupted(flash);
      save_previous_state(interrupted);
      flash.schedule_power_loss(operation_count);
      if (save_state(interrupted)) std::ignore = KeyStore(flash);  // A boot moves the key.
      has_lost_power = flash.has_lost_power();
      flash.cycle_power(operation_count);
      KeyStore store(flash);
      expect_successful_retry(store, flash);
    }
  }
}

TEST_P(ChecksumFaultTest, RepeatedIoErrorsKeepTheKeyAndEverySum) {
  for (const std::uint32_t id_count : {3001, 4000}) {
    expected = make_checksum(id_count);
    bool has_failed = true;
    for (std::uint32_t operation_count = 0; has_failed && !HasFailure(); ++operation_count) {
      MemoryFlash flash;
      KeyStore store(flash);
      save_previous_state(store);
      for (int attempt = 0; attempt < 6 && has_failed; ++attempt) {
        flash.inject_io_errors(operation_count, 2);
        has_failed = !save_state(store) || attempt > 0;
      }
      flash.inject_io_errors(0, 0);
      expect_successful_retry(store, flash);
    }
  }
}

}  // namespace
}  // namespace fieldmesh
