// The decisions of one production relay between scripted neighbours.
#include <gmock/gmock.h>

#include "core/link/confirmer.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

/// Excludes the relay's own packets.
std::vector<NodeId> list_forwarded_destinations(const ScriptedDevice& parent) {
  std::vector<NodeId> destinations;
  for (const Packet& packet : parent.received_packets) {
    if (packet.origin != kRelayId) destinations.push_back(packet.destination);
  }
  return destinations;
}

/// Runs until `parent` has received the first burst, for at most 1 s.
void run_until_forwarded(TestMesh& mesh, const ScriptedDevice& parent) {
  for (int step = 0; step < 10'000 && list_forwarded_destinations(parent).empty(); ++step) {
    mesh.run_for(100us);
  }
}

TEST(Relay, ServesUpwardFlowsRoundRobin) {
  constexpr std::array kPumpIds{NodeId{101}, NodeId{102}, NodeId{103}};
  for (const NodeId light_pump_id : kPumpIds) {
    RelayMesh test;
    ScriptedDevice& parent = test.add_neighbor(test.relay);
    for (const NodeId pump_id : kPumpIds) {
      test.advertise_route(parent, test.relay, kParentRank, kParentRank, pump_id);
    }
    // Two flows have two bursts each, all older than the only packet of the third.
    for (const NodeId pump_id : kPumpIds) {
      if (pump_id == light_pump_id) continue;
      for (int count = 0; count < 16; ++count) test.send_upward_packet(pump_id);
    }
    test.send_upward_packet(light_pump_id);
    test.mesh.run_for(1s);
    std::vector<NodeId> destinations = list_forwarded_destinations(parent);
    ASSERT_EQ(destinations.size(), 33U);
    destinations.resize(17);  // One burst of each flow.
    EXPECT_THAT(destinations, testing::Contains(light_pump_id));
  }
}

TEST(Relay, ServesThePumpsOfOneFlowRoundRobin) {
  constexpr std::array kPumpIds{NodeId{101}, NodeId{114}};
  ASSERT_EQ(get_pump_flow(kPumpIds[0], /*is_downward=*/false),
            get_pump_flow(kPumpIds[1], /*is_downward=*/false));
  for (const std::size_t light_index : {0, 1}) {
    RelayMesh test;
    ScriptedDevice& parent = test.add_neighbor(test.relay);
    for (const NodeId pump_id : kPumpIds)
      test.advertise_route(parent, test.relay, kParentRank, kParentRank, pump_id);
    for (int count = 0; count < 32; ++count) test.send_upward_packet(kPumpIds[1 - light_index]);
    test.send_upward_packet(kPumpIds[light_index]);
    test.mesh.run_for(1s);
    std::vector<NodeId> destinations = list_forwarded_destinations(parent);
    ASSERT_EQ(destinations.size(), 33U);
    destinations.resize(kMaxUnicastFrameCount + 1);
    EXPECT_THAT(destinations, testing::Contains(kPumpIds[light_index]));
  }
}

TEST(Relay, DownwardBacklogDoesNotStarveTheUpwardFlow) {
  RelayMesh test;
  ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
  for (int count = 0; count < 16; ++count) test.send_downward_packet(parent);
  test.send_upward_packet();
  run_until_forwarded(test.mesh, parent);
  EXPECT_LE(test.child.received_packets.size(), kMaxUnicastFrameCount);
  EXPECT_EQ(list_forwarded_destinations(parent).size(), 1U);
}

TEST(Relay, ForwardsAnIncomingBurstAsOneBurst) {
  RelayMesh test;
  const ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
  // Each frame arrives while the radio still holds the request for the earlier ones.
  for (std::size_t count = 0; count < kMaxUnicastFrameCount; ++count) {
    test.send_upward_packet();
    test.mesh.run_for(100us);
  }
  run_until_forwarded(test.mesh, parent);
  EXPECT_EQ(list_forwarded_destinations(parent).size(), kMaxUnicastFrameCount);
}

TEST(Relay, LimitsTheBackoffWindowOfPackets) {
  RelayMesh test;
  test.add_parent(test.relay, kParentRank);
  test.send_upward_packet();
  test.mesh.run_for(100us);
  EXPECT_EQ(test.relay.get_last_request().max_backoff_slot_count, 64);
}

