#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

TEST_F(ValveTest, CloseThatThePumpCouldNotStoreEndsTheReportedOpening) {
  open_valve(1h);
  run_for(5s);
  pump.disk.pump_store.set_disk_full(true);
  EXPECT_FALSE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
  run_for(5s);
  pump.disk.pump_store.set_disk_full(false);
  run_for(30s);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveTest, ControllerWithAnEmptyDiskEndsTheReportedOpening) {
  open_valve(1h);
  run_for(5s);
  controller.restart_node(Disk{});
  run_for(30s);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
  open_valve(1h);
  run_for(5s);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveTest, CommandIsQueuedThenApplied) {
  for (const bool is_open : {true, false}) {
    const MessageId id = is_open ? open_valve(10min) : close_valve();
    EXPECT_EQ(get_status(id).state, ValveCommandState::kQueued);
    // An open takes two round trips and a close one, and then a commit.
    run_for((is_open ? 4 : 2) * path.settings.latency + 2 * kGroupCommitDelay);
    EXPECT_EQ(controller.is_valve_open, is_open);
    EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
    EXPECT_EQ(get_position(), is_open ? ValvePosition::kOpen : ValvePosition::kClosed);
  }
}

TEST_F(ValveTest, ReportThatOvertakesTheStatusLeavesThePositionKnown) {
  MessageId id;
  const Datagram open = hold_open(id);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kValveStatus);
  };
  deliver_datagram(open);
  run_for(500ms);
  ASSERT_EQ(pump.read_messages(MessageKind::kValve).size(), 1);
  EXPECT_EQ(get_position(), ValvePosition::kOpening);
  path.settings.drop_filter = nullptr;
  run_for(3s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveTest, ValveClosesItselfDuringAPartition) {
  const MessageId id = open_valve(100s);
  run_for(1s);
  path.settings.is_reachable = false;
  run_for(99s + 3 * path.settings.latency - 1ms);
  EXPECT_TRUE(controller.is_valve_open);
  run_for(1ms);
  EXPECT_FALSE(controller.is_valve_open);
  path.settings.is_reachable = true;
  run_for(10s);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kElapsed);
}

TEST_F(ValveTest, RestartLeavesTheValveClosedAndIsReported) {
  const MessageId id = run_unconfirmed_open();
  controller.restart_node();
  path.settings.drop_filter = nullptr;
  run_for(30s);
  EXPECT_EQ(controller.valve_open_count, 1);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kInterrupted);
}

TEST_F(ValveTest, UnsentOpenExpiresWithoutItsController) {
  path.settings.drop_filter = drop_all;
  const MessageId id = open_valve(1h, 30s);
  run_for(29s);
  EXPECT_EQ(get_position(), ValvePosition::kOpening);
  run_for(2s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kExpired);
  EXPECT_EQ(pump.transport->get_queued_count(), 0);
}

TEST_F(ValveTest, OpenThatARelayHoldsRunsOnlyBeforeItsExpiry) {
  for (const Duration delay : {1'800ms, 1'901ms}) {
    MessageId id;
    const Datagram open = hold_open(id, 2s);  // The query has taken 100 ms.
    run_for(delay);
    deliver_datagram(open);
    EXPECT_EQ(controller.is_valve_open, delay < 1900ms);
    path.settings.drop_filter = nullptr;
    run_for(10s);
    EXPECT_EQ(get_status(id).state,
              delay < 1900ms ? ValveCommandState::kApplied : ValveCommandState::kExpired);
    close_valve();
    run_for(1s);
  }
}

TEST_F(ValveTest, TransmissionOfAnOpenIsValidForAtMost30Seconds) {
  for (const auto& [latency, delay] : {std::pair<Duration, Duration>{50ms, 2500ms}, {1min, 30s}}) {
    path.settings = {.latency = latency};
    for (int count = 0; count < 3; ++count) {
      close_valve();
      run_for(10min);
    }
    MessageId id;
    const Datagram open = hold_open(id);
    pump.restart_node();
    run_for(delay);
    deliver_datagram(open);
    EXPECT_EQ(controller.valve_open_count, 0);
  }
}

