// Ledgers that nodes cannot store as they are.
#include <gtest/gtest.h>

#include "authority/authority.h"
#include "flash/memory_flash.h"

namespace fieldmesh {
namespace {

class OrderPlannerTest : public testing::Test, protected Observer {
 protected:
  void submit_orders(const OrderIntent& intent) {
    const Result<std::vector<SignedOrder>> orders = authority.sign_orders(intent);
    ASSERT_TRUE(orders) << orders.error().message;
    for (const SignedOrder& order : *orders) ASSERT_TRUE(log.add_order(order.bytes));
    ASSERT_EQ(log.get_state().digest, authority.derive_final_key().state_digest);
    ASSERT_EQ(log.get_state().epoch, authority.get_ledger().get_epoch());
  }
  void revoke_ids(std::uint32_t order_count, std::uint32_t id_count) {
    for (std::uint32_t order_index = 0; order_index < order_count; ++order_index) {
      std::vector<NodeId> ids;
      for (std::uint32_t index = 0; index < id_count; ++index)
        ids.push_back(NodeId{10'000 + order_index + index * (300'000 / id_count)});
      ASSERT_TRUE(log.add_order(authority.sign_revocation(ids).value().bytes));
    }
  }
  /// Version 0.4.0 has signed such a move, which no node has stored.
  void record_oversized_move() {
    AssignmentMap table;
    for (std::uint32_t id = 1000; id < 9000; ++id) {
      table[NodeId{id}] = NodeId{2};
      moved_ids.push_back(NodeId{id});
    }
    OrderLedger ledger = authority.get_ledger();
    ASSERT_TRUE(ledger.record_assignments(table, {}));
    authority = Authority({}, ledger);
  }
  std::size_t count_stored_moves() const {
    const std::optional<StoredOrder> order = log.find_assignment_order();
    return order ? read_assignments(*order).size() : 0;
  }

  HostCrypto crypto;
  Authority authority{{}, {}};
  MemoryFlash flash;
  RevocationLog log{flash, crypto, authority.get_root_key(), *this};
  std::vector<NodeId> moved_ids;
};

TEST_F(OrderPlannerTest, NextOrderCompactsTheLogAndRepeatsAMoveThatDidNotFit) {
  ASSERT_NO_FATAL_FAILURE(revoke_ids(280, 16));
  ASSERT_NO_FATAL_FAILURE(record_oversized_move());
  submit_orders({.rotation_count = 1, .endable_ids = moved_ids});
  EXPECT_EQ(count_stored_moves(), moved_ids.size());
}

TEST_F(OrderPlannerTest, RevocationAndRotationEndTheMovesThatCannotFit) {
  ASSERT_NO_FATAL_FAILURE(revoke_ids(7, 8192));
  ASSERT_NO_FATAL_FAILURE(record_oversized_move());
  const OrderIntent cumulative_intent{
      .rotation_count = 1, .is_cumulative = true, .endable_ids = moved_ids};
  EXPECT_FALSE(
      plan_orders(authority.get_ledger(), cumulative_intent).value().ended_move_ids.empty());
  EXPECT_FALSE(authority.sign_standbys({{NodeId{1}, {}}}));
  submit_orders({.revoked_ids = {NodeId{99}}, .endable_ids = moved_ids});
  EXPECT_TRUE(log.is_revoked(NodeId{99}));
  EXPECT_GT(count_stored_moves(), moved_ids.size() / 2);
}

TEST_F(OrderPlannerTest, IdsThatWereRecoveredWithoutTheirOrdersAreNotRepeatedInPart) {
  ASSERT_NO_FATAL_FAILURE(revoke_ids(8, 8000));
  OrderLedger ledger(0, {}, authority.get_ledger().get_token_index());
  for (const NodeId id : authority.get_ledger().get_revoked_ids()) ledger.merge_revocation({id});
  authority = Authority({}, ledger);
  submit_orders({.revoked_ids = {NodeId{99}}});
}

}  // namespace
}  // namespace fieldmesh
