// Which pump gets a controller's messages. Each test ends with the checks of R1 to R5.
#include "support/transport/reading_fixture.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct HolderTest : ReadingFixture {
  /// Corrupts the newest `record_count` records of the holder ledger. Each version has two.
  void corrupt_ledger_records(std::size_t record_count) {
    const auto positions = list_records(kInboxControlRegion, RecordType::kHolderLedger);
    for (const LogPosition position :
         std::span(positions).last(std::min(record_count, positions.size()))) {
      corrupt_record_at(kInboxControlRegion, position);
    }
  }
  void queue_readings(std::size_t count) {
    path.settings.is_reachable = false;
    controller.send_messages(count);
    run_for(5s);
    path.settings.is_reachable = true;
  }
  /// Leaves the flash as 0.1.0 and 0.2.0 wrote it before a first move: without any pump.
  void erase_recorded_pumps() {
    ASSERT_TRUE(FlashMessageStore(controller.disk.flash).save_pump_history({}));
    corrupt_ledger_records(SIZE_MAX);
  }
};

TEST_F(HolderTest, MoveWithoutAFaultSendsNothingToTheFormerPump) {
  deliver_readings(1);
  path.history.clear();
  move_controller(temporary_pump);
  run_for(1h);
  EXPECT_EQ(std::ranges::count_if(path.history, drop_upward), 0);
}

TEST_F(HolderTest, FiftyAssignmentsCopyNoReading) {
  for (int assignment_index = 0; assignment_index < 50; ++assignment_index) {
    deliver_readings(1);
    assign_controller(1);
    controller.restart_node();
  }
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 50U);
  EXPECT_EQ(read_sorted_numbers(temporary_pump).size(), 50U);
}

TEST_F(HolderTest, ChangeOfPumpByIdentityCopiesNoReading) {
  deliver_readings(5);
  controller.identity.pump_id = temporary_pump.identity.get_id();
  controller.restart_node();
  ASSERT_TRUE(
      controller.transport->send_message(temporary_pump.identity.get_id(), make_payload(5)));
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(temporary_pump), ElementsAre(5));
}

TEST_F(HolderTest, SuccessorKeepsTheRefilledReadingsAtTheNextMove) {
  deliver_readings(20);
  revoke_pump(pump);
  move_controller(third_pump);
  run_for(1min);
  controller.restart_node();
  move_controller(temporary_pump);
  deliver_readings(1);
  EXPECT_EQ(third_pump.read_numbers(), make_numbers(0, 20));
  EXPECT_THAT(read_sorted_numbers(temporary_pump), ElementsAre(20));
}

TEST_F(HolderTest, RestartDuringARefillCopiesOnlyTheWindowToTheNextPump) {
  deliver_readings(500);
  revoke_pump(pump);
  move_controller(temporary_pump);
  while (temporary_pump.read_numbers().size() < 200) run_for(10ms);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  const std::size_t stored_count =
      read_sorted_numbers(temporary_pump).size() + read_sorted_numbers(third_pump).size();
  EXPECT_GE(stored_count, 500U);
  EXPECT_LE(stored_count, 500U + kMaxWindowSize);
}

TEST_F(HolderTest, RefillOfARevokedPumpsReadingsLosesNoRequestId) {
  const auto send_open = [this] {
    return pump.transport
        ->send_valve_command(kControllerId, {ValveAction::kOpen, 10s, 60s}, "only once")
        .value();
  };
  assign_controller(1000);
  run_for(1min);
  send_open();
  run_for(1min);
  deliver_readings(1);
  revoke_pump(temporary_pump);
  run_for(1h);
  controller.restart_node();
  replace_disk(pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 1001));
  const MessageId id = send_open();
  run_for(1min);
  EXPECT_EQ(pump.disk.pump_store.find_command(kControllerId, id).value().valve_outcome,
            ValveOutcome::kDuplicate);
  EXPECT_EQ(controller.valve_open_count, 1U);
}

