#include <gtest/gtest.h>

#include "host/assignment_map.h"
#include "support/storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

struct AssignmentTest : testing::Test {
  using Order = std::vector<std::uint8_t>;

  static Order sign_table(std::uint16_t version, const AssignmentMap& table,
                          const Revocations& revocations = {}) {
    const std::vector ids(revocations.ids.begin(), revocations.ids.end());
    const std::vector words = encode_table_words(table);
    const OrderContents contents{.ids = ids, .table_version = version, .table_words = words};
    Order order(contents.get_layout().get_total_size());
    encode_order(test_crypto, kTestRoot, contents, order);
    return order;
  }

  static constexpr NodeId kHomePump{1};
  static constexpr NodeId kController{50};
};

TEST_F(AssignmentTest, EveryArrivalOrderGivesOneStateAndEveryChangeRaisesTheEpoch) {
  // Two copies of the authority have signed version 2.
  std::vector<Order> orders{sign_table(1, {{kHomePump, NodeId{9}}}, make_id_range(7, 1)),
                            sign_table(2, {{kController, NodeId{2}}}),
                            sign_table(2, {{kController, NodeId{3}}}),
                            Revocations{{NodeId{7}, NodeId{8}}, 1}.sign_order()};
  std::ranges::sort(orders);
  std::set<std::pair<StateDigest, NodeId>> results;
  do {
    MemoryFlash flash;
    for (const Order& order : orders) {
      ObservedLog node(flash);
      const RevocationState before = node.log.get_state();
      const RevocationState expected = node.log.preview_state(parse_order(order).value());
      EXPECT_EQ(node.log.preview_epoch(parse_order(order).value()), expected.epoch);
      ASSERT_TRUE(node.receive_order(order));
      EXPECT_EQ(node.log.get_state().digest, expected.digest);
      EXPECT_EQ(expected.epoch > before.epoch, expected.digest != before.digest);
    }
    const ObservedLog node(flash);
    results.emplace(node.log.get_state().digest, node.log.resolve_pump(kController, kHomePump));
  } while (std::ranges::next_permutation(orders).found);
  ASSERT_EQ(results.size(), 1U);
  EXPECT_TRUE(results.begin()->second == NodeId{2} || results.begin()->second == NodeId{3});
}

TEST_F(AssignmentTest, TablesOfEverySizeSurviveCompactionAndReplaceEachOther) {
  MemoryFlash flash;
  std::uint16_t version = 0;
  for (const std::uint32_t size : {0, 1, 20, 70, 3333, 8000, 8000, 8000, 8000, 8000, 8000, 2}) {
    AssignmentMap table;
    for (std::uint32_t index = 0; index < size; ++index) {
      table[NodeId{1000 + 3 * index}] = NodeId{2 + (index + version) % 5};
    }
    ++version;
    const Revocations revoked = make_id_range(100, std::size_t{version} * 6);
    {
      ObservedLog node(flash);
      ASSERT_EQ(node.receive_order(sign_table(version, table, revoked)), OrderOutcome::kApplied);
      ASSERT_EQ(node.receive_order(Revocations{revoked.ids, version}.sign_order()),
                OrderOutcome::kApplied);
      finish_maintenance(node.log);
    }
    const ObservedLog node(flash);
    EXPECT_EQ(node.log.get_order_count(), 2U);
    EXPECT_EQ(node.log.get_state().revoked_count, revoked.ids.size());
    EXPECT_EQ(read_assignments(node.log.find_assignment_order().value()), table);
    for (const auto& [id, pump] : table) {
      ASSERT_EQ(node.log.resolve_pump(id, kHomePump), pump);
      ASSERT_EQ(node.log.resolve_pump(NodeId{to_underlying(id) + 1}, kHomePump), kHomePump);
    }
  }
}

TEST_F(AssignmentTest, MovedControllerFollowsTheMovesOfItsNewPump) {
  const AssignmentMap table{
      {kController, NodeId{2}}, {NodeId{2}, NodeId{9}}, {NodeId{9}, NodeId{4}}};
  EXPECT_EQ(resolve_pump(table, kController, kHomePump), NodeId{4});
  EXPECT_EQ(resolve_pump(table, NodeId{51}, kHomePump), kHomePump);
}

}  // namespace
}  // namespace fieldmesh
