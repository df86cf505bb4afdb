#include <gtest/gtest-spi.h>

#include <set>

#include "transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct HolderTest : testing::Test, HolderTestbed {
  void lend_controller(std::size_t reading_count) {
    move_controller(borrower);
    deliver_readings(reading_count);
    move_controller(pump);
  }
  void queue_readings(std::size_t count) {
    path.settings.is_reachable = false;
    controller.send_messages(count);
    run_for(5s);
    path.settings.is_reachable = true;
  }
  void destroy_newest_outbox_page() {
    MemoryFlash& flash = controller.disk.flash;
    const std::uint32_t page = get_page(RecordLog(flash, kOutboxRegion, 0).get_end() - 1);
    ASSERT_TRUE(erase_page(flash, kOutboxRegion.first_page + page % kOutboxRegion.page_count));
  }
  /// Corrupts the newest `record_count` records of the holder ledger. Each version has two.
  void corrupt_ledger_records(std::size_t record_count) {
    // The control log has not wrapped, so positions are offsets.
    const RecordLog log(controller.disk.flash, kInboxControlRegion, 0);
    std::vector<LogPosition> positions;
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
      if (record->type == RecordType::kHolderLedger) positions.push_back(record->position);
    }
    for (const LogPosition position :
         std::span(positions).last(std::min(record_count, positions.size()))) {
      controller.disk.flash.corrupt_byte(
          kInboxControlRegion.first_page * kFlashPageBytes + position + kRecordHeaderBytes, 1);
    }
  }
  void restart_without_ledger() {
    corrupt_ledger_records(SIZE_MAX);  // Version 0.2.0 wrote no ledger.
    controller.restart_node();
  }
  /// Gives `pump` 3 readings and `borrower` the next `reading_count`, and then damages the ledger.
  void corrupt_ledger_during_loan(std::size_t reading_count, std::size_t record_count) {
    deliver_readings(3);
    move_controller(borrower);
    deliver_readings(reading_count);
    corrupt_ledger_records(record_count);
    restart_with_mark();
    run_for(2h);
  }
  /// Restarts the controller as a host does that has saved the high-water mark.
  void restart_with_mark(const std::optional<Disk>& replacement = {}) {
    const HighWaterMark mark = controller.transport->get_store().get_high_water_mark();
    controller.restart_node(replacement);
    controller.transport.emplace(controller.make_context(), controller.disk.flash, mark);
    for (const SignedOrder& order : orders) controller.apply_order(order);
  }
  /// Restarts the controller from an image of its whole file system, which keeps the copy id.
  void restore_file_system(const Disk& image) {
    controller.disk = image;
    controller.restart_node();
  }
  /// Leaves `borrower` as the only node with `count` readings, and the controller with `pump`.
  void evict_borrowed_readings(std::size_t count) {
    lend_controller(count);
    deliver_readings(1500);
  }

  Pump& borrower = *pumps[1];
  Pump& third_pump = *pumps[2];
};

TEST_F(HolderTest, FormerBorrowerWithAnEmptyDiskGetsItsReadingsBack) {
  deliver_readings(1);
  lend_controller(5);
  deliver_readings(1);
  replace_disk(borrower);
  run_for(1min);
  EXPECT_EQ(read_sorted_numbers(borrower), make_numbers(1, 6));
  EXPECT_THAT(read_sorted_numbers(pump), ElementsAre(0, 6));
}

TEST_F(HolderTest, RolledBackPumpGetsTheReadingsOfAControllerThatHasLeft) {
  deliver_readings(1);
  const Disk backup = pump.disk;
  deliver_readings(5);
  move_controller(borrower);
  deliver_readings(1);
  replace_disk(pump, backup);
  run_for(1min);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 6));
}

TEST_F(HolderTest, FormerPumpStoresItsRefillAndTheNextLoanInOrder) {
  lend_controller(2);
  const Disk backup = borrower.disk;
  for (int loan_index = 0; loan_index < 2; ++loan_index) {
    controller.restart_node();
    lend_controller(2);
  }
  for (const Disk& disk : {backup, Disk{}}) {
    replace_disk(borrower, disk);
    run_for(2min);
    EXPECT_EQ(borrower.read_numbers(), make_numbers(0, 6));
  }
  lend_controller(2);
  EXPECT_EQ(borrower.read_numbers(), make_numbers(0, 8));
}

TEST_F(HolderTest, FormerPumpThatDoesNotAnswerDelaysNoOther) {
  deliver_readings(1);
  move_controller(borrower);
  deliver_readings(1);
  move_controller(third_pump);
  deliver_readings(1);
  path.settings.drop_filter = drop_upward;
  replace_disk(pump);
  replace_disk(borrower);
  run_for(2min);
  EXPECT_THAT(read_sorted_numbers(borrower), ElementsAre(1));
  path.settings = {};
  run_for(2min);
  EXPECT_THAT(read_sorted_numbers(pump), ElementsAre(0));
}

TEST_F(HolderTest, MoveWithoutAFaultSendsNothingToTheFormerPump) {
  deliver_readings(1);
  path.history.clear();
  move_controller(borrower);
  run_for(1h);
  EXPECT_EQ(std::ranges::count_if(path.history, drop_upward), 0);
}

