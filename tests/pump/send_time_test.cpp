#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

struct SendTimeTest : SessionTest {
  void send_readings(std::size_t count, Duration interval = 30'300ms) {
    while (count-- > 0) {
      expected_times.emplace_back(environment.get_wall_time());
      controller.send_messages(1);
      run_for(interval);
    }
  }

  /// Leaves the pump paused, 15 s after the request that follows a new boot's slow handshake.
  void delay_first_request(std::size_t reading_count) {
    path.settings.is_reachable = false;
    controller.restart_node();
    send_readings(reading_count);
    path.history.clear();
    path.settings = {.latency = 2s};
    const auto is_reply = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kHelloReply);
    };
    while (std::ranges::none_of(path.history, is_reply)) run_for(10ms);
    pump.is_paused = true;
    path.settings = {};
    run_for(17s);
  }

  /// Starts a boot with a backlog on a route whose estimate is 10 s. Every hello is lost so far.
  void start_on_long_route(std::size_t reading_count) {
    path.settings = {.route_cost = 100, .drop_filter = drop_upward};
    controller.restart_node();
    send_readings(reading_count);
    path.settings.drop_filter = nullptr;
    path.history.clear();
  }

  void run_until_sent(SegmentType type) {
    for (int step = 0; step < 30'000 && path.count_segments(type) == 0; ++step) run_for(10ms);
    ASSERT_GT(path.count_segments(type), 0U);
  }

  void expect_send_times() {
    path.settings = {};
    run_for(5min);
    const std::vector<InboxMessage> messages = pump.read_messages();
    ASSERT_EQ(messages.size(), expected_times.size());
    for (std::size_t index = 0; index < messages.size(); ++index) {
      const std::optional<WallTime> time = to_wall_time(messages[index].sent_at);
      ASSERT_EQ(time.has_value(), expected_times[index].has_value()) << "reading " << index;
      const auto error = time.value_or(WallTime{}) - expected_times[index].value_or(WallTime{});
      ASSERT_LE(std::abs(error / 1ms), 1000) << "reading " << index;
    }
  }

  std::vector<std::optional<WallTime>> expected_times;
};

TEST_F(SendTimeTest, SurvivesTenHourOutageAndRestartOfThePump) {
  send_readings(3);
  path.settings.is_reachable = false;
  send_readings(1200);
  pump.restart_node();
  expect_send_times();
}

TEST_F(SendTimeTest, SurvivesRestartOfTheController) {
  send_readings(3);
  path.settings.is_reachable = false;
  send_readings(20);
  controller.restart_node();
  send_readings(20);
  expect_send_times();
}

TEST_F(SendTimeTest, RefillRestoresTheTimesOfEarlierBoots) {
  for (int boot = 0; boot < 3; ++boot) {
    send_readings(25);
    controller.restart_node();
  }
  pump.restart_node(Disk{});
  expect_send_times();
}