TEST_F(ValveTest, OpenRunsOnAPathThatHasBecomeSlow) {
  path.settings.latency = 8s;
  const MessageId id = open_valve(1h, 5min);
  run_for(2min);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(ValveTest, OpenWhoseWriteStallsRunsOnlyBeforeItsExpiry) {
  for (const auto expiry : {2s, 60s}) {
    controller.stall_next_write(20s);
    const MessageId id = open_valve(1h, expiry, std::to_string(expiry.count()));
    run_for(1min);
    EXPECT_EQ(get_status(id).state,
              expiry == 2s ? ValveCommandState::kExpired : ValveCommandState::kApplied);
    EXPECT_EQ(controller.is_valve_open, expiry != 2s);
  }
}

TEST_F(ValveTest, UnreadMessagesAndAFullMessageQueueStopNoOpen) {
  controller.reads_inbox = false;
  for (int round = 0; round < 2; ++round) {
    while (pump.send_message()) {
    }
    run_for(2min);
  }
  const MessageId id = open_valve(1h, 60s, "a");
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(ValveTest, LongQueueOfClosesTakesFewRoundTripsAndDelaysNoOpen) {
  open_valve(1h);
  run_for(1s);
  path.settings.drop_filter = drop_all;
  std::vector<MessageId> close_ids(720);
  std::ranges::generate(close_ids, [this] { return close_valve(); });
  const MessageId open_id = open_valve(1h, 5min);
  run_for(1s);
  path.history.clear();
  path.settings.drop_filter = {};
  run_for(1min);
  EXPECT_LE(std::ranges::count_if(path.history, is_valve_command), 4);
  for (const MessageId id : close_ids) ASSERT_EQ(get_status(id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kApplied);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveTest, CancelRemovesUnsentCommandsAndClosesAfterASentOpen) {
  const MessageId close_id = close_valve();
  const MessageId open_id = open_valve(1h);
  ASSERT_TRUE(cancel_commands());
  EXPECT_EQ(pump.transport->get_queued_count(), 0);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kCancelled);

  run_unconfirmed_open();
  ASSERT_TRUE(cancel_commands());
  path.settings.drop_filter = drop_upward;
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, CancelWithAnIdWithdrawsOnlyThatCommand) {
  MessageId sent_id;
  hold_open(sent_id);
  const MessageId unsent_id = open_valve(1h);
  const MessageId last_id = open_valve(1h);
  for (const MessageId id : {sent_id, unsent_id, MessageId{}}) ASSERT_TRUE(cancel_commands(id));
  path.settings.drop_filter = nullptr;
  run_for(10s);
  EXPECT_EQ(get_status(sent_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(unsent_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(last_id).state, ValveCommandState::kApplied);
  EXPECT_TRUE(controller.is_valve_open);

  ASSERT_TRUE(cancel_commands(run_unconfirmed_open()));
  path.settings.drop_filter = nullptr;
  run_for(10s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, OutcomeOfASentOpenIsUnknownAfterARevocation) {
  const MessageId id = run_unconfirmed_open();
  revoke_node(kControllerId);
  run_for(1s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kUnknown);
  EXPECT_EQ(pump.transport->get_valve_state(kControllerId).position, ValvePosition::kUnknown);
}

TEST_F(ValveTest, PowerLossAtEveryWriteOpensOnceAndNeverReportsNoEffect) {
  for (std::uint64_t operation_count = 0; operation_count < 40; ++operation_count) {
    SCOPED_TRACE(operation_count);
    controller.valve_open_count = 0;
    controller.disk.flash.schedule_power_loss(operation_count);
    const MessageId id = open_valve(10s);
    run_for(1min);
    EXPECT_EQ(controller.valve_open_count, 1);
    EXPECT_EQ(get_position(), ValvePosition::kClosed);
    EXPECT_THAT(
        get_status(id).outcome,
        testing::AnyOf(ValveOutcome::kElapsed, ValveOutcome::kInterrupted, ValveOutcome::kUnknown));
  }
}

TEST_F(ValveTest, CommandsOfVersion2GetAnOutcome) {
  const auto make_command = [this](std::uint32_t sequence, ValveAction action, MessageState state) {
    const bool is_open = action == ValveAction::kOpen;
    Command command{.destination = kControllerId,
                    .id = {StreamId{7}, SequenceNumber{sequence}},
                    .kind = MessageKind::kValve,
                    .created_at = environment.get_wall_time(),
                    .state = state};
    Writer(command.payload)
        .write_u8(2)
        .write_u8(is_open)
        .write_u32(is_open ? 60 : 0)
        .write_u32(60)
        .write_u64(0);
    return command;
  };
  const std::vector commands{make_command(0, ValveAction::kOpen, MessageState::kAcknowledged),
                             make_command(1, ValveAction::kClose, MessageState::kQueued),
                             make_command(2, ValveAction::kOpen, MessageState::kQueued)};
  ASSERT_TRUE(pump.disk.pump_store.commit_batch({.commands = commands}));
  pump.restart_node();
  run_for(1min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(commands[0].id).state, ValveCommandState::kUnknown);
  EXPECT_EQ(get_status(commands[1].id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_status(commands[2].id).state, ValveCommandState::kUnknown);
}

TEST(ValveSegmentTest, OpenWithADurationOutOfRangeIsMalformed) {
  for (const auto duration : {0s, 1s, kMaxValveDuration, kMaxValveDuration + 1s}) {
    const ValveRequest request{.type = ValveRequest::Type::kOpen, .duration = duration};
    EXPECT_EQ(parse_valve_request(encode_valve_request(request)) == request,
              duration == 1s || duration == kMaxValveDuration);
  }
}

TEST_F(ValveTest, LaterOpenReplacesTheDurationAndADuplicateDoesNot) {
  open_valve(1h);
  open_valve(20s);
  run_for(15s);
  for (const Datagram& datagram : path.history) deliver_datagram(datagram);
  run_for(6s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, DelayedClockSampleCannotExtendTheExpiry) {
  pump.restart_node();
  path.settings.latency = 11s;  // The request, the status and the command take 33 s.
  const MessageId id = open_valve(1h, 30s);
  run_for(3min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kExpired);
}

TEST_F(ValveTest, WallClockStepsExtendNoOpenAndDropNoClose) {
  for (const std::chrono::hours step : {-500'000h, 500'000h, 87'600h, -87'600h}) {
    path.settings.is_reachable = false;
    const MessageId close_id = close_valve();
    const MessageId expired_id = open_valve(1h, 30s);
    const MessageId valid_id = open_valve(1h, 3min);
    environment.wall_origin += step;
    run_for(2min);
    path.settings.is_reachable = true;
    run_for(20s);
    EXPECT_EQ(get_status(close_id).state, ValveCommandState::kApplied);
    EXPECT_EQ(get_status(expired_id).state, ValveCommandState::kExpired);
    EXPECT_EQ(get_status(valid_id).state,
              step > 0h ? ValveCommandState::kExpired : ValveCommandState::kApplied);
  }
}

TEST_F(ValveTest, StreamIdsGrowWhenThePumpBootsIn1970) {
  const MessageId open_id = open_valve(1h);
  run_for(1s);
  environment.wall_origin = {};
  pump.restart_node();
  EXPECT_GT(close_valve(), open_id);
}

TEST_F(ValveTest, OpenInARestoredBackupDoesNotRun) {
  path.settings.is_reachable = false;
  const MessageId id = open_valve(1h, 1h);
  const Disk backup = pump.disk;
  close_valve();
  pump.restart_node(backup);
  path.settings.is_reachable = true;
  run_for(20s);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kExpired);
}

TEST(ValveMessageTest, ReadsStoredMessagesOfVersion1) {
  EXPECT_EQ(parse_valve_command(Bytes<10>{1, 1, 0, 0, 0, 60, 0, 0, 0, 30}),
            (ValveCommand{ValveAction::kOpen, 60s, 30s}));
  EXPECT_EQ(
      parse_valve_report(Bytes<15>{1, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 9, 1, 4}).value().outcome,
      ValveOutcome::kElapsed);
}

TEST_F(ValveTest, ValveClosesWhenThePumpLosesTheDiskThatHeldTheClose) {
  const Disk backup = pump.disk;
  for (const Disk& replacement : {backup, Disk{}}) {
    open_valve(1h, 5min);
    run_for(2min);
    ASSERT_TRUE(controller.is_valve_open);
    close_valve();
    pump.restart_node(replacement);
    run_for(2min);
    EXPECT_FALSE(controller.is_valve_open);
  }
}

TEST_F(ValveTest, OpenFromARestoredDiskOutlastsTheRefill) {
  const Disk backup = pump.disk;
  controller.send_messages(50);
  run_for(1min);
  pump.restart_node(backup);
  open_valve(1h);
  run_for(5min);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 50));
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveTest, CloseOvertakesAFullInboxAndAFullQueue) {
  controller.reads_inbox = false;
  open_valve(1h);
  for (int round = 0; round < 2; ++round) {
    while (pump.send_message()) {
    }
    run_for(2min);
  }
  ASSERT_TRUE(controller.is_valve_open);
  const MessageId id = close_valve();
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);

  controller.reads_inbox = true;
  run_for(5min);
  EXPECT_EQ(pump.acknowledged.size(), pump.accepted.size());
  const std::vector<Datagram> recording = path.history;
  open_valve(1h);
  run_for(1s);
  for (const Datagram& datagram : recording) deliver_datagram(datagram);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveTest, CloseNeedsNoWriteOnTheController) {
  for (const bool restarts_pump : {false, true}) {
    controller.disk.flash.inject_io_errors(0, 0);
    open_valve(1h);
    run_for(30s);
    ASSERT_TRUE(controller.is_valve_open);
    controller.disk.flash.inject_io_errors(0, UINT32_MAX);
    if (restarts_pump) pump.restart_node();
    const MessageId id = close_valve();
    run_for(1s);
    EXPECT_FALSE(controller.is_valve_open);
    EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
  }
}

TEST_F(ValveTest, CloseNeedsNoWriteOnThePump) {
  open_valve(1h);
  run_for(5s);
  pump.disk.pump_store.set_disk_full(true);
  std::ignore = pump.transport->send_valve_command(kControllerId, kCloseCommand);
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, LaterEpochClosesTheValveOnlyIfThePumpIsSilent) {
  const MessageId id = open_valve(1h);
  for (const bool is_reachable : {true, false}) {
    run_for(5s);
    path.settings = {.is_reachable = is_reachable, .later_epoch_time = controller.get_time()};
    run_for(kExclusionTimeout + 1s);
    EXPECT_EQ(controller.is_valve_open, is_reachable);
  }
  path.settings.is_reachable = true;
  run_for(20s);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kAbandoned);
}

TEST_F(ValveTest, OrderThatTheFlashRefusesClosesTheValveUnlessItIsSoonStored) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  for (const bool is_stored : {true, false}) {
    const NodeId revoked_id{is_stored ? 50U : 51U};
    const SignedOrder order = environment.authority.sign_revocation({&revoked_id, 1}).value();
    controller.disk.flash.inject_io_errors(0, UINT32_MAX);
    controller.apply_order(order);
    run_for(10s);
    if (is_stored) {
      controller.disk.flash.inject_io_errors(0, 0);
      controller.apply_order(order);
    }
    run_for(kExclusionTimeout);
    EXPECT_EQ(controller.is_valve_open, is_stored);
  }
}

TEST_F(ValveTest, ShortExpiryWorksInAnOldSession) {
  run_for(10 * 24h);
  open_valve(10s, 2s);
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveTest, FullOutboxDelaysOnlyTheReports) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpApplication);
  };
  while (controller.transport->send_message(kPumpId, {})) {
  }
  const MessageId open_id = open_valve(1h);
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
  const MessageId close_id = close_valve();
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
  path.settings.drop_filter = nullptr;
  run_for(10min);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kApplied);
}

