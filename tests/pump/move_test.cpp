#include "support/transport/testbed.h"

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

TEST_F(MoveTest, RestoredPumpRepeatsNoCommandAfterAnAssignmentWithoutReadings) {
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

TEST_F(MoveTest, TemporaryPumpFailsCommandsWhenTheAssignmentEnds) {
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  new_pump.restart_node();
  new_pump.send_messages(1);
  assign_pumps({});
  run_for(2min);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
  EXPECT_EQ(new_pump.send_message(), tl::unexpected(SendError::kInvalidDestination));
}

TEST_F(MoveTest, EndOfAnAssignmentFailsCommandsForAControllerThatNeverConnected) {
  assign_pumps({{kControllerId, kNewPumpId}});
  const MessageId id = new_pump.send_message().value();
  new_pump.restart_node();
  assign_pumps({});
  new_pump.restart_node();  // The failure is not committed yet.
  run_for(1s);
  EXPECT_EQ(new_pump.transport->get_message_state(kControllerId, id), MessageState::kFailed);
  EXPECT_EQ(new_pump.send_message(), tl::unexpected(SendError::kInvalidDestination));
}

TEST_F(MoveTest, EndOfAPumpsAssignmentFailsOnlyCommandsForTheControllersThatItReports) {
  constexpr NodeId kOwnControllerId{40};
  pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kPumpId);
  assign_pumps({{kPumpId, kNewPumpId}});
  const MessageId id = new_pump.send_message().value();
  const MessageId own_id = new_pump.transport->send_message(kOwnControllerId, {}).value();
  new_pump.restart_node();
  assign_pumps({});
  new_pump.restart_node();
  deliver_readings(1);
  EXPECT_EQ(new_pump.transport->get_message_state(kControllerId, id), MessageState::kFailed);
  EXPECT_EQ(new_pump.send_message(), tl::unexpected(SendError::kInvalidDestination));
  EXPECT_EQ(new_pump.transport->get_message_state(kOwnControllerId, own_id), MessageState::kQueued);
}

TEST_F(MoveTest, TemporaryPumpThatMissedTheAssignmentFailsItsCommandsAfterTheReturn) {
  pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kPumpId);
  ASSERT_TRUE(environment.authority.sign_assignments({{kPumpId, kNewPumpId}}, {}));
  new_pump.send_messages(1);
  assign_pumps({});
  deliver_readings(1);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
}

TEST_F(MoveTest, TemporaryPumpThatMissedTheAssignmentFailsACommandThatFollowsTheReturn) {
  pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kPumpId);
  ASSERT_TRUE(environment.authority.sign_assignments({{kPumpId, kNewPumpId}}, {}));
  assign_pumps({});
  new_pump.send_messages(1);
  deliver_readings(1);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
}

TEST_F(MoveTest, TemporaryPumpThatMissedTheAssignmentFailsItsCommandsAfterARestart) {
  pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kPumpId);
  ASSERT_TRUE(environment.authority.sign_assignments({{kPumpId, kNewPumpId}}, {}));
  new_pump.send_messages(1);
  path.settings.is_reachable = false;
  assign_pumps({});
  run_for(1s);
  new_pump.restart_node();
  path.settings.is_reachable = true;
  deliver_readings(1);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
}

TEST_F(MoveTest, TemporaryPumpFailsItsCommandsWhenTheAssignmentPassesToAnotherPump) {
  constexpr NodeId kThirdPumpId{10};
  auto& third_pump = further_pumps.emplace_back(environment, kThirdPumpId);
  third_pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kThirdPumpId);
  assign_pumps({{kPumpId, kNewPumpId}});
  new_pump.send_messages(1);
  const SignedOrder order =
      environment.authority.sign_assignments({{kPumpId, kThirdPumpId}}, {}).value();
  for (auto* node : list_pumps()) node->apply_order(order);
  controller.apply_order(order);
  deliver_readings(1);
  EXPECT_THAT(new_pump.failed, testing::ElementsAre(0));
}

TEST_F(MoveTest, EndOfASingleMoveKeepsCommandsForAControllerWhosePumpIsReassigned) {
  assign_pumps({{kControllerId, kNewPumpId}, {kPumpId, kNewPumpId}});
  new_pump.send_messages(1);
  assign_pumps({{kPumpId, kNewPumpId}});
  new_pump.send_messages(1);
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0, 1));
}

