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
  /// Gives the pump 20 readings in four ranges, so that an audit takes several queries.
  void deliver_readings_between_loans() {
    for (int loan_index = 0; loan_index < 4; ++loan_index) {
      deliver_readings(5);
      lend_controller(1);
    }
  }
  static LossAccount read_losses(const Pump& node) {
    return parse_controller_row(node.disk.pump_store.load_controllers().at(0)).losses;
  }
  /// Starts the controller from `disk` with its own copy id, like a directory that is renamed back.
  void return_original(const Disk& disk) {
    controller.transport.reset();
    controller.disk = disk;
    controller.transport.emplace(controller.make_context(), controller.disk.flash);
  }
  /// Returns false if no audit of the pump is between two queries within 5 minutes.
  bool wait_for_unstated_ranges() {
    for (int step = 0; step < 30'000; ++step) {
      if (read_losses(pump).has_unstated_ranges) return true;
      run_for(10ms);
    }
    return false;
  }
  void expect_no_gap() {
    run_for(10min);
    for (const Pump* node : pumps) EXPECT_THAT(node->disk.pump_store.get_gaps(), IsEmpty());
  }
  void expect_one_gap(const Pump& node, NodeId source = kControllerId, bool is_unverified = false) {
    run_for(10min);
    EXPECT_TRUE(has_uncounted_gap(node, source));
    EXPECT_EQ(node.disk.pump_store.get_gaps().size(), 1U);
    EXPECT_NE(claims_loss(node), is_unverified);
  }
  void expect_unverified_gap(const Pump& node, NodeId source = kControllerId) {
    expect_one_gap(node, source, /*is_unverified=*/true);
  }
  /// Returns the pump's disk with a controller record of version 3.
  Disk make_backup_of_version_3() {
    ControllerRow row = pump.disk.pump_store.load_controllers().at(0);
    constexpr std::size_t kBytesSinceVersion3 = 58;
    row.bytes.resize(row.bytes.size() - kBytesSinceVersion3);
    row.bytes[0] = 3;
    Disk backup = pump.disk;
    EXPECT_TRUE(backup.pump_store.commit_batch({.controllers = {row}}));
    return backup;
  }
  /// Gives `node` the stored record of a second controller, whose first contact was just now.
  static void add_idle_record(Pump& node, NodeId id) {
    ControllerRow row = node.disk.pump_store.load_controllers().at(0);
    row.id = id;
    ASSERT_TRUE(node.disk.pump_store.commit_batch({.controllers = {row}}));
    node.restart_node();
  }
  /// Moves the controller to `borrower` for 5 readings. Then restores `borrower` from a copy of a
  /// later disk, which has the orders and has only heard `emptied_id`, with an empty disk.
  void restore_emptied_destination(NodeId emptied_id) {
    ControllerRecord record = parse_controller_row(pump.disk.pump_store.load_controllers().at(0));
    record.report.provisioned_pump_id = borrower.identity.get_id();
    move_controller(borrower);
    deliver_readings(5);
    Disk backup{.flash = borrower.disk.flash};
    ASSERT_TRUE(backup.pump_store.commit_batch(
        {.controllers = {encode_controller_row(emptied_id, record)}}));
    restore_pump(borrower, backup);
  }
  /// No controller reaches the first boot on `image`.
  void roll_back_and_restart_pump(const Disk& image) {
    path.settings.is_reachable = false;
    replace_disk(pump, image);
    run_for(10s);
    pump.restart_node();
    path.settings = {};
  }
  void lend_whole_pump(NodeId lender_id, Pump& destination) {
    apply_table({{lender_id, destination.identity.get_id()}});
  }
  void apply_table(const AssignmentMap& table) {
    orders.push_back(environment.authority.sign_assignments(table, {}).value());
    for (Pump* node : pumps) node->apply_order(orders.back());
    controller.apply_order(orders.back());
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
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, ControllerPassesTheGapToTheNextPumpDiskAndToASuccessor) {
  for (const bool is_unverified : {false, true}) {
    HolderTestbed testbed;
    const auto expect_gap = [&](const Pump& node) {
      testbed.run_for(10min);
      EXPECT_TRUE(has_uncounted_gap(node));
      EXPECT_EQ(node.disk.pump_store.get_gaps().size(), 1U);
      EXPECT_NE(claims_loss(node), is_unverified);
    };
    const Disk backup = is_unverified ? Disk{} : testbed.pump.disk;
    testbed.deliver_readings(5);
    testbed.replace_disk(testbed.pump, backup);
    testbed.pump.transport->handle_restore();
    testbed.replace_disk(testbed.controller);
    testbed.run_for(1min);
    testbed.replace_disk(testbed.pump);
    expect_gap(testbed.pump);
    testbed.revoke_pump(testbed.pump);
    testbed.move_controller(*testbed.pumps[2]);
    expect_gap(*testbed.pumps[2]);
    testbed.move_controller(*testbed.pumps[1]);
    testbed.run_for(10min);
    EXPECT_THAT(testbed.pumps[1]->disk.pump_store.get_gaps(), IsEmpty());
  }
}

