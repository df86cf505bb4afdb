// Valves and commands of a controller that changes its pump.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kTemporaryPumpId{9};

struct ValveMoveTest : ValveTest {
  /// Restarts the controller with an identity file that names `pump_id`.
  void install_identity(NodeId pump_id) {
    controller.identity.pump_id = pump_id;
    controller.restart_node();
  }
  TestNode<PumpTransport>& start_second_pump() {
    second_pump.emplace(environment, kTemporaryPumpId);
    second_pump->acknowledgement_check = pump.acknowledgement_check;
    return *second_pump;
  }
};

TEST_F(ValveMoveTest, ControllerThatMissedAnAssignmentClosesItsValve) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  const MessageId close_id = close_valve();
  pump.apply_order(sign_table({{kPumpId, kTemporaryPumpId}}));
  const SignedOrder return_order = sign_table({});
  pump.apply_order(return_order);
  run_for(1s);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
  controller.apply_order(return_order);
  EXPECT_FALSE(controller.is_valve_open);
  path.settings.is_reachable = true;
  run_for(1min);
  EXPECT_EQ(get_status(close_id).state, ValveCommandState::kRefused);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(ValveMoveTest, PumpThatMissedAnAssignmentWithdrawsItsOpens) {
  path.settings.is_reachable = false;
  const MessageId id = open_valve(1h, 1h);
  controller.apply_order(sign_table({{kPumpId, kTemporaryPumpId}}));
  const SignedOrder return_order = sign_table({});
  controller.apply_order(return_order);
  pump.apply_order(return_order);
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kCancelled);
}

TEST_F(ValveMoveTest, OpenOfAnEndedAssignmentDoesNotRunInTheNextOne) {
  TestNode<PumpTransport>& temporary_pump = start_second_pump();
  path.settings.is_reachable = false;
  const auto assign_pumps = [&](const AssignmentMap& table) {
    const SignedOrder order = sign_table(table);
    temporary_pump.apply_order(order);
    controller.apply_order(order);
  };
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  ASSERT_TRUE(
      temporary_pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  assign_pumps({});
  assign_pumps({{kPumpId, kTemporaryPumpId}});
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(temporary_pump.transport->get_queued_count(), 0);
}

TEST_F(ValveMoveTest, AssignmentThatEndsBeforeTheFirstReportLeavesThePositionUnknown) {
  constexpr NodeId kOtherControllerId{77};
  TestNode<PumpTransport>& temporary_pump = start_second_pump();
  const SignedOrder order =
      sign_table({{kControllerId, kTemporaryPumpId}, {kOtherControllerId, kTemporaryPumpId}});
  temporary_pump.apply_order(order);
  controller.apply_order(order);
  // The long control segments have the report. A status alone opens the session.
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl) && datagram.bytes.size() > 60;
  };
  ASSERT_TRUE(
      temporary_pump.transport->send_valve_command(kControllerId, {ValveAction::kClose, 0s, 1h}));
  const auto get_temporary_pump_position = [&] {
    return temporary_pump.transport->get_valve_state(kControllerId).position;
  };
  for (int step = 0; step < 60'000 && get_temporary_pump_position() != ValvePosition::kClosed;
       ++step)
    run_for(1ms);
  ASSERT_EQ(get_temporary_pump_position(), ValvePosition::kClosed);
  path.settings.is_reachable = false;
  // Without the report, the remaining id could be the pump in the controller's identity.
  temporary_pump.apply_order(sign_table({{kOtherControllerId, kTemporaryPumpId}}));
  EXPECT_EQ(get_temporary_pump_position(), ValvePosition::kUnknown);
}

/// Only the temporary pump has the temporary assignment's order, so the home pump still commands
/// the controller.
struct PartitionedAssignmentTest : ValveMoveTest {
  PartitionedAssignmentTest() { temporary_pump.apply_order(order); }

  void open_at_temporary_pump() {
    open_id =
        temporary_pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h})
            .value();
    run_for(5s);
  }
  void close_at_home_pump() {
    const MessageId id = close_valve();
    run_for(5s);
    ASSERT_EQ(get_status(id).state, ValveCommandState::kApplied);
  }
  /// Returns the final state of the open.
  ValveCommandState heal_partition() {
    pump.apply_order(order);
    controller.apply_order(order);
    run_for(3min);
    return make_valve_status(
               temporary_pump.disk.pump_store.find_command(kControllerId, open_id).value())
        .state;
  }

  TestNode<PumpTransport>& temporary_pump = start_second_pump();
  SignedOrder order = sign_table({{kPumpId, kTemporaryPumpId}});
  MessageId open_id;
};

