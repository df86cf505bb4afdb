// The routes that a relay advertises when it hears of more pumps than fit in a beacon.
#include <gmock/gmock.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

using testing::Contains;
using testing::Key;
using testing::Not;

constexpr std::uint32_t kFirstOtherPump = 101;
constexpr NodeId kFarPumpId{200};
constexpr NodeId kUnknownPumpId{300};

class RouteScopeTest : public testing::Test, public RelayMesh {
 protected:
  RouteScopeTest() {
    for (std::uint32_t index = 0; index < kNearPumpCount + 1; ++index)
      advertise_route(parent, relay, kParentRank, kParentRank, NodeId{kFirstOtherPump + index});
    advertise_route(parent, relay, 10 * kParentRank, 10 * kParentRank, kFarPumpId);
    mesh.run_for(20s);
  }

  /// Returns the relay's last advert for each pump in the beacons of the next `duration`.
  std::map<NodeId, RouteAdvert> collect_adverts(Duration duration = 3 * kBeaconInterval) {
    mesh.sent_frames.clear();
    mesh.run_for(duration);
    std::map<NodeId, RouteAdvert> adverts;
    for (const FrameBuffer& frame : mesh.find_sent_frames(FrameType::kBeacon, relay.id)) {
      const Beacon beacon = parse_beacon(parse_frame(frame).value()).value();
      for (const RouteAdvert& advert : beacon.adverts) adverts[advert.pump_id] = advert;
    }
    return adverts;
  }
  void send_search(NodeId pump_id, std::uint16_t search_seconds) {
    const RouteAdverts adverts(
        std::array{RouteAdvert{.pump_id = pump_id, .search_seconds = search_seconds}});
    child.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
  }
  void send_searches(std::size_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      send_search(NodeId{to_underlying(kUnknownPumpId) + index}, 1000);
      mesh.run_for(10ms);
    }
  }
  bool has_route(NodeId pump_id) {
    return std::ranges::count(relay.get_status().routes, pump_id, &RouteStatus::pump_id) != 0;
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
};

TEST_F(RouteScopeTest, FarRouteIsAdvertisedOnlyWhileItCarriesPackets) {
  const auto initial_adverts = collect_adverts();
  EXPECT_EQ(initial_adverts.size(), kLandmarkCount + kNearPumpCount);
  EXPECT_THAT(initial_adverts, Not(Contains(Key(kFarPumpId))));

  send_upward_packet(kFarPumpId);
  EXPECT_TRUE(collect_adverts().at(kFarPumpId).is_in_use);
  EXPECT_TRUE(collect_adverts(kRouteDemandTimeout).at(kFarPumpId).is_out_of_scope);
  mesh.run_for(4 * kBeaconInterval);
  EXPECT_THAT(collect_adverts(), Not(Contains(Key(kFarPumpId))));
}

TEST_F(RouteScopeTest, SearchIsAnsweredWithAFarRoute) {
  send_search(kFarPumpId, 40);
  EXPECT_NE(collect_adverts(2s).at(kFarPumpId).cost, kInfiniteCost);
}

TEST_F(RouteScopeTest, SearchIsPassedOnAndEndsDespiteItsEcho) {
  send_search(kUnknownPumpId, 100);
  const std::uint16_t search_seconds = collect_adverts(2s).at(kUnknownPumpId).search_seconds;
  EXPECT_THAT(search_seconds, testing::AllOf(testing::Gt(80), testing::Lt(100)));
  send_search(kUnknownPumpId, search_seconds);
  mesh.run_for(100s);
  EXPECT_THAT(collect_adverts(), Not(Contains(Key(kUnknownPumpId))));
}

TEST_F(RouteScopeTest, StateChangeEndsTheSearchesOfOtherNodes) {
  send_search(kUnknownPumpId, kMaxAdvertDetail);
  ASSERT_THAT(collect_adverts(), Contains(Key(kUnknownPumpId)));
  ASSERT_TRUE(relay.get_node().submit_order(mesh.sign_revocation(child.id)));
  EXPECT_THAT(collect_adverts(), Not(Contains(Key(kUnknownPumpId))));
}

TEST_F(RouteScopeTest, SearchesDisplaceNoRouteAndTheirOverflowIsCounted) {
  const std::size_t route_count = relay.get_status().routes.size();
  EXPECT_GE(route_count, kLandmarkCount + kNearPumpCount);
  send_searches(kMaxPumpCount);
  EXPECT_EQ(relay.get_status().routes.size(), route_count);
  EXPECT_EQ(relay.get_drop_count(DropReason::kRouteTableFull), route_count);
}

TEST_F(RouteScopeTest, SearchesForFailedPumpsDoNotHideARunningOne) {
  send_searches(2 * kRouteCapacity);
  mesh.run_for(30s);
  constexpr NodeId kRunningPumpId{900};
  send_search(kRunningPumpId, 1000);
  ASSERT_GT(collect_adverts(4s)[kRunningPumpId].search_seconds, 0);
  advertise_route(parent, relay, 20 * kParentRank, 20 * kParentRank, kRunningPumpId);
  EXPECT_NE(collect_adverts().at(kRunningPumpId).cost, kInfiniteCost);
}

