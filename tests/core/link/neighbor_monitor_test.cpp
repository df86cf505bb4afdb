#include "core/link/neighbor_monitor.h"

#include <gmock/gmock.h>

#include "support/mesh/test_mesh.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kPeerId{3};
constexpr TransmitResult kSuccess{.status = TransmitStatus::kSent, .acknowledged_count = 1};
constexpr TransmitResult kFailure{.status = TransmitStatus::kNoAcknowledgement};

/// The link layer alone. Its radio acknowledges frames, and it never answers them.
class MonitorDevice final : public TestDevice, private Observer, private StatusExchange {
 public:
  MonitorDevice(TestMesh& test_mesh, NodeId node_id) : TestDevice(test_mesh, node_id) {
    links.keys.current.push_back({});
    links.scheduler.add_source(handshake, TrafficClass::kControl);
    links.scheduler.add_source(monitor, TrafficClass::kControl);
  }

  Instant run_timers() override {
    const Instant deadline = monitor.run_timers(get_time());
    while (const auto event = monitor.take_event()) events.push_back(*event);
    return std::min({deadline, links.scheduler.start_next_transmission(Readiness::kReconciled),
                     get_time() + 10ms});
  }

  Environment environment{get_platform(), identity, mesh.settings, *this};
  Links links{environment, *this};
  Handshake handshake{environment, links, *this};
  NeighborMonitor monitor{environment, links, handshake, *this};
  std::vector<LinkEvent> events;

 private:
  void handle_frame(const ReceivedFrame& /*frame*/) override {}
  void handle_transmit_result(const TransmitResult& result) override {
    Neighbor* neighbor = links.transmitter.complete_transmit(result);
    if (neighbor != nullptr)
      monitor.record_transmission(*neighbor, links.transmitter.get_frame_type(), result);
    links.scheduler.get_active_source().handle_transmit_result(neighbor, result);
  }
  void append_introduction(Neighbor& /*neighbor*/, Epoch /*epoch*/, Burst& /*frames*/) override {}
  Burst seal_statuses(Neighbor& neighbor, bool /*is_query*/) override {
    Burst frames;
    frames.push_back(encode_frame_header({FrameType::kStatus, id, neighbor.id, kNoKeyId}));
    frames[0].resize(kLinkHeaderBytes + kTagBytes);
    return frames;
  }
  Epoch get_epoch() const override { return {}; }
  bool is_receiving_orders() const override { return false; }
  bool is_fetching_orders() const override { return false; }
};

/// One ready link.
class NeighborMonitorTest : public testing::Test {
 protected:
  NeighborMonitorTest() {
    mesh.add_device<MonitorDevice>(kPeerId, {device.id});
    device.links.neighbors.start_session(peer, {}, kTestSnrDb, {});
    mesh.run_for(10ms);
    monitor.handle_status(peer, {.is_ready = true});
    mesh.run_for(1s);
    mesh.sent_frames.clear();
    device.events.clear();
  }
  std::size_t count_frames(FrameType type) const {
    return mesh.find_sent_frames(type, device.id).size();
  }

  /// Reports `count` unanswered packets, 50 ms apart.
  void fail_packets(int count) {
    for (; count > 0; --count) {
      peer.quality.record_result(kFailure, kControlFlow, device.get_time(), {});
      monitor.record_transmission(peer, FrameType::kPacket, kFailure);
      mesh.run_for(50ms);
    }
  }

  TestMesh mesh;
  MonitorDevice& device = mesh.add_device<MonitorDevice>(NodeId{2});
  NeighborMonitor& monitor = device.monitor;
  Neighbor& peer = device.links.neighbors.add_neighbor(kPeerId, {});
};

TEST_F(NeighborMonitorTest, IdleLinkCostsNoFrameAndFallsSilent) {
  mesh.run_for(kSilenceTimeout - 10s);
  EXPECT_EQ(peer.state, LinkState::kReady);
  mesh.run_for(20s);
  EXPECT_EQ(peer.state, LinkState::kSilent);
  EXPECT_THAT(mesh.sent_frames, testing::IsEmpty());
}

TEST_F(NeighborMonitorTest, AuthenticatedFrameConfirmsALinkInUse) {
  monitor.record_transmission(peer, FrameType::kPacket, kSuccess);
  mesh.run_for(1s);
  monitor.report_evidence(peer, Evidence::kBeacon);
  mesh.run_for(2 * kReachabilityTimeout);
  EXPECT_THAT(mesh.sent_frames, testing::IsEmpty());
}

TEST_F(NeighborMonitorTest, NeighborThatOnlyAcknowledgesLosesItsLinkAndThenItsSession) {
  monitor.record_transmission(peer, FrameType::kPacket, kSuccess);
  mesh.run_for(kReachabilityTimeout + 2 * kAnswerTimeout);
  EXPECT_FALSE(peer.is_alive());
  EXPECT_EQ(count_frames(FrameType::kHello), 1U);
  mesh.run_for(10s);
  EXPECT_FALSE(peer.has_session());
}

