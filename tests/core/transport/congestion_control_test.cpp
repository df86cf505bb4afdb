// The send window, the pump's demand meter, and the priorities of segments.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

class SendWindowTest : public SessionTest {
 protected:
  /// Sends a full window, acknowledges it after `round_trip`, and returns its size.
  std::size_t exchange_window(Duration round_trip) {
    while (window.has_room()) window.record_send();
    const std::size_t size = window.get_in_flight_count();
    environment.now += round_trip;
    window.record_round_trip(round_trip);
    window.record_progress(size);
    return size;
  }
  std::size_t measure_converged_size(Duration round_trip) {
    for (int count = 0; count < 8; ++count) exchange_window(round_trip);
    return exchange_window(round_trip);
  }
  /// Returns the delay of a message that is offered `interval` after the previous one.
  Duration offer_message(Duration interval) {
    environment.now += interval;
    window.record_offer(/*has_unsent_message=*/false);
    return window.get_send_time() - controller.get_time();
  }

  const TransportContext context = controller.make_context();
  SendWindow window{context};
};

TEST_F(SendWindowTest, ShrinksWithQueueingAndGrowsWithout) {
  EXPECT_EQ(measure_converged_size(6s), kMinWindowSize);
  exchange_window(1s);
  EXPECT_EQ(exchange_window(1s), kInitialWindowSize);
  EXPECT_EQ(measure_converged_size(1s), kMaxWindowSize);
}

TEST_F(SendWindowTest, LongRouteIsNotQueueing) {
  path.settings.route_cost = 200;
  EXPECT_EQ(measure_converged_size(20s), kMaxWindowSize);
}

TEST_F(SendWindowTest, QueueingDoesNotSlowTheClientsOwnRate) {
  measure_converged_size(6s);
  for (std::size_t count = 0; count < kMaxWindowSize; ++count) {
    offer_message(1s);
    ASSERT_TRUE(window.has_room());
    window.record_send();
  }
  offer_message(1s);
  EXPECT_FALSE(window.has_room());
}

TEST_F(SendWindowTest, OvertakingInQueuesProvesALossOnlyAroundAPathChange) {
  measure_converged_size(10s);
  window.record_send();
  environment.now += 20s;
  EXPECT_FALSE(window.is_loss_proven(1s));
  EXPECT_FALSE(window.is_loss_probable());
  window.handle_path_change({});
  EXPECT_TRUE(window.is_loss_proven(15s));
  EXPECT_FALSE(window.is_loss_proven(20s));
  EXPECT_TRUE(window.is_loss_probable());
}

TEST_F(SendWindowTest, FirstTimeoutAllowsForAPathSearch) {
  window.record_send();
  EXPECT_GE(window.get_deadline(), controller.get_time() + 3s);
}

TEST_F(SendWindowTest, TimeoutAllowsForAReceiptOnALongRouteOnlyInLowPower) {
  path.settings.route_cost = 70;
  path.settings.receipt_delay = 4s;
  const auto measure_timeout = [this] {
    window.clear_in_flight();
    window.record_round_trip(1s);
    window.record_send();
    return window.get_deadline() - controller.get_time();
  };
  EXPECT_GE(measure_timeout(), 18s);
  path.settings.route_cost = 200;
  EXPECT_LE(measure_timeout(), 25s);
  path.settings.is_low_power = false;
  EXPECT_LT(measure_timeout(), 10s);
}

TEST_F(SendWindowTest, RoundTripAboveTheBackoffLimitCausesNoRetries) {
  const auto count_retries = [this](Duration latency) {
    path.settings = {.route_cost = 45, .latency = latency, .receipt_delay = 4s};
    for (int count = 0; count < 12; ++count) {
      if (count == 4) path.history.clear();
      controller.send_messages(1);
      run_for(40s);
    }
    return path.count_segments(SegmentType::kProbe) +
           path.count_segments(SegmentType::kUpApplication) - 8;
  };
  EXPECT_EQ(count_retries(7s), 0U);
  EXPECT_EQ(count_retries(15s), 0U);
}

TEST_F(SendWindowTest, NewReadingsArriveWhileAllAnswersAreLost) {
  path.settings.drop_filter = drop_downward;
  for (MessageNumber count = 1; count <= 20; ++count) {
    controller.send_messages(1);
    run_for(100ms);
    ASSERT_EQ(pump.read_numbers(), make_numbers(0, count));
    run_for(9s);
  }
}

TEST_F(SendWindowTest, ReceiptOfALaterReadingRepairsALossWhileRetriesAreDiscarded) {
  path.settings.is_congested = true;
  path.settings.drop_filter = drop_upward;
  controller.send_messages(1);
  run_for(5s);
  path.settings.drop_filter = nullptr;
  controller.send_messages(1);
  run_for(1500ms);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 2));
}

