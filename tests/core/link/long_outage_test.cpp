// Links after their neighbours have been out of range for minutes or hours.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

TEST(LongOutage, SessionsOfDepartedNeighborsLeaveRoomForOptionalLinks) {
  RelayMesh test;
  auto& pump = test.mesh.add_device<NodeDevice>(kMeshPumpId, {kRelayId});
  test.mesh.run_for(20s);
  while (test.relay.get_status().neighbor_count < kMaxSessionCount)
    test.mesh.disconnect_devices(kRelayId, test.add_neighbor(test.relay).id);
  test.mesh.run_for(kSilenceTimeout + 1min);
  ASSERT_EQ(test.relay.get_status().neighbor_count, 1U);

  // Both have their route, so neither requires the link between them.
  auto& newcomer = test.mesh.add_device<NodeDevice>(NodeId{3}, {pump.id});
  test.mesh.run_for(1min);
  test.mesh.connect_devices(newcomer.id, kRelayId);
  test.mesh.run_for(1min);
  EXPECT_EQ(test.relay.get_status().neighbor_count, 2U);
}

TEST(LongOutage, BeaconWithAFarHigherCounterRestoresALinkThatAddsARoute) {
  RelayMesh test;
  test.mesh.add_device<NodeDevice>(kMeshPumpId, {kRelayId});
  test.mesh.run_for(20s);
  test.mesh.disconnect_devices(kRelayId, test.child.id);
  const auto deliver_beacon = [&](std::uint32_t counter, const RouteAdverts& adverts) {
    Beacon beacon{.counter = counter, .adverts = adverts};
    test.relay.receive_frame(
        encode_beacon(test.mesh.crypto, test.child.id, test.child.get_initial_key(), beacon));
    test.mesh.run_for(kBeaconInterval);
  };
  // The link works in one direction, so the pause between queries grows to minutes.
  std::uint32_t counter = 1000;
  while (++counter < 1300) deliver_beacon(counter, {});
  test.mesh.sent_frames.clear();
  while (test.count_relay_frames(FrameType::kStatus) == 0) deliver_beacon(++counter, {});
  test.mesh.run_for(1min);
  ASSERT_EQ(test.relay.get_status().neighbor_count, 1U);

  test.mesh.connect_devices(kRelayId, test.child.id);
  deliver_beacon(
      ++counter,
      RouteAdverts(std::array{RouteAdvert{NodeId{101}, {RouteSequence{1}, 0}, kUnitCost}}));
  EXPECT_EQ(test.relay.get_status().neighbor_count, 2U);
}

}  // namespace
}  // namespace fieldmesh::test
