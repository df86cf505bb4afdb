// Production nodes beside a neighbour that holds real keys and breaks the protocol.
#include <gmock/gmock.h>

#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

using testing::SizeIs;

/// pump - relay - leaf, and an insider that has a link to the relay.
class InsiderTest : public testing::Test {
 protected:
  InsiderTest() {
    insider.request_session(relay.id);
    mesh.run_for(10s);
  }

  void revoke_insider() {
    ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(insider.id)));
  }
  std::size_t count_frames(FrameType type, NodeId source, Duration duration) {
    mesh.sent_frames.clear();
    mesh.run_for(duration);
    return mesh.find_sent_frames(type, source).size();
  }
  static RouteAdverts make_fake_adverts(std::uint32_t first_id) {
    RouteAdverts adverts;
    while (!adverts.full()) adverts.push_back({NodeId{first_id++}, {RouteSequence{1}, 0}, 0});
    return adverts;
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
  ScriptedDevice& insider = mesh.add_device<ScriptedDevice>(NodeId{4}, {relay.id});
};

TEST_F(InsiderTest, RetractionIsAnsweredWithTheReceiversRoute) {
  mesh.sent_frames.clear();
  const RouteAdverts adverts(std::array{RouteAdvert{pump.id, {}, kInfiniteCost}});
  insider.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
  mesh.run_for(1s);
  const auto updates = mesh.find_sent_frames(FrameType::kRouteUpdate, relay.id);
  ASSERT_THAT(updates, SizeIs(1));
  EXPECT_EQ(parse_frame(updates[0]).value().header.destination, insider.id);
}

TEST_F(InsiderTest, RevokedNodeGetsNoSessionAfterARestart) {
  revoke_insider();
  mesh.run_for(1s);
  mesh.disconnect_devices(pump.id, relay.id);
  relay.restart_node();
  insider.request_session(relay.id);
  mesh.run_for(10s);
  EXPECT_EQ(insider.started_session_count, 1U);
  EXPECT_GT(relay.get_drop_count(DropReason::kRevoked), 0U);
}

TEST_F(InsiderTest, ReplayedFrameIsDropped) {
  const FrameBuffer frame = insider.seal_frame(relay.id, FrameType::kRouteUpdate, {});
  relay.receive_frame(frame);
  const std::uint32_t initial_count = relay.get_drop_count(DropReason::kReplay);
  relay.receive_frame(frame);
  EXPECT_EQ(relay.get_drop_count(DropReason::kReplay), initial_count + 1);
}

TEST_F(InsiderTest, FakePumpsLeaveTheBeaconsAfterTheRevocation) {
  for (const std::uint32_t first_id : {100, 200}) {
    insider.send_frame(relay, FrameType::kRouteUpdate,
                       encode_route_adverts(make_fake_adverts(first_id)));
  }
  mesh.run_for(20s);
  ASSERT_THAT(leaf.get_status().routes, SizeIs(kLandmarkCount + kNearPumpCount));

  revoke_insider();
  mesh.run_for(20min);
  EXPECT_LE(count_frames(FrameType::kBeacon, leaf.id, 30 * kBeaconInterval), 40U);
  for (const FrameBuffer& bytes : mesh.find_sent_frames(FrameType::kBeacon, leaf.id)) {
    ASSERT_EQ(parse_beacon(parse_frame(bytes).value()).value().adverts.size(), 1U);
  }
}

TEST_F(InsiderTest, AdvertsForgedInANeighborsNameExpireAfterTheRevocation) {
  // Each node's table is filled with other ids, so neither corrects what the other was told.
  mesh.disconnect_devices(pump.id, relay.id);
  mesh.run_for(3min);
  std::uint32_t first_id = 100;
  for (const auto& [victim, source] : {std::pair(&leaf, relay.id), std::pair(&relay, leaf.id)}) {
    const FrameBuffer recorded = mesh.find_sent_frames(FrameType::kBeacon, source).back();
    Beacon beacon = parse_beacon(parse_frame(recorded).value()).value();
    for (int page_index = 0; page_index < 3; ++page_index) {
      ++beacon.counter;
      beacon.adverts = make_fake_adverts(first_id += 100);
      victim->receive_frame(encode_beacon(mesh.crypto, source, insider.get_initial_key(), beacon));
    }
  }
  ASSERT_THAT(leaf.get_status().routes, SizeIs(kRouteCapacity - 1));

  ASSERT_TRUE(relay.get_node().submit_order(mesh.sign_revocation(insider.id)));
  mesh.run_for(20min);
  EXPECT_EQ(leaf.get_status().routes.size(), 0U);
}

TEST_F(InsiderTest, ReversePathsAreNotInheritedWithATableIndex) {
  constexpr NodeId kDistantId{50};
  const Packet upward{.kind = PacketKind::kUpward, .origin = kDistantId, .destination = pump.id};
  insider.send_frame(relay, FrameType::kPacket, encode_packet(upward));
  auto& sender = mesh.add_device<ScriptedDevice>(NodeId{5}, {relay.id});
  sender.request_session(relay.id);
  mesh.run_for(10s);
  revoke_insider();
  mesh.run_for(100ms);
  // The next neighbour takes the insider's index while the epoch-0 key is still accepted.
  auto& successor = mesh.add_device<NodeDevice>(NodeId{6}, {relay.id});
  mesh.run_for(kKeyOverlap - 500ms);
  ASSERT_EQ(successor.get_status().key_commitment, relay.get_status().key_commitment);

  const Packet downward{
      .kind = PacketKind::kDownward, .origin = pump.id, .destination = kDistantId};
  sender.send_frame(relay, FrameType::kPacket, encode_packet(downward));
  mesh.run_for(2 * kNoRouteTimeout);
  EXPECT_EQ(relay.get_drop_count(DropReason::kNoRoute), 1U);
  EXPECT_EQ(successor.get_drop_count(DropReason::kNoRoute), 0U);
}

TEST_F(InsiderTest, StatusesBackOffWhileANeighborCannotStoreAnOrder) {
  leaf.flash.inject_io_errors(0, UINT32_MAX);
  revoke_insider();
  mesh.run_for(60s);
  ASSERT_EQ(leaf.get_status().state.epoch, Epoch{0});
  EXPECT_LE(count_frames(FrameType::kStatus, relay.id, 60s), 60U);

  leaf.flash.inject_io_errors(0, 0);
  mesh.run_for(30s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

}  // namespace
}  // namespace fieldmesh::test
