// A log that awaits a state of version 0.1.0, of which only the epoch and the digest are known.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

/// `revocations` has at most 34 ids, so the order has one chunk.
std::vector<std::uint8_t> sign_version_1_order(const Revocations& revocations) {
  OrderChunk order;
  Writer writer(order);
  writer.write_u8(1).write_u24(0).write_u16(static_cast<std::uint16_t>(revocations.ids.size()));
  for (const NodeId id : revocations.ids) writer.write_node_id(id);
  ByteBuffer<256> message(to_bytes("fieldmesh order:"));
  Writer(message).write_bytes(order);
  writer.write_bytes(kTestRoot.sign_message(message));
  return {order.begin(), order.end()};
}

class AwaitedStateTest : public testing::Test {
 protected:
  /// Stores orders of 30 ids each, and awaits their ids together with `lost`.
  void upgrade_log(std::size_t stored_order_count, const Revocations& lost) {
    node.emplace(flash);
    Revocations old_state = lost;
    for (std::size_t index = 0; index < stored_order_count; ++index) {
      const Revocations order = make_id_range(1000 + 30 * index, 30);
      ASSERT_EQ(node->log.add_order(sign_version_1_order(order)), OrderOutcome::kApplied);
      old_state.merge_from(order);
    }
    awaited = {Epoch{static_cast<std::uint32_t>(old_state.ids.size())}, old_state.compute_digest()};
    cumulative = {old_state.ids, 1};
    restart_log();
    ASSERT_TRUE(node->log.has_lost_orders());
  }
  void restart_log() {
    node.emplace(flash);
    node->log.await_state(flash, awaited);
  }
  bool has_recovered() const {
    return !node->log.has_lost_orders() && cumulative.matches_state(node->log.get_state());
  }

  MemoryFlash flash;
  std::optional<ObservedLog> node;
  RevocationState awaited;
  Revocations cumulative;
};

/// The parameter is the number of intact orders.
class AwaitedStateSizeTest : public AwaitedStateTest,
                             public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(OrderCounts, AwaitedStateSizeTest, testing::Values(0, 1, 20, 100));

TEST_P(AwaitedStateSizeTest, OneLostIdIsFoundAmongAFewNewerIds) {
  upgrade_log(GetParam(), make_id_range(30000, 1));
  cumulative.merge_from(make_id_range(20000, 10));
  EXPECT_EQ(node->receive_order(cumulative.sign_order()), OrderOutcome::kApplied);
  EXPECT_TRUE(has_recovered());
}

TEST_P(AwaitedStateSizeTest, LostOrdersEndTheWaitAfterAFailedSearch) {
  const std::array lost{make_id_range(30000, 10), make_id_range(31000, 10)};
  Revocations lost_ids = lost[0];
  lost_ids.merge_from(lost[1]);
  upgrade_log(GetParam(), lost_ids);
  cumulative.merge_from(make_id_range(20000, 20));
  // The order is refused if it would replace an intact one.
  EXPECT_EQ(node->receive_order(cumulative.sign_order()).has_value(), GetParam() == 0);
  EXPECT_TRUE(node->log.is_revoked(NodeId{20000}));
  for (const Revocations& order : lost) {
    restart_log();
    ASSERT_TRUE(node->receive_order(cumulative.sign_order()) || GetParam() != 0);
    EXPECT_TRUE(node->log.has_lost_orders());
    ASSERT_TRUE(node->log.add_order(sign_version_1_order(order)));
  }
  EXPECT_EQ(node->log.has_lost_orders(), GetParam() != 0) << "the refused order is still needed";
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  EXPECT_TRUE(has_recovered());
  restart_log();
  EXPECT_TRUE(has_recovered());
}

TEST_F(AwaitedStateTest, CumulativeOrderWithoutNewerIdsRestoresAnyNumberOfIds) {
  upgrade_log(1, make_id_range(30000, 500));
  EXPECT_EQ(node->receive_order(cumulative.sign_order()), OrderOutcome::kApplied);
  EXPECT_TRUE(has_recovered());
}

TEST_F(AwaitedStateTest, OtherOrderOfVersion1DoesNotEndTheWait) {
  upgrade_log(0, make_id_range(30000, 20));
  cumulative.merge_from(make_id_range(20000, 20));
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  const auto other_order = sign_version_1_order(make_id_range(20000, 20));
  for (int attempt = 0; attempt < 2; ++attempt) ASSERT_TRUE(node->log.add_order(other_order));
  EXPECT_TRUE(node->log.has_lost_orders());
}

// journal/first-release-forgets-corrupt-order.md
TEST_F(AwaitedStateTest, KnownIssueSeveralLostIdsAreNotFoundAmongNewerIds) {
  upgrade_log(0, make_id_range(30000, 20));
  cumulative.merge_from(make_id_range(20000, 20));
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_recovered()), "has_recovered");
}

}  // namespace
}  // namespace fieldmesh
