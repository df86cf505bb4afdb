// A close overrides earlier opens and stays owed, and a withdrawn open does not run.
#include <gtest/gtest-spi.h>

#include "transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kBorrowerId{9};

struct ValveSafetyTest : ValveTest {
  /// Sends an open that a relay holds, and returns its first transmission.
  Datagram hold_open(MessageId& id) {
    path.history.clear();
    path.settings.drop_filter = drop_all;
    id = open_valve(1h, 1h);
    run_for(10ms);
    return *std::ranges::find_if(path.history, [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kDownValve);
    });
  }
  SignedOrder sign_table(const AssignmentMap& table) {
    return environment.authority.sign_assignments(table, {}).value();
  }
  /// Restarts the controller with an identity file that names `pump_id`.
  void install_identity(NodeId pump_id) {
    controller.identity.pump_id = pump_id;
    controller.restart_node();
  }
  TestNode<PumpTransport>& start_second_pump() {
    second_pump.emplace(environment, kBorrowerId);
    second_pump->acknowledgement_check = pump.acknowledgement_check;
    return *second_pump;
  }
};

TEST_F(ValveSafetyTest, OpenThatARelayHoldsRunsOnlyIfThePumpRepeatsIt) {
  const std::vector<std::function<void()>> withdrawals{[this] { close_valve(); },
                                                       [this] { pump.restart_node(); }, [] {}};
  for (const auto& withdraw_open : withdrawals) {
    MessageId id;
    const Datagram open = hold_open(id);
    withdraw_open();
    run_for(3s);
    deliver_datagram(open);
    EXPECT_EQ(controller.valve_open_count, 0);
    path.settings.drop_filter = nullptr;
    run_for(30s);
    EXPECT_EQ(is_without_effect(get_status(id).state), &withdraw_open != &withdrawals.back());
  }
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveSafetyTest, OpenRunsOnAPathThatHasBecomeSlow) {
  path.settings.latency = 8s;
  const MessageId id = open_valve(1h, 5min);
  run_for(2min);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kApplied);
}

