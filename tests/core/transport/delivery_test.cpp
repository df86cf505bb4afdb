#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using DeliveryTest = SessionTest;

TEST(HandshakeTest, IdleControllerOpensSessionWithThreeSegmentsAndOneReceipt) {
  Testbed testbed;
  testbed.run_for(30s);
  EXPECT_THAT(testbed.pump.transport->list_controllers(), SizeIs(1));
  ASSERT_THAT(testbed.path.history, SizeIs(4));
  EXPECT_TRUE(testbed.path.history.back().is_receipt);
}

TEST(HandshakeTest, QueuedMessageSkipsTheSpreadOfADistantController) {
  Testbed testbed;
  testbed.path.settings.route_cost = 40;
  testbed.run_for(1s);
  ASSERT_THAT(testbed.path.history, IsEmpty());
  testbed.controller.send_messages(1);
  testbed.run_for(500ms);
  EXPECT_EQ(testbed.pump.read_numbers(), make_numbers(0, 1));
}

TEST(HandshakeTest, RetransmissionRepeatsNoPublicKeyOperation) {
  Testbed testbed;
  testbed.path.settings.drop_filter = drop_downward;
  testbed.run_for(2s);
  const std::size_t operation_count = testbed.environment.crypto.get_public_key_operation_count();
  testbed.run_for(2min);
  EXPECT_GE(testbed.path.count_segments(SegmentType::kHelloReply), 5);
  EXPECT_EQ(testbed.environment.crypto.get_public_key_operation_count(), operation_count);
}

TEST(HandshakeTest, PumpHoldsCommandsForAControllerThatItHasNotHeard) {
  Testbed testbed;
  testbed.path.settings.is_reachable = false;
  testbed.pump.send_messages(3);
  testbed.run_for(1min);
  testbed.path.settings.is_reachable = true;
  testbed.run_for(3s);
  EXPECT_EQ(testbed.controller.read_numbers(), make_numbers(0, 3));
  EXPECT_EQ(testbed.path.count_segments(SegmentType::kDownControl), 0);
}

TEST_F(DeliveryTest, ReadingTakesOneSegmentAndOneReceipt) {
  const MessageId id = controller.send_message().value();
  EXPECT_EQ(controller.transport->get_message_state(kPumpId, id), MessageState::kQueued);
  run_for(30s);
  EXPECT_THAT(path.history, SizeIs(2));
  EXPECT_EQ(pump.read_messages().at(0).id, id);
  EXPECT_EQ(controller.transport->get_message_state(kPumpId, id), MessageState::kAcknowledged);
}

TEST_F(DeliveryTest, CommandTakesOneSegmentInEachDirection) {
  const MessageId id = pump.send_message().value();
  run_for(30s);
  EXPECT_THAT(path.history, SizeIs(2));
  EXPECT_EQ(controller.read_messages().at(0).id, id);
  EXPECT_EQ(pump.transport->get_message_state(kControllerId, id), MessageState::kAcknowledged);
}

TEST_F(DeliveryTest, OneReadingAMinuteNeedsNoKeepalive) {
  for (int count = 0; count < 10; ++count) {
    controller.send_messages(1);
    run_for(1min);
  }
  EXPECT_EQ(path.count_segments(SegmentType::kKeepalive), 0U);
}

TEST_F(DeliveryTest, IdleControllerSendsUnansweredKeepalives) {
  run_for(10min);
  EXPECT_THAT(path.history, SizeIs(testing::AllOf(testing::Ge(10), testing::Le(13))));
  EXPECT_EQ(path.count_segments(SegmentType::kKeepalive), path.history.size());
}

TEST_F(DeliveryTest, InvalidMessagesAreRefused) {
  const std::vector<std::uint8_t> oversized(kMaxPayloadBytes + 1);
  EXPECT_EQ(controller.transport->send_message(kPumpId, oversized).error(),
            SendError::kPayloadTooLarge);
  EXPECT_EQ(pump.transport->send_message(kControllerId, oversized).error(),
            SendError::kPayloadTooLarge);
  EXPECT_EQ(controller.transport->send_message(NodeId{9}, {}).error(),
            SendError::kInvalidDestination);
  for (const NodeId destination : {kNoNode, kPumpId, NodeId{kMaxNodeId + 1}}) {
    EXPECT_EQ(pump.transport->send_message(destination, {}).error(),
              SendError::kInvalidDestination);
  }
}

