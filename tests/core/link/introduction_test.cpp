// The order and the status that travel in the bursts of a handshake.
#include <gtest/gtest.h>

#include <set>

#include "harness/adversary/handshake_frames.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// The controller has missed one order, and has no session yet.
class IntroductionTest : public testing::Test {
 protected:
  IntroductionTest() {
    EXPECT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
    mesh.run_for(30s);
    mesh.connect_devices(pump.id, controller.id);
  }
  bool has_key() {
    return controller.get_status().key_commitment == pump.get_status().key_commitment;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& controller = mesh.add_device<NodeDevice>(NodeId{2});
};

TEST_F(IntroductionTest, OneHelloBringsTheOrderAndTheKey) {
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == controller.id && header.type != FrameType::kHello;
  };
  mesh.run_for(30s);
  EXPECT_TRUE(has_key());
}

TEST_F(IntroductionTest, ConfirmBringsTheOrderAndTheKey) {
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == controller.id && header.type != FrameType::kHelloReply &&
           header.type != FrameType::kBeacon;
  };
  mesh.run_for(30s);
  EXPECT_TRUE(has_key());
}

TEST_F(IntroductionTest, StatusOfALowerEpochNeedsNoRequest) {
  mesh.run_for(30s);
  mesh.should_drop = [](const FrameHeader& header) {
    return header.type == FrameType::kOrderRequest || header.type == FrameType::kOrderBroadcast;
  };
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{101})));
  mesh.run_for(30s);
  EXPECT_TRUE(has_key());
}

// Every copy gives the same session keys, so a repeated counter would repeat a nonce.
TEST_F(IntroductionTest, ReplayedHelloRepeatsNoCounterAndStartsNoSession) {
  mesh.should_drop = [](const FrameHeader& /*header*/) { return true; };
  for (int count = 0; count < 3; ++count) {
    pump.receive_frame(harness::encode_hello(controller.identity.certificate, pump.id, {1}));
    mesh.run_for(1s);
  }
  EXPECT_EQ(pump.get_status().neighbor_count, 0U);
  std::set<std::uint32_t> counters;
  for (const FrameType type : {FrameType::kOrderChunk, FrameType::kStatus}) {
    for (const FrameBuffer& bytes : mesh.find_sent_frames(type, pump.id))
      EXPECT_TRUE(counters.insert(Reader(parse_frame(bytes).value().body).read_u32()).second);
  }
  EXPECT_GE(counters.size(), 6U);
}

}  // namespace
}  // namespace fieldmesh::test