TEST_F(UncountedGapTest, RestoredFormerPumpReportsAControllerWithAnEmptyDisk) {
  lend_controller(1);
  const Disk backup = borrower.disk;
  lend_controller(5);
  restore_pump(borrower, backup);
  replace_disk(controller);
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
  Disk backup = make_backup_of_version_3();
  revoke_id(kControllerId);
  backup.flash = pump.disk.flash;
  restore_pump(pump, backup);
  expect_no_gap();
}

TEST_F(UncountedGapTest, RevocationThatMayPrecedeABackupWithoutOrdersIsUnverified) {
  deliver_readings(5);
  const Disk backup = make_backup_of_version_3();
  revoke_id(kControllerId);
  pump.restart_node(backup);
  pump.transport->handle_restore();
  pump.apply_order(orders.back());
  expect_unverified_gap(pump);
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
  expect_unverified_gap(successor);
}

TEST_F(UncountedGapTest, FormerBorrowerThatSucceedsTheLenderReportsAnEmptyDisk) {
  lend_controller(1);
  deliver_readings(5);
  path.settings.is_reachable = false;
  replace_disk(controller);
  borrower.restart_node();
  revoke_pump(pump);
  move_controller(borrower);
  run_for(1min);
  borrower.restart_node();
  path.settings = {};
  expect_unverified_gap(borrower);
}

TEST_F(UncountedGapTest, FormerBorrowerThatSucceedsTheLenderReportsARevokedController) {
  lend_controller(1);
  deliver_readings(5);
  revoke_id(kControllerId);
  revoke_pump(pump);
  expect_no_gap();
  lend_whole_pump(kPumpId, borrower);
  expect_unverified_gap(borrower);
  borrower.restart_node();
  expect_unverified_gap(borrower);
}

TEST_F(UncountedGapTest, FormerBorrowerThatHasAuditedTheLendersReadingsLeavesNoGap) {
  lend_controller(1);
  deliver_readings(5);
  revoke_pump(pump);
  move_controller(borrower);
  run_for(5min);
  replace_disk(controller);
  expect_no_gap();
  revoke_id(kControllerId);
  expect_no_gap();
}

TEST_F(UncountedGapTest, LoanOfASuccessorLeavesNoGapForItsPredecessor) {
  deliver_readings(5);
  revoke_pump(pump);
  lend_whole_pump(kPumpId, successor);
  deliver_readings(1);
  const NodeId successor_id = successor.identity.get_id();
  apply_table({{kPumpId, successor_id}, {kControllerId, borrower.identity.get_id()}});
  deliver_readings(1);
  revoke_id(kControllerId);
  apply_table({{kPumpId, successor_id}});
  run_for(10min);
  EXPECT_THAT(successor.disk.pump_store.get_gaps(), IsEmpty());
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
  expect_unverified_gap(borrower);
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
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, EmptiedFormerBorrowerCountsTheReadingsOfALostControllerDisk) {
  lend_controller(5);
  replace_disk(controller);
  run_for(5min);
  replace_disk(borrower);
  run_for(1h);
  EXPECT_EQ(count_lost_messages(borrower), 5U);
  EXPECT_FALSE(has_uncounted_gap(borrower));
}

TEST_F(UncountedGapTest, EmptiedFormerBorrowerReportsARestoredCopyThatNoLenderHasInformed) {
  lend_controller(3);
  const Disk backup = controller.disk;
  lend_controller(5);
  replace_disk(pump);
  replace_disk(controller, backup);
  restore_pump(borrower, {});
  run_for(1h);
  ASSERT_EQ(read_sorted_numbers(borrower), make_numbers(0, 3));
  expect_one_gap(borrower);
}

TEST_F(UncountedGapTest, CountedGapOfAFormerPumpDoesNotHideAnUncountedOne) {
  lend_controller(3);
  replace_disk(controller);
  run_for(5min);
  const Disk backup = controller.disk;
  lend_controller(5);
  replace_disk(controller, backup);
  restore_pump(borrower, {});
  run_for(1h);
  ASSERT_EQ(count_lost_messages(borrower), 3U);
  EXPECT_TRUE(has_uncounted_gap(borrower));
}