TEST_F(MoveTest, EndOfAChainOfMovesKeepsCommandsForAnOwnController) {
  pump.restart_node(Disk{});
  assign_pumps({{kControllerId, kNewPumpId}, {kNewPumpId, kPumpId}});
  assign_pumps({});
  pump.send_messages(1);
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, EndOfAMoveToTheOwnPumpKeepsItsCommands) {
  pump.restart_node(Disk{});
  pump.transport->set_listed_pumps({{kControllerId, kPumpId}});
  assign_pumps({{kControllerId, kPumpId}});
  pump.send_messages(1);
  assign_pumps({});
  pump.send_messages(1);
  pump.restart_node();
  pump.transport->set_listed_pumps({{kControllerId, kPumpId}});
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0, 1));
}

TEST_F(MoveTest, EndOfAMoveToTheOwnPumpKeepsItsCommandsWithoutASiteList) {
  pump.restart_node(Disk{});
  assign_pumps({{kControllerId, kPumpId}});
  pump.send_messages(1);
  pump.restart_node();
  const SignedOrder order = environment.authority.sign_assignments({}, {}, {kControllerId}).value();
  pump.apply_order(order);
  pump.send_messages(1);
  pump.restart_node();
  pump.send_messages(1);
  controller.apply_order(order);
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0, 1, 2));
}

TEST_F(MoveTest, FirstTableOfAnEmptyPumpKeepsOpensForControllersThatNeverMoved) {
  assign_pumps({{NodeId{50}, kNewPumpId}});
  assign_pumps({});
  pump.restart_node(Disk{});
  pump.transport->set_listed_pumps({{kControllerId, kPumpId}});
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}));
  assign_pumps({{NodeId{51}, kNewPumpId}});
  run_for(2min);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(MoveTest, CommandsOfAnUnstoredFirstSessionDoNotCountAsUnsent) {
  pump.restart_node(Disk{});
  const MessageId message_id = pump.send_message().value();
  const MessageId close_id =
      pump.transport->send_valve_command(kControllerId, kCloseCommand).value();
  pump.disk.pump_store.set_disk_full(true);
  run_for(2min);
  ASSERT_EQ(controller.read_messages().size(), 1);
  ASSERT_EQ(controller.read_messages(MessageKind::kValve).size(), 1);
  pump.restart_node();
  pump.disk.pump_store.set_disk_full(false);
  assign_pumps({{kPumpId, kNewPumpId}});
  run_for(1s);
  for (const MessageId id : {message_id, close_id}) {
    const Command command = pump.disk.pump_store.find_command(kControllerId, id).value();
    EXPECT_EQ(command.state, MessageState::kFailed);
    EXPECT_NE(command.valve_outcome, ValveOutcome::kRefused);
  }
}

TEST_F(MoveTest, InventoryOfAFormerPumpFailsNoCommandOfTheCurrentOne) {
  pump.get_network().other_pump_ids.push_back(kNewPumpId);
  new_pump.get_network().other_pump_ids.push_back(kPumpId);
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  const SignedOrder order = environment.authority.sign_assignments({}, {}).value();
  for (auto* node : list_pumps()) node->apply_order(order);
  controller.apply_order(order);
  controller.restart_node();
  deliver_readings(1);

  controller.is_paused = true;
  pump.restart_node(Disk{});
  pump.send_messages(1);
  pump.apply_order(order);
  run_for(2min);
  controller.is_paused = false;
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, EndOfAnotherAssignmentKeepsCommandsForAnAssignedController) {
  assign_pumps({{kControllerId, kNewPumpId}, {NodeId{5}, kNewPumpId}});
  new_pump.send_messages(1);
  assign_pumps({{kControllerId, kNewPumpId}});
  run_for(2min);
  EXPECT_THAT(new_pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, RestartedPumpDeliversACommandThatIsOlderThanTheTemporaryPumpsStream) {
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  const SignedOrder order = environment.authority.sign_assignments({}, {}).value();
  pump.apply_order(order);
  pump.send_messages(1);
  pump.restart_node();
  run_for(1s);
  new_pump.restart_node();
  new_pump.send_messages(1);
  run_for(1min);
  controller.apply_order(order);
  controller.restart_node();
  run_for(2min);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0));
}

