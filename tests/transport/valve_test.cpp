#include "transport/valve_fixture.h"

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

TEST_F(ValveTest, CommandIsQueuedThenStoredThenApplied) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpValve);
  };
  const MessageId id = open_valve(10min);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kQueued);
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kStored);
  pump.restart_node();
  path.settings.drop_filter = nullptr;
  run_for(5s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);

  const MessageId close_id = close_valve();
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kApplied);
}

TEST_F(ValveTest, ValveClosesItselfDuringAPartition) {
  const MessageId id = open_valve(100s);
  run_for(1s);
  path.settings.is_reachable = false;
  run_for(99s);
  EXPECT_TRUE(controller.is_valve_open);
  run_for(50ms);
  EXPECT_FALSE(controller.is_valve_open);
  path.settings.is_reachable = true;
  run_for(10s);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kElapsed);
}

TEST_F(ValveTest, RestartLeavesTheValveClosedAndIsReported) {
  const MessageId id = open_valve(1h);
  path.settings.drop_filter = drop_upward;  // The pump will retransmit the command.
  run_for(1s);
  ASSERT_TRUE(controller.is_valve_open);
  controller.restart_node();
  path.settings.drop_filter = nullptr;
  run_for(30s);
  EXPECT_EQ(controller.valve_open_count, 1);
  EXPECT_EQ(controller.transport->get_valve().get_close_time(), std::nullopt);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kInterrupted);
}

TEST_F(ValveTest, LaterOpenReplacesTheDurationAndADuplicateDoesNot) {
  open_valve(1h);
  open_valve(20s);
  run_for(15s);
  for (const Datagram& datagram : path.history) deliver_datagram(datagram);
  run_for(6s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, ExpiredCommandBlocksNothing) {
  path.settings.is_reachable = false;
  pump.send_messages(1);
  const MessageId expired_id = open_valve(1h, 30s);
  pump.send_messages(1);
  run_for(40s);
  path.settings.is_reachable = true;
  while (path.count_segments(SegmentType::kDownValve) == 0) run_for(10ms);
  const MessageId close_id = close_valve();
  run_for(10s);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(expired_id).state, ValveCommandState::kExpired);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kApplied);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 2));
}

TEST_F(ValveTest, CommandDelayedByARelayIsAppliedOnlyBeforeItsExpiry) {
  for (const Duration delay : {1'900ms, 2'001ms}) {
    path.history.clear();
    path.settings.drop_filter = drop_all;
    const MessageId id = open_valve(5s, 2s);
    run_for(delay);
    ASSERT_TRUE(path.history.front().has_type(SegmentType::kDownValve));
    deliver_datagram(path.history.front());
    EXPECT_EQ(controller.is_valve_open, delay < 2s);
    path.settings.drop_filter = nullptr;
    run_for(10s);
    EXPECT_EQ(get_status(id).state,
              delay < 2s ? ValveCommandState::kApplied : ValveCommandState::kExpired);
  }
}

TEST_F(ValveTest, DelayedClockSampleCannotExtendTheExpiry) {
  pump.restart_node();
  path.settings.latency = 11s;  // The request, the status and the command take 33 s.
  const MessageId id = open_valve(1h, 30s);
  run_for(3min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kExpired);
}

