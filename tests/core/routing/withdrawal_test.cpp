// The withdrawal of the routes to a failed pump, and what an insider can do with it.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

class WithdrawalTest : public testing::Test, public RelayMesh {
 protected:
  void send_advert(ScriptedDevice& sender, std::uint64_t sequence, Cost rank, Cost cost) {
    const RouteAdverts adverts(
        std::array{RouteAdvert{kMeshPumpId, {RouteSequence{sequence}, rank}, cost}});
    sender.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
    mesh.run_for(100ms);
  }
  void send_withdrawal(ScriptedDevice& sender, std::uint64_t sequence) {
    send_advert(sender, sequence, 0, kInfiniteCost);
  }
  NodeId get_next_hop() {
    const MeshStatus status = relay.get_status();
    return status.routes.empty() ? kNoNode : status.routes[0].next_hop;
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
  ScriptedDevice& alternate = add_parent(relay, kParentRank, kUnitCost / 2);
};

TEST_F(WithdrawalTest, EndsTheFallbacksUntilAHigherSequenceNumberArrives) {
  send_withdrawal(parent, 1);
  EXPECT_EQ(get_next_hop(), kNoNode);
  send_advert(alternate, 1, kParentRank - 1, kParentRank);
  EXPECT_EQ(get_next_hop(), kNoNode);
  send_advert(alternate, 2, kParentRank, kParentRank);
  EXPECT_EQ(get_next_hop(), alternate.id);
}

TEST_F(WithdrawalTest, IsARetractionUnlessItComesFromTheNextHop) {
  send_withdrawal(alternate, 1);
  send_withdrawal(child, 1);
  EXPECT_EQ(get_next_hop(), parent.id);
}

TEST_F(WithdrawalTest, NextHopCannotRepeatItWithoutLimit) {
  for (std::uint64_t sequence = 1; sequence <= 4; ++sequence) {
    send_advert(parent, sequence, kParentRank, kParentRank);
    send_advert(alternate, sequence, kParentRank, kParentRank + kUnitCost / 2);
    ASSERT_EQ(get_next_hop(), parent.id);
    send_withdrawal(parent, sequence);
    EXPECT_EQ(get_next_hop(), sequence <= 3 ? kNoNode : alternate.id) << sequence;
  }
}

TEST_F(WithdrawalTest, RequestsReachASecondAdvertiserIfTheCheapestIgnoresThem) {
  send_advert(alternate, 1, 3 * kParentRank, 3 * kParentRank);
  mesh.sent_frames.clear();
  send_advert(parent, 1, 2 * kParentRank, 2 * kParentRank);
  ASSERT_EQ(get_next_hop(), kNoNode);
  mesh.run_for(kBeaconInterval);
  EXPECT_TRUE(std::ranges::any_of(mesh.find_sent_frames(FrameType::kRouteRequest, relay.id),
                                  [&](const FrameBuffer& bytes) {
                                    return parse_frame(bytes)->header.destination == alternate.id;
                                  }));
}

}  // namespace
}  // namespace fieldmesh::test