TEST_F(ValveTest, RevocationOfThePumpClosesTheValve) {
  open_valve(1h);
  run_for(1s);
  const MessageId queued_id = open_valve(1h);
  revoke_node(kPumpId);
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_status(queued_id).state, ValveCommandState::kRefused);
}

TEST_F(ValveTest, PumpRefusesOutOfRangeCommands) {
  for (const ValveCommand& command : {ValveCommand{ValveAction::kOpen, 0s, 60s},
                                      ValveCommand{ValveAction::kOpen, kMaxValveDuration + 1s, 60s},
                                      ValveCommand{ValveAction::kOpen, 60s, 0s},
                                      ValveCommand{ValveAction::kClose, 0s, kMaxValveExpiry + 1s},
                                      ValveCommand{ValveAction::kClose, 1s, 60s}}) {
    EXPECT_EQ(pump.transport->send_valve_command(kControllerId, command).error(),
              SendError::kInvalidValveCommand);
  }
}

TEST(ClockBoundTest, BoundAllowsForASlowControllerClock) {
  ClockBound bound;
  bound.add_sample(Instant{100s}, Instant{0s});
  bound.add_sample(Instant{101s}, Instant{50s});     // A delayed sample is ignored.
  const Instant slow_clock{100s + 10'000s - 800ms};  // 80 ppm slower than the pump's.
  EXPECT_LE(bound.get_lower_bound(Instant{10'000s}), slow_clock);
  EXPECT_GE(bound.get_lower_bound(Instant{10'000s}), slow_clock - 2s);
}

}  // namespace
}  // namespace fieldmesh::test