TEST_F(HolderTest, FormerPumpStoresItsRefillAndTheNextAssignmentInOrder) {
  assign_controller(2);
  const Disk backup = temporary_pump.disk;
  for (int assignment_index = 0; assignment_index < 2; ++assignment_index) {
    controller.restart_node();
    assign_controller(2);
  }
  for (const Disk& disk : {backup, Disk{}}) {
    replace_disk(temporary_pump, disk);
    run_for(2min);
    EXPECT_EQ(temporary_pump.read_numbers(), make_numbers(0, 6));
  }
  assign_controller(2);
  EXPECT_EQ(temporary_pump.read_numbers(), make_numbers(0, 8));
}

TEST_F(HolderTest, FormerPumpThatDoesNotAnswerDelaysNoOther) {
  deliver_readings(1);
  move_controller(temporary_pump);
  deliver_readings(1);
  move_controller(third_pump);
  deliver_readings(1);
  path.settings.drop_filter = drop_upward;
  replace_disk(pump);
  replace_disk(temporary_pump);
  run_for(2min);
  EXPECT_THAT(read_sorted_numbers(temporary_pump), ElementsAre(1));
  path.settings = {};
  run_for(2min);
  EXPECT_THAT(read_sorted_numbers(pump), ElementsAre(0));
}

TEST_F(HolderTest, RestoredControllerSendsNothingToAFormerPumpBeforeItsOwnAnswers) {
  assign_controller(2);
  deliver_readings(1);
  path.settings.drop_filter = drop_upward;
  replace_disk(temporary_pump);
  controller.restart_node(controller.disk);
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(temporary_pump), IsEmpty());
  path.settings = {};
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(temporary_pump), ElementsAre(0, 1));
}

TEST_F(HolderTest, ReadingThatADeadPumpHasMissedReachesTheNextOneInOrder) {
  path.settings.drop_filter = drop_upward;
  deliver_readings(1);
  move_controller(temporary_pump);
  deliver_readings(1);
  EXPECT_THAT(temporary_pump.read_numbers(), ElementsAre(0, 1));
}

// The controller and the next pump are in the same state as in the previous test.
TEST_F(HolderTest, ReadingWhoseReceiptIsLostAtAMoveReachesBothPumpsUnderOneId) {
  path.settings.drop_filter = drop_downward;
  deliver_readings(1);
  move_controller(temporary_pump);
  run_for(1min);
  EXPECT_EQ(temporary_pump.read_messages().at(0).id, pump.read_messages().at(0).id);
  EXPECT_THAT(list_alarms(pump), IsEmpty());
  EXPECT_THAT(list_alarms(temporary_pump), IsEmpty());
}

TEST_F(HolderTest, CorruptLedgerIsRepairedFromThePumpHistory) {
  deliver_readings(3);
  move_controller(temporary_pump);
  deliver_readings(1500);
  corrupt_ledger_records(2);
  controller.restart_node();
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 3));
  EXPECT_THAT(list_alarms(pump), IsEmpty());
  replace_disk(temporary_pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(temporary_pump).size() + count_lost_messages(temporary_pump),
            1500U);
}

TEST_F(HolderTest, ReadingsOfAssignmentsThatOverflowTheLedgerStayWithTheirPumps) {
  move_controller(third_pump);
  deliver_readings(3);
  for (int assignment_index = 0; assignment_index < 100; ++assignment_index) {
    assign_controller(2);
    deliver_readings(1);
  }
  const MessageNumbers assigned_numbers = read_sorted_numbers(temporary_pump);
  ASSERT_EQ(assigned_numbers.size(), 200U);
  controller.restart_node();
  replace_disk(temporary_pump);
  replace_disk(third_pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 100U);
  EXPECT_EQ(read_sorted_numbers(temporary_pump), assigned_numbers);
  revoke_pump(temporary_pump);
  run_for(1h);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(3, 303));
  EXPECT_EQ(read_sorted_numbers(third_pump), make_numbers(0, 3));
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(third_pump), 0U);
}

using HolderHeavyTest = HolderTest;