TEST_F(DeliveryTest, EmptyPayloadIsDelivered) {
  ASSERT_TRUE(controller.transport->send_message(kPumpId, {}));
  ASSERT_TRUE(pump.transport->send_message(kControllerId, {}));
  run_for(1s);
  EXPECT_THAT(pump.read_messages().at(0).payload, IsEmpty());
  EXPECT_THAT(controller.read_messages().at(0).payload, IsEmpty());
}

TEST_F(DeliveryTest, FullOutboxesRefuseAndThenDrain) {
  path.settings.is_reachable = false;
  while (controller.send_message()) {
  }
  pump.send_messages(kMaxQueuedCommandsPerController);
  EXPECT_EQ(controller.send_message().error(), SendError::kOutboxFull);
  EXPECT_EQ(pump.send_message().error(), SendError::kOutboxFull);
  run_for(1min);
  path.settings.is_reachable = true;
  run_for(1min);
  EXPECT_THAT(controller.acknowledged, SizeIs(controller.accepted.size()));
  EXPECT_THAT(pump.acknowledged, SizeIs(kMaxQueuedCommandsPerController));
}

TEST_F(DeliveryTest, PumpReordersWithoutRetransmission) {
  path.settings.jitter = 200ms;
  controller.send_messages(300);
  run_for(30s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 300));
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 300);
}

TEST_F(DeliveryTest, LostCommandIsRetriedWithinOneSecond) {
  path.settings.drop_filter = drop_all;
  pump.send_messages(1);
  run_for(10ms);
  path.settings.drop_filter = nullptr;
  run_for(990ms);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 1));
}

TEST_F(DeliveryTest, LostAcknowledgementsCauseNoDuplicates) {
  controller.send_messages(3);
  pump.send_messages(3);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.is_receipt || datagram.has_type(SegmentType::kUpControl) ||
           datagram.has_type(SegmentType::kDownControl);
  };
  run_for(10min);
  EXPECT_THAT(controller.acknowledged, IsEmpty());
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 3 + 3);  // Then only probes.
  path.settings.drop_filter = nullptr;
  run_for(50s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 3));
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 3));
  EXPECT_THAT(controller.acknowledged, SizeIs(3));
  EXPECT_THAT(pump.acknowledged, SizeIs(3));
}

TEST_F(DeliveryTest, BacklogClearsWithinOneMinuteOfAnUnobservedOutage) {
  path.settings.drop_filter = drop_all;
  controller.send_messages(20);
  pump.send_messages(20);
  run_for(1h);
  path.settings.drop_filter = nullptr;
  run_for(1min);
  EXPECT_THAT(controller.acknowledged, SizeIs(20));
  EXPECT_THAT(pump.acknowledged, SizeIs(20));
}

TEST_F(DeliveryTest, ReturningRouteCancelsTheBackoff) {
  path.settings.drop_filter = drop_all;
  controller.send_messages(2);
  pump.send_messages(2);
  run_for(5min);
  path.settings = {.is_reachable = false};
  run_for(3s);
  path.settings = {};
  run_for(10s);
  EXPECT_THAT(controller.acknowledged, SizeIs(2));
  EXPECT_THAT(pump.acknowledged, SizeIs(2));
}

TEST_F(DeliveryTest, RoundTripOfMinutesCausesFewRetransmissions) {
  path.settings.latency = 1min;
  for (int index = 0; index < 100; ++index) {
    controller.send_messages(1);
    pump.send_messages(1);
    run_for(30s);
  }
  run_for(10min);
  EXPECT_THAT(controller.acknowledged, SizeIs(100));
  EXPECT_THAT(pump.acknowledged, SizeIs(100));
  EXPECT_LE(path.count_segments(SegmentType::kUpApplication), 105);
  EXPECT_LE(path.count_segments(SegmentType::kDownApplication), 110);
}

TEST_F(DeliveryTest, OneLongRoundTripDoesNotDelayTheNextRecovery) {
  path.settings.latency = 1min;
  controller.send_messages(1);
  run_for(10ms);
  path.settings = {.has_capacity = false};
  run_for(59s);
  path.settings = {};
  run_for(5s);
  ASSERT_THAT(controller.acknowledged, SizeIs(1));
  path.settings.drop_filter = drop_all;
  controller.send_messages(1);
  run_for(10ms);
  path.settings = {};
  run_for(25s);
  EXPECT_THAT(controller.acknowledged, SizeIs(2));
}

