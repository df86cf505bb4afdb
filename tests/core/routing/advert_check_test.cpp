// Which sudden falls of an advertised cost make a node check the route.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kOtherPumpId{101};

/// Returns true if a second neighbour's advert of `cost`, far below the route's, causes a request.
bool is_advert_checked(NodeId pump_id, Cost cost) {
  constexpr Cost kRouteCost = 40 * kUnitCost;
  RelayMesh relay_mesh;
  NodeDevice& relay = relay_mesh.relay;
  ScriptedDevice& parent = relay_mesh.add_neighbor(relay);
  ScriptedDevice& other = relay_mesh.add_neighbor(relay);
  for (int count = 0; count < 4; ++count) {
    relay_mesh.advertise_route(parent, relay, kRouteCost, kRouteCost, pump_id);
    relay_mesh.mesh.run_for(10s);
  }
  relay_mesh.mesh.sent_frames.clear();
  relay_mesh.advertise_route(other, relay, cost, cost, pump_id);
  return relay_mesh.count_relay_frames(FrameType::kPacket) > 0;
}

TEST(AdvertCheckTest, LongRouteIsCheckedOnlyIfTheNodeUsesIt) {
  EXPECT_TRUE(is_advert_checked(kMeshPumpId, 20 * kUnitCost));
  EXPECT_FALSE(is_advert_checked(kOtherPumpId, 20 * kUnitCost));
  EXPECT_TRUE(is_advert_checked(kOtherPumpId, 2 * kUnitCost));
}

}  // namespace
}  // namespace fieldmesh::test
