#include <gmock/gmock.h>

#include "authority/authority.h"
#include "harness/seeded_entropy.h"
#include "harness/sim/memoizing_crypto.h"
#include "harness/sim/metered_crypto.h"
#include "harness/sim/simulated_disk.h"
#include "harness/sim/timer_tree.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;

constexpr Bytes<40> kZeros{};

struct Hardware {
  explicit Hardware(bool is_pump)
      : cpu(scheduler, is_pump ? kPumpCosts : kControllerCosts), disk(scheduler, cpu, is_pump) {}

  Duration measure_cost(const std::function<void()>& operation) const {
    const ScenarioTime start = cpu.get_scenario_time();
    operation();
    return cpu.get_scenario_time() - start;
  }

  std::vector<Duration> measure_costs() {
    Bytes<kTagBytes> tag{};
    return {measure_cost([&] { std::ignore = crypto.verify_signature({}, kZeros, {}); }),
            measure_cost([&] { crypto.derive_public_key({}); }),
            measure_cost([&] { crypto.compute_shared_secret({}, PublicKey{9}); }),
            measure_cost([&] { crypto.compute_hash({kZeros}); }),
            measure_cost([&] { crypto.compute_prf(kZeros, {kZeros}); }),
            measure_cost([&] { crypto.seal_aead({}, {}, {}, {}, tag); }),
            measure_cost([&] { EXPECT_TRUE(crypto.open_aead({}, {}, {}, tag, {})); }),
            measure_cost([&] { EXPECT_TRUE(disk.write_bytes(0, kZeros)); }),
            measure_cost([&] {
              while (disk.step_erase(0) == EraseProgress::kInProgress) continue;
            }),
            measure_cost([&] { EXPECT_TRUE(disk.sync_writes()); })};
  }

  void advance_time(ScenarioTime time) {
    while (scheduler.get_next_effect_time() <= time) {
      scheduler.set_time(scheduler.get_next_effect_time());
      cpu.apply_effect(scheduler.pop_effect());
    }
    scheduler.set_time(time);
  }

  Scheduler scheduler{0s};
  Cpu cpu;
  SimulatedDisk disk;
  HostCrypto host_crypto;
  MemoizingCrypto memoizing_crypto{host_crypto};
  MeteredCrypto crypto{memoizing_crypto, cpu};
};

Bytes<kZeros.size()> read_record(Flash& flash, std::size_t record_index) {
  Bytes<kZeros.size()> bytes{};
  flash.read_bytes(record_index * bytes.size(), bytes);
  return bytes;
}

TEST(HardwareTest, ChargesControllerCostsAlsoWhenMemoized) {
  Hardware hardware(false);
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(hardware.measure_costs(),
                ElementsAre(28ms, 26ms, 26ms, 182us, 292us, 89us, 89us, 410us, 85ms, 0ms));
  }
}

TEST(HardwareTest, ChargesPumpCosts) {
  Hardware hardware(true);
  EXPECT_THAT(hardware.measure_costs(),
              ElementsAre(1400us, 1300us, 1300us, 9us, 14us, 5us, 4us, 0ms, 0ms, 5ms));
}

TEST(HardwareTest, ChargesFlashReadsOnlyInAHandler) {
  Hardware hardware(false);
  Bytes<200> record{};
  Bytes<kRevokedIdBytes> id{};
  const auto read_flash = [&] {
    hardware.disk.read_bytes(0, record);
    hardware.disk.read_bytes(0, id);
  };
  EXPECT_EQ(hardware.measure_cost(read_flash), 0us);
  EXPECT_EQ(hardware.measure_cost([&] { hardware.disk.meter_reads(read_flash); }), 104us + 25us);
}

TEST(HardwareTest, AppliesEffectsAtCpuTimeUntilPowerLoss) {
  Hardware hardware(false);
  std::vector<ScenarioTime> effect_times;
  for (int count = 0; count < 3; ++count) {
    hardware.cpu.emit_effect([&] { effect_times.push_back(hardware.scheduler.get_time()); });
    hardware.cpu.charge_time(10ms);
  }
  hardware.advance_time(15ms);
  EXPECT_FALSE(hardware.cpu.is_idle());
  hardware.cpu.power_off();
  hardware.advance_time(1s);
  EXPECT_THAT(effect_times, ElementsAre(0ms, 10ms));
  EXPECT_EQ(hardware.cpu.get_busy_time(), 15ms);
}

TEST(HardwareTest, ClockStartsAtBootAndDrifts) {
  Hardware hardware(false);
  hardware.advance_time(7s);
  hardware.cpu.power_on(40'000);
  hardware.advance_time(107s);
  EXPECT_EQ(hardware.cpu.get_time(), Instant{100s + 4ms});
}

TEST(HardwareTest, PowerLossKeepsSyncedWriteTearsCurrentAndHidesLater) {
  std::set<Bytes<kZeros.size()>> interrupted_records;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Hardware hardware(false);
    SimulatedDisk& disk = hardware.disk;
    for (std::size_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(disk.write_bytes(index * kZeros.size(), kZeros) && disk.sync_writes());
    }
    hardware.advance_time(600us);
    disk.restore_image(disk.capture_image(), seed);
    EXPECT_EQ(read_record(disk, 0), kZeros);
    interrupted_records.insert(read_record(disk, 1));
    EXPECT_THAT(read_record(disk, 2), testing::Each(0xFF));
  }
  EXPECT_GT(interrupted_records.size(), 2U);
}

