#include "support/transport/holder_testbed.h"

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
  /// Returns a close of an open valve, which the standby has accepted and, being silent, could not
  /// deliver before the controller returned to its owner.
  MessageId strand_close() {
    open_valve();
    path.unreachable_ids = {kPumpId};
    send_readings(3);
    path.silent_ids = {standby_id};
    const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
    path.unreachable_ids = {};
    run_for(10min);
    EXPECT_TRUE(controller.is_valve_open);
    return id.value();
  }
  /// Closes the valve at the standby, during a failover that has not ended afterwards.
  void close_at_standby() {
    path.unreachable_ids = {kPumpId};
    send_readings(3);
    const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
    run_for(2s);
    ASSERT_EQ(get_outcome(standby, id.value()), ValveOutcome::kApplied);
  }
  /// Returns the outcome of an open that a program's run from `start` sends now.
  ValveOutcome run_program_open(WallTime start) {
    const auto id = pump.transport->stage_valve_command(
        kControllerId, {ValveAction::kOpen, 1h, 1h}, {},
        {.token = pump.transport->make_valve_token(), .no_other_pump_since = start});
    EXPECT_TRUE(pump.transport->commit_commands());
    path.unreachable_ids = {};
    run_for(2min);
    return get_outcome(pump, id.value());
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

TEST_F(FailoverTest, IdleGuestConfirmsAtOnceAndIsAskedIfThatIsLost) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  for (const bool is_lost : {false, true}) {
    // After a more recent contact, the standby queries the valve, and the status confirms.
    send_readings(1);
    run_for(5s);
    path.settings.drop_filter = [is_lost](const Datagram& datagram) {
      return is_lost && datagram.has_type(SegmentType::kStateConfirmations);
    };
    path.history.clear();
    const SignedOrder order = environment.authority.sign_rotation().value();
    standby.apply_order(order);
    controller.apply_order(order);
    ASSERT_FALSE(standby.transport->list_controllers().at(0).has_current_key);
    run_for(1s);
    EXPECT_TRUE(standby.transport->list_controllers().at(0).has_current_key);
    EXPECT_EQ(path.count_segments(SegmentType::kDownControl), is_lost ? 1U : 0U);
  }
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

TEST_F(FailoverTest, BacklogOfAnyLengthToAQueueingStandbyIsPaced) {
  path.unreachable_ids = {kPumpId};
  path.settings.latency = 4s;
  controller.send_messages(8);
  while (standby.read_numbers(MessageKind::kStandby).empty()) run_for(1s);
  run_for(15s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby).size(), 1U);
  run_for(30s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby).size(), 3U);
  path.settings.latency = 50ms;
  run_for(25s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 8));
}

TEST_F(FailoverTest, LoadedPathToAStandbyCarriesEachSegmentOnce) {
  path.settings = {.route_cost = 55, .latency = 10s, .receipt_delay = 4s};
  path.unreachable_ids = {kPumpId};
  path.history.clear();
  send_readings(10);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1U);
  EXPECT_EQ(path.count_segments(SegmentType::kUpControl), 1U);
  EXPECT_EQ(path.count_segments(SegmentType::kProbe), 0U);
  EXPECT_EQ(path.count_segments(SegmentType::kUpApplication), 10U);
}

TEST_F(FailoverTest, LostAnswersDoNotStopTheBacklogToAQueueingStandby) {
  path.unreachable_ids = {kPumpId};
  path.settings.latency = 4s;
  controller.send_messages(8);
  while (controller.acknowledged.empty()) run_for(1s);
  path.settings.drop_filter = [&](const Datagram& datagram) {
    return datagram.origin == standby_id;
  };
  run_for(40s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby).size(), 3U);
}

TEST_F(FailoverTest, LostReadingToAQueueingStandbyIsRepeatedAtItsTimeout) {
  path.unreachable_ids = {kPumpId};
  path.settings.latency = 8s;
  send_readings(6);
  bool is_dropped = false;
  path.settings.drop_filter = [&](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpApplication) && !std::exchange(is_dropped, true);
  };
  while (!is_dropped) run_for(1s);
  const std::size_t stored_count = standby.read_numbers(MessageKind::kStandby).size();
  run_for(42s);
  EXPECT_GT(standby.read_numbers(MessageKind::kStandby).size(), stored_count);
}

