// The beacons of a relay that has more routes in scope than fit in one frame.
#include <gmock/gmock.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr std::uint32_t kFirstOtherPump = 101;
constexpr std::uint32_t kOtherPumpCount = 29;

class AdvertiserTest : public testing::Test, public RelayMesh {
 protected:
  AdvertiserTest() {
    for (std::uint32_t index = 0; index < kOtherPumpCount; ++index) {
      const RouteAdverts adverts(std::array{RouteAdvert{.pump_id = NodeId{kFirstOtherPump + index},
                                                        .distance = {RouteSequence{1}, kParentRank},
                                                        .cost = kParentRank,
                                                        .is_in_use = true}});
      parent.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
    }
    mesh.run_for(20s);
  }

  /// Returns the costs in the relay's next beacon, by pump.
  std::map<NodeId, Cost> wait_for_beacon() {
    mesh.sent_frames.clear();
    while (count_relay_frames(FrameType::kBeacon) == 0) mesh.run_for(100ms);
    mesh.run_for(500ms);
    const auto frames = mesh.find_sent_frames(FrameType::kBeacon, relay.id);
    EXPECT_EQ(frames.size(), 1U);
    const Beacon beacon = parse_beacon(parse_frame(frames[0]).value()).value();
    std::map<NodeId, Cost> costs;
    for (const RouteAdvert& advert : beacon.adverts) costs[advert.pump_id] = advert.cost;
    return costs;
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
};

TEST_F(AdvertiserTest, EachBeaconIsOneFrameWithTheHomeRouteAndTheOthersInTurn) {
  std::map<NodeId, Cost> all_costs;
  for (int count = 0; count < 3; ++count) {
    std::map<NodeId, Cost> costs = wait_for_beacon();
    EXPECT_TRUE(costs.contains(kMeshPumpId));
    all_costs.merge(costs);
  }
  EXPECT_EQ(all_costs.size(), kOtherPumpCount + 1);
}

TEST_F(AdvertiserTest, RetractionDoesNotWaitForItsTurn) {
  const NodeId pump_id = wait_for_beacon().rbegin()->first;
  advertise_route(parent, relay, kParentRank, kInfiniteCost, pump_id);
  EXPECT_THAT(wait_for_beacon(), testing::Contains(testing::Pair(pump_id, kInfiniteCost)));
}

}  // namespace
}  // namespace fieldmesh::test
