// A Forwarder without a Mesh. Each test reads the request that it hands to the radio.
#include "core/routing/forwarder.h"

#include <gtest/gtest.h>

#include "core/routing/route_check.h"
#include "core/transport/state_confirmation.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

struct IdleHost final : NetworkClient, Observer, SilentStatusExchange, PacketInspector {
  bool inspect_arrival(const Packet& /*packet*/) override { return false; }
  void inspect_departure(Packet& /*packet*/, const Neighbor& /*next_hop*/) override {}
  bool is_segment_early(ByteView /*segment*/) const override { return false; }
  void handle_segment(NodeId /*origin*/, ByteView /*segment*/) override {}
  bool merge_segment(NodeId /*destination*/, ByteBuffer<kMaxSegmentBytes>& /*segment*/) override {
    return false;
  }
  bool combine_segments(Segment& source, Segment& target) override {
    return move_confirmations(source, target);
  }
  bool supersedes_segment(ByteView later, ByteView earlier) const override {
    return is_segment_superseded(earlier, later);
  }
  void handle_receipt(NodeId /*origin*/, const Receipt& /*receipt*/) override {}
  void handle_state_change() override {}
};

class ForwarderTest : public testing::Test {
 protected:
  explicit ForwarderTest(NodeId id = NodeId{2}, PowerMode power_mode = PowerMode::kAlwaysOn)
      : relay(add_relay(id, power_mode)) {}

  ScriptedDevice& add_relay(NodeId id, PowerMode power_mode) {
    mesh.settings.power_mode = power_mode;
    return mesh.add_device<ScriptedDevice>(id);
  }
  Neighbor& add_neighbor(NodeId id) {
    mesh.add_device<ScriptedDevice>(id, {relay.id}).request_session(relay.id);
    mesh.run_for(1s);
    Neighbor& neighbor = *relay.find_session(id);
    neighbor.state = LinkState::kReady;
    neighbor.shown_key_id = relay.get_links().keys.get_adopted_key().get_id();
    return neighbor;
  }
  void queue_packets(std::size_t count) {
    constexpr NodeId kDestination{9};
    reverse_paths.learn_path(kDestination, 0, child);
    while (count-- > 0)
      forwarder.send_packet(PacketKind::kDownward, kDestination,
                            to_bytes(std::to_string(++command_count)));
  }
  void fail_child_link() {
    common.live_neighbors = links.neighbors.build_filter();
    for (int count = 0; count < 3; ++count) {
      child.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                                  relay.get_time(), 10ms);
    }
  }

  TestMesh mesh;
  ScriptedDevice& relay;
  Neighbor& child = add_neighbor(NodeId{3});
  Neighbor& common = add_neighbor(NodeId{4});
  Environment& environment = relay.get_environment();
  Links& links = relay.get_links();
  IdleHost host;
  RevocationLog revocations{relay.flash, mesh.crypto, relay.identity.root_key, host};
  Handshake handshake{environment, links, host};
  NeighborMonitor monitor{environment, links, handshake, host};
  Confirmer confirmer{links};
  RouteTable routes;
  Advertiser advertiser{environment, links, revocations, routes};
  SuspicionTable suspicions{environment, links.scheduler, routes};
  Router router{environment, links, monitor, revocations, routes, advertiser, suspicions};
  std::array<ReversePaths::Entry, ReversePaths::kSetCount> path_entries{};
  ReversePaths reverse_paths{links.neighbors, path_entries};
  PathSearch path_search{environment, links, revocations};
  NextHops next_hops{environment, links, routes, reverse_paths};
  std::array<QueuedPacket, 32> packets{};
  Forwarder forwarder{environment, links,     confirmer, revocations, router, reverse_paths,
                      path_search, next_hops, host,      host,        packets};
  int command_count = 0;
};

TEST_F(ForwarderTest, CombinesWaitingConfirmationsForOnePump) {
  for (const std::uint32_t id : {10U, 11U, 12U, 13U}) {
    Segment batch = start_confirmation_batch({});
    ConfirmationGroup group;
    group.ids.push_back(NodeId{id});
    ASSERT_TRUE(add_confirmation_group(batch, group));
    forwarder.send_packet(PacketKind::kExpedited, NodeId{id == 11 ? 8U : 9U}, batch);
  }
  forwarder.transmit_next(relay.get_time());
  ASSERT_EQ(forwarder.get_queue().size(), 2U);
  const Packet& first = forwarder.get_queue().begin()->packet;
  EXPECT_EQ(ConfirmationReader(first.body).read_group().value().ids.size(), 3U);
}