TEST_F(FailoverTest, BacklogOnALongRouteStartsSlowlyAndThenUsesAnIdlePath) {
  path.settings.route_cost = 40;
  path.unreachable_ids = {kPumpId};
  controller.send_messages(50);
  while (get_standby_id() == kNoNode) run_for(1s);
  run_for(25s);
  EXPECT_EQ(controller.acknowledged.size(), 2U);
  run_for(30s);
  EXPECT_EQ(controller.acknowledged.size(), 50U);
}

TEST_F(FailoverTest, QueueingStandbyGetsTheUsualReadingsNoFasterThanTheyAreRead) {
  path.unreachable_ids = {kPumpId};
  path.settings.latency = 8s;
  send_readings(10);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 8));
  path.settings.latency = 50ms;
  send_readings(2);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 12));
}

TEST_F(FailoverTest, UsualRoundTripOfALongRouteDoesNotDelayTheFailover) {
  path.settings = {.route_cost = 55, .latency = 7s, .receipt_delay = 4s};
  send_readings(3);
  path.silent_ids = {kPumpId};
  controller.send_messages(1);
  run_for(68s);
  EXPECT_NE(get_standby_id(), kNoNode);
}

TEST_F(FailoverTest, LateAnswerOfAReachableOwnerStartsNoHandshakeWithAStandby) {
  path.history.clear();
  path.settings.latency = 14s;
  send_readings(2);
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 0U);
}

TEST(StandbyChoiceTest, DistantControllersShareStandbysAtSimilarDistances) {
  const auto count_at_second_standby = [](std::uint32_t first_cost, std::uint32_t second_cost) {
    int count = 0;
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
      HolderTestbed testbed(seed);
      const NodeId first_id = testbed.pumps[1]->identity.get_id();
      const NodeId second_id = testbed.pumps[2]->identity.get_id();
      testbed.enable_failover({first_id, second_id});
      testbed.run_for(10s);
      testbed.controller.get_network().route_costs = {{first_id, first_cost},
                                                      {second_id, second_cost}};
      testbed.path.unreachable_ids = {kPumpId};
      testbed.run_for(75s);
      count += testbed.controller.transport->get_standby_id() == second_id ? 1 : 0;
    }
    return count;
  };
  EXPECT_THAT(count_at_second_standby(40, 42), testing::AllOf(testing::Ge(10), testing::Le(26)));
  EXPECT_EQ(count_at_second_standby(20, 42), 0);
  EXPECT_EQ(count_at_second_standby(5, 4), 40);
}

TEST_F(FailoverTest, HandshakeWithTheStandbyPrecedesTheTimeout) {
  path.silent_ids = {kPumpId};
  path.history.clear();
  controller.send_messages(1);
  run_for(40s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  EXPECT_EQ(get_standby_id(), kNoNode);
  EXPECT_THAT(standby.transport->list_controllers(), IsEmpty());
  run_for(20s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 1));
  EXPECT_EQ(path.count_segments(SegmentType::kHello), 1U);
}

TEST_F(FailoverTest, BootWithoutARouteToTheOwnerAlsoPreparesTheSession) {
  path.unreachable_ids = {kPumpId};
  controller.restart_node();
  path.history.clear();
  run_for(25s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  EXPECT_EQ(get_standby_id(), kNoNode);
}

TEST_F(FailoverTest, FlappingLongRouteToADeadOwnerDrawsFewSegments) {
  path.settings.route_cost = 60;
  path.silent_ids = {kPumpId};
  send_readings(4);
  path.history.clear();
  for (int cycle = 0; cycle < 3; ++cycle) {
    path.unreachable_ids = {kPumpId};
    run_for(10s);
    path.unreachable_ids = {};
    send_readings(6);
  }
  EXPECT_LE(std::ranges::count(path.history, kPumpId, &Datagram::destination), 6);
  path.silent_ids = {};
  pump.restart_node();
  run_for(45s);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 22));
}

TEST_F(FailoverTest, BootWithAnAdvertisedButSilentOwnerPreparesTheSessionOnlyForAMessage) {
  path.silent_ids = {kPumpId};
  controller.restart_node();
  path.history.clear();
  run_for(70s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 0U);
  controller.send_messages(1);
  run_for(2s);
  EXPECT_EQ(path.count_segments(SegmentType::kHelloReply), 1U);
  run_for(15s);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 1));
}

TEST_F(FailoverTest, StandbyThatRestartsAfterTheEarlyHandshakeGetsAnother) {
  path.silent_ids = {kPumpId};
  send_readings(1);
  standby.restart_node();
  send_readings(2);
  EXPECT_EQ(standby.read_numbers(MessageKind::kStandby), make_numbers(0, 3));
}

