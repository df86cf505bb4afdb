#include <gtest/gtest.h>

#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

/// A completed chain in low power: pump, relay, leaf.
class BeaconTimingTest : public testing::Test {
 protected:
  static constexpr NodeId kRelay{2};
  static constexpr NodeId kLeaf{3};

  BeaconTimingTest() {
    mesh.settings.power_mode = PowerMode::kLow;
    pump = &mesh.add_device<NodeDevice>(kMeshPumpId);
    mesh.add_device<NodeDevice>(kRelay, {kMeshPumpId});
    mesh.add_device<NodeDevice>(kLeaf, {kRelay});
    mesh.run_for(3min);
  }

  /// Returns the number of the relay's beacons in the next 2 minutes.
  std::size_t count_beacons() {
    mesh.sent_frames.clear();
    mesh.run_for(2min);
    return mesh.find_sent_frames(FrameType::kBeacon, kRelay).size();
  }

  TestMesh mesh;
  NodeDevice* pump = nullptr;
};

TEST_F(BeaconTimingTest, StateChangeThatEveryNeighborShowsKeepsTheLongInterval) {
  EXPECT_LE(count_beacons(), 5U);
  ASSERT_TRUE(pump->get_node().submit_order(mesh.sign_revocation(NodeId{9})));
  mesh.run_for(10s);
  EXPECT_LE(count_beacons(), 5U);
}

TEST_F(BeaconTimingTest, IntervalIsShortUntilEveryNeighborHasShownTheKey) {
  mesh.disconnect_devices(kRelay, kLeaf);
  ASSERT_TRUE(pump->get_node().submit_order(mesh.sign_revocation(NodeId{9})));
  EXPECT_GE(count_beacons(), 12U);
  mesh.connect_devices(kRelay, kLeaf);
  mesh.run_for(1min);
  EXPECT_LE(count_beacons(), 5U);
}

TEST_F(BeaconTimingTest, IntervalStaysShortWhileANeighborIsMissing) {
  mesh.disconnect_devices(kRelay, kLeaf);
  mesh.run_for(3h);
  EXPECT_GE(count_beacons(), 12U);
  mesh.connect_devices(kRelay, kLeaf);
  mesh.run_for(3min);
  EXPECT_LE(count_beacons(), 5U);
}

TEST_F(BeaconTimingTest, MissingWeakNeighborCountsOnlyAfterAStateChange) {
  constexpr NodeId kWeakLeaf{4};
  mesh.add_device<NodeDevice>(kWeakLeaf);
  mesh.connect_devices(kRelay, kWeakLeaf, kGoodSnrDb - 1);
  mesh.run_for(3min);
  mesh.disconnect_devices(kRelay, kWeakLeaf);
  mesh.run_for(10min);
  EXPECT_LE(count_beacons(), 5U);
  ASSERT_TRUE(pump->get_node().submit_order(mesh.sign_revocation(NodeId{9})));
  mesh.run_for(1h);
  EXPECT_GE(count_beacons(), 12U);
}

}  // namespace
}  // namespace fieldmesh::test
