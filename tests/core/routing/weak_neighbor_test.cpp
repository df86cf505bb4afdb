// The routes of a neighbour whose beacons do not arrive.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr std::int8_t kWeakSnrDb = 10;

bool has_route(NodeDevice& node) { return !node.get_status().routes.empty(); }

/// The leaf has one weak link, to a relay with too many sessions to announce routes by unicast.
class WeakNeighborTest : public testing::Test, public RelayMesh {
 protected:
  void SetUp() override {
    mesh.connect_devices(leaf.id, relay.id, kWeakSnrDb);
    mesh.run_for(20s);
    for (int count = 0; count < 10; ++count) add_neighbor(relay);
    ASSERT_TRUE(has_route(leaf));
    // The leaf would pass a request of the relay back to it, and so become one of its requesters.
    mesh.should_drop = [this](const FrameHeader& header) {
      return header.source == relay.id &&
             (header.type == FrameType::kBeacon ||
              (header.type == FrameType::kRouteRequest && header.destination == leaf.id));
    };
    mesh.disconnect_devices(pump.id, relay.id);
    for (int step = 0; step < 1200 && has_route(leaf); ++step) mesh.run_for(100ms);
    ASSERT_FALSE(has_route(leaf));
  }

  void restore_relay_route() {
    mesh.connect_devices(pump.id, relay.id);
    for (int step = 0; step < 600 && !has_route(relay); ++step) mesh.run_for(100ms);
    ASSERT_TRUE(has_route(relay));
  }

  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId, {kRelayId});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3});
};

TEST_F(WeakNeighborTest, NodeLearnsOfARouteThatItsNeighborHasRegained) {
  restore_relay_route();
  mesh.run_for(kBeaconInterval + 1s);
  EXPECT_TRUE(has_route(leaf));
}

TEST_F(WeakNeighborTest, OneRequestCoversALongOutage) {
  mesh.sent_frames.clear();
  mesh.run_for(2min);
  EXPECT_EQ(mesh.find_sent_frames(FrameType::kRouteRequest, leaf.id).size(), 1U);
  restore_relay_route();
  mesh.run_for(100ms);
  EXPECT_TRUE(has_route(leaf));
}

}  // namespace
}  // namespace fieldmesh::test
