// Losses that no node can count, and similar faults that lose nothing.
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