TEST(Relay, ConfirmsABurstOfABacklogOnce) {
  RelayMesh test;
  test.add_parent(test.relay, kParentRank);
  test.send_confirmable_burst();
  test.mesh.run_for(1s);
  EXPECT_EQ(test.count_relay_frames(FrameType::kConfirmation), 1U);
}

TEST(Relay, SendsAReceiptAgainOnlyIfAConfirmationLacksIt) {
  for (const bool is_lost : {false, true}) {
    RelayMesh test;
    ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
    Confirmation confirmation{.reports_loss = true};
    test.child.send_frame(test.relay, FrameType::kConfirmation, encode_confirmation(confirmation));
    ReceiptBatch batch{.origin = kMeshPumpId};
    batch.receipts.push_back({test.child.id});
    parent.send_frame(test.relay, FrameType::kReceipts, encode_receipt_batch(batch));
    test.mesh.run_for(100ms);
    confirmation.window.highest = ReplayWindow::kSize - 1;
    confirmation.window.accepted.fill(is_lost ? 0 : UINT8_MAX);
    test.child.send_frame(test.relay, FrameType::kConfirmation, encode_confirmation(confirmation));
    test.mesh.run_for(100ms);
    EXPECT_EQ(test.count_relay_frames(FrameType::kReceipts), is_lost ? 2U : 1U);
  }
}

TEST(Relay, SendsAReceiptSoonAfterALossBurst) {
  RelayMesh test(PowerMode::kLow);
  ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
  ReceiptBatch batch{.origin = kMeshPumpId};
  batch.receipts.push_back({test.child.id});
  for (const Duration burst_time : {150ms, 250ms, 350ms, 450ms}) {
    test.mesh.run_for(1s);
    test.mesh.disconnect_devices(test.relay.id, test.child.id);
    parent.send_frame(test.relay, FrameType::kReceipts, encode_receipt_batch(batch));
    test.mesh.run_for(burst_time);
    test.mesh.connect_devices(test.relay.id, test.child.id);
    test.mesh.sent_frames.clear();
    test.mesh.run_for(120ms);
    EXPECT_EQ(test.count_relay_frames(FrameType::kReceipts), 1U) << burst_time.count();
  }
}

TEST(Relay, LosesNoDownwardPacketInALossBurstThatMakesTheLinkSuspect) {
  RelayMesh test(PowerMode::kLow);
  ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
  test.mesh.disconnect_devices(test.relay.id, test.child.id);
  const FlowMask downward_flow = to_mask(get_pump_flow(kMeshPumpId, /*is_downward=*/true));
  for (Duration elapsed{}; elapsed < kLinkSuspicionTimeout * 3 / 2; elapsed += 10ms) {
    if ((test.relay.listen_settings.refused_flows & downward_flow) == 0)
      test.send_downward_packet(parent);
    test.mesh.run_for(10ms);
  }
  test.mesh.connect_devices(test.relay.id, test.child.id);
  test.mesh.run_for(1s);
  EXPECT_EQ(test.child.received_packets.size(), test.packet_count);
}

TEST(Relay, RetractsARouteThatOnlyAWeakLinkStillAdvertises) {
  const auto keeps_route = [](std::int8_t fallback_snr_db) {
    RelayMesh test;
    ScriptedDevice& selected = test.add_parent(test.relay, kParentRank);
    auto& fallback = test.mesh.add_device<ScriptedDevice>(NodeId{20});
    test.mesh.connect_devices(fallback.id, test.relay.id, fallback_snr_db);
    fallback.request_session(test.relay.id);
    test.mesh.run_for(kWeakLinkDelay + 5s);
    test.advertise_route(fallback, test.relay, kParentRank, kParentRank);
    test.advertise_route(selected, test.relay, kParentRank, kInfiniteCost);
    const bool has_route = !test.relay.get_status().routes.empty();
    // A fresh advert, such as the answer to the retraction, restores the route.
    test.advertise_route(fallback, test.relay, kParentRank, kParentRank);
    EXPECT_FALSE(test.relay.get_status().routes.empty());
    return has_route;
  };
  EXPECT_TRUE(keeps_route(kGoodSnrDb));
  EXPECT_FALSE(keeps_route(kGoodSnrDb - 1));
}