TEST_F(HolderHeavyTest, EachOfAHundredHoldersIsRefilledWithinTheRouteTable) {
  for (std::uint32_t id = 100; id < 200; ++id) further_pumps.emplace_back(environment, NodeId{id});
  pumps = list_pumps();
  const auto holders = std::span(pumps).last(100);
  for (const Pump* holder : holders) {
    move_controller(*holder);
    deliver_readings(1);
  }
  move_controller(pump);
  controller.restart_node();
  for (Pump* holder : holders) replace_disk(*holder);
  std::set<NodeId>& required_ids = controller.get_network().required_pump_ids;
  for (Duration elapsed{}; elapsed < 5h; elapsed += kRouteDemandTimeout) {
    required_ids.clear();
    run_for(kRouteDemandTimeout);
    EXPECT_LT(required_ids.size() + kMaxStandbyCount, kRouteCapacity);
  }
  for (MessageNumber number = 0; number < holders.size(); ++number)
    EXPECT_THAT(read_sorted_numbers(*holders[number]), ElementsAre(number));
}

// Version 0.2.0 kept only the last 8 moves. An earlier pump may be intact, or revoked or emptied.
TEST_F(HolderTest, ReadingsWhoseHolderIsForgottenAreCopiedUnderTheirIds) {
  for (int assignment_index = 0; assignment_index < 5; ++assignment_index) {
    assign_controller(1);
    deliver_readings(1);
  }
  corrupt_ledger_records(SIZE_MAX);
  controller.restart_node();
  run_for(10min);
  const std::vector<InboxMessage> copies = pump.read_messages(MessageKind::kUnordered);
  ASSERT_FALSE(copies.empty());
  EXPECT_EQ(copies[0].id, temporary_pump.read_messages().at(0).id);
  EXPECT_THAT(list_alarms(pump), IsEmpty());
}

// The nodes are in the same state as after the loss of the pump's disk, which needs the copies.
TEST_F(HolderTest, LogWithoutARecordedPumpGoesToTheNewIdentitysPumpWithoutAClaimOfLoss) {
  deliver_readings(1500);
  erase_recorded_pumps();
  controller.identity.pump_id = temporary_pump.identity.get_id();
  controller.restart_node();
  run_for(10min);
  EXPECT_EQ(temporary_pump.read_messages().back().id, pump.read_messages().back().id);
  EXPECT_THAT(list_alarms(temporary_pump), ElementsAre(CoverageAlarm::kReadingsUnverified));
}

TEST_F(HolderTest, PumpClaimsItsMessagesOfALogWithoutARecordedPump) {
  deliver_readings(1500);
  erase_recorded_pumps();
  const Disk upgraded = controller.disk;
  controller.restart_node();
  run_for(1min);
  move_controller(temporary_pump);
  run_for(10min);
  // This copy is moved before its provisioned pump has heard it.
  move_controller(third_pump);
  replace_disk(controller, upgraded);
  run_for(10min);
  for (const Pump* node : {&temporary_pump, &third_pump}) {
    EXPECT_THAT(read_sorted_numbers(*node), IsEmpty());
    EXPECT_THAT(list_alarms(*node), IsEmpty());
    EXPECT_EQ(count_covered_messages(*node, CoverageState::kElsewhere), 1500U);
  }
}

TEST_F(HolderTest, WrappedLogThatIsOlderThanTheLastReadingIsUnordered) {
  const Disk early_copy = controller.disk;
  assign_controller(1);
  deliver_readings(1500);
  queue_readings(2);
  const Disk wrapped_disk = controller.disk;
  for (const Disk& disk : {Disk{}, early_copy}) {
    const Disk pump_backup = pump.disk;
    replace_disk(controller, disk);
    deliver_readings(2);
    replace_disk(controller, wrapped_disk);
    run_for(5min);
    EXPECT_PRED1(is_strictly_increasing, pump.read_numbers());
    EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), ElementsAre(1501, 1502));
    replace_disk(pump, pump_backup);
  }
}