TEST_F(ForwarderTest, KeepsAPacketUntilConfirmedIfItsNextHopHasNotShownTheKey) {
  for (const bool has_shown_key : {true, false}) {
    child.shown_key_id = has_shown_key ? links.keys.get_adopted_key().get_id() : kNoKeyId;
    queue_packets(1);
    forwarder.transmit_next(relay.get_time());
    mesh.run_for(100ms);
    forwarder.handle_transmit_result(&child, {.acknowledged_count = 1});
    EXPECT_EQ(forwarder.get_queue().size(), has_shown_key ? 0U : 1U);
  }
}

TEST_F(ForwarderTest, DetoursAroundAFailingLink) {
  fail_child_link();
  queue_packets(1);
  forwarder.transmit_next(relay.get_time());
  ASSERT_FALSE(links.transmitter.is_idle());
  EXPECT_EQ(relay.get_last_request().destination, common.id);
  EXPECT_EQ(relay.get_last_request().flow, kDetourFlow);
}

TEST_F(ForwarderTest, DetourReturnsAPacketWhoseTargetKeepsFailing) {
  const Packet packet{.kind = PacketKind::kDownward,
                      .detour_target = get_short_id(child.id),
                      .detour_source = get_short_id(common.id)};
  EXPECT_EQ(next_hops.choose_next_hop(packet, relay.get_time(), true).neighbor, &child);
  fail_child_link();
  EXPECT_EQ(next_hops.choose_next_hop(packet, relay.get_time(), true).neighbor, &common);
  // The link is tried again after its backoff.
  EXPECT_EQ(next_hops.choose_next_hop(packet, relay.get_time() + 1s, true).neighbor, &child);
}

TEST_F(ForwarderTest, BacklogWaitsForAFailingLink) {
  fail_child_link();
  queue_packets(6);
  forwarder.transmit_next(relay.get_time());
  EXPECT_TRUE(links.transmitter.is_idle());
  EXPECT_EQ(forwarder.get_transmit_deadline(), child.quality.get_retry_time());
}

TEST_F(ForwarderTest, PathOfAResultLeavesAFailingLinkDespiteABacklog) {
  fail_child_link();
  queue_packets(6);
  forwarder.send_packet(PacketKind::kDownward, child.id, {});
  forwarder.transmit_next(relay.get_time());
  ASSERT_TRUE(links.transmitter.is_idle());
  forwarder.handle_state_change();
  forwarder.transmit_next(relay.get_time());
  ASSERT_FALSE(links.transmitter.is_idle());
  EXPECT_EQ(relay.get_last_request().destination, common.id);
}

TEST_F(ForwarderTest, AnswerToARouteCheckStartsNoSearchAtAFailingLink) {
  const auto is_searched = [&](ByteView body) {
    forwarder.send_packet(PacketKind::kDownward, child.id, body);
    mesh.run_for(400ms);
    for (int count = 0; count < 6; ++count) {
      child.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                                  relay.get_time(), 10ms);
    }
    forwarder.transmit_next(relay.get_time());
    return path_search.get_transmit_deadline() != kNever;
  };
  EXPECT_FALSE(is_searched(encode_route_check_refusal({})));
  EXPECT_TRUE(is_searched(to_bytes("command")));
}

TEST_F(ForwarderTest, LoadedRelayStartsNoSearchUntilTheLinkIsSuspect) {
  links.load.count_transmissions(100);
  queue_packets(1);
  mesh.run_for(400ms);
  for (int count = 0; count < 8; ++count) {
    child.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                                relay.get_time(), 1s);
  }
  forwarder.transmit_next(relay.get_time());
  EXPECT_EQ(path_search.get_transmit_deadline(), kNever);
  child.quality.update_suspicion(relay.get_time(), Duration{});
  forwarder.transmit_next(relay.get_time());
  EXPECT_NE(path_search.get_transmit_deadline(), kNever);
}

/// The pump is one hop beyond `child`, and two beyond `common`.
class ParallelPathTest : public ForwarderTest {
 protected:
  ParallelPathTest() : ForwarderTest(NodeId{2}, PowerMode::kLow) {
    const RouteSequence sequence = get_first_sequence(Epoch{});
    for (const Neighbor* neighbor : {&child, &common}) {
      const Cost cost = neighbor == &child ? kUnitCost : 2 * kUnitCost;
      routes.set_link_cost(neighbor->index, kUnitCost);
      std::ignore = routes.record_advert(routes.get_routes()[0], neighbor->index,
                                         {kMeshPumpId, Distance(sequence, kUnitCost), cost});
    }
    routes.select_next_hop(routes.get_routes()[0]);
  }

  const Neighbor* choose_backlog_hop() {
    return next_hops.choose_next_hop({.destination = kMeshPumpId}, relay.get_time(), false)
        .neighbor;
  }
};