TEST_F(DeliveryTest, PumpProbesAControllerThatWasHeardSoonAfterALostCommand) {
  path.settings.latency = 1min;
  for (int index = 0; index < 10; ++index) {
    pump.send_messages(1);
    run_for(3min);
  }
  ASSERT_THAT(pump.acknowledged, SizeIs(10));
  path.settings = {.drop_filter = drop_all};
  pump.send_messages(1);
  run_for(1s);
  path.settings = {};
  controller.send_messages(1);
  run_for(20s);
  EXPECT_THAT(pump.acknowledged, SizeIs(11));
}

TEST_F(DeliveryTest, CongestionPostponesRetransmissionsForABoundedTime) {
  path.settings = {.is_congested = true, .drop_filter = drop_all};
  controller.send_messages(1);
  run_for(10s);
  EXPECT_THAT(path.history, SizeIs(1));
  path.settings.drop_filter = nullptr;
  run_for(10s);
  EXPECT_THAT(controller.acknowledged, SizeIs(1));
}

TEST_F(DeliveryTest, MessageThatIsOvertakenOnACongestedPathIsNotSentAgain) {
  path.settings = {.is_congested = true, .latency = 60s};
  controller.send_messages(1);
  run_for(20s);
  path.settings.latency = 10s;
  controller.send_messages(1);
  run_for(2min);
  EXPECT_THAT(controller.acknowledged, SizeIs(2));
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 2);
}

TEST_F(DeliveryTest, ControlSegmentsThatAnswerProbesAreRateLimited) {
  path.settings.drop_filter = drop_downward;
  controller.send_messages(1);
  const auto is_probe = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kProbe);
  };
  run_for(1min);
  ASSERT_TRUE(std::ranges::any_of(path.history, is_probe));
  EXPECT_GT(path.count_segments(SegmentType::kDownControl), 0);
  const TransportContext context = pump.make_context();
  ReplyQueue replies(context);
  for (int index = 0; index < kOptionalStatusRate.burst_count; ++index) {
    ASSERT_TRUE(replies.try_reserve_optional_status());
  }
  EXPECT_FALSE(replies.try_reserve_optional_status());
}

TEST_F(DeliveryTest, IdleControllerSendsAKeepaliveWhenItsRouteReturns) {
  path.settings.is_reachable = false;
  run_for(5s);
  path.settings.is_reachable = true;
  run_for(5s);
  EXPECT_EQ(path.count_segments(SegmentType::kKeepalive), 1);
}

TEST_F(DeliveryTest, BackpressureDelaysSending) {
  path.settings.has_capacity = false;
  controller.send_messages(2);
  pump.send_messages(2);
  run_for(5min);
  path.settings.has_capacity = true;
  run_for(2s);
  EXPECT_THAT(controller.acknowledged, SizeIs(2));
  EXPECT_THAT(pump.acknowledged, SizeIs(2));
}

TEST_F(DeliveryTest, ExhaustedCounterStartsANewSession) {
  run_for(66'000 * 1min);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1);
  pump.send_messages(1);
  run_for(1s);
  EXPECT_THAT(pump.acknowledged, SizeIs(1));
}

TEST_F(DeliveryTest, ControllerReportsAChangedKeySuspectAtOnce) {
  run_for(5s);
  for (const NodeId suspect : {NodeId{9}, kNoNode}) {
    path.settings.key_suspect = suspect;
    controller.send_messages(1);
    run_for(5s);
    EXPECT_EQ(
        parse_controller_row(pump.disk.pump_store.load_controllers().at(0)).report.key_suspect,
        suspect);
  }
}

TEST_F(DeliveryTest, PumpReportsBatteryAndLastContact) {
  EXPECT_EQ(pump.transport->list_controllers().at(0).battery_percent, std::nullopt);
  controller.transport->set_battery_percent(73);
  controller.send_messages(1);
  const WallTime expected_time = environment.get_wall_time() + 50ms;
  run_for(5s);
  pump.restart_node();
  deliver_datagram(path.history.front());  // A replay is not a contact.
  const ControllerStatus status = pump.transport->list_controllers().at(0);
  EXPECT_EQ(status.id, kControllerId);
  EXPECT_EQ(status.battery_percent, 73);
  EXPECT_EQ(status.last_seen_at, expected_time);
}

}  // namespace
}  // namespace fieldmesh::test