TEST_F(ValveTest, ExpiryCountsAcrossARestartOfTheController) {
  path.settings.is_reachable = false;
  const MessageId expired_id = open_valve(1h, 30s);
  const MessageId valid_id = open_valve(1h, 60s);
  run_for(40s);
  controller.restart_node();
  path.settings.is_reachable = true;
  run_for(10s);
  EXPECT_EQ(get_status(expired_id).state, ValveCommandState::kExpired);
  EXPECT_EQ(get_status(valid_id).state, ValveCommandState::kApplied);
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

TEST_F(ValveTest, OpenWhoseFailedCommitReachedTheDiskDoesNotRun) {
  const Command command{.destination = kControllerId,
                        .id = {StreamId{UINT64_MAX / 4 * 3}, {}},
                        .kind = MessageKind::kValve,
                        .payload = encode_valve_command({ValveAction::kOpen, 1h, 1h}),
                        .created_at = environment.get_wall_time()};
  ASSERT_TRUE(pump.disk.pump_store.commit_batch({.commands = {command}}));
  pump.restart_node();
  run_for(5s);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(command.id).state, ValveCommandState::kExpired);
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

TEST_F(ValveTest, RetriedRequestRunsOnceAcrossPumpDisks) {
  open_valve(10s, 5min, "monday");
  run_for(1min);
  controller.restart_node();
  pump.restart_node(Disk{});
  const MessageId retry_id = open_valve(10s, 5min, "monday");
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 1);
  EXPECT_EQ(get_status(retry_id).state, ValveCommandState::kDuplicate);
  open_valve(10s, 5min, "tuesday");
  run_for(5s);
  EXPECT_EQ(controller.valve_open_count, 2);
}

TEST_F(ValveTest, ControllerRemembersTheLast16Requests) {
  for (std::size_t count = 0; count < kInboxMarkCount; ++count) {
    pump.restart_node();  // Each stream lengthens the checkpoints that share the log.
    close_valve();
    run_for(5s);
  }
  constexpr int kRememberedCount = 16;
  for (int index = 0; index < 4 * kRememberedCount; ++index) {
    pump.restart_node(Disk{});
    open_valve(1s, 5min, std::to_string(index));
    run_for(100s);
    if (index < kRememberedCount) continue;
    const Disk controller_disk = controller.disk;
    const MessageId id = open_valve(1s, 5min, std::to_string(index + 1 - kRememberedCount));
    run_for(10s);
    ASSERT_EQ(get_status(id).state, ValveCommandState::kDuplicate) << index;
    controller.restart_node(controller_disk);
  }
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

TEST_F(ValveTest, CloseSupersedesQueuedOpens) {
  path.settings.drop_filter = drop_all;
  const MessageId sent_id = open_valve(1h);
  run_for(1s);
  path.settings = {.is_reachable = false};
  pump.send_messages(1);
  const MessageId unsent_id = open_valve(1h);
  pump.send_messages(1);
  const MessageId close_id = close_valve();
  path.settings.is_reachable = true;
  run_for(5s);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(sent_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(unsent_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kApplied);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 2));
}

TEST_F(ValveTest, CancelRemovesUnsentCommandsAndClosesAfterASentOpen) {
  const MessageId close_id = close_valve();
  const MessageId open_id = open_valve(1h);
  ASSERT_TRUE(pump.transport->stage_valve_cancel(kControllerId));
  ASSERT_TRUE(pump.transport->commit_commands());
  EXPECT_EQ(pump.transport->get_queued_count(), 0);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kCancelled);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kCancelled);

  open_valve(1s);
  run_for(5s);
  path.settings.drop_filter = drop_upward;
  open_valve(1h);
  run_for(1s);
  ASSERT_TRUE(controller.is_valve_open);
  ASSERT_TRUE(pump.transport->stage_valve_cancel(kControllerId));
  ASSERT_TRUE(pump.transport->commit_commands());
  path.settings.drop_filter = nullptr;
  run_for(1s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveTest, OutcomeOfASentOpenIsUnknownAfterARevocation) {
  path.settings.drop_filter = drop_upward;
  const MessageId id = open_valve(1h);
  run_for(1s);
  revoke_node(kControllerId);
  run_for(1s);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kUnknown);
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

/// An open has expired during its write, and a full outbox holds up its report.
struct UnreportedStallTest : ValveTest {
  UnreportedStallTest() {
    path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kUpApplication);
    };
    while (controller.transport->send_message(kPumpId, {})) {
    }
    stalled_id = send_stalled_open();
  }

  MessageId send_stalled_open() {
    controller.stall_next_write(5s);
    const MessageId id = open_valve(1h, 2s);
    run_for(20s);
    return id;
  }
  void drain_outbox() {
    path.settings.drop_filter = nullptr;
    run_for(20min);
  }

  MessageId stalled_id;
};