TEST_F(ValveSafetyTest, LongRoundTripDoesNotKeepAWithdrawnOpenValid) {
  path.settings.latency = 1min;
  for (int count = 0; count < 3; ++count) {
    close_valve();
    run_for(10min);
  }
  MessageId id;
  const Datagram open = hold_open(id);
  pump.restart_node();
  run_for(31s);
  deliver_datagram(open);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(ValveSafetyTest, ControllerThatMissedALoanClosesItsValve) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  const MessageId close_id = close_valve();
  pump.apply_order(sign_table({{kPumpId, kBorrowerId}}));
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

TEST_F(ValveSafetyTest, PumpThatMissedALoanWithdrawsItsOpens) {
  path.settings.is_reachable = false;
  const MessageId id = open_valve(1h, 1h);
  controller.apply_order(sign_table({{kPumpId, kBorrowerId}}));
  const SignedOrder return_order = sign_table({});
  controller.apply_order(return_order);
  pump.apply_order(return_order);
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(get_status(id).state, ValveCommandState::kCancelled);
}

TEST_F(ValveSafetyTest, OpenOfAnEndedLoanDoesNotRunInTheNextOne) {
  TestNode<PumpTransport>& borrower = start_second_pump();
  path.settings.is_reachable = false;
  const auto assign_pumps = [&](const AssignmentMap& table) {
    const SignedOrder order = sign_table(table);
    borrower.apply_order(order);
    controller.apply_order(order);
  };
  assign_pumps({{kPumpId, kBorrowerId}});
  ASSERT_TRUE(borrower.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  assign_pumps({});
  assign_pumps({{kPumpId, kBorrowerId}});
  path.settings.is_reachable = true;
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_EQ(borrower.transport->get_queued_count(), 0);
}

TEST_F(ValveSafetyTest, WriteErrorAfterAStalledOpenBlocksNoLaterOpen) {
  for (std::uint32_t operation_count = 0; operation_count < 30; ++operation_count) {
    controller.stall_next_write(5s);
    controller.disk.flash.inject_io_errors(operation_count, 1);
    open_valve(1s, 2s);
    run_for(1min);
    controller.disk.flash.inject_io_errors(0, 0);
    const MessageId id = open_valve(1s, 60s);
    run_for(2min);
    ASSERT_EQ(get_status(id).state, ValveCommandState::kApplied) << operation_count;
  }
}

/// Only the borrower has the loan's order, so the lender still commands the controller.
/// The table's history no longer reaches the first table. No table has moved the controller.
struct TruncatedHistoryTest : ValveSafetyTest {
  TruncatedHistoryTest() {
    for (int count = 0; count < 6; ++count) {
      assign_pumps({{NodeId{50}, kBorrowerId}});
      assign_pumps({});
    }
    run_for(3min);
    path.settings.is_reachable = false;
  }

  void assign_pumps(const AssignmentMap& table) {
    last_order = sign_table(table);
    pump.apply_order(*last_order);
    controller.apply_order(*last_order);
    run_for(1s);
  }
  /// Returns the final state of an open that is accepted before the controller's boot.
  ValveCommandState open_before_boot() {
    const MessageId id = open_valve(1h, 1h);
    run_for(5s);
    controller.restart_node();
    path.settings.is_reachable = true;
    run_for(3min);
    return get_status(id).state;
  }

  std::optional<SignedOrder> last_order;
};

TEST_F(TruncatedHistoryTest, OpenIsCancelledIfThePumpsStoreHasMissedALoan) {
  const MemoryPumpStore store = pump.disk.pump_store;
  assign_pumps({{kControllerId, kBorrowerId}});
  assign_pumps({});
  // As after a power loss before the commit: only the flash has the two tables.
  pump.restart_node(Disk{pump.disk.flash, store});
  run_for(1s);
  pump.restart_node();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kCancelled);
}

struct PartitionedLoanTest : ValveSafetyTest {
  PartitionedLoanTest() { borrower.apply_order(order); }

  void open_at_borrower() {
    open_id =
        borrower.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}).value();
    run_for(5s);
  }
  void close_at_lender() {
    const MessageId id = close_valve();
    run_for(5s);
    ASSERT_EQ(get_status(id).state, ValveCommandState::kApplied);
  }
  /// Returns the final state of the open.
  ValveCommandState heal_partition() {
    pump.apply_order(order);
    controller.apply_order(order);
    run_for(3min);
    return make_valve_status(borrower.disk.pump_store.find_command(kControllerId, open_id).value())
        .state;
  }

  TestNode<PumpTransport>& borrower = start_second_pump();
  SignedOrder order = sign_table({{kPumpId, kBorrowerId}});
  MessageId open_id;
};

