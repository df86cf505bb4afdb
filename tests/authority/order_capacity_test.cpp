// The authority's compaction against a node's real order log, up to the limit on revoked ids.
#include <gtest/gtest.h>

#include <random>

#include "authority/authority.h"
#include "core/epoch/duty_fixture.h"
#include "core/epoch/revocation_log.h"
#include "flash/memory_flash.h"

namespace fieldmesh {
namespace {

struct IdPattern {
  std::size_t min_id_count;
  std::size_t max_id_count;
  std::uint32_t max_id = kIndexedIdLimit - 1;
};

class OrderCapacityTest : public testing::TestWithParam<IdPattern>, protected Observer {
 protected:
  /// The seals for these pumps fill each head.
  OrderCapacityTest() {
    std::vector<Site> pumps;
    while (pumps.size() < OrderLayout::kMaxSealCount)
      pumps.push_back({.id = static_cast<NodeId>(kMaxNodeId - pumps.size()), .role = Role::kPump});
    authority.set_pump_sites(pumps);
  }

  std::vector<NodeId> draw_new_ids(std::size_t id_count) {
    std::uniform_int_distribution<std::uint32_t> draw_id(1, GetParam().max_id);
    NodeIdSet ids;
    while (ids.size() < id_count) {
      const NodeId id{draw_id(random)};
      if (!authority.get_ledger().get_revoked_ids().contains(id)) ids.insert(id);
    }
    return {ids.begin(), ids.end()};
  }

  /// Offers the orders of `log`, newest first, until `outdated` takes no more.
  void catch_up(RevocationLog& outdated) const {
    for (bool has_progressed = true; std::exchange(has_progressed, false);) {
      for (std::size_t order_index = log.get_order_count(); order_index-- > 0;) {
        const OrderChunk head = log.read_chunk(order_index, 0).value();
        auto result = outdated.add_head(parse_order_head(head).value());
        for (std::size_t index = 1; outdated.get_expected_chunk(); ++index)
          result = outdated.add_chunk(log.read_chunk(order_index, index).value());
        has_progressed |= result == OrderOutcome::kApplied || result == OrderOutcome::kIncomplete;
      }
    }
  }

