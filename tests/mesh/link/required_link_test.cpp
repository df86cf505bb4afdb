// The handshake on a strong link that is down most of the time.
#include <gtest/gtest.h>

#include "mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

TEST(RequiredLink, ReplyToOneHelloOutlastsTenFailures) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& controller = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  // The controller's first hello passes, and the link is then down for ten replies.
  std::size_t hello_count = 0;
  std::size_t reply_count = 0;
  mesh.should_drop = [&](const FrameHeader& header) {
    if (header.type == FrameType::kHello) return header.source == pump.id || ++hello_count > 1;
    if (header.type == FrameType::kHelloReply) {
      mesh.disconnect_devices(pump.id, controller.id);
      if (++reply_count > 10) mesh.connect_devices(pump.id, controller.id);
    }
    return false;
  };
  mesh.run_for(20s);
  EXPECT_EQ(controller.get_status().key_commitment, pump.get_status().key_commitment);
}

}  // namespace
}  // namespace fieldmesh::test
