// The reactions of the link layer to a congested channel, to replays and to a missed rotation.
#include <gmock/gmock.h>

#include "core/routing/beacon.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

void congest_channel(ScriptedDevice& device) {
  for (int index = 0; index < 100; ++index)
    device.get_links().scheduler.record_result({.was_channel_busy = true});
}

/// A pump and a controller with a ready link.
class CongestionTest : public testing::Test {
 protected:
  CongestionTest() {
    mesh.run_for(30s);
    mesh.sent_frames.clear();
  }

  /// Its tag is not valid.
  FrameBuffer forge_beacon(NodeId source, const Beacon& beacon) {
    return encode_beacon(mesh.crypto, source, EpochKey{}, beacon);
  }
  std::size_t count_sent_frames(FrameType type) const {
    return mesh.find_sent_frames(type, controller.id).size();
  }

  TestMesh mesh;
  NodeDevice& pump = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& controller = mesh.add_device<NodeDevice>(NodeId{2}, {pump.id});
};

TEST_F(CongestionTest, ReplayedBeaconsOfAWorkingNeighborCauseFewQueries) {
  mesh.run_for(10s);
  const FrameBuffer beacon = mesh.find_sent_frames(FrameType::kBeacon, pump.id).back();
  for (int index = 0; index < 120; ++index) {
    controller.receive_frame(beacon);
    mesh.run_for(1s);
  }
  EXPECT_LE(count_sent_frames(FrameType::kStatus), 15U);
}

TEST_F(CongestionTest, ReplayedBeaconsCauseNoQueryOnACongestedChannel) {
  mesh.is_channel_busy = true;
  mesh.run_for(60s);
  const FrameBuffer beacon = mesh.find_sent_frames(FrameType::kBeacon, pump.id).back();
  mesh.sent_frames.clear();
  for (int index = 0; index < 120; ++index) {
    // The packets prove that the pump is alive, although its beacons are slower now.
    ASSERT_TRUE(pump.get_node().send_message(controller.id, to_bytes("command")));
    mesh.run_for(1s);
    controller.receive_frame(beacon);
  }
  EXPECT_EQ(count_sent_frames(FrameType::kStatus), 0U);
}

TEST_F(CongestionTest, BeaconsOfDistantNodesCauseFewHellosWhileOtherHandshakesSucceed) {
  std::size_t futile_count = 0;
  for (std::uint32_t index = 0; index < 120; ++index) {
    if (index % 20 == 19) pump.restart_node();
    const FrameBuffer beacon = forge_beacon(NodeId{100 + index}, {});
    controller.receive_frame(beacon, kTestSnrDb + 1);
    mesh.run_for(1s);
  }
  for (const FrameBuffer& hello : mesh.find_sent_frames(FrameType::kHello, controller.id)) {
    if (parse_frame(hello).value().header.destination != pump.id) ++futile_count;
  }
  EXPECT_LE(futile_count, 40U);
  EXPECT_EQ(controller.get_status().neighbor_count, 1U);
}

TEST_F(CongestionTest, OneBeaconOfAHigherEpochCausesHellosForHalfAMinute) {
  controller.receive_frame(forge_beacon(NodeId{50}, {.epoch = Epoch{1}}));
  mesh.run_for(30s);
  mesh.sent_frames.clear();
  mesh.run_for(30s);
  EXPECT_GT(count_sent_frames(FrameType::kHello), 0U);
  mesh.run_for(10s);
  mesh.sent_frames.clear();
  mesh.run_for(60s);
  EXPECT_EQ(count_sent_frames(FrameType::kHello), 0U);
}

TEST(Congestion, BothEndsOfAHandshakeStayAwake) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& first = mesh.add_device<ScriptedDevice>(NodeId{2});
  auto& second = mesh.add_device<ScriptedDevice>(NodeId{3}, {first.id});
  mesh.run_for(2 * kBootAwakeTime);
  congest_channel(first);
  congest_channel(second);
  first.request_session(second.id);
  mesh.run_for(200ms);
  ASSERT_NE(second.find_session(first.id), nullptr);
  EXPECT_GT(first.listen_settings.continuous_until, first.get_time());
  EXPECT_GT(second.listen_settings.continuous_until, second.get_time());
}

TEST(Congestion, ReplyToAWeakRequiredHelloHasMoreAttempts) {
  const auto count_replies = [](std::int8_t snr_db) {
    TestMesh mesh;
    auto& first = mesh.add_device<ScriptedDevice>(NodeId{2});
    auto& second = mesh.add_device<ScriptedDevice>(NodeId{3});  // Out of range.
    first.request_session(second.id);
    mesh.run_for(1s);
    second.receive_frame(mesh.find_sent_frames(FrameType::kHello, first.id).at(0), snr_db);
    mesh.run_for(30s);
    return mesh.find_sent_frames(FrameType::kHelloReply, second.id).size();
  };
  EXPECT_LE(count_replies(kTestSnrDb), 4U);
  EXPECT_GE(count_replies(9), 12U);
}

