// Losses that no node can count, and similar faults that lose nothing.
#include <gtest/gtest-spi.h>

#include "transport/holder_testbed.h"

namespace fieldmesh::test {
namespace {

using testing::IsEmpty;

struct UncountedGapTest : testing::Test, HolderTestbed {
  void restore_pump(Pump& node, const Disk& backup) {
    replace_disk(node, backup);
    node.transport->handle_restore();
  }
  void revoke_id(NodeId id) {
    orders.push_back(environment.authority.sign_revocation({&id, 1}).value());
    for (Pump* node : pumps) node->apply_order(orders.back());
    controller.apply_order(orders.back());
  }
  void lend_controller(std::size_t reading_count) {
    move_controller(borrower);
    deliver_readings(reading_count);
    move_controller(pump);
    run_for(1min);
  }
  void expect_no_gap() {
    run_for(10min);
    for (const Pump* node : pumps) EXPECT_THAT(node->disk.pump_store.get_gaps(), IsEmpty());
  }
  void expect_one_gap(const Pump& node) {
    run_for(10min);
    EXPECT_TRUE(has_uncounted_gap(node));
    EXPECT_EQ(node.disk.pump_store.get_gaps().size(), 1U);
  }

  Pump& borrower = *pumps[1];
  Pump& successor = *pumps[2];
};

TEST_F(UncountedGapTest, RestoredPumpReportsAControllerWithAnotherDisk) {
  const Disk controller_backup = controller.disk;
  const Disk pump_backup = pump.disk;
  for (const Disk& disk : {Disk{}, controller_backup}) {
    deliver_readings(5);
    restore_pump(pump, pump_backup);
    replace_disk(controller, disk);
    expect_one_gap(pump);
  }
}

TEST_F(UncountedGapTest, EmptiedDatabaseReportsAControllerWithAnEmptyDisk) {
  deliver_readings(5);
  restore_pump(pump, {});
  replace_disk(controller);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, ControllerPassesTheGapToTheNextPumpDiskAndToASuccessor) {
  deliver_readings(5);
  restore_pump(pump, {});
  replace_disk(controller);
  run_for(1min);
  replace_disk(pump);
  expect_one_gap(pump);
  revoke_pump(pump);
  move_controller(successor);
  expect_one_gap(successor);
  move_controller(borrower);
  run_for(10min);
  EXPECT_THAT(borrower.disk.pump_store.get_gaps(), IsEmpty());
}

TEST_F(UncountedGapTest, RestoredFormerPumpReportsAControllerWithAnEmptyDisk) {
  lend_controller(1);
  const Disk backup = borrower.disk;
  lend_controller(5);
  replace_disk(controller);
  run_for(5min);
  restore_pump(borrower, backup);
  expect_one_gap(borrower);
  path.history.clear();
  run_for(3h);
  EXPECT_EQ(std::ranges::count(path.history, borrower.identity.get_id(), &Datagram::origin), 0);
}

TEST_F(UncountedGapTest, RestoredPumpReportsARevocationAfterItsBackup) {
  Disk backup = pump.disk;
  deliver_readings(5);
  revoke_id(kControllerId);
  const MemoryFlash later_flash = pump.disk.flash;
  pump.restart_node(backup);
  pump.transport->handle_restore();
  pump.apply_order(orders.back());
  expect_one_gap(pump);
  backup.flash = later_flash;
  restore_pump(pump, backup);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, BackupFromAfterARevocationHasNoGap) {
  deliver_readings(5);
  revoke_id(kControllerId);
  run_for(1s);
  restore_pump(pump, Disk(pump.disk));
  expect_no_gap();
}

TEST_F(UncountedGapTest, BackupOfVersion3FromAfterARevocationHasNoGap) {
  deliver_readings(5);
  ControllerRow row = pump.disk.pump_store.load_controllers().at(0);
  constexpr std::size_t kBytesSinceVersion3 = 24;
  row.bytes.resize(row.bytes.size() - kBytesSinceVersion3);
  row.bytes[0] = 3;
  revoke_id(kControllerId);
  Disk backup = pump.disk;
  ASSERT_TRUE(backup.pump_store.commit_batch({.controllers = {row}}));
  restore_pump(pump, backup);
  expect_no_gap();
}

TEST_F(UncountedGapTest, UpgradeDuringAFirstLoanProvesNoLossOfTheLendersDisk) {
  Disk disk;
  PumpHistory history;
  history.push_back({kPumpId});
  history.push_back({borrower.identity.get_id()});
  ASSERT_TRUE(FlashMessageStore(disk.flash).save_pump_history(history));
  replace_disk(pump);
  replace_disk(controller, disk);
  run_for(1min);
  const ControllerRow row = pump.disk.pump_store.load_controllers().at(0);
  EXPECT_EQ(parse_controller_row(row).losses.disk_lost_at, PumpTime{});
}

TEST_F(UncountedGapTest, PumpWithALostDiskReportsAListedRevokedControllerOnce) {
  constexpr NodeId kRevokedId{40};
  const std::map<NodeId, NodeId> listed_pumps{{kRevokedId, kPumpId}};
  revoke_id(kRevokedId);
  pump.transport->set_listed_pumps(listed_pumps);
  expect_no_gap();
  replace_disk(pump);
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    pump.transport->set_listed_pumps(listed_pumps);
    run_for(5min);
    EXPECT_TRUE(has_uncounted_gap(pump, kRevokedId));
    EXPECT_EQ(pump.disk.pump_store.get_gaps().size(), 1U);
    pump.restart_node();
  }
}

TEST_F(UncountedGapTest, SuccessorReportsAControllerWithAnEmptyDisk) {
  deliver_readings(5);
  revoke_pump(pump);
  move_controller(successor);
  replace_disk(controller);
  expect_one_gap(successor);
}

TEST_F(UncountedGapTest, NewDiskOnLoanFetchesTheOrphanRangesOfItsProvisionedPump) {
  deliver_readings(5);
  move_controller(borrower);
  replace_disk(controller);
  expect_no_gap();
  revoke_pump(pump);
  run_for(5min);
  EXPECT_EQ(count_lost_messages(borrower), 5U);
  EXPECT_FALSE(has_uncounted_gap(borrower));
}

TEST_F(UncountedGapTest, BorrowerReportsALenderThatIsRevokedBeforeItHearsTheNewDisk) {
  deliver_readings(5);
  move_controller(borrower);
  path.settings.drop_filter = drop_upward;
  replace_disk(controller);
  expect_no_gap();
  revoke_pump(pump);
  expect_one_gap(borrower);
}

TEST_F(UncountedGapTest, BorrowerReportsALenderThatIsRevokedWhileTheDiskIsReplaced) {
  deliver_readings(5);
  move_controller(borrower);
  run_for(1min);
  revoke_pump(pump);
  replace_disk(controller);
  expect_one_gap(borrower);
}

TEST_F(UncountedGapTest, EmptiedLenderReportsANewDiskDuringTheLoan) {
  deliver_readings(5);
  move_controller(borrower);
  restore_pump(pump, {});
  replace_disk(controller);
  expect_one_gap(pump);
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(UncountedGapTest, EmptiedFormerBorrowerIsExpectedToMissALostControllerDisk) {
  lend_controller(5);
  replace_disk(controller);
  run_for(5min);
  restore_pump(borrower, {});
  run_for(1h);
  const bool has_gap = !borrower.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UncountedGapTest, AuditThatALostControllerDiskInterruptsLeavesAGap) {
  const Disk backup = pump.disk;
  for (int loan_index = 0; loan_index < 4; ++loan_index) {
    deliver_readings(5);
    lend_controller(1);
  }
  move_controller(borrower);
  run_for(1min);
  restore_pump(pump, backup);
  const auto count_expected = [this] {
    return parse_controller_row(pump.disk.pump_store.load_controllers().at(0))
        .losses.count_expected();
  };
  while (count_expected() == 0) run_for(10ms);
  replace_disk(controller);
  run_for(1h);
  ASSERT_LT(count_lost_messages(pump), 20U);
  EXPECT_TRUE(has_uncounted_gap(pump));
}

TEST_F(UncountedGapTest, RefillRequestThatNoAuditFollowsLeavesAGap) {
  const Disk backup = pump.disk;
  deliver_readings(10);
  lend_controller(1);
  deliver_readings(10);
  restore_pump(pump, backup);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_downward(datagram) && datagram.has_type(SegmentType::kDownControl);
  };
  run_for(5min);
  replace_disk(controller);
  path.settings = {};
  run_for(10min);
  ASSERT_EQ(count_lost_messages(pump), 10U);
  EXPECT_TRUE(has_uncounted_gap(pump));
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(UncountedGapTest, RequestWithoutARefillThatNoAuditFollowsIsExpectedToLeaveNoGap) {
  deliver_readings(10);
  replace_disk(controller);
  run_for(1min);
  restore_pump(pump, {});
  path.settings.drop_filter = [](const Datagram& datagram) {
    return drop_downward(datagram) &&
           (datagram.is_receipt || datagram.has_type(SegmentType::kDownControl));
  };
  run_for(5min);
  replace_disk(controller);
  path.settings = {};
  run_for(10min);
  const bool has_gap = !pump.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UncountedGapTest, LoanOfAWholePumpReportsNoneOfItsRevokedControllers) {
  constexpr NodeId kRevokedId{40};
  revoke_id(kRevokedId);
  restore_pump(borrower, {});
  borrower.transport->set_listed_pumps({{kRevokedId, kPumpId}});
  borrower.apply_order(
      environment.authority.sign_assignments({{kPumpId, borrower.identity.get_id()}}, {}).value());
  expect_no_gap();
}

TEST_F(UncountedGapTest, CompleteAuditsLeaveNoDoubtForALaterControllerDisk) {
  deliver_readings(2);
  replace_disk(controller);
  for (int loan_index = 0; loan_index < 3; ++loan_index) {
    deliver_readings(2);
    lend_controller(1);
  }
  for (int disk_index = 0; disk_index < 2; ++disk_index) {
    controller.restart_node();
    run_for(5min);
    replace_disk(controller);
    expect_no_gap();
  }
}

TEST_F(UncountedGapTest, EmptiedPumpReportsARevokedControllerThatWasMovedToIt) {
  move_controller(borrower);
  deliver_readings(5);
  revoke_id(kControllerId);
  restore_pump(borrower, {});
  borrower.transport->set_listed_pumps({{kControllerId, kPumpId}});
  expect_one_gap(borrower);
}

TEST_F(UncountedGapTest, CopiesThatHaveReusedNumbersAreReported) {
  for (const bool is_emptied : {false, true}) {
    HolderTestbed testbed;
    testbed.deliver_readings(10);
    const Disk first_backup = testbed.controller.disk;
    testbed.deliver_readings(10);
    const Disk second_backup = testbed.controller.disk;
    testbed.replace_disk(testbed.controller, first_backup);
    testbed.deliver_readings(10);
    testbed.replace_disk(testbed.controller, is_emptied ? Disk{} : second_backup);
    testbed.run_for(5min);
    EXPECT_THAT(testbed.pump.disk.pump_store.get_gaps(), IsEmpty());
    testbed.replace_disk(testbed.pump);
    testbed.run_for(5min);
    EXPECT_TRUE(has_uncounted_gap(testbed.pump)) << is_emptied;
  }
}

TEST_F(UncountedGapTest, SuccessorCountsNoReadingThatMayHaveFollowedTheController) {
  for (const bool is_revoked : {false, true}) {
    HolderTestbed testbed;
    Pump& first_successor = *testbed.pumps[1];
    testbed.deliver_readings(600);
    testbed.revoke_pump(testbed.pump);
    testbed.move_controller(first_successor);
    while (first_successor.read_numbers().size() < 100) testbed.run_for(10ms);
    testbed.path.settings.drop_filter = [&](const Datagram& datagram) {
      return datagram.destination == first_successor.identity.get_id();
    };
    testbed.move_controller(*testbed.pumps[2]);
    testbed.run_for(10min);
    testbed.path.settings = {};
    if (is_revoked) {
      first_successor.apply_order(
          testbed.environment.authority.sign_revocation({&kControllerId, 1}).value());
    } else {
      testbed.replace_disk(testbed.controller);
    }
    testbed.run_for(2h);
    EXPECT_EQ(count_lost_messages(first_successor), 0U) << is_revoked;
    EXPECT_TRUE(has_uncounted_gap(first_successor)) << is_revoked;
  }
}

TEST_F(UncountedGapTest, SuccessorReportsARevokedController) {
  deliver_readings(5);
  successor.transport->set_listed_pumps({{kControllerId, kPumpId}});
  move_controller(successor);
  revoke_pump(pump);
  revoke_id(kControllerId);
  path.settings.is_reachable = false;
  expect_one_gap(successor);
}

TEST_F(UncountedGapTest, LenderReportsARevokedBorrowerThatOnlyAnEarlierDiskKnew) {
  lend_controller(5);
  replace_disk(controller);
  expect_no_gap();
  pump.restart_node();
  revoke_pump(borrower);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, LenderReportsTheRevocationOfABorrowerAndOfTheController) {
  lend_controller(5);
  revoke_id(kControllerId);
  expect_no_gap();
  revoke_pump(borrower);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, LostControllerDiskAfterABackfillLeavesNoGap) {
  lend_controller(5);
  revoke_pump(borrower);
  run_for(5min);
  replace_disk(controller);
  expect_no_gap();
}

TEST_F(UncountedGapTest, IdleControllerRaisesNoGapAtALostPumpDiskOrASuccessor) {
  const Disk backup = pump.disk;
  for (const Disk& disk : {backup, Disk{}}) {
    replace_disk(controller);
    run_for(1min);
    restore_pump(pump, disk);
    controller.restart_node();
    expect_no_gap();
  }
  revoke_pump(pump);
  move_controller(successor);
  expect_no_gap();
  replace_disk(controller);
  expect_no_gap();
  move_controller(borrower);
  expect_no_gap();
}

TEST_F(UncountedGapTest, FirstLoanToARestoredPumpLeavesNoGap) {
  restore_pump(borrower, {});
  lend_controller(5);
  expect_no_gap();
}

TEST_F(UncountedGapTest, ControllerThatIsInstalledLongAfterARestoreLeavesNoGap) {
  restore_pump(pump, {});
  environment.wall_origin += std::chrono::days(8);
  replace_disk(controller);
  expect_no_gap();
}

TEST_F(UncountedGapTest, RangesThatAnotherPumpEvictsFromTheControllerAreReported) {
  deliver_readings(2);
  replace_disk(controller);
  run_for(1min);
  const Disk disk = controller.disk;
  move_controller(borrower);
  for (std::size_t index = 0; index < kMaxOrphanRangeCount; ++index) {
    replace_disk(controller);
    deliver_readings(1);
  }
  replace_disk(controller, disk);
  expect_no_gap();
  replace_disk(pump);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, EvictedReadingsWhoseHolderTheLedgerHasDroppedAreReported) {
  for (int loan_index = 0; loan_index < 70; ++loan_index) {
    deliver_readings(20);
    lend_controller(1);
    if (loan_index == 0) deliver_readings(1500);
  }
  replace_disk(pump);
  run_for(1h);
  ASSERT_LT(read_sorted_numbers(pump).size() + count_lost_messages(pump), 2900U);
  EXPECT_TRUE(has_uncounted_gap(pump));
}

}  // namespace
}  // namespace fieldmesh::test
