// Production nodes beside a neighbour that holds real keys and breaks the protocol.
#include <gmock/gmock.h>

#include "mesh/scripted_device.h"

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

  /// Returns an order for `id` with an invalid signature.
  ByteVector forge_order(NodeId id) {
    return Authority(mesh.entropy).sign_revocation(std::array{id}).value().bytes;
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

TEST_F(InsiderTest, ForgedOrderIsRelayedOnceAndChangesNothing) {
  const auto initial_key = leaf.get_status().key_commitment;
  insider.send_offer(relay, forge_order(NodeId{100}));
  EXPECT_EQ(count_frames(FrameType::kKeyOffer, relay.id, 30s), 1U);
  insider.send_offer(relay, forge_order(NodeId{101}));
  EXPECT_EQ(count_frames(FrameType::kKeyOffer, relay.id, 30s), 0U);
  for (NodeDevice* device : {&pump, &relay, &leaf}) {
    EXPECT_EQ(device->get_status().state.epoch, Epoch{0});
    EXPECT_EQ(device->get_status().key_commitment, initial_key);
  }
}

TEST_F(InsiderTest, ForgedOrderWithTheIdOfAStoredOrderIsRelayedOnce) {
  const ByteVector stored = mesh.sign_revocation(NodeId{99});
  ASSERT_TRUE(pump.get_node().submit_order(stored));
  mesh.run_for(1s);
  ByteVector forged = stored;
  ++forged[OrderLayout::kHeaderBytes];  // Another id under the same signature.

  std::size_t offer_count = 0;
  for (int attempt = 0; attempt < 10; ++attempt) {
    insider.send_offer(relay, forged);
    offer_count += count_frames(FrameType::kKeyOffer, relay.id, 100ms);
  }
  EXPECT_EQ(offer_count, 1U);
}

TEST_F(InsiderTest, RelayedForgeryDoesNotDelayTheNextOrder) {
  insider.send_offer(relay, forge_order(NodeId{100}));
  mesh.run_for(100ms);
  revoke_insider();
  mesh.run_for(50ms);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(InsiderTest, ReplayOfARelayedForgeryDoesNotBlockTheRevocation) {
  insider.send_offer(relay, forge_order(NodeId{100}));
  ASSERT_EQ(count_frames(FrameType::kKeyOffer, relay.id, 100ms), 1U);
  const FrameBuffer recorded = mesh.find_sent_frames(FrameType::kKeyOffer, relay.id)[0];
  const auto replay_offer = [&](Duration duration) {
    for (; duration > 0s; duration -= 5ms) {
      leaf.receive_frame(recorded);
      mesh.run_for(5ms);
    }
  };
  const std::size_t initial_operation_count = mesh.crypto.get_public_key_operation_count();
  replay_offer(1s);
  EXPECT_LE(mesh.crypto.get_public_key_operation_count() - initial_operation_count, 1U);

  revoke_insider();
  replay_offer(1s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(InsiderTest, SpoofedOffersCauseBoundedScansOfALargeRevocationLog) {
  std::vector ids{insider.id};
  while (ids.size() < 500) ids.push_back(static_cast<NodeId>(1000 + ids.size()));
  ASSERT_TRUE(leaf.get_node().submit_order(mesh.authority.sign_revocation(ids).value().bytes));
  const ByteVector order = forge_order(NodeId{100});
  KeyOffer offer{.epoch = Epoch{501}, .order = order};
  offer.wraps.push_back({get_short_id(leaf.id)});
  const auto count_read_bytes = [&](int offer_count) {
    const std::uint64_t initial_count = leaf.flash.get_counters().read_byte_count;
    for (; offer_count > 0; --offer_count) leaf.receive_frame(encode_key_offer(relay.id, offer));
    return leaf.flash.get_counters().read_byte_count - initial_count;
  };
  const std::uint64_t scan_byte_count = count_read_bytes(1);
  EXPECT_LE(count_read_bytes(100), 10 * scan_byte_count);
}

TEST_F(InsiderTest, KeyOfferedWithTheSendersOwnRevocationIsNotTaken) {
  insider.send_offer(relay, mesh.sign_revocation(insider.id));
  EXPECT_EQ(count_frames(FrameType::kKeyOffer, relay.id, 1s), 0U);
  EXPECT_EQ(relay.get_status().key_commitment, insider.get_initial_key().commitment);
}

TEST_F(InsiderTest, EarlyRelayWrapsNothingForTheNodeThatTheOrderRevokes) {
  mesh.sent_frames.clear();
  revoke_insider();
  mesh.run_for(10s);
  std::set<ShortId> receivers;
  for (const FrameBuffer& bytes : mesh.find_sent_frames(FrameType::kKeyOffer, relay.id)) {
    const KeyOffer offer = parse_key_offer(parse_frame(bytes).value()).value();
    for (const KeyOffer::Wrap& wrap : offer.wraps) receivers.insert(wrap.receiver);
  }
  EXPECT_THAT(receivers, testing::ElementsAre(get_short_id(leaf.id)));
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

class DelayReportTest : public InsiderTest {
 protected:
  static constexpr NodeId kOtherPumpId{100};

  DelayReportTest() {
    advertise_load({.controller_count = 7});
    mesh.run_for(30s);
    advertise_load({.controller_count = 7, .delay_time_units = 6});
    mesh.run_for(500ms);
  }
  void advertise_load(PumpLoad load) {
    const RouteAdverts adverts(
        std::array{RouteAdvert{kOtherPumpId, {RouteSequence{1}, 0}, 0, load}});
    insider.send_frame(relay, FrameType::kRouteUpdate, encode_route_adverts(adverts));
  }
  PumpLoad get_leaf_load() const {
    const FrameBuffer bytes = mesh.find_sent_frames(FrameType::kBeacon, leaf.id).back();
    const Beacon beacon = parse_beacon(parse_frame(bytes).value()).value();
    const auto* advert = std::ranges::find(beacon.adverts, kOtherPumpId, &RouteAdvert::pump_id);
    if (advert == beacon.adverts.end()) throw std::logic_error("the leaf has no advert");
    return advert->load;
  }
};

TEST_F(DelayReportTest, SpreadsAtOnceAndEndsWithItsTime) {
  EXPECT_GT(get_leaf_load().delay_time_units, 0);
  mesh.run_for(60s);
  EXPECT_EQ(get_leaf_load().controller_count, 7);
  EXPECT_EQ(get_leaf_load().delay_time_units, 0);
}

TEST_F(DelayReportTest, EndsWithTheRevocationOfItsSource) {
  revoke_insider();
  mesh.run_for(11s);
  EXPECT_EQ(get_leaf_load().delay_time_units, 0);
}

TEST_F(InsiderTest, FakePumpsLeaveTheBeaconsAfterTheRevocation) {
  for (const std::uint32_t first_id : {100, 200}) {
    insider.send_frame(relay, FrameType::kRouteUpdate,
                       encode_route_adverts(make_fake_adverts(first_id)));
  }
  mesh.run_for(20s);
  ASSERT_THAT(leaf.get_status().routes, SizeIs(1 + 2 * kMaxAdvertsPerFrame));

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
  ASSERT_THAT(leaf.get_status().routes, SizeIs(kMaxPumpCount - 1));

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