TEST_F(UncountedGapTest, EmptiedFormerBorrowerReportsAControllerThatIsEmptiedWithIt) {
  lend_controller(5);
  replace_disk(controller);
  restore_pump(borrower, {});
  expect_unverified_gap(borrower);
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(UncountedGapTest, LoanThatNoDiskRemembersIsExpectedToLeaveNoGap) {
  lend_controller(5);
  replace_disk(pump);
  run_for(5min);
  replace_disk(controller);
  restore_pump(borrower, {});
  run_for(1h);
  const bool has_gap = has_uncounted_gap(pump) || has_uncounted_gap(borrower);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(UncountedGapTest, KnownIssueSuccessorOfALenderDoesNotKnowItsFormerBorrower) {
  lend_controller(5);
  revoke_pump(pump);
  move_controller(successor);
  deliver_readings(1);
  replace_disk(controller);
  run_for(5min);
  revoke_pump(borrower);
  run_for(1h);
  const bool has_gap = !successor.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UncountedGapTest, DeviceThatIsInstalledDuringTheLoanOfADeadPumpIsUnverified) {
  path.settings.is_reachable = false;
  move_controller(borrower);
  replace_disk(controller);
  path.settings = {.drop_filter = drop_upward};
  deliver_readings(1);
  revoke_pump(pump);
  expect_unverified_gap(borrower);
}

TEST_F(UncountedGapTest, BorrowerThatIsRestoredFromBeforeALoanReportsARevokedController) {
  const Disk backup = borrower.disk;
  lend_controller(5);
  revoke_id(kControllerId);
  replace_disk(borrower, backup);
  borrower.transport->set_listed_pumps({{kControllerId, kPumpId}});
  borrower.transport->handle_restore();
  expect_unverified_gap(borrower);
}

TEST_F(UncountedGapTest, RestoredPumpReportsBorrowedControllersThatAreRevokedAfterARestart) {
  constexpr NodeId kReturnedId{40};
  constexpr NodeId kReplacedId{41};
  constexpr NodeId kLaterId{42};
  constexpr NodeId kUnmovedId{43};
  const NodeId lender_id = borrower.identity.get_id();
  const Disk backup = pump.disk;
  apply_table({{kReturnedId, kPumpId}, {kReplacedId, kPumpId}});
  apply_table({{kReplacedId, kPumpId}});
  restore_pump(pump, backup);
  run_for(1min);
  pump.restart_node();
  apply_table({{kLaterId, successor.identity.get_id()}});
  apply_table({});
  std::map<NodeId, NodeId> listed_pumps;
  for (const NodeId id : {kReturnedId, kReplacedId, kLaterId, kUnmovedId}) {
    listed_pumps[id] = lender_id;
    revoke_id(id);
  }
  pump.transport->set_listed_pumps(listed_pumps);
  run_for(10min);
  EXPECT_TRUE(has_uncounted_gap(pump, kReturnedId));
  EXPECT_TRUE(has_uncounted_gap(pump, kReplacedId));
  EXPECT_EQ(pump.disk.pump_store.get_gaps().size(), 2U);
}

TEST_F(UncountedGapTest, RestoredPumpReportsARevokedControllerOfAPumpThatHasReturned) {
  constexpr NodeId kRevokedId{40};
  const NodeId lender_id = borrower.identity.get_id();
  const Disk backup = pump.disk;
  lend_whole_pump(lender_id, pump);
  apply_table({});
  revoke_id(kRevokedId);
  replace_disk(pump, backup);
  pump.transport->set_listed_pumps({{kRevokedId, lender_id}});
  pump.transport->handle_restore();
  expect_unverified_gap(pump, kRevokedId);
}

TEST_F(UncountedGapTest, LoanThatHasEndedBeforeTheBackupLeavesNoGap) {
  constexpr NodeId kRevokedId{40};
  apply_table({{kRevokedId, successor.identity.get_id()}});
  apply_table({});
  revoke_id(kRevokedId);
  deliver_readings(1);
  replace_disk(pump, Disk(pump.disk));
  pump.transport->set_listed_pumps({{kRevokedId, borrower.identity.get_id()}});
  pump.transport->handle_restore();
  expect_no_gap();
}

TEST_F(UncountedGapTest, RestartBeforeTheProofOfARollbackKeepsTheGap) {
  constexpr NodeId kRevokedId{40};
  add_idle_record(pump, kRevokedId);
  const Disk image = pump.disk;
  deliver_readings(5);
  revoke_id(kRevokedId);
  roll_back_and_restart_pump(image);
  expect_unverified_gap(pump, kRevokedId);
}

TEST_F(UncountedGapTest, RestartAfterTheProofOfARollbackKeepsTheGap) {
  constexpr NodeId kRevokedId{40};
  add_idle_record(pump, kRevokedId);
  const Disk image = pump.disk;
  deliver_readings(5);
  replace_disk(pump, image);
  expect_no_gap();
  pump.restart_node();
  path.settings.is_reachable = false;
  revoke_id(kControllerId);
  revoke_id(kRevokedId);
  expect_unverified_gap(pump, kRevokedId);
}

TEST_F(UncountedGapTest, RestartBeforeTheProofOfARollbackKeepsTheGapOfANewRecord) {
  constexpr NodeId kEmptiedId{40};
  Disk image = pump.disk;
  deliver_readings(5);
  // The first boot on the image hears a controller that only the lost disk has known.
  ControllerRecord record = parse_controller_row(image.pump_store.load_controllers().at(0));
  record.losses.unverified_at = to_pump_time(record.last_seen_at.time_since_epoch() + 30s);
  ASSERT_TRUE(
      image.pump_store.commit_batch({.controllers = {encode_controller_row(kEmptiedId, record)}}));
  roll_back_and_restart_pump(image);
  expect_unverified_gap(pump, kEmptiedId);
}

TEST_F(UncountedGapTest, RevocationOfAnUninstalledDeviceAfterARestoreIsUnverified) {
  constexpr NodeId kRevokedId{40};
  restore_pump(pump, Disk(pump.disk));
  pump.transport->set_listed_pumps({{kRevokedId, kPumpId}});
  revoke_id(kRevokedId);
  expect_unverified_gap(pump, kRevokedId);
}

TEST_F(UncountedGapTest, LoanThatAnEarlierDiskHasMissedLeavesNoGap) {
  path.settings.is_reachable = false;
  lend_controller(0);
  replace_disk(controller);
  path.settings = {};
  expect_no_gap();
  revoke_pump(borrower);
  expect_no_gap();
}

TEST_F(UncountedGapTest, AuditThatALostControllerDiskInterruptsLeavesAGap) {
  const Disk backup = pump.disk;
  deliver_readings_between_loans();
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

TEST_F(UncountedGapTest, InterruptedAuditOfAnIntactPumpIsUnverified) {
  deliver_readings_between_loans();
  controller.restart_node();
  ASSERT_TRUE(wait_for_unstated_ranges());
  replace_disk(controller);
  expect_unverified_gap(pump);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 20U);
}

TEST_F(UncountedGapTest, RevocationDuringAnAuditOfAnIntactPumpIsUnverified) {
  deliver_readings_between_loans();
  controller.restart_node();
  ASSERT_TRUE(wait_for_unstated_ranges());
  revoke_id(kControllerId);
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, InterruptedAuditOfARefilledPumpIsUnverified) {
  const Disk backup = pump.disk;
  deliver_readings_between_loans();
  restore_pump(pump, backup);
  run_for(1h);
  ASSERT_EQ(read_sorted_numbers(pump).size(), 20U);
  pump.restart_node();
  controller.restart_node();
  ASSERT_TRUE(wait_for_unstated_ranges());
  replace_disk(controller);
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, InterruptedFirstAuditOfARestoredPumpClaimsALoss) {
  deliver_readings_between_loans();
  const Disk backup = pump.disk;
  deliver_readings_between_loans();
  move_controller(borrower);
  run_for(1min);
  restore_pump(pump, backup);
  ASSERT_TRUE(wait_for_unstated_ranges());
  replace_disk(controller);
  run_for(1h);
  ASSERT_EQ(read_sorted_numbers(pump).size(), 20U);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, RestartOfAPumpBetweenTwoRefilledRangesKeepsTheClaim) {
  const Disk backup = pump.disk;
  deliver_readings_between_loans();
  restore_pump(pump, backup);
  // The request announces further ranges, and the refill in order needs no query.
  path.settings.drop_filter = [this](const Datagram& datagram) {
    return drop_upward(datagram) && datagram.has_type(SegmentType::kUpControl) &&
           read_losses(pump).has_unstated_ranges;
  };
  run_for(5min);
  ASSERT_EQ(read_sorted_numbers(pump).size(), 5U);
  ASSERT_EQ(read_losses(pump).count_expected(), 0U);
  pump.restart_node();
  replace_disk(controller);
  path.settings = {};
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, InterruptedTransferOfARevokedBorrowersReadingsClaimsALoss) {
  for (const bool is_revoked : {false, true}) {
    HolderTestbed testbed;
    testbed.move_controller(*testbed.pumps[1]);
    testbed.deliver_readings(80);
    testbed.move_controller(testbed.pump);
    testbed.deliver_readings(1);
    testbed.revoke_pump(*testbed.pumps[1]);
    while (read_sorted_numbers(testbed.pump).size() < 5) testbed.run_for(10ms);
    testbed.path.settings.is_reachable = false;
    testbed.pump.restart_node();
    if (is_revoked) {
      testbed.pump.apply_order(
          testbed.environment.authority.sign_revocation({&kControllerId, 1}).value());
    } else {
      testbed.replace_disk(testbed.controller);
    }
    testbed.path.settings = {};
    testbed.run_for(10min);
    ASSERT_LT(read_sorted_numbers(testbed.pump).size(), 81U);
    EXPECT_TRUE(claims_loss(testbed.pump)) << is_revoked;
  }
}

TEST_F(UncountedGapTest, AuditThatEndsBeforeTheRangeOfARevokedBorrowerClaimsALoss) {
  deliver_readings(5);
  lend_controller(5);
  revoke_pump(borrower);
  ASSERT_TRUE(wait_for_unstated_ranges());
  ASSERT_EQ(read_losses(pump).count_expected(), 0U);
  replace_disk(controller);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, RequestThatAnnouncesTheReadingsOfARevokedBorrowerLeavesAGap) {
  lend_controller(5);
  deliver_readings(1);
  path.settings.is_reachable = false;
  revoke_pump(borrower);
  controller.restart_node();
  // Only the session's first control segment arrives, which is the request.
  int control_count = 0;
  path.settings = {.drop_filter = [&](const Datagram& datagram) {
    return drop_upward(datagram) && datagram.has_type(SegmentType::kUpControl) &&
           control_count++ > 0;
  }};
  run_for(1min);
  replace_disk(controller);
  path.settings = {};
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, ReadingThatOvertakesTheAuditOfARevokedBorrowerKeepsTheGap) {
  lend_controller(5);
  deliver_readings(1);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl);
  };
  revoke_pump(borrower);
  controller.send_messages(1);
  run_for(20s);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(5, 7));
  replace_disk(controller);
  path.settings = {};
  expect_unverified_gap(pump);
}