  std::mt19937 random{1};
  HostCrypto crypto;
  Authority authority{{}, {}};
  MemoryFlash flash;
  RevocationLog log{flash, crypto, authority.get_root_key(), *this};
};

TEST_P(OrderCapacityTest, NodeStoresEveryOrderUntilNoRoomIsLeft) {
  const OrderLedger& ledger = authority.get_ledger();
  std::uniform_int_distribution draw_count(GetParam().min_id_count, GetParam().max_id_count);
  std::vector<MemoryFlash> outdated_disks;
  while (ledger.count_remaining_ids() > 0) {
    const std::size_t id_count = std::min(draw_count(random), ledger.count_remaining_ids());
    const Result<SignedOrder> order = authority.sign_revocation(draw_new_ids(id_count));
    ASSERT_TRUE(order) << order.error().message;
    ASSERT_EQ(log.add_order(order->bytes), OrderOutcome::kApplied) << ledger.count_remaining_ids();
    ASSERT_EQ(log.get_order_count(), ledger.get_live_orders().size());
    if (ledger.get_revoked_ids().size() > 10'000 * outdated_disks.size())
      outdated_disks.push_back(flash);
  }
  EXPECT_EQ(log.get_state().revoked_count, ledger.get_revoked_ids().size());
  if (GetParam().max_id < kIndexedIdLimit) {
    EXPECT_EQ(log.get_state().revoked_count, kMaxRevokedCount);
    EXPECT_FALSE(authority.sign_revocation(draw_new_ids(1)));
  } else {
    EXPECT_GE(log.get_state().revoked_count, kMaxRevokedCount / 2);
  }
  for (MemoryFlash& disk : outdated_disks) {
    RevocationLog outdated(disk, crypto, authority.get_root_key(), *this);
    catch_up(outdated);
    EXPECT_EQ(outdated.get_state().digest, log.get_state().digest);
    EXPECT_FALSE(outdated.has_lost_orders());
  }
}

class TableCapacityTest : public OrderCapacityTest {
 protected:
  void submit_order(const Result<SignedOrder>& order) {
    ASSERT_TRUE(order) << order.error().message;
    ASSERT_EQ(log.add_order(order->bytes), OrderOutcome::kApplied);
  }

  static std::vector<NodeId> make_ids(std::uint32_t first_id, std::size_t id_count) {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(first_id + ids.size()));
    return ids;
  }

  /// Revokes each pump in an order of 5,000 ids, and then replaces it.
  void replace_revoked_pumps() {
    for (const NodeId pump_id : {NodeId{1}, NodeId{2}}) {
      std::vector<NodeId> ids{pump_id};
      for (std::uint32_t index = 1; index < 5000; ++index)
        ids.push_back(NodeId{to_underlying(pump_id) + 50 * index});
      submit_order(authority.sign_revocation(ids));
      table[pump_id] = NodeId{to_underlying(pump_id) + 20};
      submit_order(authority.sign_assignments(table, std::array{pump_id}));
    }
  }

  AssignmentMap table;
};

TEST_F(TableCapacityTest, ReplacementOfARevokedPumpListsOnlyReplacedIds) {
  ASSERT_NO_FATAL_FAILURE(replace_revoked_pumps());
  EXPECT_EQ(authority.get_ledger().count_remaining_ids(), kMaxRevokedCount - 10'000);
  table[NodeId{3}] = NodeId{21};
  const Result<SignedOrder> move = authority.sign_assignments(table);
  submit_order(move);
  EXPECT_EQ(move.value().ids, (std::vector{NodeId{1}, NodeId{2}}));
  EXPECT_EQ(log.get_order_count(), 3U);
  EXPECT_EQ(log.get_state().epoch, authority.get_ledger().get_epoch());
}

TEST_F(TableCapacityTest, ReplacementsOfRevokedIdsLeaveRoomForTheMostIds) {
  std::vector<NodeId> unrevoked_ids;
  for (std::uint32_t id = 100; id < kIndexedIdLimit; ++id) unrevoked_ids.push_back(NodeId{id});
  std::ranges::shuffle(unrevoked_ids, random);
  constexpr std::size_t kBatchSize = kMaxRevokedCount / 32;
  for (std::size_t offset = 0; offset < kMaxRevokedCount; offset += kBatchSize) {
    const std::span ids = std::span(unrevoked_ids).subspan(offset, kBatchSize);
    ASSERT_NO_FATAL_FAILURE(submit_order(authority.sign_revocation(ids)));
    table[ids.front()] = NodeId{1};
    ASSERT_NO_FATAL_FAILURE(submit_order(authority.sign_assignments(table, ids.first(1))));
  }
  EXPECT_EQ(log.get_state().revoked_count, kMaxRevokedCount);
  const std::vector<SignedOrder> orders = authority.sign_cumulative_orders().value();
  MemoryFlash empty_flash;
  RevocationLog empty_log(empty_flash, crypto, authority.get_root_key(), *this);
  for (const SignedOrder& order : orders) {
    ASSERT_TRUE(log.add_order(order.bytes));
    ASSERT_TRUE(empty_log.add_order(order.bytes));
  }
  EXPECT_EQ(log.get_state().epoch, authority.get_ledger().get_epoch());
  EXPECT_EQ(empty_log.get_state().digest, log.get_state().digest);
}

TEST_F(TableCapacityTest, TableAfterACumulativeRotationRepeatsNoneOfItsIds) {
  table[NodeId{10}] = NodeId{1};
  submit_order(authority.sign_assignments(table));
  for (std::uint32_t first_id : {1000, 6000})
    submit_order(authority.sign_revocation(make_ids(first_id, 4090)));
  const std::vector<SignedOrder> orders = authority.sign_cumulative_orders().value();
  MemoryFlash empty_flash;
  RevocationLog empty_log(empty_flash, crypto, authority.get_root_key(), *this);
  for (const SignedOrder& order : orders) {
    ASSERT_TRUE(log.add_order(order.bytes));
    ASSERT_TRUE(empty_log.add_order(order.bytes));
  }
  EXPECT_EQ(empty_log.get_state().digest, log.get_state().digest);

  for (const NodeId id : make_ids(100, 50)) table[id] = NodeId{1};
  const Result<SignedOrder> move = authority.sign_assignments(table);
  ASSERT_NO_FATAL_FAILURE(submit_order(move));
  EXPECT_TRUE(move->ids.empty());
  EXPECT_EQ(log.get_order_count(), 2U);
}

TEST_F(TableCapacityTest, CumulativeOrderOfAnEarlierReleaseBlocksNoMove) {
  const std::vector<NodeId> id_list = make_ids(1000, 8180);
  const NodeIdSet ids(id_list.begin(), id_list.end());
  table[NodeId{10}] = NodeId{1};
  OrderLedger ledger(1, {ids}, 2, {.table = table, .version = 1, .order_ids = ids});
  const std::size_t remaining_count = ledger.count_remaining_ids();
  for (const std::uint32_t first_id : {100, 200}) {
    for (const NodeId id : make_ids(first_id, 50)) table[id] = NodeId{1};
    EXPECT_TRUE(ledger.record_assignments(table, {}).value().empty());
    // Nodes keep the cumulative order, so it still takes their room.
    EXPECT_LE(ledger.count_remaining_ids(), remaining_count);
  }
}

TEST_F(TableCapacityTest, RecoveredTableDoesNotJoinTheOrdersThatItOverlaps) {
  ASSERT_NO_FATAL_FAILURE(replace_revoked_pumps());
  OrderLedger recovered = authority.get_ledger();
  const ByteVector order = authority.sign_assignments(table).value().bytes;
  recovered.merge_order(parse_order(order).value(), order);
  EXPECT_EQ(recovered.get_live_orders().size(), 2U);
  EXPECT_TRUE(recovered.record_revocation({NodeId{1}}));
}

TEST_F(TableCapacityTest, ReplacementAtTheOrderCountLimitAbsorbsNoLargeOrder) {
  std::vector<NodeIdSet> live_orders(OrderLedger::kMaxLiveOrderCount);
  for (std::uint32_t index = 0; index < 30 * live_orders.size(); ++index)
    live_orders[index / 30].insert(NodeId{100 + index});
  OrderLedger ledger(0, live_orders);
  EXPECT_EQ(ledger.record_assignments({{NodeId{1}, NodeId{2}}}, {NodeId{1}}).value().size(), 1U);
}

std::string name_pattern(const testing::TestParamInfo<IdPattern>& test) {
  return fmt::format("From{}To{}IdsUpTo{}", test.param.min_id_count, test.param.max_id_count,
                     test.param.max_id);
}

INSTANTIATE_TEST_SUITE_P(Patterns, OrderCapacityTest,
                         testing::Values(IdPattern{208, 208}, IdPattern{2731, 2731},
                                         IdPattern{4097, 4097}, IdPattern{4097, 4097, kMaxNodeId}),
                         name_pattern);
INSTANTIATE_TEST_SUITE_P(HeavyPatterns, OrderCapacityTest,
                         testing::Values(IdPattern{16, 30}, IdPattern{1, 100},
                                         IdPattern{100, 400, kMaxNodeId}),
                         name_pattern);

/// The reason why a revocation must not use DutyLedger::count_retired_bytes().
TEST(RetiredKeyCapacityTest, NodeWithTheOrdersOfRetiredKeysRefusesALogWithoutTheirReserve) {
  SystemEntropy entropy;
  Authority authority(entropy);
  Authority key_issuer = authority;
  HostCrypto crypto;
  MemoryFlash flash;
  struct : Observer {
  } observer;
  const auto log =
      std::make_unique<RevocationLog>(flash, crypto, authority.get_root_key(), observer);
  std::uint32_t duty_id = 10;
  for (std::uint8_t seed = 1; seed < kMaxDutySerialCount; ++seed) {
    test::DelegatedKey key(key_issuer, kMaxDutyIdCount, {NodeId{1}}, seed);
    ASSERT_TRUE(log->add_order(key.get_delegation()));
    for (std::size_t count = 0; count < kMaxDutyIdCount; ++count)
      ASSERT_TRUE(log->add_order(key.sign_ids({duty_id++})));
  }
  RevocationLog::Result result = OrderOutcome::kApplied;
  // No two of these orders can be merged.
  for (std::uint32_t first_id = 1000; result && first_id < 1015; ++first_id) {
    std::vector<NodeId> ids;
    while (ids.size() <= kMaxOrderIdCount / 2)
      ids.push_back(static_cast<NodeId>(first_id + 77 * ids.size()));
    result = log->add_order(authority.sign_revocation(ids).value().bytes);
  }
  EXPECT_EQ(result, tl::unexpected(OrderError::kLimitExceeded));
  EXPECT_TRUE(log->is_missing_orders());
}

}  // namespace
}  // namespace fieldmesh