TEST_F(HolderTest, RollbackToTheSamePositionRepeatsTheBackfill) {
  lend_controller(2);
  deliver_readings(1);
  const Disk backup = pump.disk;
  revoke_pump(borrower);
  run_for(1min);
  replace_disk(pump, backup);
  run_for(1min);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 3));
}

TEST_F(HolderTest, SuccessorKeepsTheRefilledReadingsAtTheNextMove) {
  deliver_readings(20);
  revoke_pump(pump);
  move_controller(third_pump);
  run_for(1min);
  controller.restart_node();
  move_controller(borrower);
  deliver_readings(1);
  EXPECT_EQ(third_pump.read_numbers(), make_numbers(0, 20));
  EXPECT_THAT(read_sorted_numbers(borrower), ElementsAre(20));
}

TEST_F(HolderTest, FiftyLoansCopyNoReading) {
  for (int loan_index = 0; loan_index < 50; ++loan_index) {
    deliver_readings(1);
    lend_controller(1);
    controller.restart_node();
  }
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 50U);
  EXPECT_EQ(read_sorted_numbers(borrower).size(), 50U);
}

TEST_F(HolderTest, ReadingsOfLoansThatOverflowTheLedgerAreNotLost) {
  for (int loan_index = 0; loan_index < 70; ++loan_index) {
    lend_controller(1);
    deliver_readings(1);
  }
  controller.restart_node();
  revoke_pump(borrower);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 140));
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(HolderTest, ReadingsOfLoansThatOverflowTheLedgerStayWithTheirPumps) {
  move_controller(third_pump);
  deliver_readings(3);
  for (int loan_index = 0; loan_index < 100; ++loan_index) {
    lend_controller(2);
    deliver_readings(1);
  }
  const MessageNumbers borrowed_numbers = read_sorted_numbers(borrower);
  ASSERT_EQ(borrowed_numbers.size(), 200U);
  controller.restart_node();
  replace_disk(borrower);
  replace_disk(third_pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 100U);
  EXPECT_EQ(read_sorted_numbers(borrower), borrowed_numbers);
  revoke_pump(borrower);
  run_for(1h);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(3, 303));
  EXPECT_EQ(read_sorted_numbers(third_pump), make_numbers(0, 3));
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(third_pump), 0U);
}

// A known issue: see journal/move-copies-old-readings.md.
TEST_F(HolderTest, UpgradeAfterFiveLoansIsExpectedToCopyReadings) {
  for (int loan_index = 0; loan_index < 5; ++loan_index) {
    lend_controller(1);
    deliver_readings(1);
  }
  restart_without_ledger();
  run_for(1h);
  const std::size_t stored_count =
      read_sorted_numbers(pump).size() + read_sorted_numbers(borrower).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored_count, 10U), "stored_count");
}

/// The borrower has succeeded the revoked pump, and the log has evicted that one's readings.
struct UpgradedSuccessorTest : HolderTest {
  UpgradedSuccessorTest() {
    deliver_readings(20);
    move_controller(borrower);
    revoke_pump(pump);
    deliver_readings(1500);
  }
};

TEST_F(UpgradedSuccessorTest, LaterPumpDoesNotCountWhatTheSuccessorMayHave) {
  move_controller(third_pump);
  deliver_readings(3);
  restart_without_ledger();
  run_for(1h);
  controller.restart_node();
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(borrower), make_numbers(0, 1520));
  EXPECT_FALSE(claims_loss(third_pump));
  EXPECT_TRUE(has_uncounted_gap(third_pump));
}

TEST_F(UpgradedSuccessorTest, SuccessorHasNoGapAfterALoanAndItsReturn) {
  move_controller(third_pump);
  deliver_readings(3);
  move_controller(borrower);
  deliver_readings(3);
  restart_without_ledger();
  run_for(1h);
  for (const Pump* node : pumps) EXPECT_THAT(node->disk.pump_store.get_gaps(), IsEmpty());
}

TEST_F(HolderTest, RevocationAfterAnUpgradeIsCountedDespiteAnotherFormerPump) {
  deliver_readings(20);
  move_controller(borrower);
  deliver_readings(1500);
  move_controller(third_pump);
  deliver_readings(3);
  restart_without_ledger();
  revoke_pump(pump);
  controller.restart_node();
  run_for(1h);
  EXPECT_EQ(count_lost_messages(third_pump), 20U);
}

// A known issue: see journal/identity-change-at-upgrade.md.
TEST_F(HolderTest, KnownIssueIdentityThatChangesAtTheUpgradeCopiesReadings) {
  deliver_readings(5);
  // Versions 0.1.0 and 0.2.0 recorded no pump before the first move.
  FlashMessageStore store(controller.disk.flash);
  ASSERT_TRUE(store.save_pump_history({}));
  controller.identity.pump_id = borrower.identity.get_id();
  restart_without_ledger();
  run_for(5min);
  const MessageNumbers copied_numbers = read_sorted_numbers(borrower);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(copied_numbers, IsEmpty()), "copied_numbers");
}