TEST_F(UnreportedStallTest, LaterOpenDoesNotWaitForTheReport) {
  const MessageId second_stalled_id = send_stalled_open();
  ASSERT_EQ(controller.valve_open_count, 0);
  const MessageId id = open_valve(1h);
  run_for(20s);
  EXPECT_TRUE(controller.is_valve_open);
  controller.restart_node();
  drain_outbox();
  EXPECT_EQ(get_status(stalled_id).state, ValveCommandState::kExpired);
  EXPECT_EQ(get_status(second_stalled_id).state, ValveCommandState::kExpired);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kInterrupted);
}

TEST_F(UnreportedStallTest, OpenIsExpiredAtBothEndsAfterARestart) {
  controller.restart_node();
  drain_outbox();
  ASSERT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(stalled_id).state, ValveCommandState::kExpired);
  const InboxMessage message = controller.read_messages(MessageKind::kValve).at(0);
  EXPECT_EQ(parse_valve_report(message.payload).value().outcome, ValveOutcome::kExpired);
}

TEST_F(UnreportedStallTest, EvictedOpenIsUnknownAndBlocksNoLaterOpen) {
  for (int round = 0; round < 12; ++round) {
    for (int count = 0; count < 150; ++count) {
      close_valve();
      run_for(1s);
    }
    send_stalled_open();
  }
  open_valve(1h);
  run_for(20s);
  EXPECT_EQ(controller.valve_open_count, 1);
  drain_outbox();
  EXPECT_EQ(get_status(stalled_id).state, ValveCommandState::kUnknown);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveTest, PowerLossAroundAStalledOpenNeverReportsItAsApplied) {
  std::set<ValveCommandState> states;
  for (std::uint64_t operation_count = 0; operation_count < 60; ++operation_count) {
    controller.stall_next_write(5s);
    controller.disk.flash.schedule_power_loss(operation_count);
    const MessageId id = open_valve(1h, 2s);
    run_for(1min);
    controller.restart_node();
    run_for(1min);
    states.insert(get_status(id).state);
    EXPECT_EQ(get_position(), ValvePosition::kClosed);
  }
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_THAT(states,
              testing::ElementsAre(ValveCommandState::kExpired, ValveCommandState::kUnknown));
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

TEST_F(ValveTest, ControllerRefusesAnOutOfRangeCommand) {
  const Command command{kControllerId,
                        {StreamId{UINT64_MAX}, {}},
                        MessageKind::kValve,
                        encode_valve_command({ValveAction::kOpen, kMaxValveDuration + 1s, 60s})};
  ASSERT_TRUE(pump.disk.pump_store.commit_batch({.commands = {command}}));
  pump.restart_node();
  run_for(5s);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(command.id).outcome, ValveOutcome::kRefused);
}

TEST_F(ValveTest, PowerLossAtEveryWriteOpensAtMostOnceAndReportsTheEnd) {
  for (std::uint64_t operation_count = 0; operation_count < 40; ++operation_count) {
    SCOPED_TRACE(operation_count);
    controller.valve_open_count = 0;
    controller.disk.flash.schedule_power_loss(operation_count);
    const MessageId id = open_valve(10s);
    run_for(1min);
    EXPECT_LE(controller.valve_open_count, 1);
    EXPECT_FALSE(controller.is_valve_open);
    EXPECT_EQ(get_position(), ValvePosition::kClosed);
    if (get_status(id).outcome == ValveOutcome::kUnreportedClosed) continue;
    EXPECT_EQ(controller.valve_open_count, 1);
    EXPECT_THAT(get_status(id).outcome,
                testing::AnyOf(ValveOutcome::kElapsed, ValveOutcome::kInterrupted));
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
