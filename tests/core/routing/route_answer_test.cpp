// The answers to route requests on a congested channel.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

class RouteAnswerTest : public testing::Test, public RelayMesh {
 protected:
  RouteAnswerTest() {
    mesh.is_channel_busy = true;
    mesh.run_for(4min);
    // The relay answers a retraction as a background frame, so the next one has to wait.
    advertise_route(child, relay, 2 * kParentRank, kInfiniteCost);
    mesh.sent_frames.clear();
  }

  std::size_t count_updates_after_request(RouteSequence sequence) {
    child.send_frame(relay, FrameType::kRouteRequest,
                     encode_route_request({kMeshPumpId, sequence}));
    mesh.run_for(10ms);
    return count_relay_frames(FrameType::kRouteUpdate);
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
};

TEST_F(RouteAnswerTest, OnlyAnAnswerPrecedesBackgroundFrames) {
  advertise_route(child, relay, 2 * kParentRank, kInfiniteCost);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteUpdate), 0U);
  EXPECT_EQ(count_updates_after_request(RouteSequence{1}), 1U);
}

TEST_F(RouteAnswerTest, RelayPassesAnAnswerOnAtOnce) {
  ASSERT_EQ(count_updates_after_request(RouteSequence{2}), 0U);
  const RouteAdverts adverts(
      std::array{RouteAdvert{kMeshPumpId, {RouteSequence{2}, kParentRank}, kParentRank}});
  parent.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
  mesh.run_for(10ms);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteUpdate), 1U);
}

}  // namespace
}  // namespace fieldmesh::test