TEST_F(PartitionedAssignmentTest, HomePumpsCloseCancelsTheTemporaryPumpsEarlierOpen) {
  ASSERT_TRUE(temporary_pump.transport->send_valve_command(kControllerId, kCloseCommand));
  open_at_temporary_pump();
  close_at_home_pump();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(PartitionedAssignmentTest, HomePumpsCloseCancelsAnOpenThatWasWaitingForTheTemporaryPump) {
  close_at_home_pump();
  open_id =
      temporary_pump.transport
          ->stage_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}, {}, {.wait_time = 10s})
          .value();
  ASSERT_TRUE(temporary_pump.transport->commit_commands());
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(PartitionedAssignmentTest, OpenAfterTheHomePumpsCloseRuns) {
  close_at_home_pump();
  open_at_temporary_pump();
  EXPECT_EQ(heal_partition(), ValveCommandState::kApplied);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(PartitionedAssignmentTest, OpenAfterARestartOfTheControllerRuns) {
  close_at_home_pump();
  controller.restart_node();
  run_for(1s);
  open_at_temporary_pump();
  EXPECT_EQ(heal_partition(), ValveCommandState::kApplied);
}

/// The home pump is cut off, and the temporary pump has opened the valve.
struct UninformedHomePumpTest : PartitionedAssignmentTest {
  UninformedHomePumpTest() {
    controller.apply_order(order);
    path.settings.drop_filter = drop_upward;
    run_for(30s);
    open_at_temporary_pump();
  }
};

TEST_F(UninformedHomePumpTest, ValveOfASilentControllerIsUnknown) {
  run_for(100s);
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
}

// A limit: the home pump hears the same silence with and without a temporary assignment.
TEST_F(UninformedHomePumpTest, ClosedPositionIsDatedBeforeTheTemporaryPumpsOpen) {
  ASSERT_TRUE(controller.is_valve_open);
  const ValveState state = get_valve_state();
  EXPECT_EQ(state.position, ValvePosition::kClosed);
  EXPECT_LE(state.observed_at.value(), environment.get_wall_time() - 35s);
}

TEST_F(PartitionedAssignmentTest,
       HomePumpsOpenDoesNotRunAfterTheControllerHasForgottenTheAssignment) {
  controller.apply_order(order);
  const MessageId id = open_valve(1h, 1h);
  run_for(5s);
  ASSERT_TRUE(temporary_pump.transport->send_valve_command(kControllerId, kCloseCommand));
  run_for(30s);
  ASSERT_EQ(controller.read_messages(MessageKind::kValve).size(), 1);
  controller.restart_node(Disk{});
  run_for(3min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).outcome, ValveOutcome::kPrecedesBoot);
}

TEST_F(PartitionedAssignmentTest, RetryAtTheOtherPumpRunsOnlyWithoutAVersion) {
  ValveToken token = pump.transport->make_valve_token();
  token.version = get_valve_state().version;
  const ValveCommand open{ValveAction::kOpen, 5s, 1h};
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, open, {}, {.token = token}));
  run_for(10s);
  open_id = temporary_pump.transport->send_valve_command(kControllerId, open, {}, {.token = token})
                .value();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 1);
  open_at_temporary_pump();
  EXPECT_EQ(controller.valve_open_count, 2);
}

TEST_F(PartitionedAssignmentTest, OpenThatAMoveHasLeftUnknownGetsALateOutcome) {
  const MessageId id = run_unconfirmed_open();
  pump.apply_order(order);
  run_for(1s);
  ASSERT_EQ(get_status(id).outcome, ValveOutcome::kUnknown);
  const SignedOrder return_order = sign_table({});
  pump.apply_order(return_order);
  controller.apply_order(return_order);
  path.settings.drop_filter = nullptr;
  run_for(2min);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kUnknown);
  EXPECT_EQ(get_late_outcome(get_status(id).outcome), ValveOutcome::kAbandoned);
  EXPECT_EQ(get_position(), ValvePosition::kClosed);
}

TEST_F(PartitionedAssignmentTest, ValveIsUnknownWhileTheHomePumpsFlashRefusesAnOrder) {
  path.settings.is_reachable = false;
  pump.disk.flash.inject_io_errors(0, UINT32_MAX);
  pump.apply_order(order);
  ASSERT_TRUE(pump.revocations->has_lost_orders());
  pump.transport->handle_state_change();
  run_for(1s);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
}

TEST_F(ValveMoveTest, MovesOfOtherControllersLeaveTheValveOpen) {
  open_valve(1h);
  run_for(5s);
  for (const NodeId id : {NodeId{50}, NodeId{51}}) {
    const SignedOrder order = sign_table({{id, kTemporaryPumpId}});
    pump.apply_order(order);
    controller.apply_order(order);
    run_for(1s);
    EXPECT_EQ(get_position(), ValvePosition::kOpen);
  }
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveMoveTest, SkippedAssignmentOfOtherControllersLeavesTheValveAndItsCommands) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  const MessageId open_id = open_valve(2h);
  sign_table({{NodeId{50}, kTemporaryPumpId}});
  sign_table({{kTemporaryPumpId, NodeId{60}}});
  const SignedOrder order = sign_table({{NodeId{51}, kTemporaryPumpId}});
  pump.apply_order(order);
  controller.apply_order(order);
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
  path.settings.is_reachable = true;
  run_for(1min);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveMoveTest, CommandsArriveAfterAChangeOfIdentityFileAndBack) {
  start_second_pump();
  for (const bool restarts_pump : {false, true}) {
    pump.send_messages(1);
    run_for(10s);
    install_identity(kTemporaryPumpId);
    run_for(1min);
    pump.send_messages(1);
    if (restarts_pump) pump.restart_node();
    install_identity(kPumpId);
    pump.send_messages(1);
    run_for(2min);
  }
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 6));
  EXPECT_THAT(pump.failed, testing::IsEmpty());
}

TEST_F(ValveMoveTest, CommandThatWaitsForANewIdentityFileSurvivesARestart) {
  TestNode<PumpTransport>& new_pump = start_second_pump();
  run_for(1s);
  for (std::size_t count = 0; count < kInboxMarkCount; ++count) {
    pump.restart_node();
    pump.send_messages(1);
    run_for(10s);
  }
  new_pump.send_messages(1);
  new_pump.restart_node();
  install_identity(kTemporaryPumpId);
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0));
}

}  // namespace
}  // namespace fieldmesh::test
