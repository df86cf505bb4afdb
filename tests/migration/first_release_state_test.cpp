// A log that awaits a state of version 0.1.0, of which only the epoch and the digest are known.
#include <gtest/gtest.h>

#include "migration/first_release_state.h"
#include "support/storage/first_release_pages.h"
#include "support/storage/revocation_fixture.h"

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
    node.emplace(flash, &search.emplace(test_crypto));
    node->log.await_state(awaited);
  }
  bool has_recovered() const {
    return !node->log.has_lost_orders() && cumulative.matches_state(node->log.get_state());
  }

  MemoryFlash flash;
  std::optional<FirstReleaseStateSearch> search;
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

TEST_F(AwaitedStateTest, HostWithoutASearchAcceptsOnlyTheAwaitedDigest) {
  const Revocations lost = make_id_range(30000, 2);
  upgrade_log(1, lost);
  node.emplace(flash);
  node->log.await_state(awaited);
  ASSERT_TRUE(node->log.add_order(sign_version_1_order(make_id_range(30000, 1))));
  EXPECT_TRUE(node->log.has_lost_orders());
  ASSERT_TRUE(node->log.add_order(sign_version_1_order(lost)));
  EXPECT_FALSE(node->log.has_lost_orders());
}

TEST_F(AwaitedStateTest, OtherOrderOfVersion1DoesNotEndTheWait) {
  upgrade_log(0, make_id_range(30000, 20));
  cumulative.merge_from(make_id_range(20000, 20));
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  const auto other_order = sign_version_1_order(make_id_range(20000, 20));
  for (int attempt = 0; attempt < 2; ++attempt) ASSERT_TRUE(node->log.add_order(other_order));
  EXPECT_TRUE(node->log.has_lost_orders());
}

/// The flash has the corrupt orders, in pages of 0.1.0.
class OrderRemnantTest : public AwaitedStateTest {
 protected:
  /// Stores `orders`, and then inverts `byte_count` bytes at `offset` in each of the first
  /// `corrupt_order_count`.
  void upgrade_corrupt_log(const std::vector<Revocations>& orders, std::size_t corrupt_order_count,
                           std::size_t offset, std::size_t byte_count) {
    node.emplace(flash);
    std::vector<std::vector<std::uint8_t>> encoded_orders;
    for (const Revocations& order : orders) {
      encoded_orders.push_back(order.ids.size() <= 34 ? sign_version_1_order(order)
                                                      : order.sign_order());
      ASSERT_EQ(node->log.add_order(encoded_orders.back()), OrderOutcome::kApplied);
      cumulative.merge_from(order);
    }
    awaited = node->log.get_state();
    cumulative.rotation_count = 1;
    downgrade_order_pages(flash);
    const auto image = read_region(flash, {0, kFlashPageCount});
    for (const ByteView order : std::span(encoded_orders).first(corrupt_order_count)) {
      const auto address =
          std::search(image.begin(), image.end(), order.begin(), order.begin() + 70) -
          image.begin();
      for (std::size_t index = 0; index < byte_count; ++index)
        flash.corrupt_byte(address + offset + index, 0xFF);
    }
    restart_log();
    ASSERT_TRUE(node->log.has_lost_orders());
  }
  void expect_recovery_with_newer_ids(const Revocations& newer) {
    cumulative.merge_from(newer);
    EXPECT_EQ(node->receive_order(cumulative.sign_order()), OrderOutcome::kApplied);
    EXPECT_TRUE(has_recovered());
    restart_log();
    EXPECT_TRUE(has_recovered());
  }
};

/// The parameter is the offset of two corrupt bytes in an order of 20 ids.
class OrderRemnantOffsetTest : public OrderRemnantTest,
                               public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Offsets, OrderRemnantOffsetTest, testing::Values(0, 4, 6, 8, 35, 65, 100));

TEST_P(OrderRemnantOffsetTest, SeveralLostIdsAreFoundAmongNewerIds) {
  upgrade_corrupt_log({make_id_range(30000, 20), make_id_range(1000, 30)}, 1, GetParam(), 2);
  expect_recovery_with_newer_ids(make_id_range(20000, 20));
}

TEST_F(OrderRemnantTest, IdCountThatImitatesANewerIdIsRemoved) {
  upgrade_corrupt_log({make_id_range(101, 20, 2)}, 1, 9, 3);
  expect_recovery_with_newer_ids(make_id_range(2, 20, 2));
}

TEST_F(OrderRemnantTest, OrdersOfSeveralChunksAreFoundAmongHundredsOfNewerIds) {
  upgrade_corrupt_log({make_id_range(30000, 500), make_id_range(40000, 200)}, 2, 150, 1);
  expect_recovery_with_newer_ids(make_id_range(20000, 300));
}

TEST_F(OrderRemnantTest, OrderThatLacksTheDestroyedIdDoesNotEndTheWait) {
  upgrade_corrupt_log({make_id_range(30000, 20)}, 1, 6, 3);
  cumulative.ids.erase(NodeId{30000});
  cumulative.merge_from(make_id_range(20000, 20));
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  EXPECT_TRUE(node->log.has_lost_orders());
  restart_log();
  EXPECT_TRUE(node->log.has_lost_orders());
}

// No search can invert the digest (journal/bugs/first-release-forgets-corrupt-order.md).
TEST_F(AwaitedStateTest, DestroyedOrderAmongNewerIdsIsReportedAsLostUntilItIsSubmitted) {
  const Revocations lost = make_id_range(30000, 20);
  upgrade_log(0, lost);
  cumulative.merge_from(make_id_range(20000, 20));
  ASSERT_TRUE(node->receive_order(cumulative.sign_order()));
  restart_log();
  EXPECT_TRUE(node->log.has_lost_orders() && node->log.is_missing_orders());
  for (const NodeId id : cumulative.ids) EXPECT_TRUE(node->log.is_revoked(id));

  ASSERT_TRUE(node->log.add_order(sign_version_1_order(lost)));
  EXPECT_TRUE(has_recovered());
}

}  // namespace
}  // namespace fieldmesh