TEST(Congestion, ReplayedWeakHellosGetFewAttemptsEach) {
  TestMesh mesh;
  auto& first = mesh.add_device<ScriptedDevice>(NodeId{2});
  auto& second = mesh.add_device<ScriptedDevice>(NodeId{3});  // Out of range.
  first.request_session(second.id);
  mesh.run_for(1s);
  const FrameBuffer hello = mesh.find_sent_frames(FrameType::kHello, first.id).at(0);
  constexpr std::size_t kReplayCount = 100;
  for (std::size_t index = 0; index < kReplayCount; ++index) {
    second.receive_frame(hello, 9);
    mesh.run_for(2s);
  }
  EXPECT_LE(mesh.find_sent_frames(FrameType::kHelloReply, second.id).size(), 5 * kReplayCount);
}

TEST(Congestion, OrderRequestInACrowdHasAsManyAttemptsAsTraffic) {
  TestMesh mesh;
  auto& first = mesh.add_device<ScriptedDevice>(NodeId{2});
  auto& second = mesh.add_device<ScriptedDevice>(NodeId{3}, {first.id});
  first.request_session(second.id);
  mesh.run_for(1s);
  first.find_session(second.id)->state = LinkState::kReady;
  for (std::uint32_t id = 100; id < 220; ++id) {
    first.get_links().scheduler.record_beacon(NodeId{id}, 0, true,
                                              {.received_at = first.get_time()});
  }
  const auto get_attempt_count = [&](FrameType type) {
    Burst frames;
    frames.push_back(encode_frame_header({type, first.id, second.id, kNoKeyId}));
    first.get_transmitter().send_unicast(*first.find_session(second.id), frames, kControlFlow);
    const int attempt_count = first.get_last_request().max_attempt_count;
    mesh.run_for(10ms);
    return attempt_count;
  };
  const int traffic_attempt_count = get_attempt_count(FrameType::kPacket);
  EXPECT_EQ(get_attempt_count(FrameType::kOrderRequest), traffic_attempt_count);
  EXPECT_LT(get_attempt_count(FrameType::kRouteUpdate), traffic_attempt_count);
}

TEST(Congestion, SaturatedChannelAlternatesBackoffWithStrobesForASample) {
  TestMesh mesh;
  mesh.settings.power_mode = PowerMode::kLow;
  auto& device = mesh.add_device<ScriptedDevice>(NodeId{2});
  mesh.run_for(2 * kBootAwakeTime);
  Neighbor& neighbor = device.get_links().neighbors.add_neighbor(NodeId{3}, {});  // Out of range.
  neighbor.sampled_at = device.get_time();
  const auto is_aimed_at_sample = [&] {
    device.get_transmitter().send_unicast(
        neighbor, encode_frame_header({FrameType::kStatus, device.id, neighbor.id, kNoKeyId}));
    const bool is_aimed = device.get_last_request().start.has_value();
    mesh.run_for(100ms);
    return is_aimed;
  };
  EXPECT_TRUE(is_aimed_at_sample());
  EXPECT_TRUE(is_aimed_at_sample());
  EXPECT_LT(device.listen_settings.continuous_until, device.get_time());
  congest_channel(device);
  EXPECT_FALSE(is_aimed_at_sample());
  EXPECT_TRUE(is_aimed_at_sample());
  EXPECT_GT(device.listen_settings.continuous_until, device.get_time());
}

TEST(Congestion, HandshakesContendOnASaturatedChannelUnlessItIsVeryDense) {
  const auto count_unaimed_requests = [](std::uint32_t node_count) {
    TestMesh mesh;
    mesh.settings.power_mode = PowerMode::kLow;
    auto& device = mesh.add_device<ScriptedDevice>(NodeId{2});
    mesh.run_for(2 * kBootAwakeTime);
    Links& links = device.get_links();
    const Neighbor& neighbor = links.neighbors.add_neighbor(NodeId{3}, {});
    congest_channel(device);
    for (std::uint32_t index = 0; index < node_count; ++index)
      links.scheduler.record_beacon(NodeId{10 + index}, 0, true,
                                    {.received_at = device.get_time()});
    int unaimed_count = 0;
    for (int attempt = 0; attempt < 20; ++attempt) {
      TransmitRequest request;
      request.frames.push_back(
          encode_frame_header({FrameType::kHello, device.id, neighbor.id, kNoKeyId}));
      links.duty_cycle.aim_handshake(neighbor, device.get_time(), request);
      if (!request.start) ++unaimed_count;
    }
    return unaimed_count;
  };
  EXPECT_GT(count_unaimed_requests(100), 0);
  EXPECT_EQ(count_unaimed_requests(1000), 0);
}

TEST(Congestion, RequestOnAWorkingLinkGoesAheadOfThoseOnFailingLinks) {
  TestMesh mesh;
  Environment& environment = mesh.add_device<ScriptedDevice>(NodeId{2}).get_environment();
  NeighborSchedule schedule(environment);
  NeighborTable neighbors;
  const Instant now = environment.get_time();
  neighbors[0].quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, kControlFlow,
                                     now, {});
  schedule.defer_attempt(0);
  schedule.defer_attempt(1);
  EXPECT_EQ(schedule.pop_deferred(neighbors), 1);
}

