// What the pump requires before an open of a program's run, and what a standby must not undo.
#include <gtest/gtest-spi.h>

#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

struct ProgramProofTest : testing::Test, HolderTestbed {
  ProgramProofTest() {
    enable_failover({standby.identity.get_id()});
    deliver_readings(1);
    start = environment.now;
    run_for(5s);
  }

  MessageId send_run_open() {
    return pump.transport
        ->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}, {},
                             {.token = pump.transport->make_valve_token(),
                              .run_start = pump.get_time() - (environment.now - start),
                              .is_automatic = true})
        .value();
  }
  bool try_run_open() {
    const std::size_t count = controller.valve_open_count;
    send_run_open();
    run_for(3min);
    return controller.valve_open_count > count;
  }
  void fail_over() {
    path.unreachable_ids = {kPumpId};
    deliver_readings(1);
    deliver_readings(1);
  }
  void close_at_standby() {
    const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
    run_for(5s);
    ASSERT_EQ(get_outcome(standby, id.value()), ValveOutcome::kApplied);
  }
  /// Leaves the controller restarted from an image that lacks a standby's close, and still cut off.
  void hide_standby_close() {
    path.settings.drop_filter = drop_downward;
    controller.send_messages(1);
    run_for(50s);
    const Disk image = controller.disk;
    close_at_standby();
    replace_disk(controller, image);
  }
  void reconnect_controller() {
    path.settings.drop_filter = {};
    deliver_readings(1);
  }
  void set_standbys(const std::vector<NodeId>& ids) {
    apply_order(environment.authority.sign_standbys({{kPumpId, ids}}).value());
  }
  /// Starts a run, and restarts the controller in it.
  void restart_in_new_run() {
    deliver_readings(1);
    start = environment.now;
    run_for(5s);
    controller.restart_node();
    run_for(10s);
  }
  static ValveOutcome get_outcome(const Pump& node, MessageId id) {
    return node.disk.pump_store.find_command(kControllerId, id).value().valve_outcome;
  }

  Pump& standby = *pumps[1];
  Instant start;
};

TEST_F(ProgramProofTest, RestartOfTheControllerOrOfThePumpKeepsTheProof) {
  ASSERT_TRUE(try_run_open());
  controller.restart_node();
  run_for(10s);
  ASSERT_TRUE(try_run_open());
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1s, 10s}));
  run_for(10s);
  pump.restart_node();
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, RestartBeforeTheStatusOfTheRunsOwnOpenKeepsTheProof) {
  path.settings.drop_filter = [this](const Datagram&) { return controller.is_valve_open; };
  send_run_open();
  run_for(2s);
  ASSERT_TRUE(controller.is_valve_open);
  controller.restart_node();
  path.settings.drop_filter = {};
  run_for(20s);
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, EmptyDiskBeforeTheRunIsNotDatedAtARestartWithinIt) {
  replace_disk(controller);
  deliver_readings(1);
  start = environment.now;
  controller.send_messages(1);
  run_for(5s);
  controller.restart_node();
  run_for(10s);
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, CloseAtATemporaryPumpSurvivesARestart) {
  move_controller(standby);
  deliver_readings(1);
  close_at_standby();
  deliver_readings(1);
  controller.restart_node();
  move_controller(pump);
  deliver_readings(1);
  EXPECT_FALSE(try_run_open());
  start = environment.now;
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, FailsafeEndsTheProof) {
  ASSERT_TRUE(try_run_open());
  move_controller(standby);
  deliver_readings(1);
  move_controller(pump);
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, RollbackOfTheControllerEndsTheProof) {
  const Disk image = controller.disk;
  deliver_readings(1);
  replace_disk(controller, image);
  run_for(10s);
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, RollbackWithinAFailoverDoesNotHideAStandbysClose) {
  fail_over();
  const Disk image = controller.disk;
  close_at_standby();
  replace_disk(controller, image);
  path.unreachable_ids = {};
  deliver_readings(1);
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, MessageBeforeTheFirstPageDoesNotHideARollbackWithinAFailover) {
  const Datagram message = *std::ranges::find_if(path.history, [](const Datagram& datagram) {
    const auto header = parse_up_header(datagram.bytes);
    return datagram.destination == kPumpId && header && header->is_message();
  });
  fail_over();
  const Disk image = controller.disk;
  close_at_standby();
  replace_disk(controller, image);
  pump.restart_node();
  path.unreachable_ids = {};
  path.history.clear();
  while (path.count_segments(SegmentType::kHelloReply) == 0) run_for(10ms);
  pump.handle_datagram(message);
  deliver_readings(1);
  EXPECT_FALSE(try_run_open());
}