// A known issue: see journal/reading-overtakes-audit-of-revoked-pump.md.
TEST_F(UncountedGapTest, KnownIssueAuditThatIsLostForOver30SecondsLeavesNoGap) {
  lend_controller(5);
  deliver_readings(1);
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kUpControl);
  };
  revoke_pump(borrower);
  for (int reading_index = 0; reading_index < 2; ++reading_index) {
    controller.send_messages(1);
    run_for(40s);
  }
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(5, 8));
  replace_disk(controller);
  path.settings = {};
  run_for(1h);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(5, 8));
  const bool has_gap = !pump.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

// A known issue: see journal/theft-after-revoked-pump-claims-loss.md.
TEST_F(UncountedGapTest, KnownIssueRevocationSoonAfterALenderWithoutReadingsClaimsALoss) {
  move_controller(borrower);
  deliver_readings(1);
  revoke_pump(pump);
  deliver_readings(1);
  revoke_id(kControllerId);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(borrower), make_numbers(0, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(claims_loss(borrower)), "claims_loss");
}

TEST_F(UncountedGapTest, RevokedLenderWithoutReadingsLeavesNoDoubtForALaterRevocation) {
  move_controller(borrower);
  deliver_readings(1);
  revoke_pump(pump);
  deliver_readings(1);
  deliver_readings(1);
  revoke_id(kControllerId);
  expect_no_gap();
}