TEST_F(SendWindowTest, OverloadedPumpGetsOneBurstPerInterval) {
  window.set_feedback({.is_overloaded = true, .interval = 20s});
  int sent_count = 0;
  for (; window.has_room() && window.get_send_time() <= controller.get_time(); ++sent_count)
    window.record_send();
  EXPECT_EQ(sent_count, DemandFeedback::kPacedMessageCount);
  EXPECT_GT(window.get_send_time(), controller.get_time() + 10s);
}

TEST_F(SendWindowTest, SpreadHasAFixedPhaseAndEndsBeforeTheNextReading) {
  EXPECT_EQ(offer_message(30s), 0s);
  window.set_feedback({.interval = 20s});
  const Duration delay = offer_message(30s);
  EXPECT_GT(delay, 0s);
  EXPECT_LE(delay, 20s);
  EXPECT_EQ(offer_message(30s), delay);
  EXPECT_LT(offer_message(100ms), 100ms);
}

TEST_F(SendWindowTest, ReplayedCommandsDoNotLengthenTheTimeout) {
  pump.send_messages(1);
  run_for(20s);
  const Datagram command = *std::ranges::find_if(path.history, [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kDownApplication);
  });
  for (int count = 0; count < 4; ++count) {
    deliver_datagram(command);
    run_for(1s);
  }
  path.settings.drop_filter = drop_all;
  pump.send_messages(1);
  run_for(100ms);
  path.settings.drop_filter = nullptr;
  run_for(2s);
  EXPECT_THAT(pump.acknowledged, testing::SizeIs(2));
}

class DemandMeterTest : public testing::Test {
 protected:
  struct Workload {
    std::uint32_t sender_count = 0;
    int interval_s = 0;
    bool is_synchronized = false;
    Duration age{};
    bool is_guest = false;
  };

  DemandMeterTest() { network.other_pump_ids.push_back(NodeId{9000}); }

  DemandFeedback measure_workload(const Workload& workload) {
    for (int step = 0; step < 240; ++step, environment.now += 1s) {
      const auto now = std::chrono::floor<std::chrono::seconds>(environment.now.time_since_epoch());
      for (std::uint32_t id = 1; id <= workload.sender_count; ++id) {
        if ((step + (workload.is_synchronized ? 0 : id)) % workload.interval_s == 0)
          meter.record_reading(NodeId{id}, now, workload.age, workload.is_guest);
      }
    }
    if (is_pacing_requested) meter.record_pacing_request();
    return meter.get_feedback();
  }

  bool is_pacing_requested = true;
  TestEnvironment environment{1};
  FakeNetwork network{environment.path, kPumpId};
  DemandMeter meter{environment, network};
};

TEST_F(DemandMeterTest, SpreadsOnlyLargeSynchronizedBurstsOnBatteries) {
  EXPECT_EQ(measure_workload({100, 30, true}).interval, 0s);
  EXPECT_EQ(measure_workload({3333, 30, true}).interval, 20s);
  EXPECT_EQ(measure_workload({3333, 15, false}).interval, 0s);
  environment.path.settings.is_low_power = false;
  EXPECT_EQ(measure_workload({3333, 30, true}).interval, 0s);
}

TEST_F(DemandMeterTest, PacesOnlyLateExcessDemandOnRequest) {
  EXPECT_FALSE(measure_workload({300, 1, false, 1s}).is_overloaded);
  EXPECT_TRUE(measure_workload({300, 1, false, 1min}).is_overloaded);
  is_pacing_requested = false;
  EXPECT_FALSE(measure_workload({300, 1, false, 1min}).is_overloaded);
  EXPECT_THAT(environment.path.history, testing::IsEmpty());
}

TEST_F(DemandMeterTest, LightPumpRequestsPacingFromNearPumpsWhileItIsLate) {
  measure_workload({10, 1, false, 1s});
  EXPECT_THAT(environment.path.history, testing::IsEmpty());
  measure_workload({10, 1, false, 1min});
  EXPECT_EQ(environment.path.count_segments(SegmentType::kPacingRequest), 1U);
  environment.path.settings.route_cost = 40;
  measure_workload({10, 1, false, 1min});
  EXPECT_THAT(environment.path.history, testing::SizeIs(1));
}

TEST_F(DemandMeterTest, PacingRequestIsExpeditedAndWaitsForRoomInTheQueue) {
  environment.path.settings.has_capacity = false;
  measure_workload({10, 1, false, 1min});
  environment.path.settings.has_capacity = true;
  environment.now += 1s;
  meter.get_feedback();
  ASSERT_THAT(environment.path.history, testing::SizeIs(1));
  EXPECT_EQ(environment.path.history[0].priority, SegmentPriority::kExpedited);
}

