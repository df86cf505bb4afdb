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
