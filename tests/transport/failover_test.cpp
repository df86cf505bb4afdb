#include "transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

using testing::IsEmpty;

struct FailoverTest : testing::Test, HolderTestbed {
  FailoverTest() {
    enable_failover({standby_id, second_standby.identity.get_id()});
    run_for(10s);
  }

  /// One every 30 s.
  void send_readings(std::size_t count) {
    while (count-- > 0) {
      controller.send_messages(1);
      run_for(30s);
    }
  }
  void open_valve() {
    ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 10h, 60s}));
    run_for(2s);
    ASSERT_TRUE(controller.is_valve_open);
  }
  NodeId get_standby_id() const { return controller.transport->get_standby_id(); }
  static ValvePosition get_position(const Pump& node) {
    return node.transport->get_valve_state(kControllerId).position;
  }
  static ValveOutcome get_outcome(const Pump& node, MessageId id) {
    return node.disk.pump_store.find_command(kControllerId, id).value().valve_outcome;
  }

  Pump& standby = *pumps[1];
  Pump& second_standby = *pumps[2];
  NodeId standby_id = standby.identity.get_id();
};

TEST_F(FailoverTest, StandbyTakesTheReadingsAndTheOwnerThenGetsEachOnceInOrder) {
  send_readings(2);
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(2, 5));
  EXPECT_EQ(controller.acknowledged.size(), 5U);
  controller.restart_node();
  send_readings(5);
  path.unreachable_ids = {};
  run_for(20s);
  EXPECT_EQ(get_standby_id(), kNoNode);
  send_readings(2);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 12));
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(2, 10));
  EXPECT_THAT(standby.read_numbers(), IsEmpty());
  EXPECT_FALSE(standby.transport->list_controllers().at(0).is_on_standby);
  for (const Pump* node : pumps) EXPECT_THAT(list_alarms(*node), IsEmpty());
}

TEST_F(FailoverTest, ControllerConfirmsAStateToItsStandbyWithoutSeemingMoved) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  const SignedOrder order = environment.authority.sign_rotation().value();
  standby.apply_order(order);
  controller.apply_order(order);
  SummaryPublisher& publisher = standby.transport->get_summary_exchange().get_publisher();
  publisher.refresh_table();
  ASSERT_FALSE(publisher.get_table().at(0).is_confirmed());
  send_readings(1);
  EXPECT_THAT(publisher.get_table(),
              testing::ElementsAre(TableEntry{kControllerId, TableEntry::kConfirmedAsGuest}));
}

TEST_F(FailoverTest, AdvertisedButSilentOwnerIsLeftWithinAMinute) {
  path.silent_ids = {kPumpId};
  send_readings(1);
  EXPECT_EQ(get_standby_id(), kNoNode);
  send_readings(1);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 2));
}

TEST_F(FailoverTest, FlappingOwnerLosesNoController) {
  for (int cycle = 0; cycle < 20; ++cycle) {
    path.unreachable_ids = {kPumpId};
    controller.send_messages(1);
    run_for(40s);
    path.unreachable_ids = {};
    run_for(10s);
  }
  EXPECT_THAT(standby.transport->list_controllers(), IsEmpty());
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 20));
}

TEST_F(FailoverTest, SlowOwnerLosesNoController) {
  for (int step = 1; step <= 60; ++step) {
    path.settings.latency = 1s * step;
    send_readings(1);
    ASSERT_EQ(get_standby_id(), kNoNode) << "step " << step;
  }
}

TEST_F(FailoverTest, OutageOfAllPumpsCausesNoFailoverAtItsEnd) {
  path.settings.is_reachable = false;
  send_readings(20);
  path.settings.is_reachable = true;
  path.unreachable_ids = {kPumpId};
  send_readings(1);
  path.unreachable_ids = {};
  send_readings(4);
  EXPECT_THAT(standby.transport->list_controllers(), IsEmpty());
}

TEST_F(FailoverTest, OutageOfAllPumpsEndsAFailover) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.settings.is_reachable = false;
  send_readings(20);
  path.settings.is_reachable = true;
  send_readings(1);
  path.unreachable_ids = {};
  send_readings(1);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 3));
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 25));
}

TEST_F(FailoverTest, BacklogToAQueueingStandbyIsPaced) {
  path.unreachable_ids = {kPumpId};
  path.settings.latency = 4s;
  controller.send_messages(3);
  while (standby.read_numbers(MessageKind::kStandby).empty()) run_for(1s);
  run_for(35s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby).size(), 1U);
  run_for(30s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby).size(), 3U);
}

TEST_F(FailoverTest, SecondStandbyReplacesASilentOne) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.silent_ids = {standby_id};
  send_readings(4);
  EXPECT_EQ(second_standby.read_numbers(MessageKind::kStandby), make_numbers(3, 7));
}