TEST_F(FailoverTest, StandbyWithoutARecordLearnsThatItIsNotTheOwner) {
  const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
  ASSERT_TRUE(id);
  run_for(1min);
  EXPECT_EQ(standby.transport->get_message_state(kControllerId, *id), MessageState::kFailed);
}

TEST_F(FailoverTest, QueuedMessageDoesNotWithholdTheOutcomeOfAStandbysClose) {
  standby.send_messages(1);
  const auto id = standby.transport->send_valve_command(kControllerId, kCloseCommand);
  ASSERT_TRUE(id);
  run_for(1min);
  EXPECT_EQ(standby.transport->get_message_state(kControllerId, *id), MessageState::kFailed);
}

TEST_F(FailoverTest, RevocationDuringASecondFetchKeepsTheStandbysCoverage) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  std::optional<Datagram> first_message;
  path.settings.drop_filter = [&](const Datagram& datagram) {
    const auto header = parse_up_header(datagram.bytes);
    if (datagram.origin != kControllerId || !header || !header->is_message()) return false;
    if (!first_message) first_message = datagram;
    return true;
  };
  move_controller(standby);
  for (int step = 0; step < 600 && !first_message; ++step) run_for(100ms);
  ASSERT_TRUE(first_message);
  standby.handle_datagram(*first_message);  // It is staged, and not committed.
  apply_order(environment.authority.sign_revocation({&kControllerId, 1}).value());
  path.settings = {};
  run_for(1min);
  EXPECT_THAT(standby.read_numbers(), IsEmpty());
  EXPECT_EQ(count_covered_messages(standby, CoverageState::kStandby), 3U);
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
  EXPECT_EQ(standby.transport->get_valve_state(kControllerId).observed_position,
            ValvePosition::kClosed);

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

TEST_F(FailoverTest, ProgramDoesNotOpenAValveThatAStandbyHasClosedDuringItsRun) {
  const WallTime start = environment.get_wall_time();
  close_at_standby();
  run_for(10s);
  const WallTime later_start = environment.get_wall_time();
  run_for(10s);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  controller.restart_node();
  run_for(10s);
  pump.restart_node();
  run_for(1min);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
  EXPECT_EQ(run_program_open(later_start), ValveOutcome::kApplied);
}

TEST_F(FailoverTest, ProgramNeedsNoReportOfAStandbysCloseInAnEarlierBoot) {
  const WallTime start = environment.get_wall_time();
  close_at_standby();
  controller.restart_node();
  run_for(1min);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpValve);
  };
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
}

TEST_F(FailoverTest, ProgramDoesNotOpenAfterALostDiskThatMayHoldAStandbysClose) {
  send_readings(1);
  const WallTime start = environment.get_wall_time();
  close_at_standby();
  replace_disk(controller);
  run_for(1min);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesBoot);
  EXPECT_EQ(controller.valve_open_count, 0U);
  EXPECT_EQ(run_program_open(environment.get_wall_time()), ValveOutcome::kApplied);
}

TEST_F(FailoverTest, ProgramOpensAfterARestartThatFollowsAStandbysCloseBeforeItsRun) {
  close_at_standby();
  path.unreachable_ids = {};
  run_for(1min);
  const WallTime start = environment.get_wall_time();
  controller.restart_node();
  run_for(1min);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kApplied);
}

struct ProgramRollbackTest : FailoverTest {
  /// Returns the start of a run, during which the pump closes the valve and is rolled back.
  WallTime roll_back_over_close() {
    send_readings(1);
    const WallTime start = environment.get_wall_time();
    run_for(10s);
    const Disk image = pump.disk;
    EXPECT_TRUE(pump.transport->send_valve_command(kControllerId, kCloseCommand));
    run_for(10s);
    replace_disk(pump, image);
    // The refill would reveal the close.
    path.settings.drop_filter = [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kUpValve);
    };
    return start;
  }
};

TEST_F(ProgramRollbackTest, StatusRevealsALostClose) {
  const WallTime start = roll_back_over_close();
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
  EXPECT_EQ(run_program_open(environment.get_wall_time()), ValveOutcome::kApplied);
}

TEST_F(ProgramRollbackTest, StandbysCloseBeforeTheRunDoesNotHideALostClose) {
  close_at_standby();
  path.unreachable_ids = {};
  run_for(1min);
  const WallTime start = roll_back_over_close();
  for (int attempt = 0; attempt < 2; ++attempt)
    EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
}