TEST(LinkQuality, FailureAfterRefusalsKeepsTheirBackoff) {
  LinkQuality quality;
  const Duration backoff = 10ms;
  for (int index = 0; index < 8; ++index) {
    quality.record_result({.status = TransmitStatus::kReceiverBusy}, Flow{3}, {}, backoff);
  }
  const Instant refused_until = quality.get_retry_time(Flow{3});
  quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, Flow{3}, {}, backoff);
  EXPECT_GE(quality.get_retry_time(Flow{3}), refused_until);
}

TEST(LinkQuality, RefusalsOfOneFlowDoNotDelayAnotherAfterAFailure) {
  LinkQuality quality;
  const Duration backoff = 10ms;
  for (int index = 0; index < 8; ++index) {
    quality.record_result({.status = TransmitStatus::kReceiverBusy}, Flow{3}, {}, backoff);
  }
  quality.record_result({.status = TransmitStatus::kNoAcknowledgement}, Flow{5}, {}, backoff);
  EXPECT_EQ(quality.get_retry_time(Flow{5}), Instant{backoff / 2});
}

TEST(Congestion, PumpBacksOffLessThanDataAndDataLessThanControlFrames) {
  TestMesh mesh;
  const auto get_max_slot_count = [&](NodeId sender_id, FrameType type, std::uint32_t node_count) {
    auto& sender = mesh.add_device<ScriptedDevice>(sender_id);
    for (std::uint32_t id = 100; id < 100 + node_count; ++id)
      sender.get_links().scheduler.record_beacon(NodeId{id}, 0, true, {});
    sender.get_transmitter().send_unicast({.id = NodeId{9}},
                                          FrameBuffer(Bytes<1>{to_underlying(type)}));
    return sender.get_last_request().max_backoff_slot_count;
  };
  const auto data_slot_count = get_max_slot_count(NodeId{2}, FrameType::kPacket, 15);
  EXPECT_LT(get_max_slot_count(kMeshPumpId, FrameType::kPacket, 15), data_slot_count);
  EXPECT_EQ(get_max_slot_count(NodeId{3}, FrameType::kPacket, 120), data_slot_count);
  EXPECT_GT(get_max_slot_count(NodeId{4}, FrameType::kRouteUpdate, 120), data_slot_count);
}

TEST(Congestion, BackoffWindowOfAPumpsBroadcastDoesNotGrow) {
  TestMesh mesh;
  auto& pump = mesh.add_device<ScriptedDevice>(kMeshPumpId);
  pump.get_transmitter().send_broadcast(FrameBuffer(Bytes<1>{to_underlying(FrameType::kBeacon)}),
                                        BroadcastMode::kAll);
  EXPECT_EQ(pump.get_last_request().max_backoff_slot_count,
            pump.get_last_request().backoff_slot_count);
}

TEST(Congestion, BackoffWindowStaysSmallWhileTheMeshIsAwake) {
  TestMesh mesh;
  auto& relay = mesh.add_device<ScriptedDevice>(NodeId{2});
  relay.get_links().duty_cycle.set_mesh_awake_until(relay.get_time() + 1s);
  relay.get_transmitter().send_broadcast(FrameBuffer(Bytes<1>{to_underlying(FrameType::kBeacon)}),
                                         BroadcastMode::kAwake);
  EXPECT_EQ(relay.get_last_request().max_backoff_slot_count, 64);
}

TEST(LinkQuality, AcceptedBurstsLowerTheRefusalBackoffInSteps) {
  LinkQuality quality;
  const Duration backoff = 8ms;
  const auto measure_refusal_delay = [&] {
    quality.record_result({.status = TransmitStatus::kReceiverBusy}, Flow{3}, {}, backoff);
    return quality.get_retry_time(Flow{3}).time_since_epoch();
  };
  const auto accept_bursts = [&](int burst_count) {
    for (int index = 0; index < burst_count; ++index) {
      quality.record_result({.acknowledged_count = 1, .transmission_count = 1}, Flow{3}, {},
                            backoff);
    }
  };
  const Duration initial_delay = measure_refusal_delay();
  for (int index = 0; index < 30; ++index) measure_refusal_delay();
  accept_bursts(1);
  EXPECT_GT(measure_refusal_delay(), 10 * initial_delay);
  accept_bursts(10);
  EXPECT_EQ(measure_refusal_delay(), initial_delay);
}

TEST(HelloThrottle, IgnoredHellosSpaceFurtherOnes) {
  HelloThrottle throttle;
  for (int index = 0; index < 30; ++index) throttle.record_delivered_hello();
  EXPECT_EQ(throttle.get_interval(), 6s);
  throttle.record_session();
  throttle.record_session();
  EXPECT_EQ(throttle.get_interval(), Duration{});
}

}  // namespace
}  // namespace fieldmesh::test