TEST_F(HolderTest, OneCorruptLedgerCopyKeepsTheHolders) {
  corrupt_ledger_during_loan(/*reading_count=*/1500, /*record_count=*/1);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 3));
  EXPECT_EQ(count_lost_messages(pump), 0U);
  replace_disk(borrower);
  run_for(2h);
  EXPECT_EQ(read_sorted_numbers(borrower).size() + count_lost_messages(borrower), 1500U);
}

// A known issue: see journal/corrupt-ledger-names-wrong-pump.md.
TEST_F(HolderTest, KnownIssueTwoCorruptLedgerCopiesGiveALoansReadingsToTheLender) {
  corrupt_ledger_during_loan(/*reading_count=*/1500, /*record_count=*/2);
  ASSERT_EQ(read_sorted_numbers(borrower), make_numbers(3, 1503));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(read_sorted_numbers(pump).size(), 3U), "read_sorted_numbers");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_lost_messages(pump), 0U), "count_lost_messages");
}

TEST_F(HolderTest, ChangeOfPumpByIdentityCopiesNoReading) {
  deliver_readings(5);
  controller.identity.pump_id = borrower.identity.get_id();
  controller.restart_node();
  ASSERT_TRUE(controller.transport->send_message(borrower.identity.get_id(), make_payload(5)));
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(borrower), ElementsAre(5));
}

TEST_F(HolderTest, GapCountsOnlyOwnReadingsIfTheLogBeginsInsideALoan) {
  deliver_readings(100);
  move_controller(borrower);
  deliver_readings(1500);
  replace_disk(pump);
  move_controller(pump);
  deliver_readings(1);
  controller.restart_node();
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 100U);
  EXPECT_EQ(count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, EvictedReadingsOfARevokedBorrowerAreAGap) {
  evict_borrowed_readings(30);
  revoke_pump(borrower);
  run_for(1min);
  EXPECT_EQ(count_lost_messages(pump), 30U);
}

TEST_F(HolderTest, RestartDuringABackfillLeavesTheGapWithTheFirstSuccessor) {
  lend_controller(1500);
  deliver_readings(1);
  revoke_pump(borrower);
  while (read_sorted_numbers(pump).size() < 20) run_for(100ms);
  ASSERT_GT(count_lost_messages(pump), 0U);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  EXPECT_EQ(count_lost_messages(third_pump), 0U);
  std::set<MessageNumbers::value_type> stored_numbers;
  for (const Pump* successor : {&pump, &third_pump}) {
    for (const auto number : read_sorted_numbers(*successor)) stored_numbers.insert(number);
  }
  EXPECT_EQ(stored_numbers.size() + count_lost_messages(pump), 1501U);
}

TEST_F(HolderTest, BackfillThatWrapsTheControlLogLosesNoReadingAndNoRequestId) {
  const auto send_open = [this] {
    return pump.transport
        ->send_valve_command(kControllerId, {ValveAction::kOpen, 10s, 60s}, "only once")
        .value();
  };
  lend_controller(1000);
  run_for(1min);
  send_open();
  run_for(1min);
  deliver_readings(1);
  ASSERT_EQ(controller.read_messages(MessageKind::kValve).size(), 1U);
  revoke_pump(borrower);
  run_for(1h);
  ASSERT_THAT(controller.read_messages(MessageKind::kValve), IsEmpty());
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

TEST_F(HolderTest, RestartDuringABackfillCopiesNothingToTheNextPump) {
  lend_controller(500);
  deliver_readings(1);
  revoke_pump(borrower);
  while (read_sorted_numbers(pump).size() < 20) run_for(100ms);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  const std::size_t stored_count =
      read_sorted_numbers(pump).size() + read_sorted_numbers(third_pump).size();
  // The reading that is in flight at the move may reach both pumps.
  EXPECT_LE(stored_count, 502U);
  EXPECT_GE(stored_count, 501U);
}

TEST_F(HolderTest, RestartDuringARefillCopiesOnlyTheWindowToTheNextPump) {
  deliver_readings(500);
  revoke_pump(pump);
  move_controller(borrower);
  while (borrower.read_numbers().size() < 200) run_for(10ms);
  controller.restart_node();
  move_controller(third_pump);
  run_for(1h);
  const std::size_t stored_count =
      read_sorted_numbers(borrower).size() + read_sorted_numbers(third_pump).size();
  EXPECT_GE(stored_count, 500U);
  EXPECT_LE(stored_count, 500U + kMaxWindowSize);
}

TEST_F(HolderTest, PumpThatMissesTheAuditCountsTheGapAfterTheMove) {
  evict_borrowed_readings(30);
  path.settings.drop_filter = drop_upward;
  revoke_pump(borrower);
  run_for(5s);
  controller.restart_node();
  move_controller(third_pump);
  run_for(5min);
  path.settings = {};
  run_for(1h);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(third_pump), 30U);
}