TEST_F(SendTimeTest, IntervalsMayExceedThePeriodOfTheHeaderField) {
  for (const Duration interval : {4095s, 4096s, 4097s, 300'000s}) send_readings(2, interval);
  path.settings.is_reachable = false;
  for (const Duration interval : {4095s, 4096s, 300'000s}) send_readings(2, interval);
  expect_send_times();
}

TEST_F(SendTimeTest, IsUnknownForBootThatNeverReachedThePump) {
  path.settings.is_reachable = false;
  controller.restart_node();
  send_readings(2);
  expected_times = {std::nullopt, std::nullopt};
  controller.restart_node();
  send_readings(2);
  expect_send_times();
}

TEST_F(SendTimeTest, IgnoresQueueingAfterRestartOfThePump) {
  send_readings(3);
  pump.restart_node();
  path.settings.latency = 20s;
  send_readings(4);
  expect_send_times();
}

TEST_F(SendTimeTest, IgnoresADelayedRequestAfterASlowHandshake) {
  delay_first_request(10);
  pump.is_paused = false;
  expect_send_times();
}

TEST_F(SendTimeTest, IgnoresTheDelayOfTheLastRepeatedRequest) {
  for (Duration pause{}; pause < 10s; pause += 500ms) {
    delay_first_request(2);
    run_for(pause);
    pump.is_paused = false;
    expect_send_times();
  }
}

TEST_F(SendTimeTest, IsUnknownIfTheControllerRestartsDuringADelayedRequest) {
  delay_first_request(10);
  std::ranges::fill(expected_times, std::nullopt);
  path.settings.drop_filter = drop_downward;
  pump.is_paused = false;
  run_for(100ms);
  controller.restart_node();
  expect_send_times();
}

TEST_F(SendTimeTest, IgnoresADelayedRequestThatPrecedesTheBacklog) {
  delay_first_request(0);
  pump.is_paused = false;
  run_for(1s);
  path.settings.is_reachable = false;
  send_readings(2, 5s);
  expect_send_times();
}

TEST_F(SendTimeTest, ReadingsFollowTheRequestAtOnceOnALongRoute) {
  start_on_long_route(4);
  path.settings.latency = 4s;
  run_until_sent(SegmentType::kUpControl);
  run_for(5s);
  EXPECT_EQ(pump.read_messages().size(), 4U);
}

TEST_F(SendTimeTest, HelloDatesTheReadingsThatFollowADelayedRequestOnALongRoute) {
  start_on_long_route(10);
  run_until_sent(SegmentType::kHello);
  path.settings.latency = 5s;
  run_until_sent(SegmentType::kUpControl);
  pump.is_paused = true;
  run_for(1min);
  EXPECT_GT(path.count_segments(SegmentType::kUpApplication), 0U);
  pump.is_paused = false;
  expect_send_times();
}

TEST_F(SendTimeTest, IgnoresADelayedHelloAndADelayedRequestOnALongRoute) {
  for (const Duration pause : {15s, 35s, 120s}) {
    start_on_long_route(10);
    pump.is_paused = true;
    run_until_sent(SegmentType::kHello);
    run_for(pause);
    pump.is_paused = false;
    run_until_sent(SegmentType::kUpControl);
    pump.is_paused = true;
    run_for(1min);
    pump.is_paused = false;
    expect_send_times();
  }
}

TEST_F(SendTimeTest, ErrorBoundCoversTwoDelaysWithinTheRouteEstimate) {
  start_on_long_route(1);
  for (const SegmentType type : {SegmentType::kHello, SegmentType::kUpControl}) {
    run_until_sent(type);
    pump.is_paused = true;
    run_for(6s);
    pump.is_paused = false;
  }
  run_for(5min);
  const InboxMessage message = pump.read_messages().at(0);
  const auto error = to_wall_time(message.sent_at).value() - expected_times.at(0).value();
  EXPECT_GT(error, 5s) << "no node can tell these delays from the route's own latency";
  EXPECT_GE(message.sent_error, error);
  EXPECT_LE(message.sent_error, error + 2s);
}

TEST_F(SendTimeTest, RoundedUptimesDoNotMoveTheOriginBeyondTheErrorBound) {
  for (int step = 0; step < 10; ++step) {
    // The pump forgets the handshake's sample, and gets only uptimes with one fraction of a second.
    pump.restart_node();
    send_readings(10, 30s);
    path.settings.is_reachable = false;
    send_readings(11, 1100ms);
    path.settings.is_reachable = true;
    run_for(30s);
  }
  const std::vector<InboxMessage> messages = pump.read_messages();
  ASSERT_EQ(messages.size(), expected_times.size());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    const auto error = to_wall_time(messages[index].sent_at).value() - *expected_times[index];
    ASSERT_LE(std::abs(error / 1ms), messages[index].sent_error / 1ms) << "reading " << index;
  }
}

TEST_F(SendTimeTest, ErrorBoundIsSmallOnAFastRouteAndUnknownForAStoredOrigin) {
  send_readings(2);
  EXPECT_GE(pump.read_messages().at(1).sent_error, 1s);
  EXPECT_LE(pump.read_messages().at(1).sent_error, 1200ms);
  controller.restart_node();
  pump.restart_node(Disk{});
  run_for(1min);
  EXPECT_NE(pump.read_messages().at(1).sent_at, PumpTime{});
  EXPECT_EQ(pump.read_messages().at(1).sent_error, 0s);
}

TEST_F(SendTimeTest, RefillKeepsTheSendTimesOfBootsThatSentOnlyBeforeTheirSessions) {
  std::vector<WallTime> send_times;
  for (int boot_index = 0; boot_index < 16; ++boot_index) {
    controller.restart_node();
    send_times.push_back(environment.get_wall_time());
    send_readings(1);
  }
  controller.restart_node();
  pump.restart_node(Disk{});
  run_for(5min);
  const auto messages = pump.read_messages();
  ASSERT_EQ(messages.size(), send_times.size());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    const auto sent_at = to_wall_time(messages[index].sent_at);
    ASSERT_TRUE(sent_at) << index;
    EXPECT_LE(std::chrono::abs(*sent_at - send_times[index]), 1s);
  }
}

TEST_F(SendTimeTest, ReadingsThatWaitedInOneQueueDoNotMoveTheClockOrigin) {
  send_readings(1);
  pump.restart_node();
  path.settings.latency = 15s;
  const WallTime sent_at = environment.get_wall_time();
  controller.send_messages(8);
  run_for(1s);
  path.settings = {};
  path.settings.drop_filter = drop_upward;
  run_for(20s);
  const auto messages = pump.read_messages();
  ASSERT_EQ(messages.size(), 9U);
  EXPECT_LE(std::chrono::abs(to_wall_time(messages.back().sent_at).value() - sent_at), 1s);
}

TEST_F(SendTimeTest, ControllerAsksForTheOriginThatASlowHandshakeCouldNotGive) {
  path.settings.latency = 2s;
  controller.restart_node();
  run_for(20s);
  path.settings.latency = 50ms;
  path.history.clear();
  for (int count = 0; count < 10; ++count) {
    controller.send_messages(1);
    run_for(30s);
  }
  EXPECT_EQ(path.count_segments(SegmentType::kDownControl), 1U);
}

TEST_F(SendTimeTest, ReplyDatesTheAnsweredHelloOrElseTheFirst) {
  SessionInitiator initiator(environment.crypto, environment, controller.identity);
  std::vector<SessionHello> hellos;
  for (int second = 1; second <= 20; ++second)
    hellos.push_back(parse_session_hello(initiator.make_hello(Instant{1s * second})).value());
  const auto find_send_time = [&](const SessionHello& hello) {
    const auto response = SessionResponder().respond_to_hello(environment.crypto, environment,
                                                              pump.identity, hello, {});
    return initiator.open_reply(response.value().reply, pump.identity.get_id())
        .value()
        .hello_sent_at;
  };
  EXPECT_EQ(find_send_time(hellos[15]), Instant{16s});
  EXPECT_EQ(find_send_time(hellos[5]), Instant{1s}) << "a copy that the initiator has forgotten";
  hellos[15].token[0] ^= 1;
  EXPECT_EQ(find_send_time(hellos[15]), Instant{1s}) << "a token that a relay has changed";
}

TEST_F(SendTimeTest, FollowsCorrectionOfTheWallClock) {
  for (const auto step : {-1000h, 2000h}) {
    send_readings(2);
    environment.wall_origin += step;
    send_readings(2);
    environment.wall_origin += step;
    pump.restart_node();
    send_readings(2);
  }
  expect_send_times();
}

TEST_F(SendTimeTest, LateReplayAfterARestartIsNotTakenForAStep) {
  send_readings(2);
  path.settings.drop_filter = drop_upward;
  path.history.clear();
  send_readings(1);
  const Datagram withheld = path.history.front();
  ASSERT_TRUE(parse_up_header(withheld.bytes).value().is_fresh);
  run_for(20min);
  pump.restart_node();
  path.settings = {};
  deliver_datagram(withheld);
  expect_send_times();
}

TEST_F(SendTimeTest, LateReportAfterARestartIsNotTakenForAStep) {
  send_readings(2);
  path.settings.drop_filter = drop_upward;
  path.history.clear();
  const auto is_report = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kKeepalive) && datagram.bytes.size() > 40;
  };
  controller.transport->set_battery_percent(50);
  run_for(5min);
  const auto report = std::ranges::find_if(path.history, is_report);
  ASSERT_NE(report, path.history.end());
  const Datagram withheld = *report;
  send_readings(2, 10min);
  pump.restart_node();
  path.settings.drop_filter = is_report;
  deliver_datagram(withheld);
  run_for(2min);
  expect_send_times();
}

