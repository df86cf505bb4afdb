// Links that work in one direction, rarely, or at one end only.
#include <gtest/gtest.h>

#include "core/routing/beacon.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

/// pump - relay - leaf.
class LinkRecoveryTest : public testing::Test {
 protected:
  LinkRecoveryTest() { mesh.run_for(30s); }

  void set_link_connected(bool is_connected) {
    is_connected ? mesh.connect_devices(relay.id, leaf.id)
                 : mesh.disconnect_devices(relay.id, leaf.id);
  }
  void drop_beacons() {
    mesh.should_drop = [](const FrameHeader& header) { return header.type == FrameType::kBeacon; };
  }
  /// Leaves the leaf without a session, and one epoch behind.
  void rotate_without_leaf() {
    set_link_connected(false);
    leaf.restart_node();
    ASSERT_TRUE(pump.get_node().submit_order(mesh.sign_revocation(NodeId{100})));
    mesh.run_for(300s);
    drop_beacons();
  }
  FrameBuffer get_relay_beacon() const {
    return mesh.find_sent_frames(FrameType::kBeacon, relay.id).back();
  }
  /// Delivers a beacon of the relay's epoch from a node that does not hear the leaf.
  void deliver_one_way_beacon(std::uint32_t source_id) {
    const FrameBuffer bytes = get_relay_beacon();
    leaf.receive_frame(encode_beacon(mesh.crypto, NodeId{source_id}, {},
                                     parse_beacon(parse_frame(bytes).value()).value()));
  }
  std::size_t count_leaf_frames(FrameType type) const {
    return mesh.find_sent_frames(type, leaf.id).size();
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& relay = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
  NodeDevice& leaf = mesh.add_device<NodeDevice>(NodeId{3}, {relay.id});
};

TEST_F(LinkRecoveryTest, OneBeaconOfAWeakLinkAmongOneWayLinksBringsTheKey) {
  rotate_without_leaf();
  for (std::uint32_t id = 50; id < 60; ++id) {
    deliver_one_way_beacon(id);
    mesh.run_for(50ms);
  }
  leaf.receive_frame(get_relay_beacon(), 8);
  mesh.run_for(10s);
  set_link_connected(true);
  mesh.run_for(10s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(LinkRecoveryTest, NodeWithoutAKeyIsFoundByANeighborThatItNeverHears) {
  rotate_without_leaf();
  // The order is stored, and then no key can be.
  for (std::uint64_t skipped_count = 1; leaf.get_status().key_commitment; ++skipped_count) {
    ASSERT_LT(skipped_count, 20);
    leaf.flash.inject_io_errors(skipped_count, UINT32_MAX);
    std::ignore = leaf.get_node().submit_order(mesh.sign_revocation(NodeId{102}));
  }
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == relay.id && is_broadcast(header.type);
  };
  set_link_connected(true);
  deliver_one_way_beacon(50);
  mesh.run_for(15s);
  EXPECT_EQ(leaf.get_status().neighbor_count, 1);
}

TEST_F(LinkRecoveryTest, ProbesContinueAfterAnIntermediateEpoch) {
  const ByteVector first_order = mesh.sign_revocation(NodeId{101});
  set_link_connected(false);
  ASSERT_TRUE(pump.get_node().submit_order(first_order));
  rotate_without_leaf();
  leaf.receive_frame(get_relay_beacon());
  ASSERT_TRUE(leaf.get_node().submit_order(first_order));
  mesh.run_for(20s);
  set_link_connected(true);
  mesh.run_for(5s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(LinkRecoveryTest, IsolatedNodeProbesTheSenderOfAnOffer) {
  rotate_without_leaf();
  set_link_connected(true);
  leaf.receive_frame(encode_key_offer(relay.id, {.epoch = Epoch{1}}));
  mesh.run_for(10s);
  EXPECT_EQ(leaf.get_status().key_commitment, pump.get_status().key_commitment);
}

TEST_F(LinkRecoveryTest, NodeThatHearsNoKeyHolderSendsAnnouncedBeacons) {
  rotate_without_leaf();
  deliver_one_way_beacon(50);
  mesh.sent_frames.clear();
  int announced_count = 0;
  for (const Instant end = mesh.get_time() + 40s; mesh.get_time() < end; mesh.run_for(1ms)) {
    if (count_leaf_frames(FrameType::kBeacon) == 0) continue;
    mesh.sent_frames.clear();
    if (leaf.get_last_request().channel != kControlChannel) ++announced_count;
  }
  EXPECT_GE(announced_count, 8);
}

TEST_F(LinkRecoveryTest, IsolatedNodeSendsMoreBeaconsOnlyForAMinuteAfterItsBoot) {
  set_link_connected(false);
  leaf.restart_node();
  mesh.sent_frames.clear();
  mesh.run_for(64s);
  EXPECT_GE(count_leaf_frames(FrameType::kBeacon), 16U);
  mesh.sent_frames.clear();
  mesh.run_for(64s);
  EXPECT_LE(count_leaf_frames(FrameType::kBeacon), 10U);
}

TEST_F(LinkRecoveryTest, CongestedNodeAnswersABoundedNumberOfOutdatedBeaconsWithLongStrobes) {
  mesh.is_channel_busy = true;
  relay.restart_node();  // Without a session, each answer is a hello.
  rotate_without_leaf();
  const FrameBuffer beacon = mesh.find_sent_frames(FrameType::kBeacon, leaf.id).back();
  int answer_count = 0;
  relay.on_transmit = [&](const TransmitRequest& request) {
    if (request.destination == leaf.id && request.strobe_duration > Duration{} &&
        FrameType{request.frames[0][0]} == FrameType::kHello) {
      ++answer_count;
    }
  };
  for (int count = 0; count < 40; ++count) {
    relay.receive_frame(beacon, 9);
    mesh.run_for(500ms);
  }
  EXPECT_EQ(answer_count, kOutdatedBeaconRate.burst_count);
}

TEST_F(LinkRecoveryTest, ForgedEpochsCauseABoundedNumberOfProbes) {
  rotate_without_leaf();
  std::size_t initial_count = 0;
  for (int count = 0; count < 20; ++count) {
    if (count == 10) initial_count = count_leaf_frames(FrameType::kHello);
    deliver_one_way_beacon(50);
    mesh.run_for(40s);
  }
  EXPECT_LE(count_leaf_frames(FrameType::kHello) - initial_count, 400s / kProbeRate.interval + 50);
}

TEST_F(LinkRecoveryTest, NodeWithoutARouteProbesItsSilentLink) {
  set_link_connected(false);
  for (int count = 0; count < 150 && !leaf.get_status().routes.empty(); ++count) mesh.run_for(1s);
  ASSERT_TRUE(leaf.get_status().routes.empty());
  mesh.run_for(40s);
  drop_beacons();
  set_link_connected(true);
  mesh.run_for(3s);
  EXPECT_EQ(leaf.get_status().neighbor_count, 1U);
}

TEST_F(LinkRecoveryTest, ConfirmationOutlastsAnOutageOfAWeakLink) {
  rotate_without_leaf();
  mesh.should_drop = [](const FrameHeader& header) { return header.type != FrameType::kHello; };
  set_link_connected(true);
  leaf.receive_frame(get_relay_beacon(), 8);
  mesh.run_for(100ms);
  set_link_connected(false);
  leaf.receive_frame(mesh.find_sent_frames(FrameType::kHelloReply, relay.id).back(), 8);
  mesh.sent_frames.clear();
  mesh.run_for(2s);
  EXPECT_GE(count_leaf_frames(FrameType::kHelloConfirm), 20U);
}

TEST_F(LinkRecoveryTest, LinkLeavesACompetingKeyOnceTheNeighborProvesTheAdoptedOne) {
  Environment& environment = mesh.add_device<ScriptedDevice>(NodeId{9}).get_environment();
  const auto make_key = [&](std::uint8_t value) {
    EpochKey key;
    key.commitment.fill(value);
    return key;
  };
  KeyRing keys;
  keys.current.push_back(make_key(1));
  LinkCipher cipher(environment, keys);
  Neighbor neighbor{.id = relay.id, .state = LinkState::kReady};
  const auto get_sealing_key_id = [&] {
    return parse_frame(cipher.seal_frame(neighbor, FrameType::kPacket, {})).value().header.key_id;
  };
  cipher.select_traffic_key(neighbor, make_key(2));
  cipher.record_proven_key(neighbor, make_key(3).get_id());
  EXPECT_EQ(get_sealing_key_id(), make_key(2).get_id());
  cipher.record_proven_key(neighbor, make_key(1).get_id());
  EXPECT_EQ(get_sealing_key_id(), make_key(1).get_id());
}

TEST_F(LinkRecoveryTest, PacketsWaitOnceABeaconLacksTheLink) {
  const auto& key_holder = mesh.add_device<ScriptedDevice>(NodeId{9});
  const FrameBuffer bytes = get_relay_beacon();
  Beacon beacon = parse_beacon(parse_frame(bytes).value()).value();
  ++beacon.counter;
  beacon.live_neighbors = {};
  mesh.should_drop = [](const FrameHeader& /*header*/) { return true; };
  leaf.receive_frame(encode_beacon(mesh.crypto, relay.id, key_holder.get_initial_key(), beacon));
  mesh.sent_frames.clear();
  ASSERT_TRUE(leaf.get_node().send_message(pump.id, to_bytes("reading")));
  mesh.run_for(1s);
  EXPECT_EQ(count_leaf_frames(FrameType::kPacket), 0U);

  mesh.should_drop = {};
  mesh.run_for(3s);
  EXPECT_TRUE(pump.get_node().read_inbox({}));
}

TEST_F(LinkRecoveryTest, ForgedRetractionCausesOnlyARequest) {
  const auto& key_holder = mesh.add_device<ScriptedDevice>(NodeId{9});
  const FrameBuffer bytes = get_relay_beacon();
  Beacon beacon = parse_beacon(parse_frame(bytes).value()).value();
  beacon.counter += 100;
  beacon.adverts[0].cost = kInfiniteCost;
  drop_beacons();
  leaf.receive_frame(encode_beacon(mesh.crypto, relay.id, key_holder.get_initial_key(), beacon));
  EXPECT_EQ(leaf.get_status().routes.size(), 1U);
  mesh.sent_frames.clear();
  mesh.run_for(100ms);
  EXPECT_EQ(count_leaf_frames(FrameType::kRouteRequest), 1U);
  EXPECT_EQ(leaf.get_status().routes.size(), 1U);
}

TEST_F(LinkRecoveryTest, NodeFollowsItsNextHopPastTheLargestPermittedJump) {
  const auto& key_holder = mesh.add_device<ScriptedDevice>(NodeId{9});
  const FrameBuffer bytes = get_relay_beacon();
  Beacon beacon = parse_beacon(parse_frame(bytes).value()).value();
  ++beacon.counter;
  Distance& distance = beacon.adverts[0].distance;
  distance = {RouteSequence{to_underlying(distance.get_sequence()) + kMaxSequenceJump + 1},
              distance.get_rank()};
  leaf.receive_frame(encode_beacon(mesh.crypto, relay.id, key_holder.get_initial_key(), beacon));
  EXPECT_EQ(leaf.get_status().routes.size(), 1U);
}

TEST_F(LinkRecoveryTest, NodeAddsAWeakLinkToANeighborThatHasLostItsRoute) {
  for (std::uint32_t id = 10; id < 10 + kSparseSessionCount; ++id) {
    mesh.add_device<NodeDevice>(NodeId{id}, {pump.id});
  }
  mesh.run_for(30s);
  set_link_connected(false);
  for (int count = 0; count < 150 && !leaf.get_status().routes.empty(); ++count) mesh.run_for(1s);
  ASSERT_TRUE(leaf.get_status().routes.empty());
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.type == FrameType::kBeacon && header.source == pump.id;
  };
  mesh.connect_devices(pump.id, leaf.id, 9);
  mesh.run_for(10s);
  EXPECT_EQ(leaf.get_status().routes.size(), 1U);
}

TEST(SamplePhase, ForgedAnswerMovesItNoFurtherThanRetriesSearch) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& caller = mesh.add_device<ScriptedDevice>(NodeId{2});
  auto& callee = mesh.add_device<ScriptedDevice>(NodeId{3}, {caller.id});
  caller.request_session(callee.id);
  mesh.run_for(1s);
  Neighbor& neighbor = *caller.find_session(callee.id);
  const Duration interval = caller.get_environment().get_sample_interval();
  const Duration window = kGfsk2m.get_max_strobe_period();
  const Instant sampled_at = caller.get_time();
  neighbor.sampled_at = sampled_at;
  const auto answer_call = [&](Instant answered_at) {
    Transmitter& transmitter = caller.get_transmitter();
    transmitter.send_unicast(neighbor, caller.seal_frame(callee.id, FrameType::kStatus, {}));
    TransmitResult result{TransmitStatus::kSent};
    result.answered_at = answered_at;
    result.receiver = {answered_at};
    transmitter.complete_transmit(result);
    mesh.run_for(10ms);
  };
  answer_call(sampled_at + interval + 6 * window);
  EXPECT_EQ(neighbor.sampled_at, sampled_at);
  answer_call(sampled_at + interval + window);
  EXPECT_EQ(neighbor.sampled_at, sampled_at + interval + window);
}

}  // namespace
}  // namespace fieldmesh::test