TEST_F(HolderTest, MoveBeforeTheAnswerDoesNotRepeatTheGapOfARefillOrAnOrphanRange) {
  revoke_pump(pump);
  move_controller(borrower);
  deliver_readings(20);
  replace_disk(controller);
  deliver_readings(1500);
  path.settings.drop_filter = [this](const Datagram& datagram) {
    return datagram.origin == third_pump.identity.get_id() && count_lost_messages(third_pump) > 0;
  };
  revoke_pump(borrower);
  move_controller(third_pump);
  run_for(1min);
  ASSERT_GT(count_lost_messages(third_pump), 0U);
  Pump& last_pump = *pumps[3];
  move_controller(last_pump);
  path.settings = {};
  run_for(2h);
  std::set<MessageNumber> stored_numbers;
  for (const Pump* successor : {&third_pump, &last_pump}) {
    for (const auto number : read_sorted_numbers(*successor)) stored_numbers.insert(number);
  }
  EXPECT_EQ(
      stored_numbers.size() + count_lost_messages(third_pump) + count_lost_messages(last_pump),
      1520U);
}

TEST_F(HolderTest, MoveBeforeTheAuditsAnswerDoesNotRepeatTheGap) {
  evict_borrowed_readings(30);
  path.settings.drop_filter = drop_downward;
  revoke_pump(borrower);
  run_for(5s);
  ASSERT_EQ(count_lost_messages(pump), 30U);
  move_controller(third_pump);
  path.settings = {};
  run_for(1h);
  const std::size_t lost_count = count_lost_messages(pump) + count_lost_messages(third_pump);
  EXPECT_EQ(lost_count, 30U);
}

TEST_F(HolderTest, ControllerRestoreAfterASecondMoveDoesNotRepeatTheCount) {
  evict_borrowed_readings(30);
  const Disk backup = controller.disk;
  revoke_pump(borrower);
  run_for(5min);
  move_controller(third_pump);
  run_for(5min);
  ASSERT_EQ(count_lost_messages(pump), 30U);
  ASSERT_EQ(count_lost_messages(third_pump), 0U);
  replace_disk(controller, backup);
  run_for(1h);
  const std::size_t lost_count = count_lost_messages(pump) + count_lost_messages(third_pump);
  EXPECT_EQ(lost_count, 30U);
  EXPECT_TRUE(has_uncounted_gap(third_pump));
}

TEST_F(HolderTest, FormerPumpCountsItsEvictedReadings) {
  evict_borrowed_readings(30);
  replace_disk(borrower);
  run_for(1min);
  EXPECT_EQ(count_lost_messages(borrower), 30U);
}

TEST_F(HolderTest, RefillThatALostControllerDiskInterruptsLeavesAGap) {
  deliver_readings(100);
  const Disk controller_backup = controller.disk;
  deliver_readings(900);
  const Disk full_disk = controller.disk;
  for (const Disk& disk : {Disk{}, controller_backup}) {
    replace_disk(pump);
    replace_disk(controller, full_disk);
    while (pump.read_numbers().size() < 200) run_for(100ms);
    replace_disk(controller, disk);
    run_for(5min);
    EXPECT_GT(count_lost_messages(pump), 0U);
    EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 1000U);
  }
}

TEST_F(HolderTest, FormerPumpCountsARefillThatALostControllerDiskInterrupts) {
  const Disk controller_backup = controller.disk;
  deliver_readings(300);
  move_controller(borrower);
  deliver_readings(1);
  const Disk full_disk = controller.disk;
  for (const Disk& disk : {Disk{}, controller_backup}) {
    replace_disk(pump);
    replace_disk(controller, full_disk);
    while (read_sorted_numbers(pump).size() < 20) run_for(100ms);
    replace_disk(controller, disk);
    pump.restart_node();
    run_for(2min);
    EXPECT_GT(count_lost_messages(pump), 0U);
    EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 300U);
    path.history.clear();
    run_for(3h);
    EXPECT_EQ(std::ranges::count_if(path.history, drop_upward), 0);
  }
}

TEST_F(HolderTest, RestoredControllerSendsNothingToAFormerPumpBeforeItsOwnAnswers) {
  lend_controller(2);
  deliver_readings(1);
  path.settings.drop_filter = drop_upward;
  replace_disk(borrower);
  controller.restart_node(controller.disk);
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(borrower), IsEmpty());
  path.settings = {};
  run_for(5min);
  EXPECT_THAT(read_sorted_numbers(borrower), ElementsAre(0, 1));
}

TEST_F(HolderTest, GapEndsWhenTheOriginalDiskCompletesTheRefill) {
  deliver_readings(600);
  const Disk original = controller.disk;
  replace_disk(pump);
  while (pump.read_numbers().size() < 100) run_for(100ms);
  replace_disk(controller);
  deliver_readings(1);
  ASSERT_GT(count_lost_messages(pump), 0U);
  pump.restart_node();
  replace_disk(controller, original);
  run_for(10min);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 601));
  EXPECT_THAT(pump.disk.pump_store.get_gaps(), IsEmpty());
}