// A pump that keeps hearing controllers cannot tell that one of them has failed over.
TEST_F(ProgramProofTest, RollbackWithinAnUnnoticedFailoverDoesNotHideAStandbysClose) {
  hide_standby_close();
  reconnect_controller();
  EXPECT_FALSE(try_run_open());
  start = environment.now;
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, StandbyThatHasLostItsDiskProvesNothing) {
  hide_standby_close();
  replace_disk(standby);
  reconnect_controller();
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, FormerStandbyIsAskedToo) {
  ASSERT_TRUE(try_run_open());
  hide_standby_close();
  enable_failover({});
  reconnect_controller();
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, StandbyOfASkippedTableEndsTheProof) {
  set_standbys({pumps[2]->identity.get_id()});
  ASSERT_TRUE(try_run_open());
  const auto apply_without_owner = [this](const Pump& node) {
    const auto order = environment.authority.sign_standbys({{kPumpId, {node.identity.get_id()}}});
    orders.push_back(order.value());
    for (Pump* other : std::span(pumps).subspan(1)) other->apply_order(*order);
    controller.apply_order(*order);
  };
  apply_without_owner(standby);
  hide_standby_close();
  apply_without_owner(*pumps[2]);
  pump.restart_node();
  pump.apply_order(orders.back());
  reconnect_controller();
  EXPECT_FALSE(try_run_open());
}

// Known issue: neither end knows of the order that has named the standby.
TEST_F(ProgramProofTest, RollbackPastAnOrderThatThePumpLacksHidesAStandbysClose) {
  set_standbys({});
  ASSERT_TRUE(try_run_open());
  const Disk image = controller.disk;
  const auto order = environment.authority.sign_standbys({{kPumpId, {standby.identity.get_id()}}});
  standby.apply_order(order.value());
  controller.apply_order(order.value());
  fail_over();
  close_at_standby();
  replace_disk(controller, image);
  path.unreachable_ids = {};
  deliver_readings(1);
  const bool is_opened = try_run_open();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_opened), "is_opened");
}

TEST_F(ProgramProofTest, StandbyThatIsAddedAndRevokedEndsTheProof) {
  set_standbys({});
  ASSERT_TRUE(try_run_open());
  set_standbys({standby.identity.get_id()});
  hide_standby_close();
  revoke_pump(standby);
  reconnect_controller();
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, StandbyThatIsRemovedBeforeTheFirstStatusEndsTheProof) {
  hide_standby_close();
  set_standbys({});
  reconnect_controller();
  pump.restart_node();
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, DeadStandbyThatIsRemovedBeforeTheRunDelaysNoOpen) {
  ASSERT_TRUE(try_run_open());
  path.silent_ids = {standby.identity.get_id()};
  set_standbys({});
  restart_in_new_run();
  send_run_open();
  run_for(2s);
  EXPECT_TRUE(controller.is_valve_open);
  // The inquiry times out meanwhile.
  run_for(2min);
  controller.restart_node();
  run_for(10s);
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, FormerStandbyThatHasClosedNothingKeepsTheProof) {
  ASSERT_TRUE(try_run_open());
  set_standbys({pumps[2]->identity.get_id()});
  controller.restart_node();
  run_for(10s);
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, TwoTablesBeforeTheRunKeepTheProof) {
  ASSERT_TRUE(try_run_open());
  set_standbys({pumps[2]->identity.get_id()});
  set_standbys({standby.identity.get_id()});
  restart_in_new_run();
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, StatusInTheFirstBootCoversAnEarlierRestartOfAStandby) {
  replace_disk(pump);
  deliver_readings(1);
  start = environment.now;
  run_for(5s);
  standby.restart_node();
  run_for(5s);
  ASSERT_TRUE(try_run_open());
  controller.restart_node();
  run_for(10s);
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, RestartOfThePumpDoesNotEndAnInquiry) {
  ASSERT_TRUE(try_run_open());
  hide_standby_close();
  path.silent_ids = {standby.identity.get_id()};
  path.settings.drop_filter = {};
  controller.send_messages(1);
  run_for(30s);
  ASSERT_GT(path.count_segments(SegmentType::kCloseQuery), 0U);
  pump.restart_node();
  path.silent_ids = {};
  EXPECT_FALSE(try_run_open());
}

/// The pump first hears the controller within the run, after a rollback past a standby's close.
struct FirstContactTest : ProgramProofTest {
  FirstContactTest() {
    path.settings.drop_filter = drop_all;
    replace_disk(pump);
    replace_disk(controller);
    run_for(5s);
    start = environment.now;
    path.settings.drop_filter = drop_downward;
    run_for(2min);
    hide_standby_close();
    reconnect_controller();
  }
};