TEST_F(ProgramRollbackTest, OpenNeedsNoRefillOfARestartedController) {
  const WallTime start = roll_back_over_close();
  controller.restart_node();
  run_for(10s);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kPrecedesOtherPump);
  EXPECT_EQ(controller.valve_open_count, 0U);
}

TEST_F(FailoverTest, AnswersToTheOwnersMessagesDoNotPostponeItsReadings) {
  path.silent_ids = {kPumpId};
  send_readings(4);
  ASSERT_EQ(get_standby_id(), standby_id);
  // Each status is an expedited segment, and restarts the interval for a silent owner.
  path.silent_ids = {};
  for (int count = 0; count < 8; ++count) {
    pump.send_messages(1);
    run_for(5s);
  }
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 4));
}

TEST_F(FailoverTest, ValveQueriesOfTheOwnerDoNotPostponeItsPage) {
  send_readings(1);
  const WallTime start = environment.get_wall_time();
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kDownControl) || datagram.is_receipt ||
           datagram.has_type(SegmentType::kValveStatus);
  };
  controller.restart_node();
  run_for(10s);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kNone);
  // The owner keeps asking, because no status arrives.
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kValveStatus);
  };
  controller.send_messages(1);
  run_for(5min);
  EXPECT_EQ(pump.read_numbers(), make_numbers(0, 2));
  path.settings.drop_filter = {};
  run_for(2min);
  EXPECT_EQ(controller.valve_open_count, 1U);
  EXPECT_EQ(get_standby_id(), kNoNode);
}

TEST_F(FailoverTest, ProgramOpensAfterARestartOfThePumpThatFollowsAStandbysEarlierClose) {
  close_at_standby();
  run_for(10s);
  const WallTime start = environment.get_wall_time();
  run_for(10s);
  pump.restart_node();
  path.unreachable_ids = {};
  run_for(1min);
  EXPECT_EQ(run_program_open(start), ValveOutcome::kApplied);
}

TEST_F(FailoverTest, StandbyDeliversItsCloseAfterTheControllerHasReturned) {
  const MessageId id = strand_close();
  EXPECT_EQ(get_position(standby), ValvePosition::kClosing);
  EXPECT_TRUE(standby.transport->get_valve_state(kControllerId).is_overdue);
  path.silent_ids = {};
  run_for(1min);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kApplied);
  EXPECT_EQ(get_position(pump), ValvePosition::kClosed);
  EXPECT_EQ(get_standby_id(), kNoNode);
  open_valve();
  path.history.clear();
  run_for(5min);
  EXPECT_EQ(std::ranges::count(path.history, standby_id, &Datagram::destination), 0);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_position(standby), ValvePosition::kUnknown);
}

TEST_F(FailoverTest, RestoredStandbyDeliversItsCloseToARestartedController) {
  const MessageId id = strand_close();
  controller.restart_node();
  run_for(20s);
  open_valve();
  standby.restart_node();
  standby.transport->handle_restore();
  path.silent_ids = {};
  run_for(1min);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kApplied);
}

TEST_F(FailoverTest, StandbyDeliversItsCloseAfterTheControllerHasChosenTheOtherOne) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.silent_ids = {standby_id};
  const MessageId id = standby.transport->send_valve_command(kControllerId, kCloseCommand).value();
  send_readings(8);
  ASSERT_EQ(get_standby_id(), second_standby.identity.get_id());
  path.silent_ids = {};
  send_readings(2);
  EXPECT_FALSE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kApplied);
}

TEST_F(FailoverTest, ForgedClosesOfADeadStandbyDoNotStopTheReadings) {
  path.unreachable_ids = {kPumpId};
  const NodeId dead_id = second_standby.identity.get_id();
  path.silent_ids = {dead_id};
  send_readings(3);
  for (int step = 0; step < 600; ++step) {
    if (step % 30 == 0) controller.send_messages(1);
    controller.transport->handle_segment(dead_id, Bytes<1>{to_underlying(SegmentType::kDownValve)});
    run_for(1s);
  }
  EXPECT_GE(standby.read_numbers(MessageKind::kStandby).size(), 19U);
}

TEST_F(FailoverTest, ControllerRefusesTheCloseOfAPumpThatIsNoLongerItsStandby) {
  const MessageId id = strand_close();
  apply_order(environment.authority.sign_standbys({{kPumpId, {}}}).value());
  open_valve();  // The order has closed it.
  path.silent_ids = {};
  run_for(1min);
  EXPECT_TRUE(controller.is_valve_open);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kUnknown);
}

