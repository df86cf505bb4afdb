// Loops and wait cycles in reverse paths.
#include <gtest/gtest.h>

#include "core/routing/next_hops.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kDistantId{50};

/// A relay beside the pump, and two more neighbours of it.
class DownwardLoopTest : public testing::Test {
 protected:
  DownwardLoopTest() {
    first.request_session(relay.id);
    second.request_session(relay.id);
    mesh.run_for(20s);
  }

  void send_packet(ScriptedDevice& sender, const Packet& packet) {
    mesh.sent_frames.clear();
    sender.send_frame(relay, FrameType::kPacket, encode_packet(packet));
    mesh.run_for(100ms);
  }
  void send_upward(ScriptedDevice& sender, std::uint8_t serial, std::uint16_t hop_count = 0) {
    send_packet(sender, {.kind = PacketKind::kUpward,
                         .hop_count = hop_count,
                         .origin = kDistantId,
                         .destination = pump.id,
                         .rank = kInfiniteCost,
                         .serial = serial});
  }
  void send_downward(ScriptedDevice& sender) {
    send_packet(sender,
                {.kind = PacketKind::kDownward, .origin = pump.id, .destination = kDistantId});
  }
  bool has_relayed_to(NodeId id) const {
    return std::ranges::any_of(mesh.find_sent_frames(FrameType::kPacket, relay.id),
                               [id](const FrameBuffer& frame) {
                                 return parse_frame(frame).value().header.destination == id;
                               });
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  ScriptedDevice& first = mesh.add_device<ScriptedDevice>(NodeId{3}, {relay.id});
  ScriptedDevice& second = mesh.add_device<ScriptedDevice>(NodeId{4}, {relay.id});
};

TEST_F(DownwardLoopTest, ReturningPacketChangesNoPathAfterManyHaveOvertakenIt) {
  for (std::uint8_t serial = 0; serial < 10; ++serial) send_upward(first, serial);
  send_upward(second, 0, 2);
  send_downward(second);
  EXPECT_TRUE(has_relayed_to(first.id));
  EXPECT_FALSE(has_relayed_to(second.id));
}

TEST_F(DownwardLoopTest, PacketFromItsOwnNextHopStartsASearch) {
  send_upward(first, 0);
  send_downward(first);
  EXPECT_TRUE(has_relayed_to(second.id));
}

TEST_F(DownwardLoopTest, OnlyADownwardHopThatLeadsNoFurtherFromThePumpCanFormAWaitCycle) {
  Links& links = first.get_links();
  RouteTable routes;
  const ReversePaths paths(links.neighbors, {});
  const NextHops next_hops(first.get_environment(), links, routes, paths);
  Route& route = *routes.add_route(kMeshPumpId);
  const auto add_advertiser = [&](NeighborIndex index, Cost cost) {
    routes.set_link_cost(index, kUnitCost);
    std::ignore = routes.record_advert(route, index, {kMeshPumpId, {RouteSequence{1}, cost}, cost});
    return Neighbor{.index = index};
  };
  const Neighbor parent = add_advertiser(0, kUnitCost);
  const Neighbor sibling = add_advertiser(1, 2 * kUnitCost);
  const Neighbor child = add_advertiser(2, 3 * kUnitCost);
  routes.select_next_hop(route);

  const Packet downward{.kind = PacketKind::kDownward, .origin = kMeshPumpId};
  EXPECT_FALSE(next_hops.can_wait_form_cycle(downward, child));
  EXPECT_TRUE(next_hops.can_wait_form_cycle(downward, sibling));
  EXPECT_TRUE(next_hops.can_wait_form_cycle(downward, parent));
  EXPECT_TRUE(next_hops.can_wait_form_cycle(downward, Neighbor{.index = 3})) << "no advert";
  EXPECT_FALSE(next_hops.can_wait_form_cycle({.destination = kMeshPumpId}, parent));
}

}  // namespace
}  // namespace fieldmesh::test