TEST_F(HolderTest, UndoneFileSystemRollbackEndsItsGap) {
  deliver_readings(5);
  const Disk earlier_image = controller.disk;
  deliver_readings(595);
  const Disk later_image = controller.disk;
  replace_disk(pump);
  while (pump.read_numbers().size() < 100) run_for(100ms);
  restore_file_system(earlier_image);
  run_for(5min);
  ASSERT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 600U);
  restore_file_system(later_image);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 600));
  const std::size_t lost_count = count_lost_messages(pump);
  EXPECT_EQ(lost_count, 0U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(HolderTest, UndoneFileSystemRollbackCountsNoEvictedReading) {
  deliver_readings(5);
  const Disk earlier_image = controller.disk;
  deliver_readings(1500);
  const Disk later_image = controller.disk;
  for (const Disk& image : {earlier_image, later_image}) {
    restore_file_system(image);
    run_for(5min);
  }
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 1505));
  const std::size_t lost_count = count_lost_messages(pump);
  EXPECT_EQ(lost_count, 0U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(HolderTest, GapCountsTheReadingsThatAFileSystemRollbackHasRemoved) {
  deliver_readings(5);
  const Disk image = controller.disk;
  deliver_readings(20);
  restore_file_system(image);
  deliver_readings(30);
  controller.restart_node();
  replace_disk(pump);
  run_for(5min);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 35U);
  EXPECT_EQ(count_lost_messages(pump), 20U);
}

TEST_F(HolderTest, BranchThatAFormerPumpAsksForRaisesNoGapAtTheCurrentOne) {
  lend_controller(2);
  deliver_readings(2);
  const Disk image = controller.disk;
  lend_controller(5);
  run_for(1min);
  path.settings.drop_filter = [this](const Datagram& datagram) {
    return datagram.destination == borrower.identity.get_id();
  };
  restore_file_system(image);
  for (const SignedOrder& order : orders) controller.apply_order(order);
  deliver_readings(1500);
  path.settings = {};
  run_for(1h);
  ASSERT_NE(controller.transport->get_store().read_ledger_record(LedgerKind::kOrphans),
            std::nullopt);
  controller.restart_node();
  run_for(1h);
  EXPECT_THAT(pump.disk.pump_store.get_gaps(), IsEmpty());
}

TEST_F(HolderTest, NewReadingsAfterAFileSystemRollbackDoNotShrinkTheGap) {
  deliver_readings(5);
  const Disk image = controller.disk;
  deliver_readings(595);
  replace_disk(pump);
  while (pump.read_numbers().size() < 100) run_for(100ms);
  restore_file_system(image);
  deliver_readings(600);
  EXPECT_GT(count_lost_messages(pump), 0U);
  EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 1200U);
}

TEST_F(HolderTest, GapIsCountedIfTheRestoredControllerRestartsBeforeItsFirstSession) {
  deliver_readings(5);
  const Disk copy = controller.disk;
  deliver_readings(595);
  replace_disk(pump);
  while (pump.read_numbers().size() < 100) run_for(100ms);
  path.settings.is_reachable = false;
  replace_disk(controller, copy);
  queue_readings(600);
  controller.restart_node();
  run_for(10min);
  EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 1200U);
}

TEST_F(HolderTest, DestroyedNewestPageCountsOnlyTheReadingsThatNoPumpHas) {
  deliver_readings(2);
  lend_controller(3);
  deliver_readings(1);
  path.settings.is_reachable = false;
  controller.send_messages(4);
  destroy_newest_outbox_page();
  for (int boot_index = 0; boot_index < 2; ++boot_index) restart_with_mark();
  path.settings = {};
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 4U);
  EXPECT_EQ(count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, HighWaterMarkRaisesNoGapForAFlashFromBeforeALoan) {
  deliver_readings(2);
  const Disk backup = controller.disk;
  lend_controller(3);
  deliver_readings(1);
  restart_with_mark(backup);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, HighWaterMarkRaisesNoGapAtTheNextPump) {
  deliver_readings(1);
  controller.send_messages(1);
  const Disk backup = controller.disk;
  deliver_readings(10);
  move_controller(borrower);
  controller.disk = backup;
  restart_with_mark();
  controller.transport->set_disk_copy_id(1);
  deliver_readings(1);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, ReadingDestroyedBeforeANewPumpsFirstAcknowledgementIsNotCounted) {
  deliver_readings(1);
  move_controller(borrower);
  run_for(1min);
  path.settings.drop_filter = [this](const Datagram& datagram) {
    return datagram.origin == borrower.identity.get_id();
  };
  deliver_readings(1);
  ASSERT_THAT(read_sorted_numbers(borrower), ElementsAre(1));
  destroy_newest_outbox_page();
  restart_with_mark();
  controller.restart_node();
  path.settings = {};
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, ReadingCorruptedInANewPumpsFirstWindowIsNotCounted) {
  for (const std::uint32_t corrupt_sequence : {1, 2}) {
    HolderTestbed testbed;
    Pump& new_pump = *testbed.pumps[1];
    testbed.deliver_readings(1);
    testbed.move_controller(new_pump);
    testbed.run_for(1min);
    testbed.path.settings.drop_filter = [&](const Datagram& datagram) {
      return datagram.origin == new_pump.identity.get_id();
    };
    testbed.controller.send_messages(2);
    testbed.run_for(500ms);
    ASSERT_THAT(read_sorted_numbers(new_pump), ElementsAre(1, 2));
    MemoryFlash& flash = testbed.controller.disk.flash;
    const RecordLog log(flash, kOutboxRegion, 0);
    std::vector<LogPosition> positions;
    for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
      if (record->type == RecordType::kOutboxMessage) positions.push_back(record->position);
    }
    flash.corrupt_byte(kOutboxRegion.first_page * kFlashPageBytes + positions.at(corrupt_sequence) +
                           kRecordHeaderBytes,
                       1);
    testbed.run_for(1min);
    testbed.path.settings = {};
    testbed.run_for(5min);
    EXPECT_EQ(count_lost_messages(testbed.pump) + count_lost_messages(new_pump), 0U)
        << corrupt_sequence;
  }
}