TEST_F(PartitionedLoanTest, LendersCloseCancelsTheBorrowersEarlierOpen) {
  ASSERT_TRUE(borrower.transport->send_valve_command(kControllerId, kCloseCommand));
  open_at_borrower();
  close_at_lender();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(PartitionedLoanTest, LendersCloseCancelsTheEarlierOpenAfterARestartOfTheController) {
  open_at_borrower();
  close_at_lender();
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(PartitionedLoanTest, LendersCloseCancelsAnOpenThatWasWaitingForTheBorrower) {
  close_at_lender();
  open_id =
      borrower.transport
          ->stage_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}, {}, {.wait_time = 10s})
          .value();
  ASSERT_TRUE(borrower.transport->commit_commands());
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(PartitionedLoanTest, OpenAfterTheLendersCloseRuns) {
  close_at_lender();
  open_at_borrower();
  EXPECT_EQ(heal_partition(), ValveCommandState::kApplied);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(PartitionedLoanTest, OpenAfterARestartOfTheControllerRuns) {
  close_at_lender();
  controller.restart_node();
  run_for(1s);
  open_at_borrower();
  EXPECT_EQ(heal_partition(), ValveCommandState::kApplied);
}

TEST_F(PartitionedLoanTest, CloseThatIsLostWithTheControllersDiskCancelsTheEarlierOpen) {
  open_at_borrower();
  close_at_lender();
  controller.restart_node(Disk{});
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
}

TEST_F(PartitionedLoanTest, CloseThatTheFlashHasRefusedCancelsTheEarlierOpenAfterARestart) {
  open_at_borrower();
  controller.disk.flash.inject_io_errors(0, UINT32_MAX);
  close_at_lender();
  controller.disk.flash.inject_io_errors(0, 0);
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
}

TEST_F(PartitionedLoanTest, LendersCloseCancelsTheEarlierOpenAfterItsEviction) {
  open_at_borrower();
  close_at_lender();
  for (int index = 0; index < 400; ++index) {
    open_valve(1s);
    run_for(2s);
  }
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
}

/// The lender is cut off, and the borrower has opened the valve.
struct UninformedLenderTest : PartitionedLoanTest {
  UninformedLenderTest() {
    controller.apply_order(order);
    path.settings.drop_filter = drop_upward;
    run_for(30s);
    open_at_borrower();
  }
};

TEST_F(UninformedLenderTest, ValveOfASilentControllerIsUnknown) {
  run_for(100s);
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
}

// A known issue: see journal/lender-without-order-shows-closed.md.
TEST_F(UninformedLenderTest, KnownIssueValveIsClosedUntilTheSilenceIsNoticed) {
  ASSERT_TRUE(controller.is_valve_open);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(get_position(), ValvePosition::kClosed), "kClosed");
}

TEST_F(PartitionedLoanTest, ValveIsUnknownWhileTheLendersFlashRefusesAnOrder) {
  path.settings.is_reachable = false;
  pump.disk.flash.inject_io_errors(0, UINT32_MAX);
  pump.apply_order(order);
  ASSERT_TRUE(pump.revocations->has_lost_orders());
  pump.transport->handle_state_change();
  run_for(1s);
  EXPECT_EQ(get_position(), ValvePosition::kUnknown);
}

TEST_F(PartitionedLoanTest, LendersSlowClockDoesNotLetTheEarlierOpenRunAfterARestart) {
  open_at_borrower();
  environment.wall_origin -= 2min;
  close_at_lender();
  environment.wall_origin += 2min;
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
  EXPECT_EQ(controller.valve_open_count, 0);
}

TEST_F(ValveSafetyTest, CloseUnderAnotherIdentityFileCancelsTheEarlierOpenDespiteTwoRestarts) {
  TestNode<PumpTransport>& other_pump = start_second_pump();
  install_identity(kBorrowerId);
  path.settings.is_reachable = false;
  const MessageId id = open_valve(1h, 1h);
  run_for(1s);
  path.settings.is_reachable = true;
  environment.wall_origin -= 2min;
  ASSERT_TRUE(other_pump.transport->send_valve_command(kControllerId, kCloseCommand));
  environment.wall_origin += 2min;
  run_for(1min);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kDownValve);
  };
  install_identity(kPumpId);
  run_for(1min);
  controller.restart_node();
  path.settings.drop_filter = nullptr;
  run_for(3min);
  EXPECT_EQ(controller.valve_open_count, 0);
  EXPECT_NE(get_status(id).state, ValveCommandState::kQueued);
}

struct BlockedCloseTest : PartitionedLoanTest {
  BlockedCloseTest() {
    controller.reads_inbox = false;
    pump.send_messages(300);
    run_for(2min);
  }
};

TEST_F(BlockedCloseTest, UnstoredCloseCancelsTheEarlierOpenAfterARestart) {
  open_at_borrower();
  close_at_lender();
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
}

TEST_F(BlockedCloseTest, OpenAfterAnUnstoredCloseAndARestartRuns) {
  close_at_lender();
  controller.restart_node();
  run_for(1s);
  open_at_borrower();
  EXPECT_EQ(heal_partition(), ValveCommandState::kApplied);
}

TEST_F(PartitionedLoanTest, CloseFromAPumpWithoutAWallClockCancelsTheEarlierOpen) {
  open_at_borrower();
  const WallTime origin = std::exchange(environment.wall_origin, {});
  close_at_lender();
  environment.wall_origin = origin;
  controller.restart_node();
  EXPECT_EQ(heal_partition(), ValveCommandState::kCancelled);
}

TEST_F(ValveSafetyTest, ClosesForDeadControllersLeaveRoomForAnOpen) {
  for (std::uint32_t index = 0; index < kMaxQueuedCommandCount; ++index)
    ASSERT_TRUE(pump.transport->send_valve_command(NodeId{100 + index % 128}, kCloseCommand));
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
}

