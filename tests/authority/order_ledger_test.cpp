#include "authority/order_ledger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "core/epoch/order.h"

namespace fieldmesh {
namespace {

NodeIdSet make_id_range(std::size_t first_id, std::size_t count) {
  NodeIdSet ids;
  while (ids.size() < count) ids.insert(static_cast<NodeId>(first_id + ids.size()));
  return ids;
}

struct BatchPattern {
  std::size_t min_id_count;
  std::size_t max_id_count;
  /// The number of already revoked ids that each batch repeats.
  std::size_t overlap_count = 0;
};

class CompactionTest : public testing::TestWithParam<BatchPattern> {};

TEST_P(CompactionTest, BoundsTheLogOfANodeThatDropsCoveredOrders) {
  const BatchPattern pattern = GetParam();
  std::mt19937 random(1);
  std::uniform_int_distribution batch_size(pattern.min_id_count, pattern.max_id_count);
  OrderLedger ledger;
  std::vector<NodeIdSet> log;
  std::size_t log_bytes = 0;
  for (std::size_t count = 0; count < kMaxOrderIdCount; count = ledger.get_revoked_ids().size()) {
    const std::size_t overlap_count = std::min(pattern.overlap_count, count);
    const std::size_t new_count = std::min(batch_size(random), kMaxOrderIdCount - count);
    const NodeIdSet ids = make_id_range(count + 1 - overlap_count, overlap_count + new_count);
    const NodeIdSet order = ledger.record_revocation(ids).value();
    ASSERT_TRUE(std::ranges::includes(order, ids));

    std::erase_if(log, [&](const NodeIdSet& stored) {
      const bool is_covered = std::ranges::includes(order, stored);
      if (is_covered) log_bytes -= OrderLayout(stored.size()).get_total_size();
      return is_covered;
    });
    log.push_back(order);
    log_bytes += OrderLayout(order.size()).get_total_size();
    ASSERT_EQ(log.size(), ledger.get_live_orders().size());
    ASSERT_LE(log.size(), OrderLedger::kMaxLiveOrderCount);
    ASSERT_LE(log_bytes, 64'000U);
  }
}

INSTANTIATE_TEST_SUITE_P(Batches, CompactionTest,
                         testing::Values(BatchPattern{1, 1}, BatchPattern{1, 5},
                                         BatchPattern{12, 12}, BatchPattern{18, 18},
                                         BatchPattern{35, 35}, BatchPattern{1, 60},
                                         BatchPattern{100, 100, 500}),
                         [](const testing::TestParamInfo<BatchPattern>& test) {
                           return fmt::format("From{}To{}Ids", test.param.min_id_count,
                                              test.param.max_id_count);
                         });

TEST(OrderLedgerTest, MergesSingleRevocationsOnlyWhenTheyFillAHead) {
  OrderLedger ledger;
  for (std::uint32_t id = 1; id <= 200; ++id) {
    EXPECT_EQ(ledger.record_revocation({NodeId{id}}).value().size(), id % 30 == 0 ? 30U : 1U);
  }
}

TEST(OrderLedgerTest, RepeatsTheEarlierOrderForAnAlreadyRevokedId) {
  OrderLedger ledger(0, {make_id_range(1, 3), make_id_range(10, 1)});
  EXPECT_EQ(ledger.record_revocation({NodeId{2}}).value(), make_id_range(1, 3));
  EXPECT_EQ(ledger.get_epoch(), Epoch{4});
}

TEST(OrderLedgerTest, MergesEightLargeOrdersAndRepeatsTheMergeAfterItsWithdrawal) {
  OrderLedger ledger;
  for (std::size_t index = 0; index < 8; ++index) {
    EXPECT_EQ(ledger.record_revocation(make_id_range(1 + 50 * index, 50)).value().size(),
              index == 7 ? 400U : 50U);
  }
  for (const NodeId id : make_id_range(351, 50)) ASSERT_TRUE(ledger.withdraw_revocation(id));
  EXPECT_EQ(ledger.record_revocation({NodeId{351}}).value(), make_id_range(1, 351));
  EXPECT_EQ(ledger.record_revocation({NodeId{352}}).value().size(), 1U);
}

TEST(OrderLedgerTest, RefusesToExceedALimitAndChangesNothing) {
  constexpr std::uint32_t kMaxCount = kMaxEpoch - kMaxRevokedCount;
  OrderLedger ledger(kMaxCount, {});
  EXPECT_FALSE(ledger.record_revocation(make_id_range(1, kMaxOrderIdCount + 1)));
  for (std::size_t first_id = 0; first_id < kMaxRevokedCount; first_id += kMaxOrderIdCount) {
    NodeIdSet ids = make_id_range(first_id, kMaxOrderIdCount);
    ids.erase(kNoNode);
    ASSERT_TRUE(ledger.record_revocation(ids));
  }
  EXPECT_EQ(ledger.count_remaining_ids(), 1U);
  EXPECT_FALSE(ledger.record_cumulative_order());
  EXPECT_FALSE(ledger.record_revocation(make_id_range(200'000, 2)));
  EXPECT_FALSE(ledger.record_revocation({}));
  EXPECT_FALSE(ledger.record_revocation({kNoNode}));
  EXPECT_FALSE(ledger.record_revocation({NodeId{kMaxNodeId + 1}}));
  EXPECT_FALSE(ledger.record_rotation(kMaxCount + 1));
  EXPECT_FALSE(ledger.record_rotation(1));
  EXPECT_TRUE(ledger.record_revocation(make_id_range(200'000, 1)));
  EXPECT_EQ(ledger.get_epoch(), Epoch{kMaxEpoch});
}

}  // namespace
}  // namespace fieldmesh
