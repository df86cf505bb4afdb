#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct MoveTest : SessionTest {
  static constexpr NodeId kNewPumpId{9};

  MoveTest() { new_pump.acknowledgement_check = pump.acknowledgement_check; }

  void assign_pumps(const AssignmentMap& table, const std::vector<NodeId>& revoked_ids = {}) {
    const SignedOrder order = environment.authority.sign_assignments(table, revoked_ids).value();
    if (is_old_pump_informed) pump.apply_order(order);
    new_pump.apply_order(order);
    controller.apply_order(order);
  }
  void deliver_readings(std::size_t count) {
    controller.send_messages(count);
    run_for(2min);
  }

  TestNode<PumpTransport>& new_pump = second_pump.emplace(environment, kNewPumpId);
  bool is_old_pump_informed = true;
};

TEST_F(MoveTest, ReadingsWaitForTheSuccessorOfARevokedPump) {
  deliver_readings(2);
  controller.send_messages(2);
  revoke_node(kPumpId);
  deliver_readings(2);
  controller.restart_node();
  assign_pumps({{kPumpId, kNewPumpId}}, {kPumpId});
  deliver_readings(2);

  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 2));
  EXPECT_EQ(new_pump.read_numbers(), make_numbers(0, 8));
  for (const InboxMessage& message : new_pump.read_messages()) {
    EXPECT_EQ(controller.accepted.at(message.id), Reader(message.payload).read_u32());
  }
  EXPECT_EQ(controller.acknowledged.size(), 8U);
}

TEST_F(MoveTest, EachPumpGetsAndIsRefilledWithOnlyItsOwnReadings) {
  deliver_readings(2);
  controller.send_messages(2);
  assign_pumps({{kPumpId, kNewPumpId}});
  controller.restart_node();
  run_for(2min);
  new_pump.restart_node(Disk{});
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  EXPECT_EQ(new_pump.read_numbers(), make_numbers(2, 5));

  controller.send_messages(1);
  assign_pumps({});
  deliver_readings(1);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 1, 5, 6));
  controller.restart_node();
  pump.restart_node(Disk{});
  assign_pumps({});
  deliver_readings(1);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 1, 5, 6, 7));
}

TEST_F(MoveTest, ReadingsStayOrderedIfTheLogWrapsBeforeTheReturn) {
  deliver_readings(1);
  assign_pumps({{kControllerId, kNewPumpId}});
  controller.restart_node();
  for (int round = 0; round < 20; ++round) deliver_readings(100);
  controller.send_messages(1);
  controller.restart_node();
  assign_pumps({});
  deliver_readings(1);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 2001, 2002));
}

TEST_F(MoveTest, ControllerObeysOnlyItsCurrentPump) {
  const ValveCommand open{.action = ValveAction::kOpen, .duration = 10h, .expiry = 1h};
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, open));
  run_for(1min);
  ASSERT_TRUE(controller.is_valve_open);

  is_old_pump_informed = false;
  assign_pumps({{kControllerId, kNewPumpId}});
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, open));
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, open));
  run_for(1min);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(MoveTest, CommandWhoseReportWentToAnotherPumpBecomesUnknown) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_upward(datagram) && datagram.has_type(SegmentType::kUpValve);
  };
  const MessageId id = pump.transport->send_valve_command(kControllerId, kCloseCommand).value();
  run_for(1s);
  assign_pumps({{kPumpId, kNewPumpId}});
  run_for(2min);
  assign_pumps({});
  run_for(2min);
  EXPECT_EQ(make_valve_status(pump.disk.pump_store.find_command(kControllerId, id).value()).state,
            ValveCommandState::kUnknown);
}

TEST_F(MoveTest, PumpFailsCommandsForAMovedControllerUntilItReturns) {
  pump.send_messages(1);
  assign_pumps({{kControllerId, kNewPumpId}});
  EXPECT_EQ(pump.send_message().error(), SendError::kInvalidDestination);
  run_for(2min);
  assign_pumps({});
  pump.send_messages(1);
  run_for(2min);
  EXPECT_THAT(pump.failed, testing::ElementsAre(0));
  EXPECT_THAT(controller.read_numbers(), testing::ElementsAre(2));
}

