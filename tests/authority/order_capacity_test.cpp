// The authority's compaction against a node's real order log, up to the limit on revoked ids.
#include <gtest/gtest.h>

#include <random>

#include "authority/authority.h"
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

INSTANTIATE_TEST_SUITE_P(Patterns, OrderCapacityTest,
                         testing::Values(IdPattern{16, 30}, IdPattern{1, 100}, IdPattern{208, 208},
                                         IdPattern{2731, 2731}, IdPattern{4097, 4097},
                                         IdPattern{100, 400, kMaxNodeId},
                                         IdPattern{4097, 4097, kMaxNodeId}),
                         [](const testing::TestParamInfo<IdPattern>& test) {
                           return fmt::format("From{}To{}IdsUpTo{}", test.param.min_id_count,
                                              test.param.max_id_count, test.param.max_id);
                         });

}  // namespace
}  // namespace fieldmesh