/// Empty packets stand for the results of a rotation.
class ResultPathTest : public ParallelPathTest {
 protected:
  void queue_result() {
    const auto destination = static_cast<NodeId>(100 + ++command_count % 8);
    reverse_paths.learn_path(destination, 0, child);
    forwarder.send_packet(PacketKind::kDownward, destination, {});
  }
  /// Returns the flow of the next burst, which succeeds.
  Flow send_burst() {
    forwarder.transmit_next(relay.get_time());
    const TransmitRequest request = relay.get_last_request();
    mesh.run_for(50ms);
    forwarder.handle_transmit_result(
        &child, {.acknowledged_count = static_cast<std::uint8_t>(request.frames.size())});
    return request.flow;
  }

  const Flow result_flow = get_pump_flow(relay.id, /*is_downward=*/true);
};

TEST_F(ResultPathTest, ResultsGoFirstInShortBurstsAfterTheMeshHasSlept) {
  forwarder.handle_state_change();
  forwarder.send_packet(PacketKind::kUpward, kMeshPumpId, to_bytes("reading"));
  for (int count = 0; count < 4; ++count) queue_result();
  EXPECT_EQ(send_burst(), result_flow);
  EXPECT_EQ(send_burst(), result_flow);
  EXPECT_EQ(forwarder.get_queue().size(), 1U);
}

TEST_F(ResultPathTest, ForgedResultsDoNotStarveOtherFlows) {
  forwarder.handle_state_change();
  forwarder.send_packet(PacketKind::kUpward, kMeshPumpId, to_bytes("reading"));
  const Instant end = relay.get_time() + kMaxResultTime / 2;
  do {
    queue_result();
    queue_result();
  } while (send_burst() == result_flow && relay.get_time() < end);
  EXPECT_GT(command_count, 100);
  EXPECT_LT(relay.get_time(), end);
}

TEST_F(ResultPathTest, PathIsWokenOnlyWhenTheMeshIsAboutToSleep) {
  links.duty_cycle.set_mesh_awake_until(relay.get_time() + kPathWakeTime);
  forwarder.send_packet(PacketKind::kExpedited, kMeshPumpId, {});
  EXPECT_TRUE(forwarder.get_queue().empty());
  mesh.run_for(kPathWakeTime * 2 / 3);
  forwarder.send_packet(PacketKind::kExpedited, kMeshPumpId, {});
  EXPECT_FALSE(forwarder.get_queue().empty());
}

TEST_F(ParallelPathTest, ExpeditedPacketGoesFirstWhileTheMeshIsAwake) {
  links.duty_cycle.set_mesh_awake_until(relay.get_time() + 1s);
  forwarder.send_packet(PacketKind::kUpward, kMeshPumpId, to_bytes("reading"));
  forwarder.send_packet(PacketKind::kExpedited, kMeshPumpId, to_bytes("confirmations"));
  forwarder.transmit_next(relay.get_time());
  EXPECT_EQ(relay.get_last_request().flow, kExpeditedFlow);
}

TEST_F(ParallelPathTest, ExpeditedPacketDetoursThroughAnUnfeasibleNeighborWithItsOwnPath) {
  const auto choose_hop = [&](Cost advertised_cost) {
    std::ignore = routes.record_advert(
        routes.get_routes()[0], common.index,
        {kMeshPumpId, Distance(get_first_sequence(Epoch{}), advertised_cost), advertised_cost});
    return next_hops.choose_next_hop({.kind = PacketKind::kExpedited, .destination = kMeshPumpId},
                                     relay.get_time(), true);
  };
  fail_child_link();
  common.live_neighbors = {};
  EXPECT_EQ(choose_hop(2 * kUnitCost).neighbor, nullptr);
  links.duty_cycle.set_mesh_awake_until(relay.get_time() + 1s);
  EXPECT_EQ(choose_hop(2 * kUnitCost).neighbor, &common);
  EXPECT_EQ(choose_hop(2 * kUnitCost).detour_target, get_short_id(child.id));
  EXPECT_EQ(choose_hop(3 * kUnitCost).neighbor, nullptr);  // It may route through this node.
}

TEST_F(ParallelPathTest, BacklogLeavesANextHopThatReportsAQueue) {
  child.load = next_hops.get_load_report(/*queued_count=*/4);
  EXPECT_EQ(choose_backlog_hop(), &child);
  child.load = next_hops.get_load_report(/*queued_count=*/24);
  EXPECT_EQ(choose_backlog_hop(), &common);
}

TEST_F(ForwarderTest, RetryOnAFailingLinkWaitsBehindPacketsForOtherLinks) {
  queue_packets(1);
  mesh.run_for(1ms);
  forwarder.send_packet(PacketKind::kDownward, common.id, to_bytes("close"));
  child.quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                              relay.get_time(), 10ms);
  mesh.run_for(20ms);
  forwarder.transmit_next(relay.get_time());
  ASSERT_FALSE(links.transmitter.is_idle());
  EXPECT_EQ(relay.get_last_request().destination, common.id);
}