TEST(Relay, TakesOnlyNarrowAlternatesOnACongestedChannel) {
  const auto takes_alternate = [](bool is_congested, Cost extra_cost) {
    RelayMesh test;
    const ScriptedDevice& selected = test.add_parent(test.relay, kParentRank);
    const ScriptedDevice& alternate = test.add_parent(test.relay, kParentRank, extra_cost);
    test.mesh.is_channel_busy = is_congested;
    test.mesh.run_for(60s);
    test.mesh.disconnect_devices(test.relay.id, selected.id);
    test.send_upward_packet();
    test.mesh.run_for(100ms);  // The failing link is not suspect yet.
    return !list_forwarded_destinations(alternate).empty();
  };
  EXPECT_TRUE(takes_alternate(false, 3 * kUnitCost));
  EXPECT_FALSE(takes_alternate(false, 3 * kUnitCost + 1));
  EXPECT_TRUE(takes_alternate(true, kUnitCost * 7 / 8));
  EXPECT_FALSE(takes_alternate(true, kUnitCost * 7 / 8 + 1));
}

TEST(Relay, BacklogTakesAWideAlternateWhileItsNextHopRefuses) {
  RelayMesh test;
  ScriptedDevice& selected = test.add_parent(test.relay, kParentRank);
  const ScriptedDevice& alternate = test.add_parent(test.relay, kParentRank, 2 * kUnitCost);
  test.mesh.run_for(60s);
  selected.is_refusing_flows = true;
  for (int count = 0; count < 40; ++count) test.send_upward_packet();
  test.mesh.run_for(1s);
  EXPECT_THAT(list_forwarded_destinations(alternate), testing::SizeIs(40));
}

TEST(Relay, BacklogTakesAWideAlternateDuringALossBurst) {
  RelayMesh test;
  const ScriptedDevice& selected = test.add_parent(test.relay, kParentRank);
  const ScriptedDevice& alternate = test.add_parent(test.relay, kParentRank, 2 * kUnitCost);
  test.mesh.run_for(60s);
  test.mesh.disconnect_devices(test.relay.id, selected.id);
  for (int count = 0; count < 40; ++count) test.send_upward_packet();
  test.mesh.run_for(300ms);  // The failing link is not suspect yet.
  EXPECT_THAT(list_forwarded_destinations(alternate), testing::SizeIs(40));
}

TEST(Relay, StaysAwakeWhileTheSenderOfABurstSealsTheNext) {
  RelayMesh test(PowerMode::kLow);
  test.add_parent(test.relay, kParentRank);
  test.mesh.run_for(2 * kBootAwakeTime);
  for (std::size_t count = 0; count < kMaxUnicastFrameCount; ++count) test.send_upward_packet();
  EXPECT_GT(test.relay.listen_settings.continuous_until, test.relay.get_time() + 10ms);
}

TEST(Relay, ExpeditedPacketPassesABacklog) {
  RelayMesh test;
  const ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
  for (int count = 0; count < 40; ++count) test.send_upward_packet();
  test.child.send_frame(test.relay, FrameType::kPacket,
                        encode_packet({.kind = PacketKind::kExpedited,
                                       .origin = test.child.id,
                                       .destination = kMeshPumpId,
                                       .rank = kInfiniteCost - 1}));
  test.mesh.run_for(1s);
  const auto& packets = parent.received_packets;
  ASSERT_GT(packets.size(), 40U);
  EXPECT_LE(std::ranges::find(packets, PacketKind::kExpedited, &Packet::kind) - packets.begin(), 8);
}

TEST(Relay, BusyRelaysSleepBetweenPacketsWithoutABacklog) {
  RelayMesh test(PowerMode::kLow);
  auto& next_relay = test.mesh.add_device<NodeDevice>(NodeId{3}, {test.relay.id});
  test.add_parent(next_relay, kParentRank);
  test.mesh.run_for(2 * kBootAwakeTime);
  for (Duration elapsed{}; elapsed < 60s; elapsed += 25ms) {
    test.send_upward_packet();
    test.mesh.run_for(25ms);
  }
  EXPECT_LT(next_relay.listen_settings.continuous_until, next_relay.get_time());
}