TEST_F(FailoverTest, StandbyClosesAnIdleControllersValveButCannotOpenIt) {
  open_valve();
  path.silent_ids = {kPumpId};
  run_for(130s);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(standby), ValvePosition::kOpen);
  EXPECT_EQ(
      standby.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 60s}).error(),
      SendError::kStandbyOnly);
  EXPECT_EQ(standby.send_message().error(), SendError::kStandbyOnly);
  const MessageId id = standby.transport->send_valve_command(kControllerId, kCloseCommand).value();
  run_for(2s);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kApplied);
  EXPECT_EQ(get_position(standby), ValvePosition::kClosed);

  path.silent_ids = {};
  run_for(40s);
  EXPECT_EQ(get_position(pump), ValvePosition::kClosed);
  EXPECT_EQ(get_position(standby), ValvePosition::kUnknown);
  EXPECT_EQ(standby.transport->send_valve_command(kControllerId, kCloseCommand).error(),
            SendError::kInvalidDestination);
}

TEST_F(FailoverTest, ControllerIgnoresAnOpenFromAStolenStandby) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  const ControllerRecord record =
      parse_controller_row(standby.disk.pump_store.find_controller(kControllerId).value());
  const ValveRequest request{.type = ValveRequest::Type::kOpen,
                             .command_id = {StreamId{1}},
                             .expected_version = record.valve.version,
                             .duration = 1h,
                             .deadline = controller.get_time() + 1min};
  path.history.clear();
  deliver_datagram(
      {standby_id, kControllerId, false,
       seal_down_segment(environment.crypto, record.keys, {.type = SegmentType::kDownValve}, {},
                         encode_valve_request(request))});
  run_for(1s);
  EXPECT_EQ(path.count_segments(SegmentType::kValveStatus), 1U);
  EXPECT_EQ(controller.valve_open_count, 0U);
}

TEST_F(FailoverTest, OpenThatWaitedAtTheOwnerDoesNotUndoAStandbysClose) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  const MessageId id =
      pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 1h, 1h}).value();
  run_for(2min);
  ASSERT_TRUE(standby.transport->send_valve_command(kControllerId, kCloseCommand));
  run_for(2s);
  path.unreachable_ids = {};
  run_for(2min);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(pump, id), ValveOutcome::kPrecedesOtherPump);
}

TEST_F(FailoverTest, StandbyGivesUpACloseForAControllerThatHasLeftUnnoticed) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.unreachable_ids = {};
  path.silent_ids = {standby_id};
  const MessageId id = standby.transport->send_valve_command(kControllerId, kCloseCommand).value();
  run_for(4min);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kUnknown);
}

TEST_F(FailoverTest, StandbyThatBecomesTheOwnerStoresItsReadingsInOrder) {
  send_readings(1);
  path.unreachable_ids = {kPumpId};
  send_readings(4);
  move_controller(standby);
  send_readings(2);
  EXPECT_EQ(standby.read_numbers(), make_numbers(1, 7));
  check_safety(standby, controller);
}

TEST_F(FailoverTest, ReadingsThatTheLogHasEvictedStayElsewhere) {
  send_readings(1);
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  deliver_readings(2000);
  controller.restart_node();
  path.unreachable_ids = {};
  run_for(30min);
  const std::size_t stored_count = pump.read_numbers().size();
  EXPECT_GT(stored_count, 1000U);
  EXPECT_EQ(stored_count + count_covered_messages(pump, CoverageState::kElsewhere), 2004U);
  EXPECT_THAT(list_alarms(pump), IsEmpty());
}

TEST_F(FailoverTest, StandbyThatLosesItsDiskIsRefilled) {
  path.unreachable_ids = {kPumpId};
  send_readings(4);
  replace_disk(standby);
  send_readings(2);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 6));
}

TEST_F(FailoverTest, NewBootNeedsAWitnessOfItsStateBeforeItTrustsAStandby) {
  path.unreachable_ids = {kPumpId};
  const Replicas witnesses = std::exchange(path.witnesses, {});
  controller.restart_node();
  send_readings(10);
  EXPECT_THAT(standby.transport->list_controllers(), IsEmpty());
  path.witnesses = witnesses;
  run_for(10s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 10));
}

TEST_F(FailoverTest, OrderReplacesTheStandbysOfTheIdentity) {
  const NodeId other_id = pumps[3]->identity.get_id();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  apply_order(environment.authority.sign_standbys({{kPumpId, {other_id}}}).value());
  send_readings(1);
  EXPECT_EQ(get_standby_id(), other_id);
  apply_order(environment.authority.sign_standbys({{kPumpId, {}}}).value());
  send_readings(4);
  EXPECT_EQ(get_standby_id(), kNoNode);
  EXPECT_EQ(controller.transport->get_queued_count(), 4U);
}

TEST_F(FailoverTest, RevokedStandbyGetsNothingMore) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  revoke_pump(standby);
  send_readings(2);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 3));
  EXPECT_EQ(second_standby.read_numbers(MessageKind::kStandby), make_numbers(3, 5));
}

}  // namespace
}  // namespace fieldmesh::test