TEST_F(SendTimeTest, LatePageAfterARestartIsNotTakenForAStep) {
  send_readings(2);
  pump.restart_node();
  path.history.clear();
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_upward(datagram) && !datagram.has_type(SegmentType::kHello);
  };
  send_readings(1, 10ms);
  const Segment reject = encode_reject(make_reject(path.history.back().bytes));
  deliver_datagram({kPumpId, kControllerId, false, reject});
  run_until_sent(SegmentType::kUpControl);
  const Datagram page = *std::ranges::find_if(path.history, [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl);
  });
  path.settings.drop_filter = drop_upward;
  run_for(20min);
  deliver_datagram(page);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl);
  };
  run_for(1min);
  expect_send_times();
}

TEST_F(SendTimeTest, ReadingThatWaitsForAnEarlierOneIsNotTakenForAStep) {
  send_readings(2);
  pump.restart_node();
  path.settings.drop_filter = drop_upward;
  send_readings(1, 10ms);
  path.history.clear();
  send_readings(1, 10ms);
  deliver_datagram(path.history.front());
  run_for(20min);
  path.settings.drop_filter = [this](const Datagram& datagram) {
    const auto header = parse_up_header(datagram.bytes);
    return header && header->sequence_bits == 3 && pump.read_messages().size() < 3;
  };
  run_for(2min);
  expect_send_times();
}

TEST_F(SendTimeTest, FollowsAStepAlthoughTheRejectIsLost) {
  send_readings(2);
  environment.wall_origin += 1h;
  pump.restart_node();
  path.settings.drop_filter = drop_downward;
  send_readings(1);
  expect_send_times();
}

