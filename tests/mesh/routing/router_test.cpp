// The routing frames of one production relay between scripted neighbours.
#include <gtest/gtest.h>

#include "mesh/routing/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kOtherPumpId{101};

class RouterTest : public testing::Test, public RelayMesh {
 protected:
  std::size_t count_routing_frames() const {
    return count_relay_frames(FrameType::kRouteRequest) +
           count_relay_frames(FrameType::kRouteUpdate);
  }
};

TEST_F(RouterTest, OnlyTheLossOfARouteInUseCausesUnicasts) {
  ScriptedDevice& parent = add_parent(relay, kParentRank);
  for (const bool is_in_use : {false, true}) {
    advertise_route(parent, relay, kParentRank, kParentRank, kOtherPumpId);
    advertise_route(child, relay, 2 * kParentRank, 2 * kParentRank, kOtherPumpId);
    if (is_in_use) send_upward_packet(kOtherPumpId);
    mesh.sent_frames.clear();
    advertise_route(parent, relay, kParentRank, kInfiniteCost, kOtherPumpId);
    mesh.run_for(2s);
    EXPECT_EQ(count_routing_frames() > 0, is_in_use);
  }
}

TEST_F(RouterTest, OnlyAFeasibleNextHopAnswersARetraction) {
  add_parent(relay, kParentRank);
  mesh.sent_frames.clear();
  advertise_route(child, relay, kParentRank, kInfiniteCost);
  EXPECT_EQ(count_routing_frames(), 0U);
  advertise_route(child, relay, 2 * kParentRank, kInfiniteCost);
  EXPECT_EQ(count_routing_frames(), 1U);
}

}  // namespace
}  // namespace fieldmesh::test