TEST(HardwareTest, PumpCommitIsDurableAtItsEnd) {
  Hardware hardware(true);
  ASSERT_TRUE(hardware.disk.get_pump_store().commit_batch({.messages = {{InboxCursor{1}}}}));
  hardware.advance_time(4999us);
  EXPECT_EQ(hardware.disk.capture_image().pump_store->get_last_inbox_cursor(), InboxCursor{0});
  hardware.advance_time(5ms);
  EXPECT_EQ(hardware.disk.capture_image().pump_store->get_last_inbox_cursor(), InboxCursor{1});
}

TEST(HardwareTest, InterruptHidesLaterOperationsWithEqualTime) {
  Hardware hardware(true);
  std::optional<DiskImage> image;
  hardware.disk.interrupt_operation(1, [&] { image = hardware.disk.capture_image(); });
  for (std::size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(hardware.disk.write_bytes(index * kZeros.size(), kZeros));
  }
  hardware.advance_time(0s);
  ASSERT_TRUE(image);
  EXPECT_EQ(read_record(image->flash, 1), kZeros);
  EXPECT_THAT(read_record(image->flash, 2), testing::Each(0xFF));
}

struct CountingCrypto final : CryptoDecorator {
  using CryptoDecorator::CryptoDecorator;

  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override {
    ++call_count;
    return CryptoDecorator::compute_shared_secret(private_key, public_key);
  }
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override {
    ++call_count;
    return CryptoDecorator::verify_signature(root_key, message, signature);
  }

  int call_count = 0;
};

class MemoizingCryptoTest : public testing::Test {
 protected:
  HostCrypto host_crypto;
  CountingCrypto counting_crypto{host_crypto};
  MemoizingCrypto crypto{counting_crypto};
  SeededEntropy entropy{radio::Random(1)};
  Authority authority{entropy};
  Identity first = authority.issue_identity(entropy, NodeId{1}, Role::kPump, kNoNode);
  Identity second = authority.issue_identity(entropy, NodeId{2}, Role::kPump, kNoNode);
};

TEST_F(MemoizingCryptoTest, ComputesSharedSecretOncePerPair) {
  const auto expected =
      host_crypto.compute_shared_secret(first.private_key, second.certificate.public_key);
  EXPECT_EQ(crypto.compute_shared_secret(first.private_key, second.certificate.public_key),
            expected);
  EXPECT_EQ(crypto.compute_shared_secret(second.private_key, first.certificate.public_key),
            expected);
  EXPECT_EQ(counting_crypto.call_count, 1);
  EXPECT_FALSE(crypto.compute_shared_secret(first.private_key, PublicKey{}));
}

TEST_F(MemoizingCryptoTest, CachedSignatureDoesNotValidateOtherMessage) {
  EXPECT_TRUE(verify_certificate(crypto, first.root_key, first.certificate));
  EXPECT_TRUE(verify_certificate(crypto, first.root_key, first.certificate));
  EXPECT_EQ(counting_crypto.call_count, 1);
  first.certificate.id = NodeId{3};
  EXPECT_FALSE(verify_certificate(crypto, first.root_key, first.certificate));
}

TEST_F(MemoizingCryptoTest, PrfDependsOnKeyAndInput) {
  for (const ByteView key : {ByteView(first.private_key), ByteView(second.private_key)}) {
    for (const std::string_view input : {"a", "a", "b", "a"}) {
      EXPECT_EQ(crypto.compute_prf(key, {to_bytes(input)}),
                host_crypto.compute_prf(key, {to_bytes(input)}));
    }
  }
}

TEST(TimerTreeTest, MatchesLinearSearch) {
  for (const std::uint32_t node_count : {1U, 2U, 37U}) {
    radio::Random random(node_count);
    TimerTree timers(node_count);
    std::vector<ScenarioTime> deadlines(node_count, kMaxTime);
    for (int round = 0; round < 2000; ++round) {
      const NodeIndex node = random.draw_below(node_count);
      deadlines[node] =
          random.draw_below(4) == 0 ? kMaxTime : Duration{random.draw_below(50)} - 25us;
      timers.set_deadline(node, deadlines[node]);
      const auto earliest = std::ranges::min_element(deadlines);
      ASSERT_EQ(timers.get_earliest_deadline(), *earliest);
      ASSERT_EQ(timers.get_earliest_node(), earliest - deadlines.begin());
    }
  }
}

}  // namespace
}  // namespace fieldmesh::harness