TEST(Relay, AirtimeOfTheQueueKeepsTheNextHopAwake) {
  const auto has_backlog_flag = [](const RadioProfile& profile, int packet_count) {
    RelayMesh test(PowerMode::kLow, profile);
    ScriptedDevice& parent = test.add_neighbor(test.relay);
    test.mesh.run_for(kBootAwakeTime);
    for (int count = 0; count < packet_count; ++count) test.send_upward_packet();
    test.mesh.run_for(1s);
    test.advertise_route(parent, test.relay, kParentRank, kParentRank);
    test.mesh.run_for(1s);
    return parent.received_packets.at(0).has_backlog;
  };
  EXPECT_FALSE(has_backlog_flag(kOqpsk250k, 1));
  EXPECT_TRUE(has_backlog_flag(kOqpsk250k, 2));
  EXPECT_FALSE(has_backlog_flag(kGfsk2m, 12));
  EXPECT_TRUE(has_backlog_flag(kGfsk2m, 16));
}

TEST(Relay, BacklogDefersASearchUntilTheLinkIsSuspect) {
  const auto measure_search_delay = [](int packet_count) {
    RelayMesh test(PowerMode::kAlwaysOn, kOqpsk250k);
    ScriptedDevice& parent = test.add_parent(test.relay, kParentRank);
    const ScriptedDevice& other = test.add_neighbor(test.relay);
    test.send_upward_packet();
    test.mesh.run_for(1s);
    test.mesh.disconnect_devices(test.relay.id, test.child.id);
    for (int count = 0; count < packet_count; ++count) test.send_downward_packet(parent);
    Duration delay{};
    for (; delay < 10s && other.received_packets.empty(); delay += 10ms) test.mesh.run_for(10ms);
    return delay;
  };
  EXPECT_LT(measure_search_delay(1), 1s);
  EXPECT_THAT(measure_search_delay(16), testing::AllOf(testing::Gt(2s), testing::Lt(10s)));
}

TEST(Relay, ShortensWideSearchesBeyondTheirRate) {
  RelayMesh test;
  const ScriptedDevice& other = test.add_neighbor(test.relay);
  for (std::uint8_t serial = 0; serial < 10; ++serial) {
    test.child.send_frame(test.relay, FrameType::kPacket,
                          encode_packet({.kind = PacketKind::kDownward,
                                         .origin = kMeshPumpId,
                                         .destination = NodeId{99},
                                         .serial = serial,
                                         .search = UINT16_MAX}));
    test.mesh.run_for(100ms);
  }
  std::vector<int> radii;
  radii.reserve(other.received_packets.size());
  for (const Packet& packet : other.received_packets)
    radii.push_back(packet.search.value() % kSearchRadiusCount);
  EXPECT_THAT(radii, testing::ElementsAre(14, 14, 14, 14, 14, 14, 14, 14, 3, 3));
}

TEST(Relay, SendsABeaconAfterEvictingALinkInUse) {
  const auto count_beacons_after_eviction = [](Duration idle_time) {
    RelayMesh test;
    for (std::size_t count = 1; count < kMaxSessionCount; ++count) test.add_neighbor(test.relay);
    test.mesh.run_for(idle_time);
    const auto count_beacons = [&] {
      return test.mesh.find_sent_frames(FrameType::kBeacon, test.relay.id).size();
    };
    // After a periodic beacon, the next one is at least 6 s away.
    test.mesh.sent_frames.clear();
    while (count_beacons() == 0) test.mesh.run_for(100ms);
    test.mesh.sent_frames.clear();
    EXPECT_EQ(test.relay.get_status().neighbor_count, kMaxSessionCount);
    EXPECT_NE(test.add_neighbor(test.relay).find_session(test.relay.id), nullptr);
    return count_beacons();
  };
  EXPECT_EQ(count_beacons_after_eviction(20s), 1U);
  EXPECT_EQ(count_beacons_after_eviction(kActivityTimeout - 20s), 0U);
}

}  // namespace
}  // namespace fieldmesh::test