TEST_F(HolderTest, FormerPumpCountsTheReadingsThatWereDestroyedBeforeTheMove) {
  deliver_readings(1);
  path.settings.is_reachable = false;
  controller.send_messages(400);
  destroy_newest_outbox_page();
  move_controller(borrower);
  restart_with_mark();
  path.settings = {};
  run_for(10min);
  EXPECT_GT(count_lost_messages(pump), 0U);
  EXPECT_EQ(read_sorted_numbers(borrower).size() + count_lost_messages(pump), 400U);
  EXPECT_EQ(count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, DestroyedNewestPageWithoutAHighWaterMarkLeavesAnUncountedGap) {
  for (const std::size_t count : {1, 4, 19, 40}) {
    queue_readings(count);
    destroy_newest_outbox_page();
    controller.restart_node();
    run_for(5min);
    EXPECT_TRUE(has_uncounted_gap(pump)) << count;
    replace_disk(pump);
    replace_disk(controller);
    run_for(1min);
  }
}

// A known issue: see journal/destroyed-newest-page.md.
TEST_F(HolderTest, DestroyedReadingInFlightWithoutAHighWaterMarkIsExpectedToLeaveNoGap) {
  path.settings.drop_filter = drop_upward;
  controller.send_messages(1);
  destroy_newest_outbox_page();
  controller.restart_node();
  path.settings = {};
  run_for(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_uncounted_gap(pump)), "has_uncounted_gap");
}

// A known issue: see journal/reading-in-flight-at-a-move.md.
TEST_F(HolderTest, ReadingInFlightAtAMoveIsExpectedToReachBothPumps) {
  path.settings.drop_filter = drop_downward;
  deliver_readings(1);
  move_controller(borrower);
  run_for(5min);
  ASSERT_THAT(read_sorted_numbers(pump), ElementsAre(0));
  const MessageNumbers copied_numbers = read_sorted_numbers(borrower);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(copied_numbers, IsEmpty()), "copied_numbers");
}

TEST_F(HolderTest, ReadingThatADeadPumpHasMissedReachesTheNextOneInOrder) {
  path.settings.drop_filter = drop_upward;
  deliver_readings(1);
  move_controller(borrower);
  deliver_readings(1);
  EXPECT_THAT(borrower.read_numbers(), ElementsAre(0, 1));
}

TEST_F(HolderTest, GapCountsTheReadingsOfEarlierControllerDisks) {
  deliver_readings(5);
  const Disk pump_backup = pump.disk;
  deliver_readings(20);
  replace_disk(controller);
  deliver_readings(3);
  const Disk controller_backup = controller.disk;
  deliver_readings(40);
  replace_disk(controller, controller_backup);
  run_for(5min);
  controller.restart_node();
  for (const auto& [disk, lost_count] :
       {std::pair{pump.disk, 0U}, {pump_backup, 60U}, {Disk{}, 65U}}) {
    replace_disk(pump, disk);
    run_for(5min);
    controller.restart_node();
    run_for(5min);
    EXPECT_EQ(count_lost_messages(pump), lost_count);
  }
}

TEST_F(HolderTest, GapOfAnEarlierControllerDiskEndsWhenThatDiskReturns) {
  deliver_readings(20);
  const Disk original = controller.disk;
  replace_disk(controller);
  deliver_readings(1);
  const Disk replacement = controller.disk;
  replace_disk(pump);
  run_for(5min);
  ASSERT_EQ(count_lost_messages(pump), 20U);
  for (int round = 0; round < 2; ++round) {
    for (const Disk& disk : {original, replacement}) {
      replace_disk(controller, disk);
      run_for(5min);
      EXPECT_EQ(count_lost_messages(pump), 0U);
    }
    EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 21));
    replace_disk(pump);
  }
}

TEST_F(HolderTest, FormerPumpCountsTheReadingsOfAnEarlierControllerDisk) {
  deliver_readings(20);
  replace_disk(controller);
  run_for(5min);
  move_controller(borrower);
  replace_disk(pump);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 20U);
  EXPECT_EQ(count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, OnlyTheSuccessorCountsARevokedPumpsReadingsOfAnEarlierControllerDisk) {
  deliver_readings(20);
  replace_disk(controller);
  deliver_readings(1);
  revoke_pump(pump);
  for (const Pump* destination : {&third_pump, &borrower}) {
    move_controller(*destination);
    run_for(5min);
  }
  EXPECT_EQ(count_lost_messages(third_pump), 20U);
  EXPECT_EQ(count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, BackupOfAReleasedVersionKeepsItsReadingsOutOfAnOrphanRange) {
  deliver_readings(40);
  Disk backup = pump.disk;
  ControllerRecord record = parse_controller_row(backup.pump_store.load_controllers().at(0));
  record.losses = {};
  record.position_disk_id = record.last_stored_disk_id = {};
  ASSERT_TRUE(backup.pump_store.commit_batch(
      {.controllers = {encode_controller_row(kControllerId, record)}}));
  restart_without_ledger();
  replace_disk(pump, backup);
  deliver_readings(3);
  replace_disk(controller);
  deliver_readings(1);
  replace_disk(pump, backup);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 3U);
}