TEST_F(SendTimeTest, FollowsAStepAlthoughAHelloIsReplayed) {
  send_readings(2);
  path.history.clear();
  controller.restart_node();
  send_readings(2);
  const Datagram hello = path.history.front();
  ASSERT_TRUE(hello.has_type(SegmentType::kHello));
  environment.wall_origin += 1h;
  pump.restart_node();
  deliver_datagram(hello);
  send_readings(2);
  expect_send_times();
}

TEST_F(SendTimeTest, FollowsASmallStepAtOnceWhileThePumpRuns) {
  send_readings(1);
  environment.wall_origin += 5min;
  send_readings(2);
  expect_send_times();
}

TEST_F(SendTimeTest, ErrorBoundCoversAStepWhileThePumpWasOff) {
  for (const WallTime::duration step : {300s, -300s, 20s, 86'400s}) {
    send_readings(10);
    environment.wall_origin += step;
    pump.restart_node();
    path.settings.is_reachable = false;
    send_readings(2);
    path.settings = {};
  }
  send_readings(12);
  const std::vector<InboxMessage> messages = pump.read_messages();
  ASSERT_EQ(messages.size(), expected_times.size());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    if (messages[index].sent_error == 0s) continue;
    const auto error =
        to_wall_time(messages[index].sent_at).value() - expected_times[index].value();
    EXPECT_LE(std::chrono::abs(error), messages[index].sent_error) << "reading " << index;
  }
  EXPECT_GT(messages.back().sent_error, 0s);
  EXPECT_LE(messages.back().sent_error, 2s);
}

TEST_F(SendTimeTest, RefillDatesTheReadingsAfterAnEvictedAnchor) {
  send_readings(30);
  controller.restart_node();
  while (controller.transport->get_store().get_outbox_range().oldest == SequenceNumber{})
    send_readings(1, 1s);
  run_for(1min);
  pump.restart_node(Disk{});
  run_for(10min);
  const InboxMessage oldest = pump.read_messages().at(0);
  const std::size_t index = to_underlying(oldest.id.sequence);
  ASSERT_LT(index, 30U);
  ASSERT_NE(oldest.sent_at, PumpTime{});
  EXPECT_LE(std::chrono::abs(*to_wall_time(oldest.sent_at) - expected_times[index].value()), 1s);
}

TEST_F(SendTimeTest, IsUnknownIfTheWallClockWasFirstSetDuringTheOutage) {
  environment.wall_origin = WallTime{1h};
  send_readings(1);
  path.settings.is_reachable = false;
  send_readings(1);
  expected_times.back().reset();
  environment.wall_origin = WallTime{500'000h};
  pump.restart_node();
  expect_send_times();
}

TEST_F(SendTimeTest, ControllerLearnsTheCorrectedClockForLaterRefills) {
  environment.wall_origin += 1000h;
  run_for(3h);
  send_readings(3);
  controller.restart_node();
  pump.restart_node(Disk{});
  expect_send_times();
}

/// Each pair has the seconds between two readings, and the indices of the corrupt ones.
struct CorruptOutboxTest : testing::TestWithParam<std::pair<int, std::vector<int>>>,
                           HolderTestbed {};

TEST_P(CorruptOutboxTest, SendTimeIsRightOrUnknown) {
  const auto& [interval_s, corrupt_indices] = GetParam();
  run_for(5h);
  std::vector<WallTime> send_times;
  for (int index = 0; index < 8; ++index) {
    if (index == 6) run_for(kSendTimePeriod);  // The last two are in a new stream.
    send_times.push_back(environment.get_wall_time());
    controller.send_messages(1);
    run_for(1s * interval_s);
  }
  const auto positions = list_records(kOutboxRegion, RecordType::kOutboxMessage);
  for (const int index : corrupt_indices) corrupt_record_at(kOutboxRegion, positions.at(index));
  replace_disk(pump);
  run_for(10min);
  const std::vector<InboxMessage> messages = pump.read_messages();
  ASSERT_EQ(messages.size(), send_times.size() - corrupt_indices.size());
  for (const InboxMessage& message : messages) {
    const std::size_t index = to_underlying(message.id.sequence);
    const WallTime time = to_wall_time(message.sent_at).value_or(send_times.at(index));
    EXPECT_LE(std::abs((time - send_times[index]) / 1ms), 1000) << "reading " << index;
  }
  EXPECT_NE(messages.back().sent_at, PumpTime{});
}

INSTANTIATE_TEST_SUITE_P(Records, CorruptOutboxTest,
                         testing::Values(std::pair(30, std::vector{0}),
                                         std::pair(3000, std::vector{2})));

}  // namespace
}  // namespace fieldmesh::test
