#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

TEST(RotationRecovery, ReadingThatARotationLosesDoesNotWaitForTheReceiptHold) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  Node& controller = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id}).get_node();
  mesh.run_for(60s);
  mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kPacket; };
  const MessageId id = controller.send_message(pump.id, to_bytes("reading")).value();
  mesh.run_for(100ms);
  ASSERT_NE(controller.get_message_state(pump.id, id), MessageState::kAcknowledged);

  mesh.should_drop = {};
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(3s);
  EXPECT_EQ(controller.get_message_state(pump.id, id), MessageState::kAcknowledged);
}

}  // namespace
}  // namespace fieldmesh::test