TEST_F(HolderTest, RefillFromALogThatHasWrappedPastSeveralBootsIsOrdered) {
  deliver_readings(3);
  const Disk backup = pump.disk;
  for (const std::size_t count : {3, 1500}) {
    controller.restart_node();
    deliver_readings(count);
  }
  queue_readings(5);
  controller.restart_node();
  replace_disk(pump, backup);
  run_for(10min);
  EXPECT_EQ(controller.acknowledged.size(), 1511U);
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), IsEmpty());
}

TEST_F(HolderTest, RefillFromALogThatBeginsInAnOfflineBootIsOrdered) {
  deliver_readings(3);
  const Disk backup = pump.disk;
  path.settings.is_reachable = false;
  controller.restart_node();
  queue_readings(400);
  controller.restart_node();
  deliver_readings(1000);
  controller.restart_node();
  replace_disk(pump, backup);
  run_for(10min);
  EXPECT_GT(pump.read_numbers().size(), 1200U);
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), IsEmpty());
}

TEST_F(HolderTest, ReturnAfterAnAssignmentWithoutAClockOriginIsOrdered) {
  deliver_readings(1);
  path.settings.latency = 2s;  // No handshake gives an origin.
  move_controller(temporary_pump);
  controller.restart_node();
  queue_readings(1000);
  controller.restart_node();
  run_for(1h);
  queue_readings(1000);
  controller.restart_node();
  move_controller(pump);
  run_for(1h);
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), IsEmpty());
  EXPECT_EQ(controller.acknowledged.size(), 2001U);
}

TEST_F(HolderTest, BacklogIsOrderedAfterALongAssignmentWithMoreRestartsThanTheHistoryHolds) {
  deliver_readings(1);
  move_controller(temporary_pump);
  for (int boot_index = 0; boot_index < 45; ++boot_index) {
    controller.restart_node();
    deliver_readings(40);
  }
  ASSERT_GT(controller.transport->get_store().get_outbox_range().oldest, SequenceNumber{1});
  queue_readings(2);
  controller.restart_node();
  move_controller(pump);
  run_for(5min);
  EXPECT_THAT(pump.read_numbers(), testing::ElementsAre(0, 1801, 1802));
  EXPECT_THAT(controller.unordered, IsEmpty());
}

TEST_F(HolderTest, RefillOfABackupFromBeforeTwentyFiveRestartsIsOrdered) {
  deliver_readings(1);
  const Disk backup = pump.disk;
  for (int boot_index = 0; boot_index < 25; ++boot_index) {
    controller.restart_node();
    run_for(10s);  // Its messages then store their origin, which leaves the record to the series.
    deliver_readings(70);
  }
  ASSERT_GT(controller.transport->get_store().get_outbox_range().oldest, SequenceNumber{1});
  replace_disk(pump, backup);
  run_for(30min);
  EXPECT_GT(pump.read_numbers().size(), 1000U);
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered), IsEmpty());
}

TEST_F(HolderTest, RevokedTemporaryPumpsReadingsAndNewOnesBothProgress) {
  assign_controller(1000);
  deliver_readings(1);
  path.settings.latency = 1s;
  revoke_pump(temporary_pump);
  // The outbox is never empty, and the transfer alone takes over a minute.
  for (int second = 0; second < 240; ++second) {
    controller.send_messages(1);
    run_for(1s);
    ASSERT_LT(controller.transport->get_queued_count(), 40U) << "second " << second;
  }
  EXPECT_EQ(pump.read_numbers(MessageKind::kUnordered), make_numbers(0, 1000));
}

TEST_F(HolderTest, FormerPumpAsksANewDiskForItsInventory) {
  assign_controller(500);
  run_for(1min);
  replace_disk(temporary_pump);
  while (temporary_pump.read_numbers().empty()) run_for(10ms);
  replace_disk(controller);
  run_for(5min);
  EXPECT_EQ(read_sorted_numbers(temporary_pump).size() + count_lost_messages(temporary_pump), 500U);
}

}  // namespace
}  // namespace fieldmesh::test
