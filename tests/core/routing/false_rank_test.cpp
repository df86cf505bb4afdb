// A forged beacon can lower a neighbour's rank, and make a descendant a feasible next hop.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr Cost kFalseRank = 3 * kUnitCost;
constexpr Cost kChildRank = kParentRank + 2 * kUnitCost;

class FalseRankTest : public testing::Test, public RelayMesh {
 protected:
  FalseRankTest() { send_beacon(child, 1, kChildRank); }

  void send_beacon(ScriptedDevice& sender, std::uint32_t counter, Cost rank) {
    Beacon beacon{.counter = counter};
    beacon.live_neighbors.insert(relay.id);
    beacon.adverts.push_back({kMeshPumpId, Distance(RouteSequence{1}, rank), rank});
    mesh.sent_frames.clear();
    relay.receive_frame(encode_beacon(mesh.crypto, sender.id, sender.get_initial_key(), beacon));
    mesh.run_for(100ms);
  }
  NodeId get_next_hop() { return relay.get_status().routes[0].next_hop; }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
};

TEST_F(FalseRankTest, TrueBeaconWithTheForgedCounterCausesAQuery) {
  send_beacon(child, 2, kFalseRank);
  ASSERT_EQ(get_next_hop(), child.id);
  send_beacon(child, 2, kChildRank);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteRequest), 1U);
}

TEST_F(FalseRankTest, ReplayedBeaconCausesNoQuery) {
  send_beacon(child, 2, kFalseRank);
  send_beacon(child, 1, kChildRank);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteRequest), 0U);
}

TEST_F(FalseRankTest, AfterARiseOnlyAnUpdateLowersARank) {
  send_beacon(child, 2, kChildRank + kUnitCost);
  send_beacon(child, 3, kFalseRank);
  EXPECT_EQ(get_next_hop(), parent.id);
  advertise_route(child, relay, kFalseRank, kFalseRank);
  EXPECT_EQ(get_next_hop(), child.id);
}

}  // namespace
}  // namespace fieldmesh::test
