// Routes that a node has removed, and the requests for routes that it has lost.
#include <gtest/gtest.h>

#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kTransitPumpId{101};

TEST(RouteTableReuse, FreedEntryIsTakenBeforeTheTableGrows) {
  RouteTable table;
  table.add_route(kMeshPumpId);
  for (std::uint32_t id = 100; id < 110; ++id) table.remove_route(*table.add_route(NodeId{id}));
  EXPECT_EQ(table.get_routes().size(), 2U);
}

class StaleRouteTest : public testing::Test, public RelayMesh {
 protected:
  void advertise_other_pumps(std::uint32_t pump_count) {
    for (std::uint32_t index = 0; index < pump_count; ++index)
      advertise_route(parent, relay, kParentRank, kParentRank, NodeId{200 + index});
  }
  /// Returns the time from the loss of an unused route to the first request, or `timeout`.
  Duration measure_request_delay(Duration timeout = 150s) {
    advertise_route(parent, relay, kParentRank, kParentRank, kTransitPumpId);
    advertise_route(child, relay, 2 * kParentRank, 2 * kParentRank, kTransitPumpId);
    mesh.sent_frames.clear();
    advertise_route(parent, relay, kParentRank, kInfiniteCost, kTransitPumpId);
    Duration delay{};
    for (; delay < timeout && count_relay_frames(FrameType::kRouteRequest) == 0; delay += 1s)
      mesh.run_for(1s);
    return delay;
  }
  /// Returns the pumps whose routes the relay's updates to the child retract.
  std::vector<NodeId> list_retracted_pumps() {
    std::vector<NodeId> pump_ids;
    for (const FrameBuffer& bytes : mesh.find_sent_frames(FrameType::kRouteUpdate, relay.id)) {
      const auto opened = child.get_links().cipher.open_frame(*child.find_session(relay.id),
                                                              parse_frame(bytes).value());
      if (!opened) continue;
      const RouteAdverts adverts = parse_route_adverts(opened->payload).value();
      for (const RouteAdvert& advert : adverts) {
        if (advert.cost == kInfiniteCost) pump_ids.push_back(advert.pump_id);
      }
    }
    return pump_ids;
  }

  ScriptedDevice& parent = add_parent(relay, kParentRank);
};

TEST_F(StaleRouteTest, RemovedRoutesDoNotDelayARequest) {
  advertise_other_pumps(20);
  for (Duration elapsed{}; elapsed < 4 * kRouteExpiryInterval; elapsed += 1min) {
    advertise_route(parent, relay, kParentRank, kParentRank);
    advertise_route(child, relay, 2 * kParentRank, 2 * kParentRank);
    mesh.run_for(1min);
  }
  ASSERT_EQ(relay.get_status().routes.size(), 1U);
  EXPECT_LE(measure_request_delay(), kBeaconInterval);
}

TEST_F(StaleRouteTest, RequestAmongTheMostPumpsLeavesTimeForARepair) {
  advertise_other_pumps(kRouteCapacity - 2);
  EXPECT_LE(measure_request_delay(), 32s);
}

TEST_F(StaleRouteTest, PacketForAnUnknownRouteIsAnsweredWithARetraction) {
  mesh.sent_frames.clear();
  send_upward_packet(kTransitPumpId);
  mesh.run_for(1s);
  EXPECT_EQ(list_retracted_pumps(), std::vector{kTransitPumpId});
}

TEST_F(StaleRouteTest, RequestForAnUnknownRouteIsAnsweredWithARetraction) {
  mesh.sent_frames.clear();
  child.send_frame(relay, FrameType::kRouteRequest,
                   encode_route_request({kTransitPumpId, RouteSequence{2}}));
  mesh.run_for(1s);
  EXPECT_EQ(list_retracted_pumps(), std::vector{kTransitPumpId});
}