TEST_F(DemandMeterTest, PacingGrowsWhileRequestsContinueAndEndsWithoutThem) {
  const auto first_interval = measure_workload({300, 1, false, 1min}).interval;
  environment.now += 5s;
  meter.record_pacing_request();
  EXPECT_GT(meter.get_feedback().interval, first_interval + 3s);
  is_pacing_requested = false;
  EXPECT_FALSE(measure_workload({300, 1, false, 1min}).is_overloaded);
}

TEST_F(DemandMeterTest, SilentSendersAreNoLongerLate) {
  measure_workload({10, 1, false, 1min});
  EXPECT_TRUE(meter.is_delayed());
  environment.now += 1min;
  meter.get_feedback();
  EXPECT_FALSE(meter.is_delayed());
}

TEST_F(DemandMeterTest, GuestsYieldToLateControllersOfThePumpAndAreNotItsDemand) {
  is_pacing_requested = false;
  measure_workload({.sender_count = 300, .interval_s = 1, .age = 1min, .is_guest = true});
  EXPECT_FALSE(meter.get_feedback(/*is_guest=*/true).is_overloaded);
  meter.record_reading(NodeId{1000}, 0s, 1min);
  environment.now += 1s;
  EXPECT_TRUE(meter.get_feedback(/*is_guest=*/true).is_overloaded);
  EXPECT_FALSE(meter.get_feedback().is_overloaded);
  EXPECT_EQ(environment.path.count_segments(SegmentType::kPacingRequest), 1U);
}

TEST_F(DemandMeterTest, ManyGuestsGetAnIntervalWhileAFewOwnReadingsAreLate) {
  is_pacing_requested = false;
  measure_workload({.sender_count = 1000, .interval_s = 30, .age = 1min, .is_guest = true});
  const auto measure_interval = [this](std::uint32_t late_count) {
    for (std::uint32_t index = 0; index < 100; ++index)
      meter.record_reading(NodeId{2000 + index}, 0s, index < late_count ? 5s : 1s);
    environment.now += 15s;
    EXPECT_FALSE(meter.get_feedback(/*is_guest=*/true).is_overloaded);
    return meter.get_feedback(/*is_guest=*/true).interval;
  };
  EXPECT_EQ(measure_interval(3), 0s);
  EXPECT_EQ(measure_interval(4), 32s);
  EXPECT_EQ(measure_interval(0), 16s);
}

TEST_F(DemandMeterTest, SynchronizedGuestsAreSpreadApartFromThePumpsOwnControllers) {
  EXPECT_EQ(measure_workload(
                {.sender_count = 3000, .interval_s = 30, .is_synchronized = true, .is_guest = true})
                .interval,
            0s);
  EXPECT_EQ(meter.get_feedback(/*is_guest=*/true).interval, 18s);
}

TEST_F(DemandMeterTest, SpreadOfThePumpsOwnReadingsDoesNotSlowItsGuests) {
  is_pacing_requested = false;
  ASSERT_EQ(measure_workload(
                {.sender_count = 3000, .interval_s = 30, .is_synchronized = true, .age = 15s})
                .interval,
            18s);
  for (std::uint32_t id = 5000; id < 6000; ++id)
    meter.record_reading(NodeId{id}, 0s, 1min, /*is_guest=*/true);
  environment.now += 1s;
  EXPECT_EQ(meter.get_feedback(/*is_guest=*/true).interval, 0s);
}

TEST_F(DemandMeterTest, BacklogAndSilentControllersAreNotDemand) {
  EXPECT_FALSE(measure_workload({3333, 30, false, 10min}).is_overloaded);
  EXPECT_FALSE(measure_workload({3, 1, false, 10min}).is_overloaded);
}

using SegmentPriorityTest = SessionTest;

TEST_F(SegmentPriorityTest, CommandOfAPumpWithAnEmptyDiskBypassesTheBacklog) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_upward(datagram) && datagram.priority != SegmentPriority::kExpedited;
  };
  controller.send_messages(20);
  run_for(1s);
  pump.restart_node(Disk{});
  pump.send_messages(1);
  run_for(3s);
  EXPECT_THAT(pump.acknowledged, testing::SizeIs(1));
  EXPECT_THAT(pump.read_numbers(), testing::IsEmpty());
}

TEST_F(SegmentPriorityTest, ReplyThatACommandWaitsForGoesFirst) {
  const TransportContext context = pump.make_context();
  ReplyQueue replies(context);
  replies.push_segment(NodeId{7}, encode_reject({}));
  replies.push_segment(kControllerId, encode_reject({}), /*is_expedited=*/true);
  replies.send_replies();
  EXPECT_EQ(path.history.at(0).destination, kControllerId);
  EXPECT_EQ(path.history.at(0).priority, SegmentPriority::kExpedited);
}