TEST_F(UncountedGapTest, InterruptedAuditAfterACompleteTransferIsUnverified) {
  deliver_readings_between_loans();
  lend_controller(1);
  move_controller(successor);
  deliver_readings(1);
  revoke_pump(successor);
  move_controller(pump);
  run_for(10min);
  controller.restart_node();
  ASSERT_TRUE(wait_for_unstated_ranges());
  replace_disk(controller);
  expect_unverified_gap(pump);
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

TEST_F(UncountedGapTest, RequestWithoutARefillThatNoAuditFollowsLeavesAGap) {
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
  expect_one_gap(pump);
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
  expect_unverified_gap(borrower);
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

// A known issue: see journal/unheard-copy-hides-gap.md.
TEST_F(UncountedGapTest, KnownIssueCopyOfAnUnheardCopyLeavesNoGap) {
  deliver_readings(3);
  const Disk backup = controller.disk;
  deliver_readings(2);
  path.settings.is_reachable = false;
  replace_disk(controller, backup);
  deliver_readings(2);
  replace_disk(controller, Disk(controller.disk));
  path.settings = {};
  run_for(5min);
  replace_disk(pump);
  run_for(10min);
  ASSERT_THAT(read_sorted_numbers(pump), testing::ElementsAre(0, 1, 2, 5, 6));
  const bool has_gap = !pump.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UncountedGapTest, RefillOfReusedNumbersFromAFurtherCopyLeavesAGap) {
  deliver_readings(300);
  const Disk first_copy = controller.disk;
  deliver_readings(20);
  replace_disk(controller, first_copy);
  deliver_readings(40);
  const Disk second_copy = controller.disk;
  replace_disk(pump);
  while (pump.read_numbers().size() < 200) run_for(10ms);
  ASSERT_EQ(count_lost_messages(pump), 20U);
  ASSERT_LT(pump.read_numbers().size(), 300U);
  replace_disk(controller, second_copy);
  run_for(10min);
  EXPECT_EQ(read_sorted_numbers(pump).size(), 340U);
  EXPECT_TRUE(has_uncounted_gap(pump));
}

TEST_F(UncountedGapTest, OriginalThatReturnsAfterItsCopyAndAnEmptyDiskEndsTheCount) {
  deliver_readings(300);
  const Disk original = controller.disk;
  replace_disk(controller, original);
  replace_disk(pump);
  while (pump.read_numbers().size() < 50) run_for(10ms);
  replace_disk(controller);
  run_for(1min);
  ASSERT_GT(count_lost_messages(pump), 0U);
  return_original(original);
  run_for(1h);
  EXPECT_EQ(read_sorted_numbers(pump), make_numbers(0, 300));
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(UncountedGapTest, OriginalThatHasReturnedLeavesNoOrphanRange) {
  deliver_readings(3);
  const Disk original = controller.disk;
  replace_disk(controller, original);
  run_for(1min);
  replace_disk(controller);
  run_for(1min);
  return_original(original);
  run_for(1min);
  replace_disk(pump);
  deliver_readings(1);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 4));
  expect_no_gap();
}

TEST_F(UncountedGapTest, OriginalThatHasReturnedCountsOnlyTheReadingsOfItsCopyAndTheEmptyDisk) {
  deliver_readings(3);
  const Disk backup = controller.disk;
  deliver_readings(10);
  const Disk original = controller.disk;
  replace_disk(controller, backup);
  deliver_readings(4);
  replace_disk(controller);
  deliver_readings(2);
  pump.restart_node();
  return_original(original);
  run_for(5min);
  replace_disk(pump);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 13));
  EXPECT_EQ(count_lost_messages(pump), 6U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(UncountedGapTest, BackupThatFollowsAnEmptyDiskLeavesAnExactCount) {
  deliver_readings(3);
  const Disk backup = controller.disk;
  deliver_readings(2);
  replace_disk(controller);
  run_for(1min);
  replace_disk(controller, backup);
  run_for(5min);
  replace_disk(pump);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 3));
  EXPECT_EQ(count_lost_messages(pump), 2U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(UncountedGapTest, NewReadingsBehindARestoredBacklogAreNotPromised) {
  controller.send_messages(100);
  const Disk backup = controller.disk;
  deliver_readings(30);
  lend_controller(1);
  deliver_readings(1);
  replace_disk(controller, backup);
  controller.send_messages(15);
  while (controller.transport->get_queued_count() > 110) run_for(10ms);
  replace_disk(controller, backup);
  run_for(10min);
  EXPECT_EQ(count_lost_messages(pump), 0U);
}

TEST_F(UncountedGapTest, SkippedReadingsThatAnotherPumpHasAreNotPromised) {
  deliver_readings(1);
  move_controller(borrower);
  controller.send_messages(20);
  const Disk backup = controller.disk;
  run_for(1min);
  // The pump's stream skips the borrower's readings.
  move_controller(pump);
  deliver_readings(1);
  replace_disk(controller, backup);
  while (read_sorted_numbers(pump).size() < 4) run_for(1ms);
  replace_disk(controller);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(borrower), make_numbers(1, 21));
  EXPECT_FALSE(claims_loss(pump));
}

