// The routing frames of one production relay between scripted neighbours.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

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

TEST_F(RouterTest, LostUnusedRouteIsRequestedAtABoundedRate) {
  ScriptedDevice& parent = add_parent(relay, kParentRank);
  advertise_route(parent, relay, kParentRank, kParentRank, kOtherPumpId);
  advertise_route(child, relay, 2 * kParentRank, 2 * kParentRank, kOtherPumpId);
  advertise_route(parent, relay, kParentRank, kInfiniteCost, kOtherPumpId);
  mesh.run_for(kBeaconInterval * 5 / 2);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteRequest), 2U);
}

TEST_F(RouterTest, SparseNodePassesOnAGainedRouteThatItDoesNotUse) {
  ScriptedDevice& parent = add_parent(relay, kParentRank);
  mesh.sent_frames.clear();
  advertise_route(parent, relay, kParentRank, kParentRank, kOtherPumpId);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteUpdate), 1U);
}

TEST_F(RouterTest, OnlyAFeasibleNextHopAnswersARetraction) {
  add_parent(relay, kParentRank);
  mesh.sent_frames.clear();
  advertise_route(child, relay, kParentRank, kInfiniteCost);
  EXPECT_EQ(count_routing_frames(), 0U);
  advertise_route(child, relay, 2 * kParentRank, kInfiniteCost);
  EXPECT_EQ(count_routing_frames(), 1U);
}

TEST_F(RouterTest, RequestWaitsOutABackoffInsteadOfTakingAFarLongerRoute) {
  const ScriptedDevice& parent = add_parent(relay, kParentRank);
  const ScriptedDevice& distant = add_parent(relay, kParentRank, 100 * kUnitCost);
  mesh.disconnect_devices(relay.id, parent.id);
  mesh.sent_frames.clear();
  child.send_frame(relay, FrameType::kRouteRequest,
                   encode_route_request({kMeshPumpId, RouteSequence{2}}));
  mesh.run_for(20ms);
  const auto requests = mesh.find_sent_frames(FrameType::kRouteRequest, relay.id);
  ASSERT_GT(requests.size(), 1U);
  for (const FrameBuffer& frame : requests)
    EXPECT_NE(parse_frame(frame).value().header.destination, distant.id);
}

class AlternateRequestTest : public RouterTest {
 protected:
  AlternateRequestTest() {
    const RouteAdverts adverts(
        std::array{RouteAdvert{kMeshPumpId, {RouteSequence{2}, kParentRank}, kParentRank}});
    parent.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
    mesh.run_for(100ms);
    mesh.sent_frames.clear();
    child.send_frame(relay, FrameType::kRouteRequest,
                     encode_route_request({kMeshPumpId, RouteSequence{2}}));
    mesh.run_for(100ms);
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
  ScriptedDevice& alternate = add_parent(relay, kParentRank);
};

TEST_F(AlternateRequestTest, RelayAnswersWithTheNumberOfItsNextHopAtOnce) {
  EXPECT_EQ(count_relay_frames(FrameType::kRouteUpdate), 1U);
  EXPECT_EQ(count_relay_frames(FrameType::kRouteRequest), 0U);
}

TEST_F(AlternateRequestTest, BusyRelayRequestsItsNumberFromAnOutdatedAlternate) {
  for (int count = 0; count < 40; ++count) {
    send_upward_packet();
    mesh.run_for(10ms);
  }
  const auto requests = mesh.find_sent_frames(FrameType::kRouteRequest, relay.id);
  EXPECT_EQ(requests.size(), 2U);
  for (const FrameBuffer& frame : requests)
    EXPECT_EQ(parse_frame(frame).value().header.destination, alternate.id);
}

TEST_F(RouterTest, OnlyRequestsForOtherPumpsHaveARateLimit) {
  ScriptedDevice& parent = add_parent(relay, kParentRank);
  advertise_route(parent, relay, kParentRank, kParentRank, kOtherPumpId);
  const auto count_forwarded_requests = [&](NodeId pump_id) {
    mesh.sent_frames.clear();
    for (std::uint64_t sequence = 2; sequence < 52; ++sequence) {
      child.send_frame(relay, FrameType::kRouteRequest,
                       encode_route_request({pump_id, RouteSequence{sequence}}));
      mesh.run_for(10ms);
    }
    return count_relay_frames(FrameType::kRouteRequest);
  };
  EXPECT_EQ(count_forwarded_requests(kOtherPumpId), 32U);
  EXPECT_EQ(count_forwarded_requests(kMeshPumpId), 50U);
}

TEST(RouteRefresh, OnlyABeaconThatStartsAtASampleClaimsAPhase) {
  RelayMesh test(PowerMode::kLow);
  NodeDevice& pump = test.mesh.add_device<NodeDevice>(kMeshPumpId, {kRelayId});
  test.mesh.run_for(30s);
  std::set<bool> route_refresh_flags;
  test.relay.on_transmit = [&](const TransmitRequest& request) {
    const Frame frame = parse_frame(request.frames[0]).value();
    if (frame.header.type != FrameType::kBeacon) return;
    const bool is_route_refresh = parse_beacon(frame).value().is_route_refresh;
    route_refresh_flags.insert(is_route_refresh);
    EXPECT_NE(is_route_refresh, request.start.has_value());
  };
  ASSERT_TRUE(pump.get_node().submit_order(test.mesh.sign_revocation(test.child.id)));
  test.mesh.run_for(20s);
  EXPECT_EQ(route_refresh_flags.size(), 2U);
}

/// pump - 2 - 3 - ... - 12, and at the far end a sinkhole whose false route reaches half of them.
TEST(RouteRefresh, ReplacesTheRoutesOfARevokedSinkholeWithoutItsRetraction) {
  constexpr std::uint32_t kLastId = 12;
  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice* last = &pump;
  for (std::uint32_t id = 2; id <= kLastId; ++id)
    last = &mesh.add_device<NodeDevice>(NodeId{id}, {last->id});
  auto& sinkhole = mesh.add_device<ScriptedDevice>(NodeId{kLastId + 1}, {last->id});
  sinkhole.request_session(last->id);
  mesh.run_for(20s);
  const auto get_cost = [last] { return last->get_status().routes[0].expected_transmissions; };
  const float true_cost = get_cost();
  // A cheaper advert would be checked even before the route has a baseline.
  constexpr Cost kFalseCost = 3 * kUnitCost;
  const RouteAdverts adverts(
      std::array{RouteAdvert{pump.id, {RouteSequence{1000}, kFalseCost}, kFalseCost}});
  sinkhole.send_frame(*last, FrameType::kRouteUpdate, encode_route_adverts(adverts));
  mesh.run_for(5s);
  ASSERT_LT(get_cost(), true_cost / 2);

  // The neighbour keeps its link, as one does that has only relayed the false route.
  const NodeId revoked_id = mesh.add_device<ScriptedDevice>(NodeId{kLastId + 2}).id;
  ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(revoked_id)));
  mesh.run_for(1s);
  EXPECT_EQ(get_cost(), true_cost);
}

}  // namespace
}  // namespace fieldmesh::test