TEST_F(MoveTest, RestoredPumpRepeatsNoCommandForAReturningController) {
  pump.restart_node();
  pump.send_messages(1);
  const Disk backup = pump.disk;
  for (std::size_t count = 0; count < 2 * kInboxMarkCount; ++count) {
    assign_pumps({});
    run_for(2min);
    assign_pumps({{kPumpId, kNewPumpId}});
    run_for(2min);
  }
  pump.restart_node(backup);
  assign_pumps({});
  run_for(2min);
  EXPECT_THAT(controller.read_numbers(), testing::ElementsAre(0));
  EXPECT_EQ(pump.transport->get_queued_count(), 0U);
}

TEST_F(MoveTest, ReturningControllerDoesNotReopenAnEvictedStream) {
  pump.send_messages(1);
  run_for(1min);
  pump.send_messages(1);
  const Disk backup = pump.disk;
  run_for(1min);
  assign_pumps({{kPumpId, kNewPumpId}});
  for (std::size_t count = 0; count < 2 * kInboxMarkCount; ++count) {
    new_pump.restart_node();
    new_pump.send_messages(1);
    run_for(2min);
  }
  const MessageNumbers delivered = controller.read_numbers();
  pump.restart_node(backup);
  assign_pumps({});
  run_for(2min);
  EXPECT_EQ(controller.read_numbers(), delivered);
  EXPECT_THAT(pump.failed, testing::ElementsAre(1));
}

/// The home pump is cut off with message 0 queued.
struct CutOffHomePumpTest : MoveTest {
  void queue_first_message() {
    path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.origin == kPumpId || datagram.destination == kPumpId;
    };
    pump.send_messages(1);
    run_for(1s);
  }
  /// The home pump accepts messages 1 and 2 in two boots. The temporary pump then opens later
  /// streams.
  void assign_and_return(std::size_t temporary_pump_stream_count) {
    is_old_pump_informed = false;
    assign_pumps({{kControllerId, kNewPumpId}});
    deliver_readings(1);
    const SignedOrder order = environment.authority.sign_assignments({}, {}).value();
    pump.apply_order(order);
    for (int count = 0; count < 2; ++count) {
      pump.send_messages(1);
      pump.restart_node();
      run_for(1s);
    }
    for (std::size_t count = 0; count < temporary_pump_stream_count; ++count) {
      new_pump.restart_node();
      new_pump.send_messages(1);
      run_for(2min);
    }
    ASSERT_EQ(new_pump.acknowledged.size(), temporary_pump_stream_count);
    path.settings.drop_filter = nullptr;
    controller.apply_order(order);
    run_for(5min);
  }
};

TEST_F(CutOffHomePumpTest, MessagesReachAControllerThatWasEmptiedBeforeTheAssignment) {
  queue_first_message();
  controller.restart_node(Disk{});
  assign_and_return(1);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(controller.read_numbers(), testing::ElementsAre(0, 0, 1, 2));
}

TEST_F(CutOffHomePumpTest, MessagesReachAnEmptiedControllerAfterAnAssignmentWithManyStreams) {
  queue_first_message();
  controller.restart_node(Disk{});
  assign_and_return(2 * kInboxMarkCount);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0, 1, 2));
}

TEST_F(CutOffHomePumpTest, MessagesReachAControllerThatWasRestoredBeforeTheAssignment) {
  const Disk backup = controller.disk;
  pump.restart_node();
  controller.restart_node();
  run_for(2min);
  queue_first_message();
  controller.restart_node(backup);
  assign_and_return(1);
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(0, 1, 2));
}

TEST_F(CutOffHomePumpTest, EvictedStreamFailsNoMessageOfALaterStream) {
  queue_first_message();
  assign_and_return(2 * kInboxMarkCount);
  EXPECT_THAT(pump.failed, testing::ElementsAre(0));
  EXPECT_THAT(pump.acknowledged, testing::ElementsAre(1, 2));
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

struct BackfillTest : MoveTest {
  void assign_controller(std::size_t reading_count) {
    assign_pumps({{kPumpId, kNewPumpId}});
    deliver_readings(reading_count);
    assign_pumps({});
  }
  MessageNumbers read_unordered() const { return pump.read_numbers(MessageKind::kUnordered); }
  MessageNumbers read_sorted_numbers() const {
    MessageNumbers numbers = pump.read_numbers();
    std::ranges::copy(read_unordered(), std::back_inserter(numbers));
    std::ranges::sort(numbers);
    return numbers;
  }
};

TEST_F(BackfillTest, ReadingsOfARevokedTemporaryPumpKeepTheirIdsAndSendTimes) {
  deliver_readings(2);
  assign_pumps({{kPumpId, kNewPumpId}});
  deliver_readings(1);
  ASSERT_TRUE(new_pump.transport->send_valve_command(kControllerId, kCloseCommand));
  run_for(1h);
  deliver_readings(1);
  controller.restart_node();
  run_for(1min);
  deliver_readings(2);
  assign_pumps({});
  deliver_readings(2);
  revoke_node(kNewPumpId);
  deliver_readings(1);

  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 1, 6, 7, 8));
  ASSERT_EQ(read_unordered(), make_numbers(2, 6));
  EXPECT_THAT(pump.read_messages(MessageKind::kValve), testing::SizeIs(1));
  const auto expected = new_pump.read_messages();
  const auto actual = pump.read_messages(MessageKind::kUnordered);
  for (std::size_t index = 0; index < actual.size(); ++index) {
    EXPECT_EQ(actual[index].id, expected.at(index).id);
    EXPECT_LE(std::chrono::abs(to_unix_time(actual[index].sent_at) -
                               to_unix_time(expected.at(index).sent_at)),
              2s);
  }
}