TEST_F(RouteScopeTest, StandingSearchesLeaveRoomInTheBeaconsForRoutes) {
  send_searches(3 * kRouteCapacity);
  mesh.run_for(60s);
  const auto adverts = collect_adverts(5 * kBeaconInterval);
  for (std::uint32_t index = 0; index < kNearPumpCount; ++index)
    EXPECT_THAT(adverts, Contains(Key(NodeId{kFirstOtherPump + index})));
}

TEST_F(RouteScopeTest, FarRoutesInUseReplaceUnusedNearOnes) {
  for (std::uint32_t index = 0; index < kRouteCapacity - 1; ++index) {
    const NodeId pump_id{to_underlying(kUnknownPumpId) + index};
    send_search(pump_id, 1000);
    mesh.run_for(100ms);
    advertise_route(parent, relay, 20 * kParentRank, 20 * kParentRank, pump_id);
    mesh.run_for(100ms);
    EXPECT_TRUE(has_route(pump_id)) << index;
  }
}

TEST_F(RouteScopeTest, EvictedRouteKeepsItsFeasibilityDistance) {
  advertise_route(parent, relay, 10 * kParentRank, kInfiniteCost, kFarPumpId);
  mesh.run_for(1s);
  for (std::uint32_t index = 0; index < kRouteCapacity; ++index) {
    advertise_route(parent, relay, 20 * kParentRank, 20 * kParentRank,
                    NodeId{to_underlying(kUnknownPumpId) + index});
    mesh.run_for(10ms);
  }
  // The child's route leads through the relay.
  advertise_route(child, relay, 11 * kParentRank, 11 * kParentRank, kFarPumpId);
  mesh.run_for(1s);
  EXPECT_FALSE(has_route(kFarPumpId));
  advertise_route(parent, relay, 10 * kParentRank, 10 * kParentRank, kFarPumpId);
  mesh.run_for(1s);
  EXPECT_TRUE(has_route(kFarPumpId));
}

TEST_F(RouteScopeTest, LostClosePumpIsSearchedFor) {
  advertise_route(parent, relay, kParentRank, kInfiniteCost);
  EXPECT_GT(collect_adverts(90s).at(kMeshPumpId).search_seconds, 0);
}

TEST_F(RouteScopeTest, WithdrawnClosePumpIsNotSearchedFor) {
  advertise_route(parent, relay, 0, kInfiniteCost);
  EXPECT_EQ(collect_adverts(90s).at(kMeshPumpId).search_seconds, 0);
}

TEST_F(RouteScopeTest, SearchForALostRouteStaysNearItWhileOtherPumpsFail) {
  advertise_route(parent, relay, 0, kInfiniteCost, NodeId{kFirstOtherPump + 5});
  advertise_route(parent, relay, 11 * kParentRank, 11 * kParentRank, kUnknownPumpId);
  advertise_route(parent, relay, kParentRank, kInfiniteCost);
  const int search_seconds = collect_adverts(90s).at(kMeshPumpId).search_seconds;
  EXPECT_GT(search_seconds, 0);
  EXPECT_LT(search_seconds, 100);
  // Without further failures, the pump may just be behind a long detour.
  EXPECT_GT(collect_adverts(80s).at(kMeshPumpId).search_seconds, 1000);
}

TEST_F(RouteScopeTest, FarRouteTakesTheSlotOfAFailedPumpOnlyAfterTheWithdrawals) {
  for (const std::uint32_t index : {4, 5})
    advertise_route(parent, relay, 0, kInfiniteCost, NodeId{kFirstOtherPump + index});
  EXPECT_THAT(collect_adverts(100s), Not(Contains(Key(kFarPumpId))));
  EXPECT_NE(collect_adverts(60s).at(kFarPumpId).cost, kInfiniteCost);
}

TEST(RouteAdvertDetail, SurvivesTheCodec) {
  const RouteAdverts adverts(std::array{
      RouteAdvert{.pump_id = kFarPumpId, .cost = 1, .boot_tag = BootTag{7}, .is_in_use = true},
      RouteAdvert{.pump_id = kFarPumpId, .is_out_of_scope = true, .search_seconds = 9}});
  const RouteAdverts parsed = parse_route_adverts(encode_route_adverts(adverts)).value();
  EXPECT_TRUE(parsed[0].is_in_use && parsed[1].is_out_of_scope);
  EXPECT_FALSE(parsed[0].is_out_of_scope || parsed[1].is_in_use);
  EXPECT_EQ(parsed[0].boot_tag, BootTag{7});
  EXPECT_EQ(parsed[1].search_seconds, 9);
}

}  // namespace
}  // namespace fieldmesh::test