TEST_F(UncountedGapTest, RestoreKeepsTheDoubtOfAFirstContactForALaterProof) {
  constexpr NodeId kEmptiedId{40};
  deliver_readings(1);
  // The emptied pump has only heard another controller, which has an empty disk.
  ControllerRecord record = parse_controller_row(pump.disk.pump_store.load_controllers().at(0));
  record.losses.disk.copy_begin = SequenceNumber{1};  // It has been copied since.
  Disk backup;
  ASSERT_TRUE(
      backup.pump_store.commit_batch({.controllers = {encode_controller_row(kEmptiedId, record)}}));
  path.settings.is_reachable = false;
  restore_pump(pump, backup);
  expect_no_gap();
  pump.restart_node();
  expect_no_gap();
  path.settings = {};
  expect_unverified_gap(pump, kEmptiedId);
}

// A known issue: see journal/restore-raises-unverified-gaps.md.
TEST_F(UncountedGapTest, KnownIssueRestoreThatLacksAControllerReportsAnotherNewOne) {
  constexpr NodeId kNewId{40};
  ControllerRow row = pump.disk.pump_store.load_controllers().at(0);
  row.id = kNewId;
  Disk backup;
  ASSERT_TRUE(backup.pump_store.commit_batch({.controllers = {row}}));
  deliver_readings(5);
  restore_pump(pump, backup);
  run_for(10min);
  ASSERT_EQ(read_sorted_numbers(pump), make_numbers(0, 5));
  ASSERT_FALSE(claims_loss(pump));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_uncounted_gap(pump, kNewId)), "has_uncounted_gap");
}

TEST_F(UncountedGapTest, ControllerOfARevokedPumpProvesALossBeforeTheBackup) {
  constexpr NodeId kEmptiedId{40};
  revoke_pump(pump);
  restore_emptied_destination(kEmptiedId);
  run_for(1h);
  EXPECT_TRUE(has_uncounted_gap(borrower, kEmptiedId));
}

