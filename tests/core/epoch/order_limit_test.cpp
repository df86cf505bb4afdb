// Orders of diverged copies of an authority, which together exceed a node's limits.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

class OrderLimitTest : public testing::Test {
 protected:
  /// Uses a copy of the authority, which knows no other order.
  Authority revoke_ids(std::uint32_t first_id, std::size_t id_count, ByteVector& order) const {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(first_id + ids.size()));
    Authority authority = mesh.authority;
    order = authority.sign_revocation(ids).value().bytes;
    return authority;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2});
};

TEST_F(OrderLimitTest, FullLogExcludesTheRefusedIdUntilACumulativeOrderRestoresTheKey) {
  ByteVector order;
  for (std::uint32_t index = 0; index < kMaxStoredOrderCount; ++index) {
    revoke_ids(1000 + index, 1, order);
    ASSERT_TRUE(pump.get_node().submit_order(order));
  }
  revoke_ids(999, 1, order);
  ASSERT_EQ(pump.get_node().submit_order(order), tl::unexpected(OrderError::kLimitExceeded));
  EXPECT_TRUE(pump.get_revocation_log().is_revoked(NodeId{999}));
  EXPECT_FALSE(pump.get_status().key_commitment);

  Authority merged = revoke_ids(999, kMaxStoredOrderCount + 1, order);
  ASSERT_TRUE(relay.get_node().submit_order(merged.sign_cumulative_rotation().value().bytes));
  mesh.run_for(60s);
  mesh.connect_devices(pump.id, relay.id);
  relay.restart_node();
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_status().key_commitment);
  EXPECT_EQ(pump.get_status().key_commitment, relay.get_status().key_commitment);
}

TEST_F(OrderLimitTest, StatesThatExceedTheIdLimitTogetherKeepTheirKeysAndBackOff) {
  ByteVector order;
  revoke_ids(10'000, 5000, order);
  ASSERT_TRUE(pump.get_node().submit_order(order));
  revoke_ids(20'000, 5001, order);
  ASSERT_TRUE(relay.get_node().submit_order(order));
  mesh.run_for(60s);
  mesh.connect_devices(pump.id, relay.id);
  relay.restart_node();
  mesh.run_for(120s);

  const std::uint64_t written_word_count = pump.flash.get_counters().written_word_count;
  mesh.sent_frames.clear();
  mesh.run_for(60s);
  EXPECT_TRUE(pump.get_status().key_commitment && relay.get_status().key_commitment);
  EXPECT_EQ(pump.flash.get_counters().written_word_count, written_word_count);
  EXPECT_LE(mesh.find_sent_frames(FrameType::kOrderRequest, pump.id).size(), 60U);
}

}  // namespace
}  // namespace fieldmesh::test
