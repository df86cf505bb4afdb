// Nodes that miss the key offers of a rotation.
#include <gmock/gmock.h>

#include "core/epoch/key_offer.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf.
class ReconciliationTest : public testing::Test {
 protected:
  ReconciliationTest() { mesh.run_for(30s); }

  /// The leaf acknowledges frames meanwhile, but receives none.
  void apply_orders_without_leaf(std::uint32_t order_count) {
    mesh.should_drop = [this](const FrameHeader& header) {
      return header.source == relay.id && header.destination != pump.id;
    };
    for (std::uint32_t index = 0; index < order_count; ++index) {
      ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100 + index})));
      mesh.run_for(300ms);
    }
    ASSERT_EQ(leaf.get_status().state.epoch, Epoch{0});
    mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kBeacon; };
  }
  /// The leaf has no session with the pump.
  void overhear_last_offer_of_pump() {
    leaf.receive_frame(mesh.find_sent_frames(FrameType::kKeyOffer, pump.id).back());
    mesh.run_for(500ms);
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
};

TEST_F(ReconciliationTest, OfferFromANodeWithoutASessionCausesAQuery) {
  apply_orders_without_leaf(1);
  overhear_last_offer_of_pump();
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(ReconciliationTest, EpochThatNoNeighborHasCausesFewQueries) {
  mesh.sent_frames.clear();
  for (int count = 0; count < 60; ++count) {
    leaf.receive_frame(encode_key_offer(NodeId{50}, {.epoch = Epoch{9}}));
    mesh.run_for(1s);
  }
  EXPECT_THAT(mesh.find_sent_frames(FrameType::kStatus, leaf.id).size(),
              testing::AllOf(testing::Ge(1U), testing::Le(6U)));
}

TEST_F(ReconciliationTest, OneRequestBringsThreeMissedOrdersAndTheKey) {
  apply_orders_without_leaf(kMaxBurstFrameCount - 1);
  overhear_last_offer_of_pump();
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kOrderRequest, leaf.id).size(), 1U);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(ReconciliationTest, RestartedPumpReconcilesWithANeighborThatShowsItsKeyOnlyByTraffic) {
  mesh.disconnect_devices(pump.id, relay.id);
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(1s);
  pump.restart_node();
  mesh.connect_devices(pump.id, relay.id);
  mesh.should_drop = [this](const FrameHeader& header) {
    // The relay reports its old state first, and then asks for the order.
    if (header.type == FrameType::kOrderChunk)
      return mesh.find_sent_frames(FrameType::kOrderRequest, relay.id).empty();
    return header.type == FrameType::kStatus && header.source == relay.id &&
           relay.get_status().state.epoch == Epoch{1};
  };
  mesh.run_for(30s);
  ASSERT_EQ(relay.get_status().key_commitment, pump.get_status().key_commitment);
  EXPECT_TRUE(pump.get_status().is_reconciled);
}

// Neighbours that fetch in different sequences hold different partial orders, and block each other.
TEST(Backlog, EachHopFetchesTheNewestOrderFirst) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& relay = mesh.add_device<NodeDevice>(NodeId{2});
  auto& leaf = mesh.add_device<NodeDevice>(NodeId{3});
  for (std::uint32_t first_id = 1000; first_id < 300'000; first_id += 80'000) {
    std::vector<NodeId> ids;
    for (std::uint32_t index = 0; index < 700; ++index)
      ids.push_back(NodeId{first_id + 97 * index});
    ASSERT_TRUE(pump.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  }
  mesh.run_for(30s);
  mesh.connect_devices(pump.id, relay.id);
  mesh.run_for(30s);
  mesh.connect_devices(relay.id, leaf.id);
  mesh.run_for(30s);

  const RevocationLog& signed_orders = pump.get_revocation_log();
  const std::size_t order_count = signed_orders.get_order_count();
  ASSERT_GE(order_count, 3U);
  for (NodeDevice* device : {&relay, &leaf}) {
    const RevocationLog& fetched_orders = device->get_revocation_log();
    ASSERT_EQ(fetched_orders.get_order_count(), order_count);
    for (std::size_t index = 0; index < order_count; ++index)
      EXPECT_EQ(fetched_orders.get_order_id(index),
                signed_orders.get_order_id(order_count - 1 - index));
  }
}

TEST(Repair, NodeWithFewLinksGetsAStatusHoweverOftenItWasServed) {
  TestMesh mesh;
  std::vector devices{&mesh.add_device<NodeDevice>(kMeshPumpId)};
  for (std::uint32_t id = 2; id <= 7; ++id) {
    NodeDevice& device = mesh.add_device<NodeDevice>(NodeId{id});
    for (const NodeDevice* other : devices) mesh.connect_devices(device.id, other->id);
    devices.push_back(&device);
  }
  mesh.run_for(30s);
  mesh.should_drop = [](const FrameHeader& header) { return is_broadcast(header.type); };
  ASSERT_TRUE(devices[0]->get_node().submit_order(mesh.sign_revocation(NodeId{100})));
  mesh.run_for(1s);
  for (NodeDevice* device : devices) {
    EXPECT_EQ(device->get_status().key_commitment, devices[0]->get_status().key_commitment);
  }
}

}  // namespace
}  // namespace fieldmesh::test
