// The flood of large orders, its repairs, and its limits on forged and replayed frames.
#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf.
class OrderBroadcastTest : public testing::Test {
 protected:
  OrderBroadcastTest() { mesh.run_for(10s); }

  static ByteVector sign_id_range(Authority& authority, std::uint32_t id_count) {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(1000 + ids.size()));
    return authority.sign_revocation(ids).value().bytes;
  }
  /// The default `source` is the relay.
  static FrameBuffer encode_chunk(const ByteVector& order, std::size_t chunk_index,
                                  NodeId source = NodeId{2}) {
    const OrderHead head = parse_order(order).value();
    return encode_order_broadcast(source, {Epoch{kMaxEpoch},
                                           {head.id, chunk_index},
                                           head.get_layout().get_chunk(order, chunk_index)});
  }
  /// Delivers `frame` to the leaf every 100 ms, and returns the public-key operations meanwhile.
  std::size_t repeat_frame(const FrameBuffer& frame, Duration duration) {
    const std::size_t initial_count = mesh.crypto.get_public_key_operation_count();
    mesh.sent_frames.clear();
    for (; duration > 0s; duration -= 100ms) {
      leaf.receive_frame(frame);
      mesh.run_for(100ms);
    }
    return mesh.crypto.get_public_key_operation_count() - initial_count;
  }
  void expect_common_key(std::uint32_t epoch) {
    EXPECT_EQ(leaf.get_status().state.epoch, Epoch{epoch});
    EXPECT_TRUE(leaf.get_status().key_commitment);
    EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
};

TEST_F(OrderBroadcastTest, RelaySendsEachChunkOnceAndLeafSendsNone) {
  const ByteVector order = sign_id_range(mesh.authority, 3800);
  ASSERT_EQ(parse_order(order).value().chunk_count, 16U);
  ASSERT_TRUE(pump.get_node().submit_order(order));
  mesh.run_for(2s);
  expect_common_key(3800);
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderBroadcast, relay.id).size(), 16U);
  EXPECT_TRUE(mesh.find_sent_frames(FrameType::kOrderBroadcast, leaf.id).empty());
}

TEST_F(OrderBroadcastTest, AnyLostBroadcastIsFetched) {
  std::uint32_t id_count = 300;
  for (int lost_index = 0; lost_index < 6; ++lost_index, ++id_count) {
    SCOPED_TRACE(lost_index);
    int frame_index = 0;
    mesh.should_drop = [&](const FrameHeader& header) {
      return header.type == FrameType::kOrderBroadcast && header.source == relay.id &&
             frame_index++ == lost_index;
    };
    ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, id_count)));
    mesh.run_for(2s);
    expect_common_key(id_count);
    mesh.should_drop = {};
    mesh.run_for(10s);
  }
}

TEST_F(OrderBroadcastTest, OrderArrivesIfEveryBroadcastIsLost) {
  mesh.should_drop = [](const FrameHeader& header) {
    return header.type == FrameType::kOrderBroadcast;
  };
  ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, 1000)));
  mesh.run_for(5s);
  expect_common_key(1000);
}

TEST_F(OrderBroadcastTest, ForgedHeadsCauseBoundedChecksAndDoNotBlockAnOrder) {
  Authority foreign_authority(mesh.entropy);
  const FrameBuffer forged = encode_chunk(sign_id_range(foreign_authority, 100), 0);
  mesh.run_for(30s);  // The end-to-end handshakes finish.
  EXPECT_LE(repeat_frame(forged, 30s), 5U);
  EXPECT_TRUE(mesh.find_sent_frames(FrameType::kOrderBroadcast, leaf.id).empty());
  EXPECT_EQ(leaf.get_status().state.epoch, Epoch{0});

  ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, 1000)));
  repeat_frame(forged, 3s);
  expect_common_key(1000);
}