TEST_F(ForwarderTest, QueuesNoCopyOfAQueuedOwnPacket) {
  queue_packets(2);
  command_count = 0;
  queue_packets(2);
  EXPECT_EQ(forwarder.get_queue().size(), 2U);
}

TEST_F(ForwarderTest, RelaysKeepOffTheDataChannelOfAPump) {
  const auto get_channel = [&](Neighbor& neighbor) {
    links.send_frame(neighbor, FrameType::kPacket,
                     encode_packet({.origin = relay.id, .destination = neighbor.id}));
    const std::uint8_t channel = relay.get_last_request().channel;
    mesh.run_for(100ms);
    return channel;
  };
  common.is_pump = true;
  for (int count = 0; count < 200; ++count) ASSERT_NE(get_channel(child), get_channel(common));
}

struct PumpForwarderTest : ForwarderTest {
  PumpForwarderTest() : ForwarderTest(kMeshPumpId) {}
};

TEST_F(PumpForwarderTest, ExpeditedPacketGoesAheadOfTheQueue) {
  queue_packets(20);
  forwarder.send_packet(PacketKind::kExpedited, common.id, to_bytes("command"));
  forwarder.transmit_next(relay.get_time());
  EXPECT_EQ(relay.get_last_request().destination, common.id);
}

TEST_F(ForwarderTest, NewPacketsCanBeRefused) {
  queue_packets(2);
  forwarder.transmit_next(relay.get_time());
  EXPECT_NE(relay.get_last_request().flow, kControlFlow);
  EXPECT_EQ(relay.get_last_request().frames.size(), 2U);
}

TEST_F(ForwarderTest, DelayedPacketsThatNoNeighborHasRefusedLeaveInOneBurst) {
  queue_packets(2);
  mesh.run_for(4s);
  forwarder.transmit_next(relay.get_time());
  EXPECT_EQ(relay.get_last_request().frames.size(), 2U);
}

TEST_F(ForwarderTest, DelayedPacketSurvivesABriefLossOfItsRoute) {
  queue_packets(1);
  mesh.run_for(kNoRouteTimeout + 1s);
  fail_child_link();
  common.live_neighbors = {};
  forwarder.transmit_next(relay.get_time());
  reverse_paths.remove_path(NodeId{9});
  forwarder.transmit_next(relay.get_time());
  EXPECT_EQ(forwarder.get_queue().size(), 1U);
  mesh.run_for(kNoRouteTimeout);
  forwarder.transmit_next(relay.get_time());
  EXPECT_TRUE(forwarder.get_queue().empty());
}

TEST_F(ForwarderTest, RetryReplacesItsDelayedOriginal) {
  const auto send_segment = [this](SegmentType type, std::uint16_t counter, std::uint8_t sequence,
                                   PacketKind kind = PacketKind::kUpward) {
    const UpHeader header{.type = type, .counter = counter, .sequence_bits = sequence};
    forwarder.send_packet(kind, kMeshPumpId, seal_up_segment(mesh.crypto, {}, header, {}, {}));
  };
  send_segment(SegmentType::kUpApplication, 1, 7);
  send_segment(SegmentType::kProbe, 3, 7);
  mesh.run_for(2s);
  send_segment(SegmentType::kUpApplication, 4, 8);
  send_segment(SegmentType::kUpApplication, 5, 7, PacketKind::kDiscardable);
  send_segment(SegmentType::kProbe, 2, 7);
  send_segment(SegmentType::kProbe, 6, 7);
  std::vector<std::uint16_t> counters;
  for (const QueuedPacket& queued : forwarder.get_queue()) {
    counters.push_back(parse_up_header(queued.packet.body).value().counter);
    EXPECT_EQ(queued.packet.kind, PacketKind::kUpward);
  }
  EXPECT_EQ(counters, (std::vector<std::uint16_t>{5, 6, 4, 2}));
}

TEST_F(ForwarderTest, PacketThatMayWaitInACycleIgnoresBackpressure) {
  queue_packets(2);
  forwarder.transmit_next(relay.get_time());
  forwarder.handle_transmit_result(&child, {.status = TransmitStatus::kReceiverBusy});
  mesh.run_for(4s);
  forwarder.transmit_next(relay.get_time());
  ASSERT_FALSE(links.transmitter.is_idle());
  EXPECT_EQ(relay.get_last_request().flow, kControlFlow);
  EXPECT_EQ(relay.get_last_request().frames.size(), 1U);
}

}  // namespace
}  // namespace fieldmesh::test