// A known issue: the image is the disk of a pump that lost power just before the close.
TEST_F(ValveSafetyTest, KnownIssueRolledBackPumpImageDropsAnUndeliveredClose) {
  open_valve(1h);
  run_for(5s);
  const Disk image = pump.disk;
  path.settings.is_reachable = false;
  close_valve();
  pump.restart_node(image);
  path.settings.is_reachable = true;
  run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(controller.is_valve_open), "is_valve_open");
}

struct OldRequestIdTest : ValveSafetyTest {
  OldRequestIdTest() {
    for (int index = 0; index < 400; ++index) {
      open_valve(1s, 60s, std::to_string(index));
      run_for(2s);
    }
  }

  ValveCommandState retry_on_empty_pump() {
    controller.restart_node();
    pump.restart_node(Disk{});
    run_for(10min);
    const MessageId id = open_valve(1h, 60s, "0");
    run_for(1min);
    return get_status(id).state;
  }
};

TEST_F(OldRequestIdTest, RetryIsADuplicateWhileTheOutboxHoldsItsReport) {
  EXPECT_EQ(retry_on_empty_pump(), ValveCommandState::kDuplicate);
  EXPECT_FALSE(controller.is_valve_open);
}

// A known issue: the controller's flash holds a bounded number of request tags.
TEST_F(OldRequestIdTest, KnownIssueRetryRunsAgainOnceBothLogsHaveEvictedIt) {
  for (int round = 0; round < 15; ++round) {
    controller.send_messages(100);
    run_for(1min);
  }
  retry_on_empty_pump();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(controller.is_valve_open), "is_valve_open");
}

TEST_F(ValveSafetyTest, MovesOfOtherControllersLeaveTheValveOpen) {
  open_valve(1h);
  run_for(5s);
  for (const NodeId id : {NodeId{50}, NodeId{51}}) {
    const SignedOrder order = sign_table({{id, kBorrowerId}});
    pump.apply_order(order);
    controller.apply_order(order);
    run_for(1s);
    EXPECT_EQ(get_position(), ValvePosition::kOpen);
  }
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(ValveSafetyTest, SkippedLoanOfOtherControllersLeavesTheValveAndItsCommands) {
  open_valve(1h);
  run_for(5s);
  path.settings.is_reachable = false;
  const MessageId open_id = open_valve(2h);
  sign_table({{NodeId{50}, kBorrowerId}});
  sign_table({{kBorrowerId, NodeId{60}}});
  const SignedOrder order = sign_table({{NodeId{51}, kBorrowerId}});
  pump.apply_order(order);
  controller.apply_order(order);
  run_for(1s);
  EXPECT_TRUE(controller.is_valve_open);
  path.settings.is_reachable = true;
  run_for(1min);
  EXPECT_EQ(get_status(open_id).state, ValveCommandState::kApplied);
  EXPECT_EQ(get_position(), ValvePosition::kOpen);
}

TEST_F(ValveSafetyTest, CommandsArriveAfterAChangeOfIdentityFileAndBack) {
  start_second_pump();
  for (const bool restarts_pump : {false, true}) {
    pump.send_messages(1);
    run_for(10s);
    install_identity(kBorrowerId);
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

TEST_F(ValveSafetyTest, CommandThatWaitsForANewIdentityFileSurvivesARestart) {
  TestNode<PumpTransport>& new_pump = start_second_pump();
  run_for(1s);
  for (std::size_t count = 0; count < kInboxMarkCount; ++count) {
    pump.restart_node();
    close_valve();
    run_for(10s);
  }
  new_pump.send_messages(1);
  new_pump.restart_node();
  install_identity(kBorrowerId);
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(ValveSafetyTest, FullQueueTakesTheFirstCloseOfAnUnheardController) {
  for (std::size_t index = 0; index < kMaxQueuedCommandCount; ++index) {
    const NodeId destination{static_cast<std::uint32_t>(100 + index / 1024)};
    ASSERT_TRUE(pump.transport->send_message(destination, {}));
  }
  constexpr NodeId kUnheardId{99};
  ASSERT_FALSE(pump.transport->send_message(kUnheardId, {}));
  EXPECT_TRUE(pump.transport->send_valve_command(kUnheardId, kCloseCommand));
  EXPECT_FALSE(pump.transport->send_valve_command(kUnheardId, kCloseCommand));
}

}  // namespace
}  // namespace fieldmesh::test