// A known issue: see journal/restore-forgets-first-contact.md.
TEST_F(UncountedGapTest, KnownIssueMovedControllerProvesNoLossBeforeTheBackup) {
  constexpr NodeId kEmptiedId{40};
  restore_emptied_destination(kEmptiedId);
  run_for(1h);
  ASSERT_EQ(read_sorted_numbers(borrower), make_numbers(0, 5));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_uncounted_gap(borrower, kEmptiedId)),
                          "has_uncounted_gap");
}

TEST_F(UncountedGapTest, LoanAfterTheBackupRaisesNoGapForAnotherNewController) {
  ControllerRow row = pump.disk.pump_store.load_controllers().at(0);
  row.id = NodeId{40};
  Disk backup;
  ASSERT_TRUE(backup.pump_store.commit_batch({.controllers = {row}}));
  move_controller(borrower);
  deliver_readings(5);
  restore_pump(borrower, backup);
  expect_no_gap();
  EXPECT_EQ(read_sorted_numbers(borrower), make_numbers(0, 5));
}

// A known issue: see journal/restore-forgets-first-contact.md.
TEST_F(UncountedGapTest, KnownIssueSecondLossOfAPumpForgetsTheFirstContactOfAnEmptyDisk) {
  deliver_readings(5);
  replace_disk(pump);
  replace_disk(controller);
  deliver_readings(1);
  restore_pump(pump, {});
  run_for(10min);
  const bool has_gap = has_uncounted_gap(pump);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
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

// A known issue: see journal/gap-on-two-successors.md.
TEST_F(UncountedGapTest, KnownIssueEmptiedSecondSuccessorRepeatsTheCountOfTheFirst) {
  deliver_readings(5);
  replace_disk(controller);
  run_for(1min);
  const Disk backup = controller.disk;
  revoke_pump(pump);
  move_controller(successor);
  run_for(5min);
  ASSERT_EQ(count_lost_messages(successor), 5U);
  move_controller(borrower);
  replace_disk(controller, backup);
  run_for(5min);
  ASSERT_EQ(count_lost_messages(borrower), 0U);
  replace_disk(borrower);
  run_for(10min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_lost_messages(borrower), 0U), "count_lost_messages");
}

TEST_F(UncountedGapTest, SuccessorReportsARevokedController) {
  deliver_readings(5);
  successor.transport->set_listed_pumps({{kControllerId, kPumpId}});
  move_controller(successor);
  revoke_pump(pump);
  revoke_id(kControllerId);
  path.settings.is_reachable = false;
  expect_unverified_gap(successor);
}

TEST_F(UncountedGapTest, LenderReportsARevokedBorrowerThatOnlyAnEarlierDiskKnew) {
  lend_controller(5);
  path.settings.drop_filter = [this](const Datagram& datagram) {
    return datagram.destination == borrower.identity.get_id();
  };
  replace_disk(controller);
  expect_no_gap();
  pump.restart_node();
  revoke_pump(borrower);
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, LenderThatHasMissedALoanAndTheSuccessorReportARevokedBorrower) {
  const auto apply_order_elsewhere = [this](const SignedOrder& order) {
    orders.push_back(order);
    for (Pump* node : {&borrower, &successor}) node->apply_order(order);
    controller.apply_order(order);
  };
  const auto sign_table = [this](const AssignmentMap& table) {
    return environment.authority.sign_assignments(table, {}).value();
  };
  const NodeId borrower_id = borrower.identity.get_id();
  const NodeId successor_id = successor.identity.get_id();
  path.settings.drop_filter = drop_upward;
  apply_order_elsewhere(sign_table({{kPumpId, borrower_id}}));
  deliver_readings(5);
  const SignedOrder revocation = environment.authority.sign_revocation({&borrower_id, 1}).value();
  apply_order_elsewhere(revocation);
  apply_order_elsewhere(sign_table({{kPumpId, borrower_id}, {borrower_id, successor_id}}));
  replace_disk(controller);
  expect_unverified_gap(successor);
  apply_order_elsewhere(sign_table({{borrower_id, successor_id}}));
  pump.apply_order(revocation);
  pump.apply_order(orders.back());
  path.settings = {};
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, LenderCountsWhatARevokedBorrowerHadFromAnEarlierDisk) {
  lend_controller(5);
  replace_disk(controller);
  expect_no_gap();
  revoke_pump(borrower);
  run_for(10min);
  EXPECT_EQ(count_lost_messages(pump), 5U);
  EXPECT_FALSE(has_uncounted_gap(pump));
}