TEST_F(NeighborMonitorTest, RestartOfOneNeighborEndsTheLinkToAnUnreachableNextHop) {
  for (int count = 0; count < 100; ++count)
    device.links.scheduler.record_result({.was_channel_busy = true});
  mesh.is_channel_busy = true;
  mesh.disconnect_devices(device.id, kPeerId);
  Neighbor& restarted = device.links.neighbors.add_neighbor(NodeId{4}, {});
  for (int count = 0; count < 2; ++count)
    device.links.neighbors.start_session(restarted, {}, kTestSnrDb, device.get_time());
  mesh.run_for(10ms);
  monitor.handle_status(restarted, {.is_ready = true});
  mesh.run_for(25s);
  EXPECT_FALSE(peer.is_alive());
}

TEST_F(NeighborMonitorTest, LossBurstCausesNoQuery) {
  fail_packets(10);
  mesh.run_for(2 * kReachabilityTimeout);
  peer.quality.record_result(kSuccess, kControlFlow, device.get_time(), {});
  monitor.record_transmission(peer, FrameType::kPacket, kSuccess);
  monitor.report_evidence(peer, Evidence::kBeacon);
  fail_packets(1);
  mesh.run_for(2 * kReachabilityTimeout);
  EXPECT_THAT(mesh.sent_frames, testing::IsEmpty());
}

TEST_F(NeighborMonitorTest, FrameBeforeLastingFailuresDoesNotConfirmALink) {
  monitor.record_transmission(peer, FrameType::kPacket, kSuccess);
  monitor.report_evidence(peer, Evidence::kBeacon);
  fail_packets(22);
  mesh.run_for(device.environment.get_reply_timeout());
  EXPECT_EQ(count_frames(FrameType::kStatus), 1U);
}

TEST_F(NeighborMonitorTest, AnswerEndsTheQueries) {
  monitor.schedule_query(peer.index);
  mesh.run_for(50ms);
  monitor.handle_status(peer, {.is_ready = true});
  mesh.run_for(30s);
  EXPECT_EQ(count_frames(FrameType::kStatus), 1U);
}

TEST_F(NeighborMonitorTest, ForgeableEvidenceChangesNoStateAndCausesBoundedQueries) {
  for (int count = 0; count < 300; ++count) {
    monitor.report_evidence(peer, count % 2 == 0 ? Evidence::kNewerState : Evidence::kRestart);
    mesh.run_for(100ms);
    peer.heard_at = device.get_time();  // As the LinkCipher does for each frame.
    monitor.handle_status(peer, {.is_ready = true});
  }
  EXPECT_THAT(device.events, testing::IsEmpty());
  EXPECT_THAT(count_frames(FrameType::kStatus),
              testing::AllOf(testing::Ge(30U), testing::Le(kHintRate.burst_count + 30U)));
}

TEST_F(NeighborMonitorTest, EventsAreQueuedInOrder) {
  monitor.report_evidence(peer, Evidence::kUnconfirmed);
  monitor.report_evidence(peer, Evidence::kRequest);
  monitor.report_evidence(peer, Evidence::kTraffic);
  for (const LinkState expected : {LinkState::kSilent, LinkState::kMismatched, LinkState::kReady})
    EXPECT_EQ(monitor.take_event().value().state, expected);
  EXPECT_FALSE(monitor.take_event());
}

TEST_F(NeighborMonitorTest, RoutesAvoidALinkWhileItStaysMismatched) {
  for (int count = 0; count < 9; ++count) {
    monitor.handle_status(peer, {});
    mesh.run_for(1s);
  }
  EXPECT_TRUE(peer.quality.is_avoided());
  EXPECT_EQ(device.events.back().type, LinkEvent::Type::kStall);
  monitor.handle_status(peer, {.is_ready = true});
  mesh.run_for(1s);
  EXPECT_FALSE(peer.quality.is_avoided());
}

TEST_F(NeighborMonitorTest, RequiredLinkIsProbedUntilTheNodeHasItsEpoch) {
  monitor.require_link({NodeId{50}, kTestSnrDb}, Epoch{1});
  mesh.run_for(20s);
  EXPECT_GE(count_frames(FrameType::kHello), 15U);
  device.links.keys.current[0].epoch = Epoch{1};
  mesh.run_for(1s);
  mesh.sent_frames.clear();
  mesh.run_for(20s);
  EXPECT_THAT(mesh.sent_frames, testing::IsEmpty());
}

TEST_F(NeighborMonitorTest, LostLinkIsNotProbedIfAnotherNeighborListsIt) {
  Neighbor& other = device.links.neighbors.add_neighbor(NodeId{4}, {});
  device.links.neighbors.start_session(other, {}, kTestSnrDb, device.get_time());
  mesh.run_for(10ms);
  monitor.handle_status(other, {.is_ready = true});
  other.live_neighbors.insert(kPeerId);
  monitor.report_evidence(peer, Evidence::kUnconfirmed);
  monitor.handle_state_change();
  monitor.report_evidence(other, Evidence::kBeacon);
  mesh.run_for(20s);
  EXPECT_EQ(count_frames(FrameType::kStatus), 0U);
}

TEST_F(NeighborMonitorTest, SilentBridgeIsProbedOnlyAfterAStateChange) {
  monitor.report_evidence(peer, Evidence::kUnconfirmed);
  mesh.run_for(20s);
  EXPECT_EQ(count_frames(FrameType::kStatus), 0U);
  monitor.handle_state_change();
  mesh.run_for(20s);
  EXPECT_EQ(count_frames(FrameType::kStatus), 5U);
}

}  // namespace
}  // namespace fieldmesh::test
