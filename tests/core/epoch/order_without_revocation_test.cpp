// Orders that add no id: one that exceeds the log, and one that only names the final key.
#include <gmock/gmock.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf
class OrderWithoutRevocationTest : public testing::Test {
 protected:
  OrderWithoutRevocationTest() { mesh.run_for(10s); }

  /// Every node gets a state without a final key. Returns an order that names it.
  ByteVector sign_final_key_order() {
    const std::array ids{NodeId{99}};
    EXPECT_TRUE(leaf.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
    mesh.run_for(10s);
    mesh.authority.set_pumps({{pump.id, {pump.identity.certificate.public_key}}});
    return mesh.authority.sign_revocation(ids).value().bytes;
  }
  Replicas poll_replicas(NodeDevice& device) {
    for (int count = 0; count < 50; ++count) {
      device.get_node().poll_replicas();
      mesh.run_for(100ms);
    }
    return device.get_node().poll_replicas();
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
};

TEST_F(OrderWithoutRevocationTest, TableThatExceedsTheLogLeavesTheKey) {
  mesh.disconnect_devices(pump.id, relay.id);
  Authority uninformed_copy = mesh.authority;
  for (std::uint32_t order_index = 0; order_index < 8; ++order_index) {
    std::vector<NodeId> ids;
    for (std::uint32_t index = 0; index < 8000; ++index)
      ids.push_back(NodeId{10'000 + order_index + 36 * index});
    ASSERT_TRUE(pump.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  }
  const auto commitment = pump.get_status().key_commitment;
  ASSERT_TRUE(commitment);
  AssignmentMap table;
  for (std::uint32_t id = 1000; id < 9000; ++id) table[NodeId{id}] = pump.id;
  EXPECT_EQ(pump.get_node().submit_order(uninformed_copy.sign_assignments(table).value().bytes),
            tl::unexpected(OrderError::kLimitExceeded));
  mesh.run_for(1s);
  EXPECT_EQ(pump.get_status().key_commitment, commitment);
}

TEST_F(OrderWithoutRevocationTest, NameOfTheFinalKeySpreads) {
  ASSERT_EQ(leaf.get_node().submit_order(sign_final_key_order()), OrderOutcome::kRedundant);
  mesh.run_for(10s);
  for (NodeDevice* device : {&pump, &relay, &leaf}) EXPECT_TRUE(device->get_status().is_key_final);
}

TEST_F(OrderWithoutRevocationTest, ReplicaHoldsTheOrderThatNamesTheFinalKey) {
  const ByteVector order = sign_final_key_order();
  mesh.should_drop = [](const FrameHeader& header) { return header.type != FrameType::kStatus; };
  ASSERT_TRUE(leaf.get_node().submit_order(order));
  EXPECT_THAT(poll_replicas(leaf), testing::IsEmpty());

  mesh.should_drop = {};
  EXPECT_THAT(poll_replicas(leaf), testing::ElementsAre(relay.id));
  EXPECT_TRUE(relay.get_revocation_log().find_order(parse_order(order).value().id));
}

}  // namespace
}  // namespace fieldmesh::test