TEST_F(FailoverTest, StandbyKeepsACloseAcrossAStepOfItsClock) {
  const MessageId id = strand_close();
  environment.wall_origin += 30h;
  run_for(5min);
  standby.restart_node();
  run_for(5min);
  path.silent_ids = {};
  run_for(10min);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kApplied);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, StandbyTakesACloseJustAfterAStepOfItsClock) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  environment.wall_origin += 10min;
  EXPECT_TRUE(standby.transport->send_valve_command(kControllerId, kCloseCommand));
  run_for(2s);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, StandbyGivesUpACloseThatIsOlderThanAnyOpening) {
  const MessageId id = strand_close();
  run_for(23h);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kNone);
  run_for(2h);
  EXPECT_EQ(get_outcome(standby, id), ValveOutcome::kUnknown);
}

TEST_F(FailoverTest, ValveClosesWhenItsStandbyLosesADiskThatMayHoldAClose) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  standby.restart_node();
  send_readings(2);
  ASSERT_TRUE(controller.is_valve_open);
  replace_disk(standby);
  send_readings(2);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, ValveClosesWhenAStandbyThatItHasLeftUnnoticedLosesItsDisk) {
  strand_close();
  replace_disk(standby);
  path.silent_ids = {};
  run_for(10min);
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, ValveClosesWhenAnOrderDropsAStandbyThatMayHoldAClose) {
  strand_close();
  apply_order(environment.authority.sign_assignments({{standby_id, NodeId{13}}}, {}).value());
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, ValveClosesWhenAnOrderDropsItsPresentStandby) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  apply_order(environment.authority.sign_assignments({{standby_id, NodeId{13}}}, {}).value());
  EXPECT_FALSE(controller.is_valve_open);
}

TEST_F(FailoverTest, ValveStaysOpenWhenAnOrderDropsAStandbyAfterTheReturn) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.unreachable_ids = {};
  send_readings(5);
  apply_order(environment.authority.sign_assignments({{standby_id, NodeId{13}}}, {}).value());
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(FailoverTest, ValveStaysOpenWhenAStandbyLosesItsDiskAfterTheReturn) {
  open_valve();
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.unreachable_ids = {};
  run_for(2min);
  replace_disk(standby);
  run_for(10min);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(FailoverTest, RefillOfEarlierReadingsDoesNotEndAnOpeningFromAfterTheRestore) {
  send_readings(2);
  const Disk backup = pump.disk;
  deliver_readings(100);
  path.unreachable_ids = {kPumpId};
  controller.send_messages(300);
  send_readings(3);
  pump.restart_node(backup);
  pump.transport->handle_restore();
  ASSERT_TRUE(pump.transport->send_valve_command(kControllerId, {ValveAction::kOpen, 10h, 5min}));
  path.unreachable_ids = {};
  run_for(5min);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 405));
  EXPECT_EQ(controller.valve_open_count, 1U);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(FailoverTest, StandbyDoesNotShowClosedAfterTheOwnerHasOpenedTheValve) {
  path.unreachable_ids = {kPumpId};
  send_readings(3);
  path.unreachable_ids = {};
  path.silent_ids = {standby_id};
  const WallTime left_at = environment.get_wall_time();
  run_for(20s);
  open_valve();
  const ValveState state = standby.transport->get_valve_state(kControllerId);
  EXPECT_EQ(state.position, ValvePosition::kUnknown);
  EXPECT_EQ(state.observed_position, ValvePosition::kClosed);
  EXPECT_LE(state.observed_at.value(), left_at);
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

TEST_F(FailoverTest, FullListOfRevokedPumpsKeepsThoseThatALostOrderWouldRestore) {
  revoke_pump(standby);
  for (std::uint32_t index = 0; index < 2 * RevokedPumpIds::capacity(); ++index) {
    const NodeId id{100 + index};
    apply_order(environment.authority.sign_standbys({{kPumpId, {id}}}).value());
    apply_order(environment.authority.sign_revocation({&id, 1}).value());
    run_for(10s);
    const FlashMessageStore& store = controller.transport->get_store();
    ASSERT_TRUE(store.is_pump_revoked(id)) << "index " << index;
    ASSERT_TRUE(store.is_pump_revoked(standby_id)) << "index " << index;
  }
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