TEST_F(OrderBroadcastTest, ReplaysOfACompactedOrderCauseBoundedWork) {
  const ByteVector compacted = sign_id_range(mesh.authority, 100);
  for (const ByteVector& order : {compacted, sign_id_range(mesh.authority, 101)}) {
    ASSERT_TRUE(pump.get_node().submit_order(order));
    mesh.run_for(20s);
  }
  // Each node checks the head once.
  EXPECT_LE(repeat_frame(encode_chunk(compacted, 0), 120s), 3U);
  repeat_frame(encode_chunk(compacted, 1), 120s);
  repeat_frame(encode_chunk(compacted, 1), 120s);
  EXPECT_TRUE(mesh.find_sent_frames(FrameType::kOrderRequest, leaf.id).empty());
  expect_common_key(101);
}

TEST_F(OrderBroadcastTest, HeadsOfTwoCompactedOrdersDoNotDisplaceEachOtherForEver) {
  std::vector<ByteVector> orders;
  for (const std::uint32_t id_count : {100, 101, 102}) {
    orders.push_back(sign_id_range(mesh.authority, id_count));
    ASSERT_TRUE(pump.get_node().submit_order(orders.back()));
    mesh.run_for(20s);
  }
  // A node ignores the heads that it has seen since its boot.
  for (NodeDevice* device : {&pump, &relay, &leaf}) device->restart_node();
  mesh.run_for(30s);
  mesh.sent_frames.clear();
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  ASSERT_TRUE(pump.get_node().send_message(leaf.id, to_bytes("command")));
  mesh.run_for(1s);
  pump.receive_frame(encode_chunk(orders[0], 0, NodeId{50}));
  leaf.receive_frame(encode_chunk(orders[1], 0, NodeId{50}));
  mesh.run_for(60s);
  ASSERT_FALSE(mesh.find_sent_frames(FrameType::kOrderBroadcast, relay.id).empty());
  mesh.sent_frames.clear();
  mesh.run_for(30s);
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderRequest, relay.id).size(), 0U);
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderBroadcast, relay.id).size(), 0U);
  expect_common_key(102);
}

TEST_F(OrderBroadcastTest, NewSourcesDoNotProlongTheWaitForAnOrderThatAllHaveInPart) {
  mesh.disconnect_devices(relay.id, leaf.id);
  std::vector<NodeDevice*> sources;
  for (std::uint32_t id = 10; id < 16; ++id) {
    sources.push_back(&mesh.add_device<NodeDevice>(NodeId{id}, {pump.id}));
  }
  mesh.run_for(20s);
  ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, 300)));
  mesh.run_for(5s);
  const ByteVector lost_order = sign_id_range(mesh.authority, 400);
  for (NodeDevice* source : sources) source->receive_frame(encode_chunk(lost_order, 0, pump.id));
  mesh.run_for(30s);

  for (NodeDevice* source : sources) {
    mesh.connect_devices(source->id, leaf.id);
    leaf.receive_frame(mesh.find_sent_frames(FrameType::kBeacon, source->id).back());
    mesh.run_for(3s);
  }
  expect_common_key(300);
}

TEST_F(OrderBroadcastTest, SourceDoesNotListAStalledPartialOrder) {
  mesh.disconnect_devices(relay.id, leaf.id);
  ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, 300)));
  mesh.run_for(5s);
  relay.receive_frame(encode_chunk(sign_id_range(mesh.authority, 400), 0, pump.id));
  mesh.run_for(30s);

  mesh.connect_devices(relay.id, leaf.id);
  leaf.receive_frame(mesh.find_sent_frames(FrameType::kBeacon, relay.id).back());
  mesh.run_for(2s);
  expect_common_key(300);
}

TEST_F(OrderBroadcastTest, SourceServesTheRequestThatFollowsItsProbeOfASilentLink) {
  mesh.disconnect_devices(relay.id, leaf.id);
  ASSERT_TRUE(pump.get_node().submit_order(sign_id_range(mesh.authority, 300)));
  mesh.run_for(300s);
  mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kBeacon; };
  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(kBeaconInterval / 2 + 1s);
  expect_common_key(300);
}

TEST_F(OrderBroadcastTest, ProbeFindsAHealedBridgeWithoutBeacons) {
  mesh.disconnect_devices(relay.id, leaf.id);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{99})));
  mesh.run_for(300s);
  mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kBeacon; };
  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(kBeaconInterval + 1s);
  expect_common_key(1);
}

}  // namespace
}  // namespace fieldmesh::test