TEST_F(HolderTest, ShortSessionTransfersEveryOrphanRange) {
  for (int disk_index = 0; disk_index < 3; ++disk_index) {
    deliver_readings(2);
    replace_disk(controller);
  }
  controller.send_messages(1);
  run_for(5s);
  replace_disk(pump);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), 6U);
}

TEST_F(HolderTest, ExchangeOfMoreOrphanRangesThanFitEndsOnALossyPath) {
  for (std::size_t index = 0; index < kMaxOrphanRangeCount + 3; ++index) {
    deliver_readings(1);
    replace_disk(controller);
  }
  path.settings.loss_probability = 0.3;
  run_for(1h);
  path.settings = {};
  path.history.clear();
  run_for(1h);
  EXPECT_EQ(std::ranges::count_if(path.history, drop_downward), 0);
  replace_disk(pump);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump), kMaxOrphanRangeCount - 1);
  EXPECT_TRUE(has_uncounted_gap(pump));
}

TEST_F(HolderTest, GapCountsNineEarlierControllerDisks) {
  for (int disk_index = 0; disk_index < 9; ++disk_index) {
    deliver_readings(2);
    replace_disk(controller);
  }
  run_for(5min);
  replace_disk(pump);
  run_for(5min);
  const std::size_t lost_count = count_lost_messages(pump);
  EXPECT_EQ(lost_count, 18U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(HolderTest, GapCountsAnEarlierControllerDiskWithEightLoans) {
  deliver_readings(2);
  for (int loan_index = 0; loan_index < 8; ++loan_index) {
    lend_controller(1);
    deliver_readings(2);
  }
  replace_disk(controller);
  run_for(5min);
  replace_disk(pump);
  run_for(5min);
  const std::size_t lost_count = count_lost_messages(pump);
  EXPECT_EQ(lost_count, 18U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(HolderTest, LossOfEveryDiskIsExpectedToLeaveNoGap) {
  deliver_readings(5);
  replace_disk(pump);
  replace_disk(controller);
  deliver_readings(1);
  run_for(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_uncounted_gap(pump)), "has_uncounted_gap");
}

// A known issue: see journal/wrapped-log-order.md.
TEST_F(HolderTest, ReadingsBehindAMovedControllersRestoreAreExpectedToBeUnordered) {
  deliver_readings(1);
  lend_controller(2);
  const Disk controller_backup = controller.disk;
  lend_controller(1);
  const Disk original = controller.disk;
  replace_disk(controller, controller_backup);
  replace_disk(borrower);
  run_for(5min);
  lend_controller(1);
  replace_disk(controller, original);
  run_for(5min);
  ASSERT_THAT(read_sorted_numbers(borrower), ElementsAre(1, 2, 3, 4));
  const MessageNumbers unordered_numbers = borrower.read_numbers(MessageKind::kUnordered);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(unordered_numbers, IsEmpty()), "unordered_numbers");
}

TEST(LossAccountTest, UpgradeCreditsNoLaterMessagesOfAnEarlierDisk) {
  const auto make_range = [](std::uint64_t stream, std::uint32_t end) {
    return MessageRange{{StreamId{stream}, {}}, SequenceNumber{end}};
  };
  LossAccount account;
  const SequenceNumber position{5};
  ASSERT_EQ(account.record_disk({make_disk_id(1, /*has_messages=*/true), 1, position}), 0U);
  account.inherit_history({make_range(1, 400), make_range(2, 5)}, position);
  const MessageId first_held{StreamId{3}, SequenceNumber{300}};
  EXPECT_EQ(account.record_query({{}, first_held, SequenceNumber{1500}, /*is_refill=*/true}), 295U);
}

TEST_F(HolderTest, RefillThatARevocationInterruptsLeavesAGap) {
  for (int delay_ms = 0; delay_ms < 50; delay_ms += 10) {
    HolderTestbed testbed;
    testbed.deliver_readings(1000);
    testbed.replace_disk(testbed.pump);
    while (testbed.pump.read_numbers().size() < 200) testbed.run_for(100ms);
    testbed.run_for(delay_ms * 1ms);
    testbed.revoke_node(kControllerId);
    testbed.run_for(1s);
    testbed.pump.restart_node();
    testbed.run_for(1min);
    EXPECT_EQ(read_sorted_numbers(testbed.pump).size() + count_lost_messages(testbed.pump), 1000U);
  }
}

TEST_F(HolderTest, RevocationAfterTheFirstRefilledReadingLeavesAGapOnALossyPath) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    HolderTestbed testbed(seed);
    testbed.deliver_readings(100);
    testbed.path.settings.loss_probability = 0.3;
    testbed.replace_disk(testbed.pump);
    while (testbed.pump.read_numbers().empty()) testbed.run_for(10ms);
    testbed.revoke_node(kControllerId);
    testbed.run_for(1min);
    EXPECT_EQ(read_sorted_numbers(testbed.pump).size() + count_lost_messages(testbed.pump), 100U)
        << seed;
  }
}

