// Links that a node keeps although they carry little or no traffic.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// A relay with four leaves. Each test connects it to the pump.
class LastResortLinkTest : public testing::Test {
 protected:
  LastResortLinkTest() {
    mesh.add_device<NodeDevice>(NodeId{7}, {pump.id});  // A pump without a link sends no advert.
    for (std::uint32_t id = 3; id < 7; ++id) {
      leaves.push_back(&mesh.add_device<NodeDevice>(NodeId{id}, {relay.id}));
    }
  }

  void send_messages(NodeDevice& sender, const NodeDevice& receiver) {
    for (int count = 0; count < 4; ++count) {
      ASSERT_TRUE(sender.get_node().send_message(receiver.id, to_bytes("payload")));
    }
    mesh.run_for(50ms);
  }
  /// Runs for 200 ms, and returns the share of that time in which the relay refuses a flow.
  double measure_refusal_share() {
    constexpr int kSampleCount = 200;
    int refusal_count = 0;
    for (int count = 0; count < kSampleCount; ++count) {
      mesh.run_for(1ms);
      if (relay.listen_settings.refused_flows != 0) ++refusal_count;
    }
    return static_cast<double>(refusal_count) / kSampleCount;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2});
  std::vector<NodeDevice*> leaves;
};

TEST_F(LastResortLinkTest, PacketsForAMarginalLinkCauseNoBackpressure) {
  mesh.connect_devices(pump.id, relay.id, kMinSnrDb);
  mesh.run_for(120s);
  mesh.disconnect_devices(pump.id, relay.id);
  for (NodeDevice* leaf : leaves) send_messages(*leaf, pump);
  ASSERT_GE(relay.get_status().queued_packet_count, 8U);
  EXPECT_LT(measure_refusal_share(), 0.25);
}

TEST_F(LastResortLinkTest, CommandsForANeighborWithAFullDiskCauseNoBackpressure) {
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(20s);
  for (NodeDevice* leaf : leaves) send_messages(pump, *leaf);
  mesh.run_for(5s);
  for (NodeDevice* leaf : leaves) leaf->flash.inject_io_errors(0, UINT32_MAX);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(1s);
  for (NodeDevice* leaf : leaves) send_messages(pump, *leaf);
  mesh.run_for(12s);
  ASSERT_GE(relay.get_status().queued_packet_count, 8U);
  EXPECT_EQ(measure_refusal_share(), 0);
}

TEST_F(LastResortLinkTest, RouteLeavesAMarginalLinkWithoutABeacon) {
  NodeDevice& leaf = *leaves[0];
  mesh.connect_devices(pump.id, leaf.id, kMinSnrDb);
  mesh.run_for(60s);
  ASSERT_EQ(leaf.get_status().routes.size(), 1U);
  ASSERT_EQ(leaf.get_status().routes[0].next_hop, pump.id);
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.type == FrameType::kBeacon && header.source != pump.id;
  };
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(12s);
  EXPECT_EQ(leaf.get_status().routes[0].next_hop, relay.id);
}

}  // namespace
}  // namespace fieldmesh::test