TEST_F(FirstContactTest, RollbackDoesNotHideAStandbysClose) { EXPECT_FALSE(try_run_open()); }

// Known issue: the doubt about the first boot that a pump hears is not stored.
TEST_F(FirstContactTest, RestartOfThePumpHidesAStandbysClose) {
  pump.restart_node();
  const bool is_opened = try_run_open();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_opened), "is_opened");
}

TEST_F(ProgramProofTest, ReplayedOrChangedAnswerProvesNothing) {
  controller.restart_node();
  run_for(10s);
  ASSERT_TRUE(try_run_open());
  const auto is_answer = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kCloseAnswer);
  };
  const auto recorded = std::ranges::find_if(path.history, is_answer);
  ASSERT_NE(recorded, path.history.end());
  const Datagram earlier_answer = *recorded;
  hide_standby_close();
  path.settings.drop_filter = [&](Datagram datagram) {
    if (!is_answer(datagram)) return false;
    datagram.bytes[datagram.bytes.size() - kTagBytes - 4] ^= 1;  // The top of the age.
    path.in_flight.emplace(environment.now, earlier_answer);
    path.in_flight.emplace(environment.now, datagram);
    return true;
  };
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, DeadStandbyStopsOnlyARunThatBeganBeforeTheRestart) {
  path.silent_ids = {standby.identity.get_id()};
  controller.restart_node();
  run_for(10s);
  const MessageId id = send_run_open();
  run_for(70s);
  EXPECT_EQ(get_outcome(pump, id), ValveOutcome::kPrecedesOtherPump);
  EXPECT_LE(path.count_segments(SegmentType::kCloseQuery), 12U);
  controller.restart_node();
  run_for(10s);
  start = environment.now;
  send_run_open();
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ProgramProofTest, CloseOfAStandbyBeforeTheRunKeepsTheProofOfARestart) {
  hide_standby_close();
  run_for(10s);
  start = environment.now;
  run_for(10s);
  controller.restart_node();
  reconnect_controller();
  EXPECT_TRUE(try_run_open());
}

TEST_F(ProgramProofTest, ControllerThatWasOffAtThePumpsRestartIsWatered) {
  controller.is_paused = true;
  pump.restart_node();
  run_for(1min);
  start = environment.now;
  run_for(1min);
  controller.restart_node();
  run_for(10s);
  EXPECT_TRUE(try_run_open());
}

// A flash that refuses every write is an image from before the close.
TEST_F(ProgramProofTest, FailedWritesWithinAnUnnoticedFailoverDoNotHideAStandbysClose) {
  path.settings.drop_filter = drop_downward;
  controller.send_messages(1);
  run_for(50s);
  controller.disk.flash.inject_io_errors(0, UINT32_MAX);
  close_at_standby();
  controller.disk.flash.inject_io_errors(0, 0);
  controller.restart_node();
  path.settings.drop_filter = {};
  deliver_readings(1);
  EXPECT_FALSE(try_run_open());
}

TEST_F(ProgramProofTest, RollbackOfThePumpOverAnUndeliveredCloseWithdrawsTheOpen) {
  const Disk image = pump.disk;
  deliver_readings(1);
  path.settings.drop_filter = drop_all;
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
  replace_disk(pump, image);
  const MessageId id = send_run_open();
  path.settings.drop_filter = {};
  deliver_readings(1);
  EXPECT_EQ(get_outcome(pump, id), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
}

TEST_F(ProgramProofTest, RestartOfAStandbyBeforeTheFailoverLeavesTheValveOpen) {
  ASSERT_TRUE(try_run_open());
  path.silent_ids = {kPumpId};
  path.history.clear();
  controller.send_messages(1);
  run_for(40s);
  ASSERT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  standby.restart_node();
  run_for(2min);
  ASSERT_EQ(controller.transport->get_standby_id(), standby.identity.get_id());
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ProgramProofTest, CancelKeepsEachCloseOfAStandby) {
  fail_over();
  path.settings.drop_filter = drop_all;
  ASSERT_TRUE(standby.transport->send_valve_command(kControllerId, kCloseCommand));
  const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
  ASSERT_TRUE(standby.transport->stage_valve_cancel(kControllerId, {}, {}));
  run_for(5s);
  EXPECT_EQ(get_outcome(standby, id.value()), ValveOutcome::kNone);
}

}  // namespace
}  // namespace fieldmesh::test