TEST_F(BackfillTest, ReadingThatReachedBothPumpsIsNotRepeated) {
  path.settings.drop_filter = drop_downward;
  deliver_readings(1);
  assign_controller(1);
  path.settings.drop_filter = {};
  deliver_readings(1);
  ASSERT_EQ(new_pump.read_numbers(), make_numbers(0, 2));
  revoke_node(kNewPumpId);
  run_for(2min);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 2));
  EXPECT_THAT(read_unordered(), testing::ElementsAre(1));
}

TEST_F(BackfillTest, NextReadingAfterABackfillIsOrdered) {
  assign_controller(2);
  deliver_readings(1);
  revoke_node(kNewPumpId);
  run_for(2min);
  deliver_readings(1);
  EXPECT_EQ(read_unordered(), make_numbers(0, 2));
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(2, 3));
}

TEST_F(BackfillTest, RefillRepeatsNoBackfilledReading) {
  deliver_readings(1);
  assign_controller(2);
  controller.restart_node();
  run_for(2min);
  revoke_node(kNewPumpId);
  run_for(2min);
  ASSERT_EQ(pump.read_numbers(), make_numbers(0, 3));
  controller.restart_node();
  deliver_readings(1);
  EXPECT_EQ(read_sorted_numbers(), make_numbers(0, 4));
}

TEST_F(BackfillTest, RestoredPumpIsBackfilledAgain) {
  assign_controller(2);
  deliver_readings(1);
  revoke_node(kNewPumpId);
  const Disk backup = pump.disk;
  deliver_readings(1);
  pump.restart_node(backup);
  deliver_readings(1);
  EXPECT_EQ(read_sorted_numbers(), make_numbers(0, 5));
}

TEST_F(BackfillTest, TemporaryPumpThatLostItsDiskIsRefilledByTheNextAssignment) {
  assign_controller(2);
  deliver_readings(1);
  new_pump.restart_node(Disk{});
  assign_controller(1);
  EXPECT_THAT(new_pump.read_numbers(), testing::ElementsAre(0, 1, 3));
}

struct RandomBackfillTest : BackfillTest, testing::WithParamInterface<int> {
  void send_with_restarts(std::size_t reading_count) {
    while (reading_count-- > 0) {
      controller.send_messages(1);
      run_for(1ms * (64U << environment.random() % 10));
      const auto action = environment.random() % 12;
      if (action == 0) controller.restart_node();
      if (action == 1) pump.restart_node();
    }
  }
};

TEST_P(RandomBackfillTest, PumpStoresEachReadingOnceDespiteLossAndRestarts) {
  environment.random.seed(GetParam());
  path.settings.loss_probability = 0.2;
  path.settings.duplicate_probability = 0.2;
  path.settings.jitter = 500ms;
  // More than 3 temporary assignments overflow the PumpHistory.
  for (int assignment_index = 0; assignment_index <= GetParam() % 6; ++assignment_index) {
    assign_pumps({{kPumpId, kNewPumpId}});
    send_with_restarts(15);
    assign_pumps({});
    send_with_restarts(15);
  }
  revoke_node(kNewPumpId);
  send_with_restarts(40);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(),
            make_numbers(0, static_cast<MessageNumber>(controller.accepted.size())));
  EXPECT_TRUE(is_strictly_increasing(pump.read_numbers()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBackfillTest, testing::Range(0, 12));

}  // namespace
}  // namespace fieldmesh::test