/// The controller's open stream has a greater id than that of a command queued at the new pump.
struct EarlyCommandMoveTest : MoveTest {
  EarlyCommandMoveTest() {
    run_for(1s);
    pump.restart_node();
    pump.send_messages(1);
    run_for(1min);
  }
};

TEST_F(EarlyCommandMoveTest, NewPumpDeliversACommandThatItAcceptedBeforeTheOrder) {
  new_pump.send_messages(1);
  assign_pumps({{kPumpId, kNewPumpId}});
  new_pump.send_messages(1);
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0, 1));
}

TEST_F(EarlyCommandMoveTest, NewPumpDeliversACommandOfItsPreviousBoot) {
  new_pump.send_messages(1);
  new_pump.restart_node();
  assign_pumps({{kPumpId, kNewPumpId}});
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, RepairedPumpDeliversACommandThatItAcceptedBeforeTheReturn) {
  is_old_pump_informed = false;
  pump.restart_node(Disk{});
  run_for(1s);
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  pump.send_messages(1);
  is_old_pump_informed = true;
  assign_pumps({});
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, RestoredPumpRepeatsNoCommandAfterALoanWithoutReadings) {
  assign_pumps({{kPumpId, kNewPumpId}});
  new_pump.send_messages(1);
  const Disk backup = new_pump.disk;
  run_for(2min);
  assign_pumps({});
  for (std::size_t count = 0; count < 2 * kInboxMarkCount; ++count) {
    pump.restart_node();
    pump.send_messages(1);
    run_for(2min);
  }
  const MessageNumbers delivered = controller.read_numbers();
  new_pump.restart_node(backup);
  assign_pumps({{kPumpId, kNewPumpId}});
  run_for(2min);
  EXPECT_EQ(controller.read_numbers(), delivered);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
}

TEST_F(MoveTest, BorrowingPumpFailsCommandsWhenTheLoanEnds) {
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  new_pump.restart_node();
  new_pump.send_messages(1);
  assign_pumps({});
  run_for(2min);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
  EXPECT_EQ(new_pump.send_message(), tl::unexpected(SendError::kInvalidDestination));
}

TEST_F(MoveTest, MovesOfOtherControllersFailNoCommand) {
  for (std::uint32_t id = 100; id < 130; ++id) {
    pump.send_messages(1);
    assign_pumps({{NodeId{id}, kNewPumpId}});
    if (id % 10 == 0) run_for(2min);
  }
  run_for(2min);
  EXPECT_EQ(controller.read_numbers(), make_numbers(0, 30));
  EXPECT_EQ(pump.acknowledged.size(), 30U);
}

TEST_F(MoveTest, RandomMovesAndRestartsLoseAndReorderNoReading) {
  constexpr MessageNumber kReadingCount = 400;
  bool is_moved = false;
  for (MessageNumber number = 0; number < kReadingCount; ++number) {
    controller.send_messages(1);
    run_for(1ms * (1U << environment.random() % 15));
    const auto action = environment.random() % 12;
    if (action == 0) controller.restart_node();
    if (action == 1) pump.restart_node();
    if (action == 2) new_pump.restart_node();
    if (action < 9) continue;
    is_moved = !is_moved;
    assign_pumps(is_moved ? AssignmentMap{{kPumpId, kNewPumpId}} : AssignmentMap{});
  }
  run_for(10min);
  EXPECT_EQ(controller.acknowledged.size(), kReadingCount);
  EXPECT_TRUE(is_strictly_increasing(pump.read_numbers()));
  EXPECT_TRUE(is_strictly_increasing(new_pump.read_numbers()));
}

}  // namespace
}  // namespace fieldmesh::test