TEST_F(HolderTest, GapCountsTheSequenceNumbersThatARestoredControllerReuses) {
  deliver_readings(5);
  const Disk controller_backup = controller.disk;
  deliver_readings(500);
  const Disk earlier_backup = pump.disk;
  replace_disk(controller, controller_backup);
  deliver_readings(1);
  const Disk later_backup = pump.disk;
  deliver_readings(1500);
  controller.restart_node();
  for (const Disk& backup : {later_backup, earlier_backup}) {
    replace_disk(pump, backup);
    run_for(10min);
    EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 2006U);
  }
}

TEST_F(HolderTest, OriginalDiskThatReturnsAfterItsCopyRaisesNoGap) {
  deliver_readings(5);
  const Disk copy = controller.disk;
  deliver_readings(1500);
  const Disk original = controller.disk;
  replace_disk(controller, copy);
  deliver_readings(1);
  replace_disk(controller, original);
  controller.transport->set_disk_copy_id(0);
  run_for(10min);
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(HolderTest, OriginalDiskThatThePumpHasNeverSeenRaisesNoCountedGap) {
  deliver_readings(600);
  const Disk original = controller.disk;
  replace_disk(controller, original);
  replace_disk(pump);
  while (pump.read_numbers().size() < 100) run_for(100ms);
  restore_file_system(original);
  controller.transport->set_disk_copy_id(0);
  run_for(10min);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 600));
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(HolderTest, GapOfAReplacementDiskIsCountedFromItsFirstMessage) {
  deliver_readings(100);
  const Disk backup = pump.disk;
  replace_disk(controller);
  deliver_readings(1800);
  replace_disk(pump, backup);
  run_for(10min);
  EXPECT_EQ(read_sorted_numbers(pump).size() + count_lost_messages(pump), 1900U);
}

TEST_F(HolderTest, PumpRefilledFromMidStreamTakesEarlierReadingsFromABackup) {
  deliver_readings(5);
  controller.send_messages(5);
  const Disk backup = controller.disk;
  deliver_readings(1500);
  replace_disk(pump);
  run_for(10min);
  controller.failed.clear();
  replace_disk(controller, backup);
  run_for(5min);
  EXPECT_THAT(pump.read_numbers(MessageKind::kUnordered),
              testing::UnorderedElementsAreArray(make_numbers(0, 10)));
  EXPECT_THAT(controller.failed, IsEmpty());
}

TEST_F(HolderTest, RestoredQueuedReadingThatPrecedesALoanIsAcknowledged) {
  controller.send_messages(1);
  const Disk backup = controller.disk;
  run_for(1min);
  lend_controller(1);
  deliver_readings(1);
  controller.acknowledged.clear();
  replace_disk(controller, backup);
  run_for(1min);
  EXPECT_THAT(controller.acknowledged, ElementsAre(0));
}

TEST_F(HolderTest, BackupFromBeforeALoanRaisesNoGap) {
  deliver_readings(2);
  controller.send_messages(2);
  const Disk backup = controller.disk;
  lend_controller(30);
  deliver_readings(2);
  replace_disk(controller, backup);
  deliver_readings(1500);
  lend_controller(2);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(pump) + count_lost_messages(borrower), 0U);
}

TEST_F(HolderTest, WrappedLogThatIsOlderThanTheLastReadingIsUnordered) {
  const Disk early_copy = controller.disk;
  lend_controller(1);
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

TEST_F(HolderTest, ReturnAfterALoanWithoutAClockOriginIsOrdered) {
  deliver_readings(1);
  path.settings.latency = 2s;  // No handshake gives an origin.
  move_controller(borrower);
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

TEST_F(HolderTest, RefillKeepsTheSendTimesOfBootsThatSentOnlyBeforeTheirSessions) {
  std::vector<WallTime> send_times;
  for (int boot_index = 0; boot_index < 16; ++boot_index) {
    controller.restart_node();
    send_times.push_back(environment.get_wall_time());
    deliver_readings(1);
  }
  controller.restart_node();
  replace_disk(pump);
  run_for(5min);
  const auto messages = pump.read_messages();
  ASSERT_EQ(messages.size(), send_times.size());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    const auto sent_at = to_wall_time(messages[index].sent_at);
    ASSERT_TRUE(sent_at) << index;
    EXPECT_LE(std::chrono::abs(*sent_at - send_times[index]), 1s);
  }
}

TEST_F(HolderTest, ReadingsThatWaitedInOneQueueDoNotMoveTheClockOrigin) {
  deliver_readings(1);
  pump.restart_node();
  path.settings.latency = 15s;
  const WallTime sent_at = environment.get_wall_time();
  controller.send_messages(8);
  run_for(1s);
  path.settings = {};
  path.settings.drop_filter = drop_upward;
  run_for(20s);
  const auto messages = pump.read_messages();
  ASSERT_EQ(messages.size(), 9U);
  EXPECT_LE(std::chrono::abs(to_wall_time(messages.back().sent_at).value() - sent_at), 1s);
}

}  // namespace
}  // namespace fieldmesh::test