TEST_F(SegmentPriorityTest, DistantHandshakeYieldsUntilNearerOnesCanHaveFinished) {
  path.settings.route_cost = 20;
  path.settings.drop_filter = drop_all;
  controller.restart_node();
  run_for(90s);
  const auto first_normal =
      std::ranges::find(path.history, SegmentPriority::kNormal, &Datagram::priority);
  ASSERT_NE(first_normal, path.history.end());
  EXPECT_GE(first_normal - path.history.begin(), 4);  // Hellos are about 10 s apart.
}

TEST_F(SegmentPriorityTest, UndiscardableRetriesBackOff) {
  path.settings.is_congested = true;
  path.settings.drop_filter = drop_all;
  controller.send_messages(1);
  run_for(10min);
  EXPECT_THAT(path.history, testing::SizeIs(6));
}

TEST_F(SendWindowTest, StateChangeShortensTheTimeoutOfASlowPath) {
  measure_converged_size(30s);
  window.record_send();
  window.handle_path_change(kRotationRecoveryTime);
  EXPECT_LT(window.get_deadline(), controller.get_time() + 4s);
}

TEST_F(SendWindowTest, MessageFromBeforeAStateChangeKeepsTheShortTimeout) {
  path.settings.route_cost = 50;
  measure_converged_size(10s);
  window.record_send();
  window.handle_path_change(kRotationRecoveryTime);
  environment.now += 6s;
  window.record_timeout(kPumpId);
  EXPECT_LT(window.get_deadline(), controller.get_time() + 6s);
}

class LongOutageTest : public SessionTest {
 protected:
  LongOutageTest() {
    path.settings.is_reachable = false;
    controller.send_messages(20);
    run_for(10min);
    pump.restart_node(Disk{});
    path.settings.is_reachable = true;
  }
};

TEST_F(LongOutageTest, PumpWithAnEmptyDiskRejectsNoReading) {
  run_for(10s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 20));
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 20U);
}

TEST_F(LongOutageTest, SolicitationStartsTheHandshakeWithoutAReject) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kReject);
  };
  pump.send_messages(1);
  run_for(1s);
  EXPECT_THAT(pump.acknowledged, testing::SizeIs(1));
}

TEST_F(SegmentPriorityTest, ForgedSolicitationEndsNoSession) {
  controller.transport->handle_segment(kPumpId,
                                       Bytes<1>{to_underlying(SegmentType::kSolicitation)});
  run_for(30s);
  EXPECT_THAT(path.history, testing::SizeIs(1));
}

TEST_F(SegmentPriorityTest, HandshakeYieldsToCongestionUntilAMessageWaits) {
  path.settings.is_congested = true;
  controller.restart_node();
  run_for(5s);
  EXPECT_THAT(path.history, testing::IsEmpty());
  controller.send_messages(1);
  run_for(3s);
  EXPECT_THAT(pump.read_numbers(), testing::SizeIs(1));
}

TEST_F(SegmentPriorityTest, LostHelloOfALongRouteGetsThreePromptRetriesPerState) {
  path.settings.route_cost = 100;
  path.settings.frame_time = 8ms;
  path.settings.is_congested = true;
  path.settings.drop_filter = drop_upward;
  controller.restart_node();
  controller.send_messages(1);
  run_for(100s);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1U + 3U);
  revoke_node(NodeId{999});
  run_for(100s);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1U + 2 * 3U);
}

TEST_F(SegmentPriorityTest, LateConfirmationOfASessionDoesNotDelayARetry) {
  pump.restart_node();
  path.settings.is_congested = true;
  controller.restart_node();
  run_for(5s);
  path.settings.is_congested = false;
  run_for(40s);
  controller.send_messages(1);
  run_for(5s);
  path.settings.loss_probability = 1;
  pump.send_messages(1);
  run_for(1s);
  path.settings.loss_probability = 0;
  run_for(5s);
  EXPECT_THAT(pump.acknowledged, testing::SizeIs(1));
}

TEST_F(SegmentPriorityTest, IdleSessionAfterCongestionIsConfirmedAtOnce) {
  path.settings.is_congested = true;
  controller.restart_node();
  run_for(5s);
  path.settings.is_congested = false;
  run_for(10s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  EXPECT_EQ(path.count_segments(SegmentType::kUpControl), 1U);
}

TEST_F(SegmentPriorityTest, BootWithAWaitingReadingTakesNoControlSegmentFromThePump) {
  controller.restart_node();
  controller.transport->set_battery_percent(80);
  controller.send_messages(1);
  run_for(3min);
  EXPECT_THAT(pump.read_numbers(), testing::SizeIs(1));
  EXPECT_EQ(path.count_segments(SegmentType::kDownControl), 0U);
}

}  // namespace
}  // namespace fieldmesh::test
