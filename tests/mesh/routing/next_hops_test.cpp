#include "core/routing/next_hops.h"

#include <gtest/gtest.h>

#include "mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

TEST(NextHops, DetoursAroundAFailingLinkOnlyIfAllowed) {
  TestMesh mesh;
  auto& relay = mesh.add_device<ScriptedDevice>(NodeId{2});
  const auto add_neighbor = [&](NodeId id) -> Neighbor& {
    mesh.add_device<ScriptedDevice>(id, {relay.id}).request_session(relay.id);
    mesh.run_for(1s);
    Neighbor& neighbor = *relay.find_session(id);
    neighbor.state = LinkState::kReady;
    return neighbor;
  };
  Neighbor& child = add_neighbor(NodeId{3});
  Neighbor& common = add_neighbor(NodeId{4});
  NeighborTable& neighbors = relay.get_links().neighbors;
  common.live_neighbors = neighbors.build_filter();
  const Instant now = relay.get_time();
  for (int count = 0; count < 3; ++count) {
    child.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow, now,
                                10ms);
  }

  std::array<ReversePaths::Entry, ReversePaths::kSetCount> entries{};
  const ReversePaths reverse_paths(neighbors, entries);
  const RouteTable routes;
  const NextHops next_hops(relay.get_environment(), neighbors, routes, reverse_paths);
  const Packet packet{
      .kind = PacketKind::kDownward, .origin = kMeshPumpId, .destination = child.id};
  EXPECT_EQ(next_hops.choose_next_hop(packet, now, /*allows_longer_path=*/true).neighbor, &common);
  const NextHop direct = next_hops.choose_next_hop(packet, now, /*allows_longer_path=*/false);
  EXPECT_EQ(direct.neighbor, nullptr);
  EXPECT_TRUE(direct.exists());
}

}  // namespace
}  // namespace fieldmesh::test