TEST_F(StaleRouteTest, UnacknowledgedRequestsDoNotDelayTheRepairOfATransitRoute) {
  advertise_route(parent, relay, kParentRank, kParentRank, kTransitPumpId);
  mesh.disconnect_devices(relay.id, parent.id);
  child.send_frame(relay, FrameType::kRouteRequest,
                   encode_route_request({kTransitPumpId, RouteSequence{2}}));
  mesh.run_for(2 * kLinkFailureTimeout);
  ASSERT_EQ(relay.get_status().neighbor_count, 1U);
  ASSERT_GT(count_relay_frames(FrameType::kRouteRequest), 20U);

  ScriptedDevice& new_parent = add_neighbor(relay);
  advertise_route(new_parent, relay, kParentRank, kParentRank, kTransitPumpId);
  mesh.sent_frames.clear();
  constexpr std::uint64_t kRequestCount = 24;
  for (std::uint64_t index = 0; index < kRequestCount; ++index) {
    child.send_frame(relay, FrameType::kRouteRequest,
                     encode_route_request({kTransitPumpId, RouteSequence{3 + index}}));
    mesh.run_for(10ms);
  }
  EXPECT_GE(count_relay_frames(FrameType::kRouteRequest), kRequestCount);
}

/// The child has a session and no longer shares the relay's key.
TEST_F(StaleRouteTest, ReceiptsForAMismatchedNeighborDoNotBlockOtherReceipts) {
  Beacon beacon{.counter = 1};
  relay.receive_frame(encode_beacon(mesh.crypto, child.id, child.get_initial_key(), beacon));
  mesh.should_drop = [&](const FrameHeader& header) { return header.source == child.id; };
  const auto is_refusing = [&] {
    return (relay.listen_settings.refused_flows & to_mask(kReceiptFlow)) != 0;
  };
  for (std::uint8_t batch_index = 0; !is_refusing(); ++batch_index) {
    ASSERT_LT(batch_index, 100);
    ReceiptBatch batch{.origin = kMeshPumpId};
    while (!batch.receipts.full()) {
      batch.receipts.push_back(
          {child.id, {batch_index, static_cast<std::uint8_t>(batch.receipts.size())}});
    }
    parent.send_frame(relay, FrameType::kReceipts, encode_receipt_batch(batch));
    mesh.run_for(10ms);
  }
  for (int second = 0; second < 10; ++second) {
    // A frame under the control key keeps the link alive, and shows no epoch key.
    child.send_frame(relay, FrameType::kOrderRequest, {});
    mesh.run_for(1s);
  }
  EXPECT_EQ(relay.get_status().neighbor_count, 2U);
  EXPECT_EQ(count_relay_frames(FrameType::kReceipts), 0U);
  EXPECT_FALSE(is_refusing());
}

TEST(PumpSequence, RequestsDoNotExhaustTheCounter) {
  TestMesh mesh;
  auto& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  auto& relay = mesh.add_device<NodeDevice>(kRelayId, {pump.id});
  auto& insider = mesh.add_device<ScriptedDevice>(NodeId{3}, {relay.id});
  insider.request_session(relay.id);
  mesh.run_for(10s);
  const auto request_sequence = [&](RouteSequence sequence) {
    insider.send_frame(relay, FrameType::kRouteRequest, encode_route_request({pump.id, sequence}));
    mesh.run_for(1s);
  };
  const auto get_pump_sequence = [&] {
    mesh.run_for(2 * kBeaconInterval);
    const FrameBuffer bytes = mesh.find_sent_frames(FrameType::kBeacon, pump.id).back();
    return parse_beacon(parse_frame(bytes).value()).value().adverts[0].distance.get_sequence();
  };
  const RouteSequence last_sequence{to_underlying(get_first_sequence(Epoch{1})) - 1};
  for (int count = 0; count < 300; ++count) request_sequence(last_sequence);
  const RouteSequence sequence = get_pump_sequence();
  EXPECT_LT(to_underlying(sequence), to_underlying(last_sequence) / 8);
  request_sequence(get_next(sequence));
  EXPECT_GT(get_pump_sequence(), sequence);
}

}  // namespace
}  // namespace fieldmesh::test