TEST_F(UncountedGapTest, LenderReportsTheRevocationOfABorrowerAndOfTheController) {
  lend_controller(5);
  revoke_id(kControllerId);
  expect_no_gap();
  revoke_pump(borrower);
  expect_unverified_gap(pump);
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
  pump.transport->set_listed_pumps({{NodeId{40}, kPumpId}});
  environment.wall_origin += std::chrono::days(8);
  replace_disk(controller);
  expect_no_gap();
}

TEST_F(UncountedGapTest, ListedControllerThatReturnsEmptyLongAfterARestoreIsReported) {
  deliver_readings(5);
  restore_pump(pump, {});
  pump.transport->set_listed_pumps({{kControllerId, kPumpId}});
  environment.wall_origin += std::chrono::days(400);
  replace_disk(controller);
  expect_unverified_gap(pump);
}

TEST_F(UncountedGapTest, RefillFromARestoredControllerProvesThatAnEmptyPumpHadADisk) {
  deliver_readings(5);
  const Disk backup = controller.disk;
  deliver_readings(4);
  replace_disk(pump);
  replace_disk(controller, backup);
  expect_one_gap(pump);
}

TEST_F(UncountedGapTest, ControllerWithAnEarlierUncountedGapProvesThatAnEmptyPumpHadADisk) {
  constexpr NodeId kEmptiedId{40};
  Disk backup = pump.disk;
  ControllerRow row = backup.pump_store.load_controllers().at(0);
  restore_pump(pump, backup);
  replace_disk(controller);
  expect_one_gap(pump);
  // The next disk of the pump first hears another controller, which has an empty disk.
  Disk disk;
  row.id = kEmptiedId;
  ASSERT_TRUE(disk.pump_store.commit_batch({.controllers = {row}}));
  replace_disk(pump, disk);
  run_for(10min);
  EXPECT_TRUE(has_uncounted_gap(pump, kEmptiedId));
}

TEST_F(UncountedGapTest, UnnoticedRollbackOfAPumpReportsOnlyAControllerThatIsLostToo) {
  constexpr NodeId kRevokedId{40};
  add_idle_record(pump, kRevokedId);
  add_idle_record(pump, NodeId{41});
  const Disk image = pump.disk;
  deliver_readings(5);
  revoke_id(kRevokedId);
  replace_disk(pump, image);
  expect_unverified_gap(pump, kRevokedId);
}

// A known issue: see journal/lost-readings-without-gap.md.
TEST_F(UncountedGapTest, UnnoticedRollbackOfAControllerWithALostPumpIsExpectedToLeaveNoGap) {
  deliver_readings(5);
  const Disk image = controller.disk;
  deliver_readings(5);
  restore_pump(pump, {});
  controller.disk = image;
  controller.restart_node();
  run_for(10min);
  const bool has_gap = !pump.disk.pump_store.get_gaps().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_gap), "has_gap");
}

TEST_F(UncountedGapTest, EmptiedBorrowerOfAWholePumpReportsARevokedController) {
  lend_whole_pump(kPumpId, borrower);
  deliver_readings(5);
  revoke_id(kControllerId);
  replace_disk(borrower);
  borrower.transport->set_listed_pumps({{kControllerId, kPumpId}});
  borrower.transport->handle_restore();
  expect_unverified_gap(borrower);
}

TEST_F(UncountedGapTest, AnotherControllerShowsThatAnEmptyPumpHadBorrowedARevokedOne) {
  constexpr NodeId kRevokedId{40};
  lend_whole_pump(kPumpId, borrower);
  deliver_readings(5);
  move_controller(pump);
  revoke_id(kRevokedId);
  replace_disk(borrower);
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    borrower.transport->set_listed_pumps({{kControllerId, kPumpId}, {kRevokedId, kPumpId}});
    expect_unverified_gap(borrower, kRevokedId);
    borrower.restart_node();
  }
}

TEST_F(UncountedGapTest, OldRevokedControllerIsUnverifiedAtALentSuccessorAndItsBorrower) {
  constexpr NodeId kRevokedId{40};
  revoke_id(kRevokedId);
  revoke_pump(pump);
  const AssignmentMap table{{kPumpId, successor.identity.get_id()},
                            {successor.identity.get_id(), borrower.identity.get_id()}};
  const SignedOrder order = environment.authority.sign_assignments(table, {}).value();
  for (Pump* node : {&successor, &borrower}) {
    node->transport->set_listed_pumps({{kRevokedId, kPumpId}});
    node->apply_order(order);
  }
  expect_unverified_gap(successor, kRevokedId);
  expect_unverified_gap(borrower, kRevokedId);
}

TEST_F(UncountedGapTest, RangesThatOverflowTheControllerAreReportedByTheirPump) {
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
  replace_disk(borrower);
  run_for(10min);
  EXPECT_EQ(count_lost_messages(pump), 2U);
  EXPECT_FALSE(has_uncounted_gap(pump));
  EXPECT_TRUE(has_uncounted_gap(borrower));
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
